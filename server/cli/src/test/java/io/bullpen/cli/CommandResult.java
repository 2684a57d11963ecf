package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/** The outcome of a command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
    static CommandResult runCommand(String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = BullpenCommand.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    /** Runs the space-separated {@code words}, followed by {@code arguments}, on the cluster in {@code directory}. */
    static CommandResult runOnCluster(Path directory, String words, String... arguments) {
        return runCommand(Stream.of(words.split(" "), arguments, new String[] {"--data-dir=" + directory})
                .flatMap(Arrays::stream)
                .toArray(String[]::new));
    }

    /** Returns the output. */
    String assertSuccess() {
        assertThat(exitCode).as(output + errors).isZero();
        return output;
    }

    void assertFailure(String... messageParts) {
        assertThat(errors).contains(messageParts).doesNotContain("\tat ");
        assertThat(exitCode).isNotZero();
    }
}
