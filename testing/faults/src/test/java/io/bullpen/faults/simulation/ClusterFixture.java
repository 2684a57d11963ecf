package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.session.status.DataflowProgress;
import io.bullpen.session.status.QueryProgress;
import io.bullpen.simulation.SimulatedLog;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A simulated cluster without faults, whose topic {@code events} has two partitions. */
abstract class ClusterFixture {
    static final String TOTALS =
            "SELECT name, COUNT(*) OVER (PARTITION BY name ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS total FROM events";

    /** The default {@code 'max-future-skew'}, by which a gap extends beyond the arrival of the lost records. */
    static final int MAX_FUTURE_SKEW_MILLIS = 60_000;

    final Simulator simulator = new Simulator(1);
    final SimulatedCluster cluster;
    final SimulatedLog log;
    final LogService client;

    ClusterFixture() {
        this(1 << 28);
    }

    ClusterFixture(long taskHeapBytes) {
        this(taskHeapBytes, Path.of(System.getProperty("java.io.tmpdir")));
    }

    ClusterFixture(long taskHeapBytes, Path spillDirectory) {
        cluster = new SimulatedCluster(
                simulator, TaskSettings.forHeap(taskHeapBytes, spillDirectory).withIntervals(100, 1000, 1000));
        log = cluster.getLog();
        client = log.connect(new SimulatedProcess(simulator));
    }

    void startCluster(String idleTimeout) {
        startClusterWithoutQuery(idleTimeout);
        execute("CREATE QUERY totals AS " + TOTALS);
    }

    void startClusterWithoutQuery(String idleTimeout) {
        log.ensureTopic("events", 2);
        cluster.startCoordinator("coordinator");
        startWorkers();
        simulator.runFor(2000);
        execute("""
                CREATE TABLE events (name VARCHAR, event_time TIMESTAMP(3), WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json', 'idle-timeout' = '%s')
                """.formatted(idleTimeout));
    }

    void startWorkers() {
        cluster.startWorker("worker", 2);
    }

    /** Counts the shards of the first dataflow that has tasks. */
    int countAssignedShards() {
        return getCatalog().listAssignedSlots().stream()
                .mapToInt(Generation.TaskSlot::shardCount)
                .sum();
    }

    void execute(String sql) {
        simulator.awaitResult(cluster.executeStatement(sql));
    }

    /** Records {@code changes} after the next statement has taken its catalog, and before that statement's transaction. */
    void recordAfterDelay(List<CatalogChange> changes) {
        CompletableFuture<List<CatalogChange>> delayed = new CompletableFuture<>();
        var _ = cluster.findLeader().orElseThrow().updateCatalog(new ClusterControl.Hold.Nothing(), (_, _) -> delayed);
        simulator.schedule(500, () -> delayed.complete(changes));
    }

    void appendEvent(int partition, long ageMillis) {
        appendEvent(partition, "k" + partition, ageMillis);
    }

    void appendEvent(int partition, String name, long ageMillis) {
        String row = "{\"name\":\"%s\",\"event_time\":%d}".formatted(name, simulator.getEpochMillis() - ageMillis);
        log.appendRecord(new LogPartition("events", partition), null, ByteSlice.ofUtf8(row), Map.of());
    }

    /** Appends an event to each partition every 100 ms. */
    void runFeed(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            appendEvent(0, 0);
            appendEvent(1, 0);
            simulator.runFor(100);
        }
    }

    /** Runs the feed, and requires after each event that the output of {@code query} is current. */
    void runFeedWithCurrentOutput(String query, int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            runFeed(100);
            assertOutputIsCurrent(query);
        }
    }

    Catalog getCatalog() {
        return cluster.findLeader().orElseThrow().getCatalog();
    }

    QueryProgress getProgress(String query) {
        QueryEntry entry = CatalogLookup.requireQuery(getCatalog(), query);
        return new QueryProgress(
                getCatalog(),
                entry,
                DataflowProgress.of(
                        CatalogLookup.getDataflow(getCatalog(), entry),
                        cluster.findLeader().orElseThrow().getStatus()));
    }

    /** Requires that {@code query} runs, and has committed its results up to 2 s ago. */
    void assertOutputIsCurrent(String query) {
        assertThat(getProgress(query).formatState())
                .as(() -> query + ": " + getProgress(query).explainState())
                .isEqualTo("running");
        assertThat(Duration.ofMillis(simulator.getEpochMillis())
                        .minusNanos(getProgress(query).progress().getCommittedNanos()))
                .isLessThan(Duration.ofSeconds(2));
    }

    int countRecords(String topic) {
        return readRecords(topic, _ -> true).size();
    }

    /** Returns the committed results of {@code query}, in the order of their text. */
    List<String> readResults(String query) {
        return readRecords(
                        "bullpen.results." + query, record -> record.getValue().decodeUtf8())
                .stream()
                .sorted()
                .toList();
    }

    /** Deletes the first {@code recordCount} records of each source partition, as retention does. */
    void expireEvents(int recordCount) {
        for (int partition = 0; partition < 2; partition++) {
            simulator.awaitResult(client.deleteRecords(new LogPartition("events", partition), recordCount));
        }
    }

    <T> List<T> readRecords(String topic, Function<RecordCursor, T> reader) {
        List<T> values = new ArrayList<>();
        List<OffsetRange> offsets = log.listOffsets(topic);
        for (int index = 0; index < offsets.size(); index++) {
            RecordCursor records = log.readCommitted(
                            new LogPartition(topic, index), offsets.get(index).start())
                    .records();
            while (records.advance()) {
                values.add(reader.apply(records));
            }
        }
        return values;
    }

    void assertOutputEqualsReference() {
        assertOutputEqualsReference(new SimulatedStore(log));
    }

    void assertOutputEqualsReference(SimulatedStore store) {
        simulator.runFor(3000);
        assertOutputEqualsReference(store, getCatalog());
    }

    void assertOutputEqualsReference(Catalog catalog) {
        assertOutputEqualsReference(new SimulatedStore(log), catalog);
    }

    private static void assertOutputEqualsReference(SimulatedStore store, Catalog catalog) {
        assertThat(StrictVerification.listFailures(
                        OutputVerifier.verifyRecords(store, catalog, Namespace.DEFAULT, VerificationOptions.IN_MEMORY)))
                .isEmpty();
    }
}
