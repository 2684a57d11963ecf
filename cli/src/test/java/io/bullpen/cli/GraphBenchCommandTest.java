package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GraphBenchCommandTest {
    @Test
    void checksumDependsOnTradesButNotOnTasksOrSteps() {
        String expected = runBenchmark("--tasks 1 --step-millis 100");

        assertThat(runBenchmark("--tasks 3 --step-millis 250")).isEqualTo(expected);
        assertThat(runBenchmark("--tasks 1 --seed 2")).isNotEqualTo(expected);
    }

    private static String runBenchmark(String options) {
        String common =
                "bench-graph --workload ../workloads --queries basic.sql --rate 5000 --warm-up-seconds 1 --seconds 5 ";
        return CommandResult.runCommand((common + options).split(" ", -1))
                .assertSuccess()
                .lines()
                .filter(line -> line.contains("checksum"))
                .findFirst()
                .orElseThrow();
    }
}
