package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeneratedWorkloadTest {
    @ParameterizedTest
    @ValueSource(strings = {"options/generate.py --contracts 10000", "quotes/generate.py"})
    void equalsTheReference(String generator, @TempDir Path directory) throws IOException, InterruptedException {
        String generation = "python3 ../../workloads/%s 7 %s".formatted(generator, directory);
        new ProcessCluster(directory)
                .startClient(List.of(generation.split(" ")))
                .awaitResult()
                .assertSuccess();

        String command =
                ("bench --workload %s --preload --rate 10000 --duration 3s --partitions 4 --zipf 0.6 --workers 1 --threads 2"
                                + " --worker-heap 1g --json --base-port %d")
                        .formatted(directory, ProcessCluster.findBasePort());
        JsonNode report = new ObjectMapper()
                .readTree(CommandResult.runCommand(command.split(" ")).assertSuccess());

        assertThat(report.at("/correctness/equals_reference").asBoolean()).isTrue();
        assertThat(report.at("/correctness/compared_queries").asInt()).isEqualTo(300);
        assertThat(report.at("/correctness/compared_rows").asLong()).isGreaterThan(1000);
    }
}
