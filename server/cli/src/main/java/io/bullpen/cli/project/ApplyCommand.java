package io.bullpen.cli.project;

import io.bullpen.cli.client.ConnectionOptions;
import io.bullpen.cli.client.TablePrinter;
import io.bullpen.session.project.Project;
import io.bullpen.sql.SqlScript;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sends a directory to the coordinator, which compares it with the catalog. */
@Command(name = "apply", description = "Make the cluster match the SQL files in a directory, and print the difference.")
public final class ApplyCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Mixin
    private ConnectionOptions coordinator = new ConnectionOptions();

    @Parameters(paramLabel = "DIRECTORY", description = "Its *.sql files are read, also in subdirectories.")
    private Path directory = Path.of("");

    @Option(names = "--dry-run", description = "Check and print the changes, but make none.")
    private boolean dryRun;

    @Option(names = "--prune", description = "Drop the objects and reference rows that the files lack. Topics remain.")
    private boolean prune;

    @Override
    public Integer call() throws IOException, SQLException {
        String sql = readFiles().entrySet().stream()
                .map(file -> SqlScript.quoteString(file.getKey()) + " = " + SqlScript.quoteString(file.getValue()))
                .collect(Collectors.joining(
                        ", ", "APPLY %s %s (".formatted(dryRun ? "DRY RUN" : "", prune ? "PRUNE" : ""), ")"));
        try (Connection connection = coordinator.openConnection();
                var statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            TablePrinter.printRows(
                    statement.executeQuery(sql), command.commandLine().getOut());
            for (var warning = statement.getWarnings(); warning != null; warning = warning.getNextWarning()) {
                command.commandLine().getErr().println("NOTICE: " + warning.getMessage());
            }
        }
        if (dryRun) {
            command.commandLine().getOut().println("This was a dry run; nothing has changed.");
        }
        return 0;
    }

    /** Parses the SQL files, to find the data files that they load. */
    private Map<String, String> readFiles() throws IOException {
        Map<String, String> files = new TreeMap<>();
        var _ = new Project(
                ProjectFiles.listSqlFiles(directory), path -> files.computeIfAbsent(path, ProjectFiles::readFile));
        return files;
    }
}
