package io.bullpen.benchmark;

import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import io.bullpen.sql.binder.QueryTranslator;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The statements and reference data of a workload directory.
 *
 * @param streams the tables that the feed fills, which are the streams that a query reads
 * @param referenceFiles by table name, a CSV file with a header
 */
public record Workload(
        String name,
        List<StreamTable> streams,
        List<String> tableStatements,
        Map<String, Path> referenceFiles,
        List<String> queryStatements) {
    /**
     * Reads {@code schema.sql}, {@code <table>.csv} for each reference table, and {@code queryFile}.
     *
     * @param streamOptions returns the settings that replace those in a stream's {@code WITH} clause
     * @param queryOptions such settings for every query
     */
    public static Workload readDirectory(
            Path directory,
            Path queryFile,
            Function<StreamTable, Map<String, String>> streamOptions,
            Map<String, String> queryOptions)
            throws IOException {
        Map<Table, String> schema = readSchema(directory);
        List<String> queryStatements = readQueries(directory.resolve(queryFile), queryOptions);
        List<StreamTable> streams = new ArrayList<>(readStreams(directory));
        if (streams.size() > 1) {
            streams.retainAll(queryStatements.stream()
                    .map(text -> QueryTranslator.translateQuery(parseQuery(text).query(), List.copyOf(schema.keySet())))
                    .flatMap(plan -> plan.getStreams().stream())
                    .toList());
        }
        List<String> tableStatements = new ArrayList<>();
        Map<String, Path> referenceFiles = new TreeMap<>();
        schema.forEach((table, text) -> {
            if (!(table instanceof StreamTable stream)) {
                tableStatements.add(text);
                referenceFiles.put(table.name(), directory.resolve(table.name() + ".csv"));
            } else if (streams.contains(stream)) {
                tableStatements.add(removeOptions(text) + formatOptions(stream.options(), streamOptions.apply(stream)));
            }
        });
        return new Workload(
                String.valueOf(queryFile.getFileName()), streams, tableStatements, referenceFiles, queryStatements);
    }

    /** Returns all streams of {@code schema.sql}, in its order. */
    public static List<StreamTable> readStreams(Path directory) throws IOException {
        List<StreamTable> streams = readSchema(directory).keySet().stream()
                .filter(StreamTable.class::isInstance)
                .map(StreamTable.class::cast)
                .toList();
        if (streams.isEmpty()) {
            throw new IllegalArgumentException(
                    "schema.sql in %s creates no stream; add a table with a WATERMARK".formatted(directory));
        }
        return streams;
    }

    List<String> listTableNames() {
        return Stream.concat(streams.stream().map(StreamTable::name), referenceFiles.keySet().stream())
                .toList();
    }

    List<Statement.CreateQuery> parseQueries() {
        return queryStatements.stream().map(Workload::parseQuery).toList();
    }

    static String formatQuery(String name, Statement.CreateQuery create, Map<String, String> overrides) {
        Map<String, String> options = new TreeMap<>(create.options().written());
        options.putIfAbsent("start", "earliest");
        return "CREATE QUERY %s %s AS %s"
                .formatted(
                        SqlScript.quoteIdentifier(name),
                        formatOptions(options, overrides),
                        create.query().text());
    }

    private static Statement.CreateQuery parseQuery(String text) {
        return (Statement.CreateQuery) StatementParser.parseStatement(SqlText.of(text));
    }

    /** Returns each table with the statement that creates it. */
    private static Map<Table, String> readSchema(Path directory) throws IOException {
        Path file = directory.resolve("schema.sql");
        Map<Table, String> schema = new LinkedHashMap<>();
        for (SqlText text : SqlScript.splitStatements(Files.readString(file))) {
            if (!(StatementParser.parseStatement(text) instanceof Statement.CreateTable create)) {
                throw new IllegalArgumentException(file + " may hold only CREATE TABLE statements");
            }
            schema.put(QueryTranslator.translateTable(create), text.text());
        }
        return schema;
    }

    private static List<String> readQueries(Path file, Map<String, String> overrides) throws IOException {
        List<String> statements = new ArrayList<>();
        for (SqlText text : SqlScript.splitStatements(Files.readString(file))) {
            if (!(StatementParser.parseStatement(text) instanceof Statement.CreateQuery create)) {
                throw new IllegalArgumentException(file + " may hold only CREATE QUERY statements");
            }
            statements.add(formatQuery(create.name(), create, overrides));
        }
        if (statements.isEmpty()) {
            throw new IllegalArgumentException(file + " holds no statement; add a CREATE QUERY");
        }
        return statements;
    }

    /** Returns the text before the last {@code WITH}; an earlier one is part of a column's type. */
    private static String removeOptions(String createTable) {
        TokenCursor tokens = new TokenCursor(createTable, 0);
        int end = createTable.length();
        while (!tokens.isAtEnd()) {
            Token token = tokens.readToken();
            end = token.matches("with") ? token.start() : end;
        }
        return createTable.substring(0, end);
    }

    private static String formatOptions(Map<String, String> written, Map<String, String> overrides) {
        Map<String, String> options = new TreeMap<>(written);
        options.putAll(overrides);
        return options.entrySet().stream()
                .map(option ->
                        SqlScript.quoteString(option.getKey()) + " = " + SqlScript.quoteString(option.getValue()))
                .collect(Collectors.joining(", ", "WITH (", ")"));
    }
}
