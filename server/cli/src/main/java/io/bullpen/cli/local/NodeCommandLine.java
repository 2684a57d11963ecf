package io.bullpen.cli.local;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Derives the JVM options and the arguments of one node. */
record NodeCommandLine(ClusterTopology topology, LocalNode node) {
    private static final long MIN_HEAP_MEBIBYTES = 384;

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
                    case WORKER -> Map.of("threads", topology.resolveThreadCount());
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

    /** Workers share at most half of the memory, which leaves the rest to the page cache and the other nodes. */
    private String chooseHeapSize() {
        long memoryMebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        if (node.role() != Role.WORKER) {
            return Math.clamp(memoryMebibytes / 32, MIN_HEAP_MEBIBYTES, 3072) + "m";
        }
        long maximumMebibytes = 1024L * (2 + topology.resolveThreadCount());
        long heapMebibytes =
                Math.clamp(memoryMebibytes / 2 / topology.workerCount(), MIN_HEAP_MEBIBYTES, maximumMebibytes);
        return Objects.requireNonNullElse(topology.workerHeap(), heapMebibytes + "m");
    }

    private String formatQuorum() {
        return topology.listNodes(Role.BROKER).stream()
                .map(broker -> broker.getNumber() + "@" + LocalNode.HOST + ":" + broker.getPeerPort())
                .collect(Collectors.joining(","));
    }
}
