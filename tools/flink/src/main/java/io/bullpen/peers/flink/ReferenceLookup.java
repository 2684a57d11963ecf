package io.bullpen.peers.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.flink.table.annotation.DataTypeHint;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.functions.ScalarFunction;

/** Replaces the join with a reference table. All tasks share one hash map, and strings stay in Flink's internal form. */
public final class ReferenceLookup extends ScalarFunction {
    private static final long serialVersionUID = 1;

    private static Map<Object, StringData[]> rowsByKey = Map.of();

    /** Loads a CSV file without quoted fields whose first column is the key, and returns the names in its header. */
    static List<String> loadRows(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        rowsByKey = lines.stream()
                .skip(1)
                .map(line ->
                        Stream.of(line.split(",")).map(StringData::fromString).toArray(StringData[]::new))
                .collect(Collectors.toMap(row -> parseKey(row[0]), row -> row));
        // A StringData encodes itself on first use, which is not thread-safe.
        rowsByKey.values().stream().flatMap(Stream::of).forEach(StringData::toBytes);
        return List.of(lines.getFirst().split(","));
    }

    public @DataTypeHint(value = "STRING", bridgedTo = StringData.class) StringData eval(
            @DataTypeHint(value = "STRING", bridgedTo = StringData.class) StringData key, int columnIndex) {
        return rowsByKey.get(key)[columnIndex];
    }

    public @DataTypeHint(value = "STRING", bridgedTo = StringData.class) StringData eval(Long key, int columnIndex) {
        return rowsByKey.get(key)[columnIndex];
    }

    private static Object parseKey(StringData text) {
        return text.toString().matches("\\d+") ? Long.valueOf(text.toString()) : text;
    }
}
