package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HotKeyTest {
    private static final int RECORDS_PER_SECOND = 1500;
    private static final List<String> OTHER_WORKERS =
            IntStream.range(0, 7).mapToObj(index -> "other-" + index).toList();

    private final Simulator simulator = new Simulator(7);
    private SimulatedCluster cluster;

    @BeforeEach
    void startCluster(@TempDir Path spillDirectory) {
        cluster = new SimulatedCluster(simulator, TaskSettings.forHeap(64 << 20, spillDirectory));
        cluster.startCoordinator("coordinator");
        // With one thread each, the rows of a task are those of one shard.
        cluster.startWorker("worker-1", 1);
        OTHER_WORKERS.forEach(worker -> cluster.startWorker(worker, 1));
        cluster.getLog().ensureTopic("events", 4);
        simulator.runFor(2000);
        simulator.awaitResult(cluster.executeStatement("""
                CREATE TABLE events (name VARCHAR, amount BIGINT, event_time TIMESTAMP(3) NOT NULL,
                  WATERMARK FOR event_time AS event_time - INTERVAL '0.1' SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json')
                """));
        simulator.awaitResult(cluster.executeStatement("""
                CREATE QUERY averages WITH ('partitioning' = 'key') AS
                SELECT name, AVG(amount) OVER (PARTITION BY name ORDER BY event_time ROWS 200 PRECEDING) AS v FROM events
                """));
    }

    @Test
    void balancesTasksWhileTheHotKeyAndTheTaskCountChange() {
        for (String hotKey : List.of("first", "second")) {
            runFeed(hotKey, 5);
            assertThat(listSplitKeys()).startsWith(hotKey);

            assertTasksAreBalanced(hotKey);
        }

        OTHER_WORKERS.forEach(worker -> cluster.getProcess(worker).kill());
        runFeed("second", 6);
        assertThat(listSplitKeys()).isEmpty();

        assertOutputEqualsReference(18);
    }

    @Test
    void splitsTheHotKeyOfAnAsOfJoin() {
        simulator.awaitResult(cluster.executeStatement("""
                CREATE QUERY changes AS SELECT l.amount - r.amount AS v
                FROM events l ASOF JOIN events r ON l.name = r.name AND l.event_time > r.event_time
                """));
        simulator.awaitResult(cluster.executeStatement("DROP QUERY averages"));
        runFeed("first", 5);

        assertThat(listSplitKeys()).startsWith("first");
        assertTasksAreBalanced("first");
        assertOutputEqualsReference(5);
    }

    @Test
    @ExpectedFailure(bug = "K47h", message = "busiest task over the mean")
    void balancesTheHotKeyOfABoundedRangeFrame() {
        simulator.awaitResult(cluster.executeStatement("""
                CREATE QUERY recent AS SELECT name,
                  AVG(amount) OVER (PARTITION BY name ORDER BY event_time RANGE INTERVAL '1' MINUTE PRECEDING) AS v
                FROM events
                """));
        simulator.awaitResult(cluster.executeStatement("DROP QUERY averages"));
        runFeed("first", 5);
        assertOutputEqualsReference(4);

        assertTasksAreBalanced("first");
    }

    @Test
    void dividesAHotKeyByQueryWithinOneWorker() {
        cluster.startWorker("large", 8);
        Stream.concat(Stream.of("worker-1"), OTHER_WORKERS.stream())
                .forEach(worker -> cluster.getProcess(worker).kill());
        simulator.runFor(10_000);
        List<String> selections = List.of(
                "AVG(amount) OVER (PARTITION BY name ORDER BY event_time RANGE INTERVAL '1' SECOND PRECEDING) FROM events",
                "SUM(amount) FROM SESSION(TABLE events PARTITION BY name, DESCRIPTOR(event_time), INTERVAL '0.005' SECOND) GROUP BY name, window_start, window_end",
                "MAX(amount) FROM TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND) WHERE amount > 9 GROUP BY name, window_start, window_end");
        for (int index = 0; index < selections.size(); index++) {
            simulator.awaitResult(
                    cluster.executeStatement("CREATE QUERY q%d WITH ('partitioning' = 'key') AS SELECT name, %s"
                            .formatted(index, selections.get(index))));
        }
        simulator.awaitResult(cluster.executeStatement("DROP QUERY averages"));
        runFeed("first", 12);
        long firstCount = readMetrics(TaskMetric.DIVISIONS)[0];
        simulator.awaitResult(cluster.executeStatement("DROP QUERY q2"));
        runFeed("second", 16);

        assertThat(firstCount).isPositive();
        assertThat(readMetrics(TaskMetric.DIVISIONS)[0]).isGreaterThan(firstCount);
        assertOutputEqualsReference(25);
    }

    @Test
    void samplesEnoughRowsWithFewerReadersThanTasks() {
        IntStream.range(0, 16).forEach(index -> cluster.startWorker("added-" + index, 1));
        simulator.awaitResult(cluster.executeStatement("ALTER TABLE events SET ('parallelism' = '24')"));

        runFeed("first", 8);
        runFeed("second", 4);

        assertThat(getCatalog().dataflows().values())
                .singleElement()
                .matches(dataflow -> dataflow.generation().countShards() == 24);
        assertThat(listSplitKeys()).startsWith("second").doesNotContain("first");
    }

    @Test
    void defersAPlanChangeUntilLatencyHasSettledAfterAMissedTarget() {
        delayCommits(2500);
        runFeed("first", 8);
        assertThat(listSplitKeys()).startsWith("first");
        delayCommits(600);
        runFeed("first", 3);

        runFeed("second", 4);
        assertThat(listSplitKeys()).startsWith("first");

        delayCommits(0);
        runFeed("second", 5);
        assertThat(listSplitKeys()).startsWith("second");
    }

    private void delayCommits(int delayMillis) {
        OTHER_WORKERS.forEach(worker -> cluster.getProcess(worker).delayCommits("bullpen.output", delayMillis));
    }

    private void assertTasksAreBalanced(String hotKey) {
        long[] before = readMetrics(TaskMetric.COMPUTED_ROWS);
        runFeed(hotKey, 2);
        long[] after = readMetrics(TaskMetric.COMPUTED_ROWS);
        LongSummaryStatistics increase = IntStream.range(0, 8)
                .mapToLong(task -> after[task] - before[task])
                .summaryStatistics();
        assertThat(increase.getMax() / increase.getAverage())
                .as("rows of the busiest task over the mean")
                .isLessThan(1.5);
    }

    private void assertOutputEqualsReference(long minComparedSeconds) {
        simulator.runFor(5000);
        VerificationReport report = OutputVerifier.verifyRecords(
                new SimulatedStore(cluster.getLog()), getCatalog(), Namespace.DEFAULT, VerificationOptions.IN_MEMORY);
        assertThat(StrictVerification.listFailures(report)).isEmpty();
        assertThat(report.rowCount()).isGreaterThan(minComparedSeconds * RECORDS_PER_SECOND);
    }

    private void runFeed(String hotKey, int durationSeconds) {
        RandomGenerator random = simulator.getRandom();
        for (int index = 0; index < durationSeconds * RECORDS_PER_SECOND; index++) {
            simulator.schedule(random.nextInt(durationSeconds * 1000), () -> {
                String row = "{\"name\":\"%s\",\"amount\":%d,\"event_time\":\"%s\"}"
                        .formatted(
                                random.nextBoolean() ? hotKey : "k" + random.nextInt(1000),
                                random.nextInt(1000),
                                Instant.ofEpochMilli(simulator.getEpochMillis()));
                cluster.getLog()
                        .appendRecord(
                                new LogPartition("events", random.nextInt(4)), null, ByteSlice.ofUtf8(row), Map.of());
            });
        }
        simulator.runFor(durationSeconds * 1000L);
    }

    private List<String> listSplitKeys() {
        return getCatalog().plans().values().stream()
                .flatMap(plan -> plan.getLatest().choices().keySplits().stream())
                .flatMap(split -> split.keys().stream())
                .map(KeySplit.SplitKey::text)
                .toList();
    }

    private long[] readMetrics(TaskMetric metric) {
        return cluster.findLeader().orElseThrow().getStatus().workers().stream()
                .flatMap(worker -> worker.tasks().stream())
                .sorted(Comparator.comparingInt(TaskStatus::taskIndex))
                .mapToLong(task -> task.metrics().get(metric))
                .toArray();
    }

    private Catalog getCatalog() {
        return cluster.findLeader().orElseThrow().getCatalog();
    }
}
