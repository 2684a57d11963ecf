package io.bullpen.cli.local;

import io.bullpen.cli.common.MemorySizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives the JVM options and the arguments of one node. */
record NodeCommandLine(ClusterTopology topology, LocalNode node) {
    private static final long MIN_HEAP_BYTES = 384L << 20;
    private static final long MIN_WORKER_BYTES = 512L << 20;

    /** The options in {@code BULLPEN_<ROLE>_JAVA_OPTIONS} come last, so they prevail. */
    List<String> listJavaOptions() {
        List<String> options = new ArrayList<>(node.role().listJavaOptions());
        options.add("-Xmx" + chooseHeapSize());
        if (node.role() == Role.BROKER) {
            options.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
        }
        if (node.role() != Role.COORDINATOR && topology.pinWorkers()) {
            // A node with cores of its own gets its memory at the start too, so that no step waits for page faults.
            options.addAll(List.of("-Xms" + chooseHeapSize(), "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages"));
        }
        String extra = System.getenv().getOrDefault("BULLPEN_" + node.role() + "_JAVA_OPTIONS", "");
        Arrays.stream(extra.split("\\s+")).filter(option -> !option.isEmpty()).forEach(options::add);
        return options;
    }

    List<String> listArguments() {
        Map<String, Object> options = new TreeMap<>(
                switch (node.role()) {
                    case BROKER ->
                        Map.of(
                                "id", node.getNumber(),
                                "port", node.getClientPort(),
                                "controller-port", node.getPeerPort(),
                                "quorum", formatQuorum(),
                                "sync", topology.sync());
                    case COORDINATOR -> Map.of("sql-port", node.getClientPort(), "http-port", node.getHttpPort());
                    case WORKER ->
                        Map.of("threads", topology.resolveThreadCount(), "memory", (chooseWorkerBytes() >> 20) + "m");
                });
        // The node inherits the environment, which may configure another host.
        options.put("host", LocalNode.HOST);
        if (node.role() != Role.BROKER) {
            options.putAll(topology.access().listNodeOptions());
            options.putAll(Map.of("id", node.getId(), "port", node.getPeerPort(), "kafka", topology.resolveKafka()));
        } else if (topology.access().credentialsDirectory() != null) {
            options.put("local-credentials", topology.access().credentialsDirectory());
        }
        List<String> arguments = new ArrayList<>(List.of(node.role().getCommandName()));
        options.forEach((name, value) -> arguments.add("--" + name + "=" + value));
        return arguments;
    }

    private String chooseHeapSize() {
        long heapBytes = node.role() == Role.WORKER
                ? MemorySizes.computeHeapBytes(chooseWorkerBytes(), topology.resolveThreadCount())
                : Math.clamp(MemorySizes.getMachineBytes() / 32, MIN_HEAP_BYTES, 3L << 30);
        return (heapBytes >> 20) + "m";
    }

    /** Workers share at most half of the memory, which leaves the rest to the page cache and the other nodes. */
    private long chooseWorkerBytes() {
        if (topology.workerHeap() != null) {
            return MemorySizes.parseSize("--worker-heap", topology.workerHeap());
        }
        long maxHeapBytes = (2L + topology.resolveThreadCount()) << 30;
        return Math.clamp(
                MemorySizes.getMachineBytes() / 2 / topology.workerCount(),
                MIN_WORKER_BYTES,
                MemorySizes.HEAP_DIVISOR * maxHeapBytes);
    }

    private String formatQuorum() {
        return topology.listNodes(Role.BROKER).stream()
                .map(broker -> broker.getNumber() + "@" + LocalNode.HOST + ":" + broker.getPeerPort())
                .collect(Collectors.joining(","));
    }
}
