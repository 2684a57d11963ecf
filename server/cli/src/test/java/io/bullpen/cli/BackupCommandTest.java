package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.kafka.KafkaLogService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupCommandTest {
    private static final Duration CHECKPOINT_TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    @Test
    void continuesInANewClusterOnTheSameSource() throws IOException, InterruptedException {
        ProcessCluster brokers = new ProcessCluster(directory.resolve("brokers"));
        ProcessCluster first = new ProcessCluster(directory.resolve("first"));
        ProcessCluster second = new ProcessCluster(directory.resolve("second"));
        try {
            brokers.runCommand(
                    "cluster start --workers 0 --prefix unused --no-sync --base-port " + ProcessCluster.findBasePort());
            String kafka = brokers.readStatus().kafka();
            startNodes(first, kafka, "");
            first.runCommand("generate --preload --rate 5000 --duration 4s --partitions 4 --workload ../../workloads");
            first.runCommand(
                    "sql -f ../../workloads/schema.sql -c",
                    "CREATE QUERY totals WITH ('start' = 'earliest') AS SELECT symbol,"
                            + " SUM(quantity) OVER (PARTITION BY symbol ORDER BY trade_time RANGE INTERVAL '1' HOUR PRECEDING) AS total FROM trades");
            Path backup = writeBackupWithState(first);
            CommandResult.runOnCluster(first.directory(), "restore", backup.toString())
                    .assertFailure("has been used");
            first.killNodes();
            try (KafkaLogService log = new KafkaLogService(kafka, Map.of())) {
                log.listTopics("bullpen.")
                        .join()
                        .forEach(topic -> log.deleteTopic(topic).join());
            }

            startNodes(
                    second,
                    kafka,
                    " --state-url "
                            + Files.createDirectory(directory.resolve("state")).toUri());
            assertThat(second.runCommand("restore", backup.toString())).contains("1 query on trades from 20");
            second.runCommand("sql -c", "ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2200-01-01' FORCE");
            assertThat(second.runCommand("verify")).contains("(0 without rows)", "equals the reference");
        } finally {
            second.killNodes();
            first.killNodes();
            brokers.killNodes();
        }
    }

    private static void startNodes(ProcessCluster cluster, String kafka, String options) {
        cluster.runCommand("cluster start --workers 1 --threads 2 --worker-heap 512m --kafka %s --base-port %d%s"
                .formatted(kafka, ProcessCluster.findBasePort(), options));
    }

    private Path writeBackupWithState(ProcessCluster cluster) throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(CHECKPOINT_TIMEOUT);
        while (true) {
            Path backup = Files.createTempDirectory(directory, "backup");
            if (cluster.runCommand("backup", backup.toString()).contains("on trades from 20")) {
                return backup;
            }
            assertThat(Instant.now()).as("time of the first checkpoint").isBefore(deadline);
            Thread.sleep(1000);
        }
    }
}
