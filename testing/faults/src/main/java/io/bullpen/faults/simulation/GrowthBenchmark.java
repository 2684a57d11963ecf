package io.bullpen.faults.simulation;

import io.bullpen.catalog.Namespace;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.simulation.SimulatedNetwork;
import io.bullpen.simulation.Simulator;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/**
 * Measures how coordination grows with the number of workers. Messages and links do not depend on the data. The feed
 * has few rows, so nearly all bytes are those of steps, checkpoints and heartbeats. Times are virtual: they count round
 * trips and timeouts, and no CPU.
 */
public final class GrowthBenchmark {
    private static final String COORDINATOR = "coordinator";
    private static final int PARTITION_COUNT = 4;
    private static final int RECORD_INTERVAL_MILLIS = 20;
    private static final int MEASURED_SECONDS = 10;
    private static final int TIMEOUT_MILLIS = 60_000;

    private final Simulator simulator = new Simulator(2);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulator, TaskSettings.forHeap(1L << 30, Path.of(System.getProperty("java.io.tmpdir"))));

    /**
     * The result for one cluster size. Messages and bytes are per second; those of a node are sent plus received.
     *
     * @param busiestWorkerLinks the most links of one worker, in both directions
     * @param recoveryCatalogBytes what the recovery adds to the catalog, all of which every worker reads
     */
    record Figures(
            int workerCount,
            long messagesPerWorker,
            long bytesPerWorker,
            long busiestWorkerMessages,
            long coordinatorBytes,
            int linkCount,
            long busiestWorkerLinks,
            long recoveryMillis,
            long recoveryCatalogBytes) {}

    private GrowthBenchmark() {}

    /** Each argument is a number of workers. */
    public static void main(String[] arguments) {
        for (String workerCount : arguments) {
            System.out.println(measureCluster(Integer.parseInt(workerCount)));
        }
    }

    static Figures measureCluster(int workerCount) {
        return new GrowthBenchmark().run(workerCount);
    }

    private Figures run(int workerCount) {
        startCluster(workerCount);
        var _ = cluster.getNetwork().takeTraffic();
        simulator.runFor(MEASURED_SECONDS * 1000);
        List<SimulatedNetwork.Traffic> traffic = cluster.getNetwork().takeTraffic();
        Map<String, Long> messagesByNode = sumByNode(traffic, SimulatedNetwork.Traffic::messageCount);
        Map<String, Long> bytesByNode = sumByNode(traffic, SimulatedNetwork.Traffic::byteCount);
        LongSummaryStatistics messages = summarizeWorkers(messagesByNode);

        long catalogBytes = countCatalogBytes();
        long killMillis = simulator.getElapsedMillis();
        cluster.getProcess("worker-1").kill();
        awaitCurrentOutput();
        long recoveryMillis = simulator.getElapsedMillis() - killMillis;
        return new Figures(
                workerCount,
                Math.round(messages.getAverage() / MEASURED_SECONDS),
                Math.round(summarizeWorkers(bytesByNode).getAverage() / MEASURED_SECONDS),
                messages.getMax() / MEASURED_SECONDS,
                bytesByNode.getOrDefault(COORDINATOR, 0L) / MEASURED_SECONDS,
                traffic.size(),
                summarizeWorkers(sumByNode(traffic, _ -> 1)).getMax(),
                recoveryMillis,
                countCatalogBytes() - catalogBytes);
    }

    private long countCatalogBytes() {
        LongAdder byteCount = new LongAdder();
        simulator.awaitResult(PartitionScanner.scanAll(
                cluster.getLog().connect(cluster.getProcess(COORDINATOR)),
                Runnable::run,
                Namespace.DEFAULT.getCatalogPartition(),
                record -> byteCount.add(record.getValueLength())));
        return byteCount.sum();
    }

    private static Map<String, Long> sumByNode(
            List<SimulatedNetwork.Traffic> traffic, ToLongFunction<SimulatedNetwork.Traffic> amount) {
        Map<String, Long> sums = new HashMap<>();
        for (SimulatedNetwork.Traffic link : traffic) {
            sums.merge(link.sender(), amount.applyAsLong(link), Long::sum);
            sums.merge(link.receiver(), amount.applyAsLong(link), Long::sum);
        }
        return sums;
    }

    private static LongSummaryStatistics summarizeWorkers(Map<String, Long> valuesByNode) {
        return valuesByNode.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(COORDINATOR))
                .mapToLong(Map.Entry::getValue)
                .summaryStatistics();
    }

    private void startCluster(int workerCount) {
        cluster.startCoordinator(COORDINATOR);
        for (int index = 0; index < workerCount; index++) {
            cluster.startWorker("worker-" + index, 1);
        }
        cluster.getLog().ensureTopic(SimulatedFeed.TOPIC, PARTITION_COUNT);
        simulator.runFor(2000);
        simulator.awaitResult(cluster.executeStatement("""
                CREATE TABLE events (name VARCHAR NOT NULL, amount BIGINT, event_time TIMESTAMP(3) NOT NULL,
                  WATERMARK FOR event_time AS event_time - INTERVAL '0.2' SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json', 'parallelism' = '%d')
                """.formatted(workerCount)));
        simulator.awaitResult(cluster.executeStatement("""
                CREATE QUERY averages AS SELECT name, event_time,
                  AVG(amount) OVER (PARTITION BY name ORDER BY event_time ROWS 3 PRECEDING) AS average FROM events
                """));
        appendRecords();
        awaitCurrentOutput();
    }

    /** Appends one record to every partition, now and after each {@link #RECORD_INTERVAL_MILLIS}. */
    private void appendRecords() {
        ByteSlice row = ByteSlice.ofUtf8("{\"name\":\"key\",\"amount\":1,\"event_time\":\"%s\"}"
                .formatted(Instant.ofEpochMilli(simulator.getEpochMillis())));
        for (int index = 0; index < PARTITION_COUNT; index++) {
            cluster.getLog().appendRecord(new LogPartition(SimulatedFeed.TOPIC, index), null, row, Map.of());
        }
        simulator.schedule(RECORD_INTERVAL_MILLIS, this::appendRecords);
    }

    /** Runs until every task has committed its output up to the time of this call. */
    private void awaitCurrentOutput() {
        long targetNanos = simulator.getEpochMillis() * 1_000_000;
        Coordinator leader = cluster.findLeader().orElseThrow();
        for (int waitedMillis = 0; waitedMillis < TIMEOUT_MILLIS; waitedMillis += RECORD_INTERVAL_MILLIS) {
            if (leader.getCatalog().dataflows().values().stream()
                    .allMatch(dataflow -> leader.getStatus().findCommittedNanos(dataflow) >= targetNanos)) {
                return;
            }
            simulator.runFor(RECORD_INTERVAL_MILLIS);
        }
        throw new AssertionError("the output has not become current within " + TIMEOUT_MILLIS + " ms");
    }
}
