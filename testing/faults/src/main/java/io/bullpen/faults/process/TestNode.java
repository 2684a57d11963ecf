package io.bullpen.faults.process;

import io.bullpen.cli.local.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One node, which may run as several successive processes. Each exits when this process does. */
final class TestNode {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    private final String id;
    private final Sandbox.Host host;
    private final Path directory;
    private final List<String> command = new ArrayList<>();

    /** Null while the test keeps the node stopped. */
    private @Nullable Process process;

    /** The first of {@code arguments} is the main class. */
    TestNode(String id, Sandbox.Host host, Path directory, List<String> javaOptions, List<String> arguments) {
        this.id = id;
        this.host = host;
        this.directory = directory;
        command.addAll(host.commandPrefix());
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(javaOptions);
        command.addAll(arguments);
        command.addAll(List.of(
                "--host=" + host.address(),
                "--data-dir=" + getDataDirectory(),
                "--ready-file=" + getReadyFile(),
                "--exit-with-parent"));
    }

    String getId() {
        return id;
    }

    Sandbox.Host getHost() {
        return host;
    }

    Path getDiskDirectory() {
        return directory.resolve(id);
    }

    void start() throws IOException {
        Files.deleteIfExists(getReadyFile());
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve(id + ".log").toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        process = builder.start();
    }

    void awaitReady() throws IOException, InterruptedException {
        boolean ready = Polling.waitUntil(START_TIMEOUT, () -> {
            checkAlive();
            return Files.exists(getReadyFile());
        });
        if (!ready) {
            throw new AssertionError("%s did not start within %s".formatted(id, START_TIMEOUT));
        }
    }

    /** Fails if the node has exited although the test did not stop it. */
    void checkAlive() {
        if (process != null && !process.isAlive()) {
            throw new AssertionError("%s exited with status %d; see %s.log".formatted(id, process.exitValue(), id));
        }
    }

    Repair kill() throws IOException, InterruptedException {
        allowExit().run();
        return this::start;
    }

    /** Accepts that the current process may exit. The result kills it if it has not. */
    Repair allowExit() {
        Process exiting = process;
        process = null;
        return exiting == null ? Repair.NONE : () -> exiting.destroyForcibly().waitFor();
    }

    Repair terminate() throws IOException, InterruptedException {
        sendSignal("TERM");
        if (!Objects.requireNonNull(process).waitFor(START_TIMEOUT)) {
            throw new AssertionError("%s did not exit within %s of SIGTERM".formatted(id, START_TIMEOUT));
        }
        return kill();
    }

    Repair pause() throws IOException, InterruptedException {
        sendSignal("STOP");
        return () -> sendSignal("CONT");
    }

    Repair killAndEraseDisk() throws IOException, InterruptedException {
        Repair restart = kill();
        SystemCommand.runCommand("rm -rf", getDataDirectory());
        return restart;
    }

    private void sendSignal(String signal) throws IOException, InterruptedException {
        SystemCommand.runCommand(
                "kill -%s %d".formatted(signal, Objects.requireNonNull(process).pid()));
    }

    private Path getDataDirectory() {
        return getDiskDirectory().resolve("data");
    }

    private Path getReadyFile() {
        return directory.resolve(id + ".ready");
    }
}
