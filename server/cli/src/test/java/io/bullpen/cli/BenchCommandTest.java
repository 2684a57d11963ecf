package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.expectation.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void verifiesEveryQueryOfTheWorkloadsWithSeveralStreams(@TempDir Path directory)
            throws IOException, InterruptedException {
        var cluster = new ProcessCluster(directory);
        try {
            cluster.startNodes(2);
            assertEveryQueryVerified(cluster, "nexmark --preload --rate 500 --duration 40s", 15);
            JsonNode report = assertEveryQueryVerified(
                    cluster, "quotes --rate 11000 --duration 4s --warm-up 0s --pause 1s:2s:quotes", 30);
            assertThat(report.at("/latency/measured_queries").asInt()).isGreaterThan(20);
            assertBothWorkloadsVerified(cluster);
        } finally {
            cluster.killNodes();
        }
    }

    @Test
    void verifiesEveryQueryOfPreloadedWorkloadsWithSeveralStreams(@TempDir Path directory)
            throws IOException, InterruptedException {
        var cluster = new ProcessCluster(directory);
        try {
            cluster.startNodes(2);
            assertEveryQueryVerified(cluster, "quotes --preload --rate 11000 --duration 4s", 30);
            assertEveryQueryVerified(
                    cluster, "nexmark --preload --rate 500 --duration 40s --start 2026-01-05T14:30:00Z", 15);
            assertBothWorkloadsVerified(cluster);
        } finally {
            cluster.killNodes();
        }
    }

    @Test
    @ExpectedFailure(bug = "K38", message = "highest commit latency", intermittent = true)
    void commitsWithinTwoSecondsFromTheFirstRecord() throws IOException {
        String command =
                "bench --workload ../../workloads --rate 50000 --duration 5s --warm-up 0s --sync --worker-heap 1g --sample-queries 1 --json --base-port "
                        + ProcessCluster.findBasePort();

        JsonNode report = new ObjectMapper()
                .readTree(CommandResult.runCommand(command.split(" ")).assertSuccess());

        assertThat(report.at("/correctness/equals_reference").asBoolean()).isTrue();
        assertThat(report.at("/latency/commit_max_ms").asInt())
                .isPositive()
                .as("highest commit latency")
                .isLessThanOrEqualTo(2000);
    }

    /** Mix 3 has 500,000 keys, so its state exceeds the account of the first heap, and all of the second. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--rate 500000 --duration 5s --worker-heap 3328m --sample-keys 0.05",
                "--rate 100000 --duration 10s --worker-heap 1g"
            })
    @SmallHeapTest.Stress
    @Timeout(900)
    void finishesAMixWhoseStateMovesToDisk(String options, @TempDir Path workloadDirectory)
            throws IOException, InterruptedException {
        new ProcessCluster(workloadDirectory)
                .startClient(List.of("python3", "../../workloads/generate_mix.py", "3", workloadDirectory.toString()))
                .awaitResult()
                .assertSuccess();

        String command =
                "bench --workload %s --preload %s --workers 1 --threads 2 --sample-queries 4 --json --base-port %d"
                        .formatted(workloadDirectory, options, ProcessCluster.findBasePort());
        String output = CommandResult.runCommand(command.split(" ")).assertSuccess();

        assertThat(new ObjectMapper()
                        .readTree(output)
                        .at("/correctness/equals_reference")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void dividesAFeedWithHistoryAmongInstancesThatVerifyBesideIt(@TempDir Path directory)
            throws IOException, InterruptedException {
        var cluster = new ProcessCluster(directory);
        try {
            cluster.startNodes(1);
            String command =
                    "bench --workload ../../workloads --queries basic.sql --rate 2000 --duration 8s --partitions 4"
                            + " --json --history 1m --history-rate 100 --retention 1h --instances 2 --start "
                            + Instant.now().plusSeconds(50).truncatedTo(ChronoUnit.SECONDS)
                            + " --instance ";
            var second = CompletableFuture.supplyAsync(() -> CommandResult.runOnCluster(directory, command + 1));
            JsonNode firstReport = new ObjectMapper()
                    .readTree(CommandResult.runOnCluster(directory, command + 0).assertSuccess());
            JsonNode secondReport = new ObjectMapper().readTree(second.join().assertSuccess());

            assertThat(List.of(firstReport, secondReport))
                    .map(report -> report.at("/latency/measured_queries").asInt())
                    .containsExactly(2, 1);
            long rowCount = firstReport.at("/correctness/compared_rows").asLong()
                    + secondReport.at("/correctness/compared_rows").asLong();
            assertThat(rowCount).as("rows of the history and the paced feed").isGreaterThan(21_000);
            assertThat(CommandResult.runOnCluster(directory, "verify --follow 1s")
                            .assertSuccess())
                    .contains(String.format(Locale.ROOT, "Compared %,d rows", rowCount), "0 rejected");
        } finally {
            cluster.killNodes();
        }
    }

    @Test
    void refusesContradictoryOptions() {
        runBench("--preload --history 1m").assertFailure("need a paced feed");
        runBench("--retention 5s").assertFailure("at least 20 s");
        runBench("--instances 2 --start 2100-01-01T00:00:00Z").assertFailure("pass --url or --data-dir");
        runBench("--warm-up 5s").assertFailure("leaves nothing");
        runBench("--allowed-lateness 1s").assertFailure("--allowed-lateness 200ms");
        runBench("--compare-strategies").assertFailure("pass --preload");
        runBench("--sample-keys 2").assertFailure("key fraction");
        runBench("--pause 1s:1s:quotes").assertFailure("STREAM|PARTITION");
        CommandResult.runCommand("bench", "--workload=../../workloads/quotes", "--topic=both")
                .assertFailure("2 streams");
    }

    private static JsonNode assertEveryQueryVerified(ProcessCluster cluster, String workloadAndOptions, int queryCount)
            throws IOException {
        CommandResult result = CommandResult.runOnCluster(
                cluster.directory(), "bench --json --partitions 4 --workload ../../workloads/" + workloadAndOptions);
        JsonNode report = new ObjectMapper().readTree(result.assertSuccess());
        assertThat(result.errors()).contains(queryCount + " queries (0 without rows)", "equals the reference");
        return report;
    }

    private static void assertBothWorkloadsVerified(ProcessCluster cluster) {
        assertThat(CommandResult.runOnCluster(cluster.directory(), "verify").assertSuccess())
                .contains("45 queries (0 without rows)", "equals the reference");
    }

    private static CommandResult runBench(String options) {
        return CommandResult.runCommand((COMMAND + options).split(" "));
    }
}
