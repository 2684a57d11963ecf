package io.bullpen.peers.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the statements of the bundled workloads in Flink's dialect. A reference table must have the alias {@code s}. */
final class WorkloadTranslator {
    private static final Pattern CREATE_QUERY = Pattern.compile("CREATE QUERY (\\w+) AS (.+)");
    private static final Pattern CREATE_REFERENCE = Pattern.compile("CREATE TABLE (\\w+) .* PRIMARY KEY.*");
    private static final Pattern REFERENCE_JOIN = Pattern.compile(" JOIN \\w+ s ON (.+?) = s\\.\\w+");
    private static final Pattern REFERENCE_COLUMN = Pattern.compile("\\bs\\.(\\w+)");
    private static final Pattern SELECTED_REFERENCE_COLUMN =
            Pattern.compile("(?<=SELECT |, )s\\.(\\w+)(?=(,.*)? FROM )");

    private static final String SOURCE_OPTIONS = """
            WITH (
              'scan.startup.mode' = 'earliest-offset',
              'scan.bounded.mode' = 'latest-offset',
              'properties.bootstrap.servers' = '%s',
              'properties.max.partition.fetch.bytes' = '65536',
            """;

    private final List<String> sourceStatements = new ArrayList<>();
    private List<String> referenceColumns = List.of();

    /** Reads the schema, and loads its reference table into {@link ReferenceLookup}. */
    WorkloadTranslator(Path directory, String kafkaAddresses) throws IOException {
        for (String statement : readStatements(directory.resolve("schema.sql"))) {
            Matcher reference = CREATE_REFERENCE.matcher(statement);
            if (reference.matches()) {
                referenceColumns = ReferenceLookup.loadRows(directory.resolve(reference.group(1) + ".csv"));
            } else {
                sourceStatements.add(statement
                        .replace("VARCHAR", "STRING")
                        .replaceAll(
                                "(\\w+) TIMESTAMP\\(6\\) NOT NULL",
                                "$1_micros BIGINT NOT NULL, $1 AS TO_TIMESTAMP_LTZ($1_micros / 1000, 3)")
                        .replace("WITH (", SOURCE_OPTIONS.formatted(kafkaAddresses)));
            }
        }
    }

    /** Returns each query's SELECT by name. */
    static Map<String, String> readQueries(Path file) throws IOException {
        Map<String, String> queries = new LinkedHashMap<>();
        for (String statement : readStatements(file)) {
            Matcher query = CREATE_QUERY.matcher(statement);
            if (!query.matches()) {
                throw new IllegalArgumentException(
                        "%s: expected \"CREATE QUERY name AS ...\", found: %s".formatted(file, statement));
            }
            queries.put(query.group(1), query.group(2));
        }
        return queries;
    }

    List<String> getSourceStatements() {
        return sourceStatements;
    }

    String translateQuery(String select) {
        String translated = select.replaceAll("SPLIT_PART\\((.+?)\\)", "SPLIT_INDEX($1 - 1)");
        Matcher join = REFERENCE_JOIN.matcher(translated);
        if (!join.find()) {
            return translated;
        }
        String key = join.group(1);
        return REFERENCE_COLUMN
                .matcher(SELECTED_REFERENCE_COLUMN.matcher(join.replaceAll("")).replaceAll("$0 AS $1"))
                .replaceAll(column -> "LOOK_UP(%s, %d)".formatted(key, referenceColumns.indexOf(column.group(1))));
    }

    /** Returns each statement on one line, without comments. */
    private static List<String> readStatements(Path file) throws IOException {
        return List.of(
                Files.readString(file).replaceAll("(--.*|\\s)+", " ").strip().split("; ?"));
    }
}
