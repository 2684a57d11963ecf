package io.bullpen.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks up a process that has the arguments of a node of 0.2.0, whose token has no directory key. */
class NodeProcessTest {
    @TempDir
    Path root;

    private Path nodeDirectory;
    private Process process;

    @BeforeEach
    void startProcess() throws IOException {
        nodeDirectory = Files.createDirectory(root.resolve("original node"));
        String token = "-Dbullpen.process=" + UUID.randomUUID();
        process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "echo; read line",
                        token,
                        "--data-dir=" + nodeDirectory.resolve("data"),
                        "--ready-file=" + nodeDirectory.resolve("ready"))
                .start();
        assertThat(process.getInputStream().read()).isEqualTo('\n');
        Files.writeString(nodeDirectory.resolve("process"), process.pid() + "\n" + token + "\n");
    }

    @AfterEach
    void killProcess() {
        process.destroyForcibly();
    }

    @Test
    void findsProcessThroughSymbolicLink() throws IOException {
        assertThat(isRunning(Files.createSymbolicLink(root.resolve("link"), nodeDirectory)))
                .isTrue();
    }

    @Test
    void findsProcessOfRenamedDirectory() throws IOException {
        assertThat(isRunning(Files.move(nodeDirectory, root.resolve("renamed"))))
                .isTrue();
    }

    @Test
    void findsNoProcessThroughCopiedDirectory() throws IOException {
        Path copy = Files.createDirectory(root.resolve("copy"));
        Files.copy(nodeDirectory.resolve("process"), copy.resolve("process"));

        assertThat(isRunning(copy)).isFalse();
        assertThat(isRunning(nodeDirectory)).isTrue();
    }

    private static boolean isRunning(Path directory) {
        return new NodeProcess(new LocalNode(Role.BROKER, 0, 7400), directory).isRunning();
    }
}
