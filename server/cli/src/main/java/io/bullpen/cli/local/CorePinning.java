package io.bullpen.cli.local;

import io.bullpen.cli.common.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Assigns the cores of one node under {@code --pin-workers}. */
record CorePinning(ClusterTopology topology, LocalNode node) {
    private static final String AFFINITY_FIELD = "Cpus_allowed:";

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
}
