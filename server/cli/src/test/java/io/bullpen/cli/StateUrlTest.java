package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs real processes whose checkpoints are in a directory. */
class StateUrlTest {
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    Path directory;

    @TempDir
    Path stateDirectory;

    @Test
    void restartsFromTheDirectoryWithoutRepeatingTheOption() throws IOException, InterruptedException {
        ProcessCluster cluster = new ProcessCluster(directory);
        try {
            cluster.runCommand(
                    "cluster start --workers 1 --threads 2 --worker-heap 512m --no-sync --base-port %d --state-url %s"
                            .formatted(ProcessCluster.findBasePort(), stateDirectory.toUri()));
            cluster.runCommand(
                    "generate --preload --rate 5000 --duration 4s --partitions 4 --workload ../../workloads");
            cluster.runCommand(
                    "sql -f ../../workloads/schema.sql -c",
                    "CREATE QUERY totals WITH ('start' = 'earliest') AS SELECT symbol,"
                            + " SUM(quantity) OVER (PARTITION BY symbol ORDER BY trade_time RANGE INTERVAL '1' HOUR PRECEDING) AS total FROM trades");
            awaitStateFile();
            cluster.runCommand("cluster stop");
            cluster.runCommand("cluster start");
            cluster.runCommand("sql -c", "ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2200-01-01' FORCE");

            assertThat(cluster.runCommand("verify")).contains("(0 without rows)", "equals the reference");
        } finally {
            cluster.killNodes();
        }
    }

    @Test
    void refusesAMissingDirectory() {
        CommandResult.runOnCluster(
                        directory,
                        "cluster start --workers 0 --no-sync --base-port " + ProcessCluster.findBasePort(),
                        "--state-url=" + stateDirectory.resolve("missing").toUri())
                .assertFailure("--state-url is invalid", "missing is not a directory");
    }

    private void awaitStateFile() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(CHECKPOINT_TIMEOUT);
        while (countStateFiles() < 2) {
            assertThat(Instant.now()).as("time of the first checkpoint").isBefore(deadline);
            Thread.sleep(200);
        }
    }

    private long countStateFiles() throws IOException {
        try (Stream<Path> files = Files.walk(stateDirectory)) {
            return files.filter(Files::isRegularFile).count();
        }
    }
}
