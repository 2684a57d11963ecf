package io.bullpen.cli.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.bullpen.cli.common.CommandException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Starts processes with the launchers of {@code --pin-workers}, and asks the kernel for their cores. */
@EnabledOnOs(OS.LINUX)
class CorePinningTest {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    @Test
    void givesEachWorkerCoresThatNoOtherNodeUses() throws IOException {
        assumeTrue(CORE_COUNT >= 2);
        int workerCount = Math.min(2, CORE_COUNT - 1);
        int threadCount = (CORE_COUNT - 1) / workerCount;
        ClusterTopology topology = createTopology(workerCount, threadCount, true);

        List<Integer> usedCores = new ArrayList<>(readCores(listLauncher(topology, Role.BROKER, 0)));
        assertThat(readCores(listLauncher(topology, Role.COORDINATOR, 0))).isEqualTo(usedCores);
        for (int index = 0; index < workerCount; index++) {
            List<Integer> workerCores = readCores(listLauncher(topology, Role.WORKER, index));
            assertThat(workerCores).hasSize(threadCount);
            usedCores.addAll(workerCores);
        }
        assertThat(usedCores).hasSize(CORE_COUNT).doesNotHaveDuplicates().isSubsetOf(readCores(List.of()));
    }

    @Test
    void leavesOtherNodesUnpinnedWhenWorkersUseEveryCore() throws IOException {
        ClusterTopology topology = createTopology(1, CORE_COUNT, true);

        assertThat(readCores(listLauncher(topology, Role.WORKER, 0))).hasSize(CORE_COUNT);
        assertThat(listLauncher(topology, Role.BROKER, 0)).isEmpty();
    }

    @Test
    void limitsThreadsToCoresOnlyWhenPinning() {
        assertThat(listLauncher(createTopology(2, CORE_COUNT, false), Role.WORKER, 0))
                .isEmpty();
        assertThatThrownBy(() -> listLauncher(createTopology(2, CORE_COUNT, true), Role.BROKER, 0))
                .isInstanceOf(CommandException.class)
                .hasMessageContaining("needs %d cores, but there are %d", 2 * CORE_COUNT, CORE_COUNT);
    }

    private static ClusterTopology createTopology(int workerCount, int threadCount, boolean pinWorkers) {
        return new ClusterTopology(
                workerCount, 1, 1, null, 7400, threadCount, null, false, pinWorkers, ClusterAccess.DEFAULT);
    }

    private static List<String> listLauncher(ClusterTopology topology, Role role, int index) {
        return new CorePinning(topology, topology.listNodes(role).get(index)).listLauncher();
    }

    /** Returns the cores of a process that {@code launcher} starts. The kernel lists them as in {@code 0-3,6}. */
    private static List<Integer> readCores(List<String> launcher) throws IOException {
        List<String> command = new ArrayList<>(launcher);
        command.addAll(List.of("sed", "-n", "s/^Cpus_allowed_list://p", "/proc/self/status"));
        byte[] output = new ProcessBuilder(command).start().getInputStream().readAllBytes();
        return Arrays.stream(new String(output, StandardCharsets.UTF_8).strip().split(","))
                .map(range ->
                        Arrays.stream(range.split("-")).map(Integer::valueOf).toList())
                .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast())
                        .boxed())
                .toList();
    }
}
