package io.bullpen.faults.simulation;

import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.simulation.SimulatedLog;
import java.util.ArrayList;
import java.util.List;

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

    private Page fetchPage(PartitionFetch request) {
        FetchedRecords fetched = log.readCommitted(request.partition(), request.offset());
        List<CommittedRecord> records = new ArrayList<>();
        while (fetched.records().advance()) {
            records.add(CommittedRecord.copyOf(fetched.records()));
        }
        return new Page(records, fetched.nextOffset());
    }
}
