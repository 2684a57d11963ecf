package io.bullpen.cli.project;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.cli.common.CommandException;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.session.project.Project;
import io.bullpen.session.read.FileStream;
import io.bullpen.session.rows.DataFile;
import io.bullpen.session.value.ResultTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs queries on files, in this process. */
@Command(
        name = "test",
        description = "Run queries on CSV or JSON-lines files without a cluster, and print or compare their rows.")
public final class TestCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command = CommandSpec.create();

    @Parameters(
            arity = "1..*",
            paramLabel = "FILE.sql",
            description = "Files or directories with the tables, views, functions and queries.")
    private List<Path> sources = new ArrayList<>();

    @Option(
            names = "--input",
            paramLabel = "TABLE=FILE",
            description = "The rows of a table: CSV with a header, or *.jsonl. May be repeated.")
    private List<String> inputOptions = new ArrayList<>();

    @Option(
            names = "--expected",
            paramLabel = "QUERY=FILE",
            description = "Fail unless the query has these rows, in any order. May be repeated.")
    private List<String> expectedOptions = new ArrayList<>();

    @Option(
            names = "--save",
            paramLabel = "QUERY=FILE",
            description = "Write the query's rows as CSV, for a later --expected. May be repeated.")
    private List<String> saveOptions = new ArrayList<>();

    @Option(names = "--allow-rejected", description = "Do not fail because of invalid input records.")
    private boolean allowsRejected;

    private final Map<String, FileStream> streams = new HashMap<>();
    private final Map<String, ReferenceRows> referenceRows = new HashMap<>();

    @Override
    public Integer call() throws IOException {
        List<String> sqlFiles = new ArrayList<>();
        for (Path source : sources) {
            sqlFiles.addAll(ProjectFiles.listSqlFiles(source));
        }
        Project project = new Project(sqlFiles, ProjectFiles::readFile);
        Map<String, Table> tables = project.translateTables();
        Map<String, LogicalPlan> plans = project.translateQueries(tables.values());
        if (plans.isEmpty()) {
            throw new CommandException("there is no CREATE QUERY in " + sources);
        }
        Map<String, String> expectedFiles = parseAssignments("--expected", expectedOptions, plans.keySet());
        Map<String, String> savedFiles = parseAssignments("--save", saveOptions, plans.keySet());
        if (!expectedFiles.isEmpty() || !savedFiles.isEmpty()) {
            plans.keySet().removeIf(name -> !expectedFiles.containsKey(name) && !savedFiles.containsKey(name));
        }
        referenceRows.putAll(project.readRows(this::printNotice));
        parseAssignments("--input", inputOptions, tables.keySet())
                .forEach((name, file) -> loadInput(Objects.requireNonNull(tables.get(name)), readDataFile(file)));

        boolean matches = true;
        for (var query : plans.entrySet()) {
            String name = query.getKey();
            QueryResult result = new QueryResult(
                    name,
                    runQuery(name, query.getValue()),
                    command.commandLine().getOut());
            if (expectedFiles.containsKey(name)) {
                matches &= result.compareRows(readDataFile(expectedFiles.get(name)));
            } else {
                result.printRows();
            }
            if (savedFiles.containsKey(name)) {
                result.saveRows(Path.of(savedFiles.get(name)));
            }
        }
        int rejectedCount =
                streams.values().stream().mapToInt(FileStream::getRejectedCount).sum();
        if (rejectedCount > 0 && !allowsRejected) {
            throw new CommandException(
                    "rejected input records: %d; correct them, with one record per line, or pass --allow-rejected"
                            .formatted(rejectedCount));
        }
        return matches ? 0 : 1;
    }

    private void loadInput(Table table, DataFile file) {
        switch (table) {
            case StreamTable stream -> streams.put(table.name(), new FileStream(stream, file, this::printNotice));
            case ReferenceTable reference -> {
                Set<String> unknownFields = new TreeSet<>();
                RowEdit edit = file.readReferenceRows(reference, unknownFields::add);
                unknownFields.forEach(field ->
                        printNotice("%s: ignoring field \"%s\", which is not a column".formatted(file.name(), field)));
                referenceRows.put(
                        table.name(),
                        new ReferenceEntry(reference, List.of(edit.toChange(Long.MIN_VALUE))).getNewestVersion());
            }
        }
    }

    private ResultTable runQuery(String name, LogicalPlan plan) {
        Stream.<Table>concat(plan.getStreams().stream(), plan.listReferenceTables().stream())
                .map(Table::name)
                .forEach(table -> {
                    if (!streams.containsKey(table) && !referenceRows.containsKey(table)) {
                        throw new CommandException(
                                "query \"%s\" reads table \"%s\"; add --input %2$s=FILE".formatted(name, table));
                    }
                });
        return FileStream.runQuery(
                plan,
                plan.getStreams().stream()
                        .map(stream -> Objects.requireNonNull(streams.get(stream.name())))
                        .toList(),
                referenceRows,
                error -> printNotice("evaluation error: " + error));
    }

    private void printNotice(String notice) {
        command.commandLine().getErr().println(notice);
    }

    private static DataFile readDataFile(String file) {
        return new DataFile(file, ProjectFiles.readFile(file));
    }

    /** Returns the file of each {@code NAME=FILE}, by name. */
    private static Map<String, String> parseAssignments(String option, List<String> assignments, Set<String> names) {
        Map<String, String> files = new LinkedHashMap<>();
        for (String assignment : assignments) {
            String[] parts = assignment.split("=", 2);
            String name = names.contains(parts[0]) ? parts[0] : parts[0].toLowerCase(Locale.ROOT);
            if (parts.length < 2 || !names.contains(name) || files.put(name, parts[1]) != null) {
                throw new CommandException("%s %s is invalid; write NAME=FILE, at most once for each of %s"
                        .formatted(option, assignment, names));
            }
        }
        return files;
    }
}
