package io.bullpen.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.Namespace;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeavyPartitionTest {
    private static final int RECORD_COUNT = 12_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void sharesTheDecodingOfABacklogWithLateAndInvalidRecords(long seed, @TempDir Path spillDirectory) {
        Simulator simulator = new Simulator(seed);
        SimulatedCluster cluster = new SimulatedCluster(simulator, TaskSettings.forHeap(16 << 20, spillDirectory));
        cluster.startCoordinator("coordinator");
        cluster.startWorker("worker", 4);
        cluster.getLog().ensureTopic("events", 1);
        long startMillis = simulator.getEpochMillis();
        simulator.runFor(RECORD_COUNT);
        for (int index = 0; index < RECORD_COUNT; index++) {
            cluster.getLog()
                    .appendRecord(
                            new LogPartition("events", 0),
                            null,
                            createValue(simulator.getRandom(), startMillis + index),
                            Map.of());
        }
        simulator.awaitResult(cluster.executeStatement("""
                CREATE TABLE events (name VARCHAR, amount DECIMAL(30, 0), event_time TIMESTAMP(3) NOT NULL,
                    WATERMARK FOR event_time AS event_time - INTERVAL '0.1' SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json')
                """));
        simulator.awaitResult(
                cluster.executeStatement("CREATE QUERY copies WITH ('start' = 'earliest') AS SELECT * FROM events"));
        simulator.runFor(15_000);

        var leader = cluster.findLeader().orElseThrow();
        assertThat(leader.getStatus().workers().stream()
                        .flatMap(worker -> worker.tasks().stream())
                        .mapToLong(task -> task.metrics().getOrDefault(TaskMetric.SHARED_RECORDS, 0L))
                        .sum())
                .isGreaterThan(RECORD_COUNT / 50);

        VerificationReport report = OutputVerifier.verifyRecords(
                new SimulatedStore(cluster.getLog()),
                leader.getCatalog(),
                Namespace.DEFAULT,
                VerificationOptions.IN_MEMORY);
        assertThat(StrictVerification.listFailures(report)).isEmpty();
        assertThat(report.rowCount()).isGreaterThan(RECORD_COUNT * 9 / 10);
        assertThat(report.lateCount()).isPositive();
    }

    /** The names fill several dictionaries, and some amounts exceed 64 bits. */
    private static ByteSlice createValue(RandomGenerator random, long timeMillis) {
        return ByteSlice.ofUtf8("{\"name\":%s,\"amount\":%s,\"event_time\":\"%s\"}"
                .formatted(
                        random.nextInt(20) == 0
                                ? "null"
                                : "\"%0100d\"".formatted(random.nextInt(1 << random.nextInt(20))),
                        switch (random.nextInt(300)) {
                            case 0 -> "true";
                            case 1, 2 -> "9".repeat(25);
                            case 3, 4 -> "null";
                            default -> random.nextInt();
                        },
                        Instant.ofEpochMilli(timeMillis - (random.nextInt(300) == 0 ? 500 : random.nextInt(100)))));
    }
}
