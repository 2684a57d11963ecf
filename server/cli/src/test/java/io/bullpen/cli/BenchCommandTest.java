package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class BenchCommandTest {
    private static final String COMMAND =
            "bench --workload ../../workloads --queries basic.sql --rate 2000 --duration 5s ";

    @Test
    void measuresAndVerifiesOnTemporaryCluster() throws IOException {
        String output = runBench("--partitions 4 --workers 1 --threads 2 --worker-heap 384m --json --base-port "
                        + ProcessCluster.findBasePort())
                .assertSuccess();
        JsonNode report = new ObjectMapper().readTree(output);
        assertThat(report.at("/correctness/equals_reference").asBoolean()).isTrue();
        assertThat(report.at("/correctness/compared_rows").asLong()).isGreaterThan(10_000);
        assertThat(report.at("/latency/measured_queries").asInt()).isEqualTo(3);
        assertThat(ProcessHandle.current()
                        .children()
                        .filter(child -> child.info().commandLine().isPresent()))
                .isEmpty();
    }

    @Test
    void refusesContradictoryOptions() {
        runBench("--warm-up 5s").assertFailure("leaves nothing");
        runBench("--allowed-lateness 1s").assertFailure("--allowed-lateness 200ms");
        runBench("--compare-strategies").assertFailure("pass --preload");
        runBench("--sample-keys 2").assertFailure("key fraction");
    }

    private static CommandResult runBench(String options) {
        return CommandResult.runCommand((COMMAND + options).split(" "));
    }
}
