package io.bullpen.cli.local;

import io.bullpen.cli.common.MemorySizes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a local cluster. A null component is derived from the others and the machine.
 *
 * @param externalKafka the bootstrap addresses of an existing Kafka cluster, if {@code brokerCount} is 0
 * @param threadCount the task threads of each worker
 * @param workerHeap the heap and the pages of a worker together, in the syntax of {@code -Xmx}
 * @param sync true if the bundled brokers sync each write to disk
 * @param pinWorkers true to give each task thread a core, which the other nodes avoid
 */
public record ClusterTopology(
        int workerCount,
        int coordinatorCount,
        int brokerCount,
        @Nullable String externalKafka,
        int basePort,
        @Nullable Integer threadCount,
        @Nullable String workerHeap,
        boolean sync,
        boolean pinWorkers,
        ClusterAccess access) {
    public ClusterTopology {
        requireRange("--workers", workerCount, 0, 1_000);
        requireRange("--coordinators", coordinatorCount, 1, 5);
        requireRange("--brokers", brokerCount, externalKafka == null ? 1 : 0, externalKafka == null ? 7 : 0);
        requireRange("--base-port", basePort, 1, 65_536 - Role.WORKER.firstPortOffset - workerCount);
        requireRange("--threads", Objects.requireNonNullElse(threadCount, 1), 1, 1_024);
        if (workerHeap != null) {
            MemorySizes.parseSize("--worker-heap", workerHeap);
        }
    }

    public static ClusterTopology createDefault() {
        return new ClusterTopology(
                Runtime.getRuntime().availableProcessors() < 4 ? 1 : 2,
                1,
                1,
                null,
                7400,
                null,
                null,
                true,
                false,
                ClusterAccess.DEFAULT);
    }

    /** Returns the defaults of a cluster whose data will be deleted, so it need not sync. */
    public static ClusterTopology createTemporary(int basePort) {
        return new ClusterTopology(
                createDefault().workerCount(),
                1,
                1,
                null,
                basePort,
                null,
                null,
                /* sync= */ false,
                /* pinWorkers= */ false,
                ClusterAccess.DEFAULT);
    }

    public int resolveThreadCount() {
        if (threadCount != null) {
            return threadCount;
        }
        int coreCount = Math.max(1, Runtime.getRuntime().availableProcessors() / Math.max(1, workerCount));
        if (workerHeap == null) {
            return coreCount;
        }
        long totalBytes = MemorySizes.parseSize("--worker-heap", workerHeap);
        return MemorySizes.computeThreadCount(coreCount, MemorySizes.computeHeapBytes(totalBytes, coreCount));
    }

    public String resolveKafka() {
        return externalKafka != null ? externalKafka : formatAddresses(listNodes(Role.BROKER));
    }

    ClusterTopology withBrokerCount(int newBrokerCount) {
        return new ClusterTopology(
                workerCount,
                coordinatorCount,
                newBrokerCount,
                externalKafka,
                basePort,
                threadCount,
                workerHeap,
                sync,
                pinWorkers,
                access);
    }

    ClusterTopology withAccess(ClusterAccess newAccess) {
        return new ClusterTopology(
                workerCount,
                coordinatorCount,
                brokerCount,
                externalKafka,
                basePort,
                threadCount,
                workerHeap,
                sync,
                pinWorkers,
                newAccess);
    }

    boolean hasSecuredBrokers() {
        return brokerCount > 0 && access.credentialsDirectory() != null;
    }

    static String formatAddresses(List<LocalNode> brokers) {
        return brokers.stream()
                .map(node -> LocalNode.HOST + ":" + node.getClientPort())
                .collect(Collectors.joining(","));
    }

    List<LocalNode> listNodes(Role... roles) {
        return Arrays.stream(roles)
                .flatMap(role ->
                        IntStream.range(0, countNodes(role)).mapToObj(index -> new LocalNode(role, index, basePort)))
                .toList();
    }

    private int countNodes(Role role) {
        return switch (role) {
            case BROKER -> brokerCount;
            case COORDINATOR -> coordinatorCount;
            case WORKER -> workerCount;
        };
    }

    private static void requireRange(String option, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    "%s is %d; use a value from %d to %d".formatted(option, value, minimum, maximum));
        }
    }
}
