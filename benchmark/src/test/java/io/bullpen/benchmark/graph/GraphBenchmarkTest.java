package io.bullpen.benchmark.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class GraphBenchmarkTest {
    @Test
    void checksumDependsOnTradesButNotOnTasksOrSteps() {
        String expected = runBenchmark("--tasks 1 --step-millis 100");

        assertThat(runBenchmark("--tasks 3 --step-millis 250")).isEqualTo(expected);
        assertThat(runBenchmark("--tasks 1 --seed 2")).isNotEqualTo(expected);
    }

    private static String runBenchmark(String options) {
        StringWriter report = new StringWriter();
        String common = "--workload ../workloads --queries basic.sql --rate 5000 --warm-up-seconds 1 --seconds 5 ";
        assertThat(new CommandLine(new GraphBenchmark(new PrintWriter(report)))
                        .execute((common + options).split(" ", -1)))
                .isZero();
        return report.toString()
                .lines()
                .filter(line -> line.contains("checksum"))
                .findFirst()
                .orElseThrow();
    }
}
