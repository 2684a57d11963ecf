package io.bullpen.cli.local;

import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.Installation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The process of one node, found through the files in its directory, so that any later command can control it. */
record NodeProcess(LocalNode node, Path directory) {
    private static final int LOG_EXCERPT_BYTES = 2_048;
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
    private static final Pattern DATA_OPTION = Pattern.compile("(?s) --data-dir=(.+)/data --ready-file=");

    /** Keeps the pipes to child processes open, because a node may exit when its standard input closes. */
    private static final Set<Process> CHILDREN = ConcurrentHashMap.newKeySet();

    void startProcess(ClusterTopology topology, LocalCluster.Lifetime lifetime) throws IOException {
        Files.createDirectories(directory);
        if (topology.access().credentialsDirectory() != null) {
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        }
        Files.deleteIfExists(getReadyFile());
        NodeCommandLine commandLine = new NodeCommandLine(topology, node);
        String token = "-D" + Installation.LOCAL_NODE_PROPERTY + "=" + UUID.randomUUID() + formatDirectoryKey();
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString(), token));
        command.addAll(0, new CorePinning(topology, node).listLauncher());
        command.addAll(commandLine.listJavaOptions());
        command.add(Installation.MAIN_CLASS);
        command.addAll(commandLine.listArguments());
        command.add(formatDataOption());
        command.add("--ready-file=" + getReadyFile());
        if (lifetime == LocalCluster.Lifetime.THIS_PROCESS) {
            command.add("--exit-with-parent");
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.start();
        Files.writeString(getProcessFile(), process.pid() + "\n" + token + "\n");
        CHILDREN.add(process);
        var _ = process.onExit().thenAccept(CHILDREN::remove);
    }

    /**
     * Returns the running process. The token rules out a reused process ID, and a zombie, which has no command line. A
     * copy of the directory has that token too, so the process must also name this directory, by its file key or path.
     */
    Optional<ProcessHandle> findProcess() {
        try {
            List<String> lines = Files.exists(getProcessFile()) ? Files.readAllLines(getProcessFile()) : List.of();
            if (lines.size() != 2) {
                return Optional.empty();
            }
            String token = lines.getLast();
            Optional<ProcessHandle> process = ProcessHandle.of(Long.parseLong(lines.getFirst()));
            String commandLine =
                    process.flatMap(handle -> handle.info().commandLine()).orElse("");
            return commandLine.contains(token) && matchesDirectory(token, commandLine) ? process : Optional.empty();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    boolean isRunning() {
        return findProcess().isPresent();
    }

    /** Returns true if the node runs and has bound its ports, so that no other process can answer on them. */
    boolean isServing() {
        return isRunning() && Files.exists(getReadyFile());
    }

    /** Returns true once a node that this process started serves requests, and fails if it has exited. */
    boolean checkReady() throws IOException {
        long pid = Long.parseLong(Files.readAllLines(getProcessFile()).getFirst());
        if (CHILDREN.stream().noneMatch(child -> child.pid() == pid)) {
            throw new CommandException(
                    "%s exited during start-up (log: %s): %s".formatted(node.getId(), getLogFile(), readFailure()));
        }
        return Files.exists(getReadyFile());
    }

    /** Sends SIGTERM to all {@code processes}, and SIGKILL to those that remain after {@code timeout}. */
    static void stopAll(List<NodeProcess> processes, Duration timeout) throws IOException, InterruptedException {
        processes.forEach(process -> process.findProcess().ifPresent(ProcessHandle::destroy));
        if (!awaitExit(processes, timeout)) {
            killAll(processes);
        }
    }

    static void killAll(List<NodeProcess> processes) throws IOException, InterruptedException {
        processes.forEach(process -> process.findProcess().ifPresent(ProcessHandle::destroyForcibly));
        if (!awaitExit(processes, KILL_TIMEOUT)) {
            List<ProcessHandle> remaining = processes.stream()
                    .flatMap(process -> process.findProcess().stream())
                    .toList();
            throw new CommandException(
                    "processes %s did not exit; stop them as the user who started them".formatted(remaining));
        }
    }

    private static boolean awaitExit(List<NodeProcess> processes, Duration timeout)
            throws IOException, InterruptedException {
        return Polling.waitUntil(timeout, () -> processes.stream().noneMatch(NodeProcess::isRunning));
    }

    /** Returns the error message on the last line of the log, or else the end of the log. */
    private String readFailure() throws IOException {
        try (InputStream log = Files.newInputStream(getLogFile())) {
            log.skipNBytes(Files.size(getLogFile()) - LOG_EXCERPT_BYTES);
            String excerpt = new String(log.readAllBytes(), StandardCharsets.UTF_8).strip();
            return excerpt.replaceFirst("(?sm).*^bullpen: (?=[^\n]*\\z)", "");
        }
    }

    private boolean matchesDirectory(String token, String commandLine) throws IOException {
        if (token.endsWith(formatDirectoryKey())) {
            return true;
        }
        Matcher option = DATA_OPTION.matcher(commandLine);
        try {
            return option.find() && Files.isSameFile(Path.of(option.group(1)), directory);
        } catch (NoSuchFileException _) {
            // The directory was renamed. A token of 0.2.0 or earlier has no key that could identify it.
            return !token.contains("@");
        } catch (FileSystemException _) {
            // The original of a copied directory may be inaccessible to this user.
            return false;
        }
    }

    /** Returns the device and inode of the directory, which a rename keeps and a copy does not. */
    private String formatDirectoryKey() throws IOException {
        Object fileKey =
                Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
        return "@" + Objects.requireNonNullElse(fileKey, directory.toRealPath());
    }

    private String formatDataOption() {
        return "--data-dir=" + directory.resolve("data");
    }

    private Path getLogFile() {
        return directory.resolve("node.log");
    }

    private Path getProcessFile() {
        return directory.resolve("process");
    }

    private Path getReadyFile() {
        return directory.resolve("ready");
    }
}
