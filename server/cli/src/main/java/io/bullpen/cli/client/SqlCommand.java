package io.bullpen.cli.client;

import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.TextInput;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs SQL from a file, an argument, standard input or a terminal. */
@Command(
        name = "sql",
        description = "Run SQL statements. A script stops at its first error. Interactive without -f or -c.")
public final class SqlCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private ConnectionOptions coordinator = new ConnectionOptions();

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "Run this script. May be repeated.")
    private @Nullable List<Path> files;

    @Option(
            names = {"-c", "--command"},
            paramLabel = "STATEMENT",
            description = "Run this text after the files. May be repeated.")
    private @Nullable List<String> statements;

    @Override
    public Integer call() throws IOException, SQLException {
        List<String> scripts = readScripts();
        try (Connection connection = coordinator.openConnection()) {
            ScriptRunner runner = new ScriptRunner(
                    connection,
                    command.commandLine().getOut(),
                    command.commandLine().getErr());
            if (scripts.isEmpty()) {
                InteractiveShell.runShell(runner, command.commandLine().getErr());
            }
            for (String script : scripts) {
                runner.runScript(script);
            }
        }
        if (command.commandLine().getOut().checkError()) {
            throw new CommandException("the output is incomplete, because it was closed or its disk is full");
        }
        return 0;
    }

    /** Returns no script if the user is at a terminal and gave none. */
    private List<String> readScripts() throws IOException {
        List<String> scripts = new ArrayList<>();
        for (Path file : Objects.requireNonNullElse(files, List.<Path>of())) {
            scripts.add(TextInput.readFile(file));
        }
        for (String statement : Objects.requireNonNullElse(statements, List.<String>of())) {
            scripts.add(TextInput.requireDecoded(statement));
        }
        if (scripts.isEmpty()
                && Optional.ofNullable(System.console())
                        .filter(Console::isTerminal)
                        .isEmpty()) {
            scripts.add(TextInput.decodeText(System.in.readAllBytes(), "standard input"));
        }
        return scripts;
    }
}
