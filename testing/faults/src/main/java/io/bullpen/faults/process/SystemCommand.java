package io.bullpen.faults.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs the operating system's tools. */
final class SystemCommand {
    private SystemCommand() {}

    /** Runs the space-separated {@code words} followed by {@code paths}, without a shell. */
    static void runCommand(String words, Path... paths) throws IOException, InterruptedException {
        runCommand(Stream.concat(
                        Arrays.stream(words.split(" ")), Arrays.stream(paths).map(Path::toString))
                .toList());
    }

    static void runCommand(List<String> command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException("'%s' failed: %s".formatted(String.join(" ", command), output.strip()));
        }
    }
}
