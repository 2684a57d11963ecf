package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.cli.local.LocalCluster;
import io.bullpen.cli.local.LocalStatus;
import io.bullpen.cli.local.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against real broker, coordinator and worker processes. */
class LocalClusterTest {
    private static final int PORT_COUNT = 32;

    private final int basePort = findBasePort();

    @TempDir
    Path directory;

    @AfterEach
    void killNodes() throws IOException, InterruptedException {
        new LocalCluster(directory).killNodes();
    }

    @Test
    void keepsOutputEqualToReferenceAcrossRescalingAndRestart() throws IOException {
        runCommand("cluster start --workers 2 --threads 1 --worker-heap 384m --no-sync --base-port " + basePort);
        LocalStatus initial = readStatus();
        assertThat(initial.nodes()).hasSize(4).allMatch(LocalStatus.Node::running);
        assertThat(initial.nodes())
                .filteredOn(LocalStatus.Node::leader)
                .extracting(LocalStatus.Node::role)
                .containsExactly(Role.COORDINATOR);

        runCommand(
                "generate --preload --rate 5000 --duration 4s --partitions 4 --symbols-file ../workloads/symbols.csv");
        assertThat(runCommand(
                        "sql -f ../workloads/schema.sql -c",
                        "\\copy symbols FROM '../workloads/symbols.csv' CSV HEADER"))
                .contains("COPY 40000");
        runCommand(
                "sql -c",
                Files.readString(Path.of("../workloads/basic.sql"))
                        .replace(" AS SELECT", " WITH ('start' = 'earliest') AS SELECT"));
        CommandResult.runOnCluster(directory, "sql -c", "SHOW TABLES;\nSELECT prize FROM trades")
                .assertFailure("ERROR 42703", "LINE 2: SELECT prize FROM trades\n               ^");
        assertThat(runCommand("verify")).contains("3 queries (0 without rows)", "equals the reference");
        assertThat(runCommand("reference --query vwap_000").lines())
                .isNotEmpty()
                .allMatch(row -> row.startsWith("{\"sector\":"));

        runCommand("cluster start --workers 1");
        assertThat(readStatus().nodes()).isEqualTo(initial.nodes().subList(0, 3));

        runCommand("cluster stop");
        assertThat(readStatus().nodes()).noneMatch(LocalStatus.Node::running);
        runCommand("cluster start");
        runCommand("sql -c", "ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2200-01-01' FORCE");
        assertThat(runCommand("verify")).contains("equals the reference");
    }

    @Test
    void leavesNoProcessWhenPortIsInUse() throws IOException {
        try (var _ = bindPort(basePort)) {
            CommandResult.runOnCluster(directory, "cluster start --workers 1 --base-port " + basePort)
                    .assertFailure("cannot listen on 127.0.0.1:" + basePort, "--base-port");
        }
        assertThat(readStatus().nodes()).noneMatch(LocalStatus.Node::running);
    }

    private String runCommand(String words, String... arguments) {
        return CommandResult.runOnCluster(directory, words, arguments).assertSuccess();
    }

    private LocalStatus readStatus() throws IOException {
        return new ObjectMapper().readValue(runCommand("cluster status --json"), LocalStatus.class);
    }

    /** Searches below the ephemeral ports, from a start that differs between concurrent builds. */
    static int findBasePort() {
        int start = 11_200 + (int) (ProcessHandle.current().pid() % 20) * PORT_COUNT;
        return IntStream.iterate(start, port -> port + PORT_COUNT)
                .filter(first -> IntStream.range(first, first + PORT_COUNT).allMatch(LocalClusterTest::isPortFree))
                .findFirst()
                .orElseThrow();
    }

    private static boolean isPortFree(int port) {
        try (var _ = bindPort(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}
