package io.bullpen.faults.simulation;

import io.bullpen.catalog.Namespace;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.reference.audit.AuditPeriod;
import io.bullpen.reference.audit.AuditReport;
import io.bullpen.reference.audit.AuditSnapshot;
import io.bullpen.reference.audit.Auditor;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Lets the verifier read the simulated log without running the simulation.
 *
 * @param includesExpired true to show the source records that retention has removed, which no real client can read
 */
public record SimulatedStore(SimulatedLog log, boolean includesExpired) implements RecordStore {
    public SimulatedStore(SimulatedLog log) {
        this(log, false);
    }
    /** Audits all streams. It first waits for the open side-output transactions, as a scan of Kafka does. */
    AuditReport runAudit(Simulator simulator, AuditSnapshot snapshot, AuditPeriod period) {
        Namespace namespace = Namespace.DEFAULT;
        LogService client = log.connect(new SimulatedProcess(simulator));
        for (String table : snapshot.catalog().streams().keySet()) {
            for (LogPartition partition :
                    List.of(namespace.getLatePartition(table), namespace.getRejectedPartition(table))) {
                simulator.awaitResult(PartitionScanner.scanAll(client, Runnable::run, partition, _ -> {}));
            }
        }
        return Auditor.auditRecords(this, namespace, snapshot, period);
    }

    @Override
    public List<OffsetRange> listOffsets(String topic) {
        return log.listOffsets(topic).stream()
                .map(range -> includesExpired && SimulatedFeed.TOPICS.contains(topic)
                        ? new OffsetRange(0, range.end())
                        : range)
                .toList();
    }

    @Override
    public Optional<String> findTopicId(String topic) {
        return log.describeTopic(topic).map(TopicDescription::id);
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
