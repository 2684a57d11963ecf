package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.LocalCluster;
import io.bullpen.cli.local.LocalStatus;
import io.bullpen.kafka.KafkaLogService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands must not change a running cluster, or the objects in it, unless they were aimed at those. */
class ClusterOwnershipTest {
    private static final String FEED_OPTIONS = " --workload ../../workloads --rate 200 --partitions 2 ";

    private static ProcessCluster cluster;
    private static KafkaLogService log;

    @TempDir
    Path otherDirectory;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = new ProcessCluster(directory);
        cluster.startNodes(1);
        log = new KafkaLogService(cluster.readStatus().kafka(), Map.of());
    }

    @AfterAll
    static void stopCluster() throws IOException, InterruptedException {
        cluster.killNodes();
        log.close();
    }

    @Test
    void refusesStoppedClusterWhosePortsAnotherUses() throws IOException {
        Files.copy(cluster.directory().resolve("cluster.json"), otherDirectory.resolve("cluster.json"));

        assertThat(List.of(
                        "sql -c COMMIT",
                        "generate --preload --duration 1s --topic foreign" + FEED_OPTIONS,
                        "verify",
                        "audit"))
                .allSatisfy(words ->
                        CommandResult.runOnCluster(otherDirectory, words).assertFailure("is running"));
        CommandResult.runOnCluster(otherDirectory, "bench" + FEED_OPTIONS).assertFailure("is running");
    }

    @Test
    void findsNoProcessThroughCopiedDirectory() throws IOException {
        LocalStatus original = cluster.readStatus();
        Files.copy(cluster.directory().resolve("cluster.json"), otherDirectory.resolve("cluster.json"));
        for (LocalStatus.Node node : original.nodes()) {
            Files.createDirectory(otherDirectory.resolve(node.id()));
            for (String name : List.of("process", "ready")) {
                Files.copy(cluster.directory().resolve(node.id(), name), otherDirectory.resolve(node.id(), name));
            }
        }
        ProcessCluster copy = new ProcessCluster(otherDirectory);

        assertThat(copy.readStatus().nodes()).noneMatch(LocalStatus.Node::running);
        CommandResult.runOnCluster(otherDirectory, "sql -c COMMIT").assertFailure("is running");
        copy.runCommand("cluster stop");

        Path link = Files.createSymbolicLink(otherDirectory.resolve("link"), cluster.directory());
        assertThat(new ProcessCluster(link).readStatus().nodes()).hasSize(3).allMatch(LocalStatus.Node::running);
        Files.delete(link);
    }

    @Test
    void keepsEarlierOptionsAfterFailedStart() throws IOException {
        LocalCluster local = new LocalCluster(cluster.directory());
        var expected = local.readTopology();

        CommandResult.runOnCluster(cluster.directory(), "cluster start --workers 2 --worker-heap 1m")
                .assertFailure("worker-2 exited");

        assertThat(local.readTopology()).isEqualTo(expected);
    }

    @Test
    void benchDeletesOnlyItsOwnResults() {
        cluster.runCommand("generate --preload --duration 5s --format json --topic orders" + FEED_OPTIONS);
        cluster.runCommand("sql -c", """
                CREATE TABLE orders (symbol VARCHAR, trade_time TIMESTAMP(6), WATERMARK FOR trade_time AS trade_time - INTERVAL '1' SECOND)
                WITH ('topic' = 'orders', 'format' = 'json');
                CREATE QUERY order_log WITH ('start' = 'earliest') AS SELECT symbol FROM orders""");
        cluster.runCommand("verify --query order_log");

        // The first deletion is due 40 s into the feed, and the invalid statement then ends the run.
        CommandResult.runOnCluster(
                        cluster.directory(),
                        "bench --queries basic.sql --verify-query bars_000 --duration 4m" + FEED_OPTIONS,
                        "--execute=45s=DESCRIBE end_of_run")
                .assertFailure("end_of_run");

        assertThat(log.listOffsets("bullpen.results.order_log").join())
                .anyMatch(range -> range.end() > 0)
                .allMatch(range -> range.start() == 0);
    }

    @Test
    void benchRefusesExistingTopicAndTable() throws IOException {
        log.createTopic("reserved", 2, Map.of()).join();
        String createTable = """
                CREATE TABLE IF NOT EXISTS reserved (id BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'reserved', 'format' = 'json')""";
        cluster.runCommand("sql -c", createTable);
        Files.writeString(otherDirectory.resolve("schema.sql"), createTable);
        Files.writeString(otherDirectory.resolve("standard.sql"), "CREATE QUERY ids AS SELECT id FROM reserved");
        String bench = "bench --preload --rate 200 --duration 1s --partitions 2 --workload " + otherDirectory;

        CommandResult.runOnCluster(cluster.directory(), bench).assertFailure("topic \"reserved\" already exists");
        CommandResult.runOnCluster(cluster.directory(), bench + " --topic unused")
                .assertFailure("table \"reserved\" already exists");

        assertThat(log.listOffsets("reserved").join()).allMatch(range -> range.end() == 0);
        assertThat(log.describeTopic("unused").join()).isEmpty();
    }

    @Test
    void temporaryClusterRefusesPrefixOfAnother() throws IOException {
        String bench = "bench --queries basic.sql --duration 3s --topic temporary --workers 0 --kafka %s --base-port %d"
                .formatted(cluster.readStatus().kafka(), ProcessCluster.findBasePort());

        CommandResult.runCommand((bench + FEED_OPTIONS).split(" ")).assertFailure("another --prefix");
    }
}
