package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GraphBenchCommandTest {
    @ParameterizedTest
    @ValueSource(strings = {"workloads --queries basic.sql", "workloads/sensors", "workloads/payments"})
    void checksumDependsOnEventsButNotOnTasksOrSteps(String workload) {
        String expected = runBenchmark(workload, "--tasks 1 --step-millis 100");

        assertThat(runBenchmark(workload, "--tasks 3 --step-millis 250")).isEqualTo(expected);
        assertThat(runBenchmark(workload, "--tasks 5 --workers 2 --threads 3 --batch-steps 7"))
                .isEqualTo(expected);
        assertThat(runBenchmark(workload, "--tasks 1 --seed 2")).isNotEqualTo(expected);
    }

    private static String runBenchmark(String workload, String options) {
        String common = "bench-graph --workload ../../" + workload + " --rate 5000 --warm-up-seconds 1 --seconds 5 ";
        return CommandResult.runCommand((common + options).split(" ", -1))
                .assertSuccess()
                .lines()
                .filter(line -> line.contains("checksum"))
                .findFirst()
                .orElseThrow();
    }
}
