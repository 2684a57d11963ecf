package io.bullpen.cli.local;

import com.sun.management.OperatingSystemMXBean;
import io.bullpen.cli.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the JVM options and the arguments of one node. */
record NodeCommandLine(ClusterTopology topology, LocalNode node) {
    private static final long MIN_HEAP_MEBIBYTES = 384;
    private static final String AFFINITY_FIELD = "Cpus_allowed:";

    /** The options in {@code BULLPEN_<ROLE>_JAVA_OPTIONS} come last, so they prevail. */
    List<String> listJavaOptions() {
        List<String> options = new ArrayList<>(readOptionFile("common"));
        options.addAll(readOptionFile("node"));
        options.add("-Xmx" + chooseHeapSize());
        if (node.role() == Role.BROKER) {
            options.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
        }
        if (node.role() != Role.COORDINATOR) {
            options.addAll(readOptionFile("collector"));
        }
        if (node.role() != Role.COORDINATOR && topology.pinWorkers()) {
            // A node with cores of its own gets its memory at the start too, so that no step waits for page faults.
            options.addAll(List.of("-Xms" + chooseHeapSize(), "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages"));
        }
        String extra = System.getenv().getOrDefault("BULLPEN_" + node.role() + "_JAVA_OPTIONS", "");
        Arrays.stream(extra.split("\\s+")).filter(option -> !option.isEmpty()).forEach(options::add);
        return options;
    }

    /** Reads one of the argument files that the {@code bullpen} script also passes to {@code java}. */
    private static List<String> readOptionFile(String name) {
        try (InputStream file =
                Objects.requireNonNull(NodeCommandLine.class.getResourceAsStream("/jvm/" + name + ".options"))) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the command that precedes {@code java}. The JVM then sizes its own threads for the pinned cores. */
    List<String> listLauncher() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        int threadCount = topology.resolveThreadCount();
        int spareCount = coreCount - topology.workerCount() * threadCount;
        if (!topology.pinWorkers() || (node.role() != Role.WORKER && spareCount == 0)) {
            return List.of();
        }
        if (spareCount < 0) {
            throw new CommandException("--pin-workers needs %d cores, but there are %d; lower --workers or --threads"
                    .formatted(coreCount - spareCount, coreCount));
        }
        int firstCore = node.role() == Role.WORKER ? spareCount + node.index() * threadCount : 0;
        int endCore = node.role() == Role.WORKER ? firstCore + threadCount : spareCount;
        return List.of(
                "taskset", "--cpu-list", String.join(",", readAllowedCores().subList(firstCore, endCore)));
    }

    /** Returns the cores in this process's affinity mask, which need not begin with core 0. */
    private static List<String> readAllowedCores() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            String field = lines.filter(line -> line.startsWith(AFFINITY_FIELD))
                    .findFirst()
                    .orElseThrow();
            var mask = new BigInteger(
                    field.substring(AFFINITY_FIELD.length()).strip().replace(",", ""), 16);
            return IntStream.range(0, mask.bitLength())
                    .filter(mask::testBit)
                    .mapToObj(Integer::toString)
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException("--pin-workers needs /proc/self/status, which Linux provides", e);
        }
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
