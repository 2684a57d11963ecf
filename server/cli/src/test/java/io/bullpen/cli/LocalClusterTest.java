package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.benchmark.ClusterClient;
import io.bullpen.cli.client.SqlConnections;
import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.local.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against real broker, coordinator and worker processes. */
class LocalClusterTest {
    private final int basePort = ProcessCluster.findBasePort();

    private ProcessCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) {
        cluster = new ProcessCluster(directory);
    }

    @AfterEach
    void killNodes() throws IOException, InterruptedException {
        cluster.killNodes();
    }

    @Test
    void keepsOutputEqualToReferenceAcrossRescalingAndRestart() throws IOException, SQLException {
        cluster.runCommand(
                "cluster start --workers 2 --threads 1 --worker-heap 384m --no-sync --base-port " + basePort);
        LocalStatus initial = cluster.readStatus();
        assertThat(initial.nodes()).hasSize(4).allMatch(LocalStatus.Node::running);
        assertThat(initial.nodes())
                .filteredOn(LocalStatus.Node::leader)
                .extracting(LocalStatus.Node::role)
                .containsExactly(Role.COORDINATOR);

        cluster.runCommand("generate --preload --rate 5000 --duration 4s --partitions 4 --workload ../../workloads");
        assertThat(cluster.runCommand(
                        "sql -f ../../workloads/schema.sql -c",
                        "\\copy symbols FROM '../../workloads/symbols.csv' CSV HEADER"))
                .contains("COPY 40000")
                .doesNotContain("rounds");
        Path project = Files.createDirectory(cluster.directory().resolve("project"));
        Files.copy(Path.of("../../workloads/schema.sql"), project.resolve("schema.sql"));
        Files.writeString(
                project.resolve("basic.sql"),
                Files.readString(Path.of("../../workloads/basic.sql"))
                        .replace(" AS SELECT", " WITH ('start' = 'earliest') AS SELECT"));
        assertThat(cluster.runCommand("apply", project.toString())).contains("create | query | vwap_000", "(3 rows)");
        CommandResult.runOnCluster(cluster.directory(), "sql -c", "SHOW TABLES;\nSELECT prize FROM trades")
                .assertFailure("ERROR 42703", "LINE 2: SELECT prize FROM trades\n               ^");
        assertThat(cluster.runCommand("verify")).contains("3 queries (0 without rows)", "equals the reference");
        assertThat(cluster.runCommand("reference --query vwap_000").lines())
                .isNotEmpty()
                .allMatch(row -> row.startsWith("{\"sector\":"));

        cluster.runCommand("cluster start --workers 1");
        assertThat(cluster.readStatus().nodes()).isEqualTo(initial.nodes().subList(0, 3));

        try (var client = new ClusterClient(() -> SqlConnections.openConnection(initial.sql()))) {
            cluster.runCommand("cluster stop");
            assertThat(cluster.readStatus().nodes()).noneMatch(LocalStatus.Node::running);
            cluster.runCommand("cluster start");
            List<String> queryNames = new ArrayList<>();
            client.visitRows("SHOW QUERIES", row -> queryNames.add(row.getString("name")));
            assertThat(queryNames).as("queries after reconnecting").hasSize(3).contains("vwap_000");
        }
        assertThat(cluster.runCommand("apply --prune", project.toString())).contains("(0 rows)");
        Path schema = project.resolve("schema.sql");
        Files.writeString(
                schema, Files.readString(schema).replace("WATERMARK FOR", "lots AS quantity / 100, WATERMARK FOR"));
        Files.writeString(
                project.resolve("lots.sql"),
                "CREATE QUERY lots WITH ('start' = 'earliest') AS SELECT symbol, lots FROM trades");
        assertThat(cluster.runCommand("apply", project.toString())).contains("add (lots)", "(2 rows)");
        assertThat(cluster.runCommand("sql -c", "SHOW HISTORY")).containsSubsequence("add (lots)", "vwap_000");
        cluster.runCommand("sql -c", "ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2200-01-01' FORCE");
        assertThat(cluster.runCommand("verify")).contains("equals the reference");
    }

    @Test
    void leavesNoProcessWhenPortIsInUse() throws IOException {
        try (var _ = ProcessCluster.bindPort(basePort)) {
            CommandResult.runOnCluster(cluster.directory(), "cluster start --workers 1 --base-port " + basePort)
                    .assertFailure("cannot listen on 127.0.0.1:" + basePort, "--base-port");
        }
        assertThat(cluster.readStatus().nodes()).noneMatch(LocalStatus.Node::running);
    }

    /** The nodes that hold the port may belong to another cluster, and would connect to a new broker. */
    @Test
    void startsNoBrokerWhileAnotherPortIsInUse() throws IOException {
        try (var _ = ProcessCluster.bindPort(basePort + 30)) {
            CommandResult.runOnCluster(cluster.directory(), "cluster start --workers 1 --base-port " + basePort)
                    .assertFailure("cannot listen on 127.0.0.1:" + (basePort + 30));
        }

        assertThat(cluster.directory().resolve("broker-1")).doesNotExist();
    }

    @Test
    void storesSizeOfQuorumThatSecondFailedStartCreates() throws IOException {
        String start = "cluster start --workers 0 --brokers 3 --no-sync --base-port " + basePort;
        Path missingFile = cluster.directory().resolve("missing");
        CommandResult.runOnCluster(cluster.directory(), start, "--credentials=" + missingFile)
                .assertFailure("does not exist");

        CommandResult.runOnCluster(cluster.directory(), start, "--kafka-config=" + missingFile)
                .assertFailure("coordinator-1 exited");

        assertThat(cluster.readStatus().nodes())
                .filteredOn(node -> node.role() == Role.BROKER)
                .hasSize(3);
    }

    @Test
    void storesNoOptionOfFailedFirstStart() {
        CommandResult.runOnCluster(
                        cluster.directory(),
                        "cluster start --workers 0 --base-port " + basePort,
                        "--credentials=" + cluster.directory().resolve("missing"))
                .assertFailure("does not exist");

        assertThat(cluster.runCommand("cluster status")).contains("http://");
    }
}
