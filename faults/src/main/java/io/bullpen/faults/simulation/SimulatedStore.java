package io.bullpen.faults.simulation;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.simulation.SimulatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lets the verifier read the simulated log without running the simulation. */
record SimulatedStore(SimulatedLog log) implements RecordStore {
    @Override
    public List<OffsetRange> listOffsets(String topic) {
        return log.listOffsets(topic);
    }

    @Override
    public List<Page> fetchPages(List<PartitionFetch> requests, int maxWaitMillis) {
        return requests.stream().map(this::fetchPage).toList();
    }

    /** Stops at an open transaction, which cannot end while the simulation does not run. */
    @Override
    public void scanRange(LogPartition partition, OffsetRange range, Consumer<CommittedRecord> visitor) {
        fetchPage(new PartitionFetch(partition, null, range.start(), Integer.MAX_VALUE)).records().stream()
                .filter(record -> range.contains(record.offset()))
                .forEach(visitor);
    }

    private Page fetchPage(PartitionFetch request) {
        FetchedRecords fetched = log.readCommitted(request.partition(), request.offset());
        List<CommittedRecord> records = new ArrayList<>();
        while (fetched.records().advance()) {
            records.add(CommittedRecord.copyOf(fetched.records()));
        }
        return new Page(records, fetched.nextOffset());
    }
}
