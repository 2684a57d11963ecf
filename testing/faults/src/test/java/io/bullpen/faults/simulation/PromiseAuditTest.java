package io.bullpen.faults.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.faults.audit.PromiseAudit;
import io.bullpen.faults.audit.RunHistory;
import io.bullpen.faults.fixture.ClusterFixture;
import io.bullpen.faults.history.Acknowledgements;
import io.bullpen.faults.history.CatalogHistory;
import io.bullpen.faults.history.LogHistory;
import io.bullpen.faults.history.PartitionHistory.Observation;
import io.bullpen.faults.history.StatementClient;
import io.bullpen.reference.store.CommittedRecord;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test alters a correct history in one way, and expects exactly the checks that must notice it to fail. */
class PromiseAuditTest extends ClusterFixture implements ClusterInternals {
    private static final String RESULTS = RunHistory.COUNTING_TOPIC;
    private static final String LATE =
            Namespace.DEFAULT.getLatePartition("events").topic();
    private static final String REJECTED =
            Namespace.DEFAULT.getRejectedPartition("events").topic();
    private static final List<LogPartition> PARTITIONS = List.of(
            new LogPartition("events", 0),
            new LogPartition("events", 1),
            new LogPartition(RESULTS, 0),
            new LogPartition(LATE, 0),
            new LogPartition(REJECTED, 0));

    private final List<StatementClient.Acknowledged> statements = new ArrayList<>();
    private long startMillis;
    private long endMillis;

    @TempDir
    Path directory;

    @BeforeEach
    void runQueries() {
        startClusterWithoutQuery("off");
        execute("CREATE QUERY " + RunHistory.COUNTING_QUERY + " WITH ('partitions' = '1') AS "
                + TOTALS.replace("SELECT", "SELECT event_time,"));
        startMillis = simulator.getEpochMillis();
        runFeed(1000);
        appendEvent(0, 5000);
        log.appendRecord(new LogPartition("events", 1), null, ByteSlice.ofUtf8("{"), Map.of());
        runFeed(1000);
        endMillis = simulator.getEpochMillis();
        execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 01:00:00' FORCE");
        simulator.runFor(3000);
    }

    @Test
    void acceptsCorrectHistory() {
        assertThat(listFailedChecks(RESULTS, _ -> {})).isEmpty();
    }

    @Test
    void detectsMissingResult() {
        assertThat(listFailedChecks(RESULTS, records -> records.remove(5)))
                .containsExactly("1 exactly once", "3 equality");
    }

    @Test
    void detectsMissingLastResult() {
        assertThat(listFailedChecks(RESULTS, List::removeLast)).containsExactly("1 exactly once", "3 equality");
    }

    @Test
    void detectsRepeatedResult() {
        assertThat(listFailedChecks(RESULTS, records -> records.add(records.getLast())))
                .containsExactly("1 exactly once", "3 equality");
    }

    @Test
    void detectsMisorderedResults() {
        assertThat(listFailedChecks(RESULTS, records -> Collections.reverse(records.subList(4, 10))))
                .containsExactly("2 order", "3 equality");
    }

    @Test
    void detectsDifferingResult() {
        assertThat(listFailedChecks(
                        RESULTS,
                        records -> records.replaceAll(record -> replaceText(record, "\"total\":7}", "\"total\":8}"))))
                .containsExactly("3 equality");
    }

    @Test
    void detectsResultBeforeItsWatermark() {
        assertThat(listFailedChecks(RESULTS, records -> records.set(5, delayArrival(records.get(5), -1000))))
                .containsExactly("2 order");
    }

    @Test
    void detectsDelayedResult() {
        assertThat(listFailedChecks(RESULTS, records -> records.set(5, delayArrival(records.get(5), 2001))))
                .containsExactly("5 latency");
    }

    @Test
    void detectsMissingLateRecord() {
        assertThat(listFailedChecks(LATE, List::clear)).containsExactly("3 equality", "4 side outputs");
    }

    @Test
    void detectsRepeatedRejectedRecord() {
        assertThat(listFailedChecks(REJECTED, records -> records.add(records.getLast())))
                .containsExactly("3 equality", "4 side outputs");
    }

    @Test
    void detectsChangedSourceRecord() {
        assertThat(listFailedChecks("events", records -> records.set(5, replaceText(records.get(5), "{", "{ "))))
                .containsExactly("1 exactly once");
    }

    @Test
    void detectsLostStatement() {
        statements.add(new StatementClient.Acknowledged(
                "CREATE QUERY lost", startMillis, history -> history.hasCurrentQuery("lost")));

        assertThat(listFailedChecks(RESULTS, _ -> {})).containsExactly("acknowledged statements");
    }

    @Test
    void detectsSuspendedQuery() {
        QueryEntry entry = getCatalog().queries().firstEntry().getValue();
        long endNanos = TimeUnit.MILLISECONDS.toNanos(endMillis + 1000);
        simulator.awaitResult(cluster.findLeader()
                .orElseThrow()
                .recordChanges(_ -> List.of(entry.applyEvent(new Event.Interrupt(endNanos, "an operator failed")))));

        assertThat(listFailedChecks(RESULTS, _ -> {})).containsExactly("5 recovery");
    }

    /** Applies {@code change} to partition 0 of {@code changedTopic}, and audits the result. */
    private List<String> listFailedChecks(String changedTopic, Consumer<List<Observation>> change) {
        LogHistory history = new LogHistory(directory);
        Acknowledgements acknowledgements = new Acknowledgements();
        for (LogPartition partition : PARTITIONS) {
            List<Observation> observations = readObservations(partition);
            if (partition.topic().equals("events")) {
                observations.stream()
                        .map(Observation::record)
                        .forEach(record -> acknowledgements.addRecord(
                                partition.index(), record.offset(), Objects.requireNonNull(record.value())));
            }
            if (partition.equals(new LogPartition(changedTopic, 0))) {
                change.accept(observations);
            }
            long offset = 0;
            for (Observation observation : observations) {
                CommittedRecord record = observation.record();
                history.appendRecord(
                        partition,
                        new CommittedRecord(offset++, record.timestampMillis(), record.key(), record.value(), Map.of()),
                        observation.arrivalMillis());
            }
        }
        var catalogHistory = new CatalogHistory(getCatalog(), Set.of(), Map.of(), Set.of());
        var run = new RunHistory(
                history,
                acknowledgements,
                statements,
                catalogHistory,
                Set.of(RunHistory.COUNTING_QUERY),
                List.of(),
                startMillis,
                endMillis);
        return new PromiseAudit(run)
                .checkPromises(/* ignoreLatency= */ false).stream()
                        .filter(finding -> !finding.violations().isEmpty())
                        .map(PromiseAudit.Finding::promise)
                        .toList();
    }

    private List<Observation> readObservations(LogPartition partition) {
        List<Observation> observations = new ArrayList<>();
        new SimulatedStore(log)
                .scanRange(
                        partition,
                        new OffsetRange(0, Long.MAX_VALUE),
                        record -> observations.add(new Observation(record, record.timestampMillis())));
        return observations;
    }

    private static Observation delayArrival(Observation observation, long delayMillis) {
        return new Observation(observation.record(), observation.arrivalMillis() + delayMillis);
    }

    private static Observation replaceText(Observation observation, String target, String replacement) {
        CommittedRecord record = observation.record();
        byte[] value =
                new String(record.value(), UTF_8).replace(target, replacement).getBytes(UTF_8);
        return new Observation(
                new CommittedRecord(record.offset(), record.timestampMillis(), record.key(), value, Map.of()),
                observation.arrivalMillis());
    }
}
