package io.bullpen.benchmark;

import io.bullpen.generator.options.ColumnModel;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.plan.table.StreamTable;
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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The statements and reference data of a workload directory.
 *
 * @param stream the table that the feed fills
 * @param referenceFiles by table name, a CSV file with a header
 */
public record Workload(
        String name,
        StreamTable stream,
        List<String> tableStatements,
        Map<String, Path> referenceFiles,
        List<String> queryStatements) {
    /**
     * Reads {@code schema.sql}, {@code <table>.csv} for each reference table, and {@code queryFile}.
     *
     * @param streamOptions settings that replace those in the stream's {@code WITH} clause
     * @param queryOptions likewise for every query
     */
    public static Workload readDirectory(
            Path directory, Path queryFile, Map<String, String> streamOptions, Map<String, String> queryOptions)
            throws IOException {
        Path schemaFile = directory.resolve("schema.sql");
        List<StreamTable> streams = new ArrayList<>();
        List<String> tableStatements = new ArrayList<>();
        Map<String, Path> referenceFiles = new TreeMap<>();
        for (SqlText text : SqlScript.splitStatements(Files.readString(schemaFile))) {
            if (!(StatementParser.parseStatement(text) instanceof Statement.CreateTable create)) {
                throw new IllegalArgumentException(schemaFile + " may hold only CREATE TABLE statements");
            }
            if (QueryTranslator.translateTable(create) instanceof StreamTable stream) {
                streams.add(stream);
                tableStatements.add(removeOptions(text.text()) + formatOptions(stream.options(), streamOptions));
            } else {
                tableStatements.add(text.text());
                referenceFiles.put(
                        create.table().name(), directory.resolve(create.table().name() + ".csv"));
            }
        }
        if (streams.size() != 1) {
            throw new IllegalArgumentException(
                    "%s creates %d streams; a workload needs exactly one".formatted(schemaFile, streams.size()));
        }
        return new Workload(
                String.valueOf(queryFile.getFileName()),
                streams.getFirst(),
                tableStatements,
                referenceFiles,
                readQueries(directory.resolve(queryFile), queryOptions));
    }

    /** Returns the distributions of the stream's columns, or an empty list if they are those of the trade feed. */
    public List<ColumnModel> readColumnModels(Path directory) throws IOException {
        return stream.columns().equals(TradeModel.COLUMNS)
                ? List.of()
                : ColumnModel.readModels(stream.columns(), directory);
    }

    List<Statement.CreateQuery> parseQueries() {
        return queryStatements.stream()
                .map(text -> (Statement.CreateQuery) StatementParser.parseStatement(SqlText.of(text)))
                .toList();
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
