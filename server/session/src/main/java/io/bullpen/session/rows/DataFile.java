package io.bullpen.session.rows;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.sql.CopyOptions;
import io.bullpen.sql.ValueText;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A file of rows: JSON lines if {@code name} has such an extension, and otherwise CSV with a header. */
public record DataFile(String name, String text) {
    public static final CopyOptions CSV_OPTIONS =
            new CopyOptions(/* csv= */ true, /* header= */ true, ',', '"', '"', "", /* replace= */ false);

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final ObjectReader FIELD_READER =
            MAPPER.readerForMapOf(String.class).with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    public boolean isJson() {
        return name.matches("(?i).*\\.(json|jsonl|ndjson)");
    }

    /** Returns the rows of {@code table}. {@code unknownFields} receives each name that is not a column's. */
    public RowEdit readReferenceRows(ReferenceTable table, Consumer<String> unknownFields) {
        RowEditBuilder edit = new RowEditBuilder(new TableVersion(table, ReferenceVersion.of(table, List.of())));
        TotalsDetector totals = new TotalsDetector();
        readRows(
                table.columns(),
                unknownFields,
                /* keepsAllRows= */ false,
                row -> {
                    totals.checkRow(row);
                    edit.insertRow(table.columns(), row);
                });
        return edit.build();
    }

    /**
     * Passes the boxed values of each row to {@code visitor}. A column that the file omits is NULL.
     *
     * @param keepsAllRows true if a CSV record with the header's field count is a row even if it is empty or repeats the header
     */
    public void readRows(
            List<Column> columns,
            Consumer<String> unknownFields,
            boolean keepsAllRows,
            Consumer<List<@Nullable Object>> visitor) {
        if (isJson()) {
            readLines((line, _) -> {
                Map<String, @Nullable String> fields = parseObject(line);
                visitor.accept(CopyLayout.ofNames(columns, new ArrayList<>(fields.keySet()), unknownFields)
                        .parseRecord(new ArrayList<>(fields.values())));
            });
        } else {
            readCsv(
                    columns,
                    unknownFields,
                    keepsAllRows,
                    (fields, _) -> visitor.accept(CopyLayout.parseFields(fields, columns)));
        }
    }

    /**
     * Passes each record to {@code visitor} as JSON, which may be invalid, with its line number. A CSV record with a value that
     * {@code COPY} refuses goes to {@code rejections} instead, as the cause.
     */
    public void readRecords(List<Column> columns, ObjLongConsumer<String> visitor, ObjLongConsumer<String> rejections) {
        if (isJson()) {
            readLines(visitor);
            return;
        }
        readCsv(
                columns,
                _ -> {},
                /* keepsAllRows= */ false,
                (fields, lineNumber) -> {
                    List<@Nullable Object> values;
                    try {
                        values = CopyLayout.parseFields(fields, columns);
                    } catch (QueryException error) {
                        rejections.accept(String.valueOf(error.getMessage()), lineNumber);
                        return;
                    }
                    visitor.accept(formatObject(values, columns), lineNumber);
                });
    }

    private void readLines(ObjLongConsumer<String> visitor) {
        List<String> lines = text.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            try {
                if (!lines.get(index).isBlank()) {
                    visitor.accept(lines.get(index), index + 1L);
                }
            } catch (QueryException error) {
                throw new QueryException(
                        error.getState(), "%s: line %d: %s".formatted(name, index + 1, error.getMessage()));
            }
        }
    }

    private void readCsv(
            List<Column> columns,
            Consumer<String> unknownFields,
            boolean keepsAllRows,
            ObjLongConsumer<List<@Nullable String>> visitor) {
        var records = new ObjLongConsumer<List<@Nullable String>>() {
            private @Nullable CopyLayout layout;

            @Override
            public void accept(List<@Nullable String> fields, long lineNumber) {
                if (layout == null) {
                    layout = readHeader(columns, fields, unknownFields);
                } else {
                    visitor.accept(
                            keepsAllRows ? layout.selectAnyFields(fields) : layout.selectFields(fields), lineNumber);
                }
            }

            boolean isRow(List<@Nullable String> fields) {
                return keepsAllRows && layout != null && fields.size() >= layout.fieldCount();
            }
        };
        CopyParser parser = new CopyParser(CSV_OPTIONS, columns, name, records::isRow, records);
        parser.addData(text.getBytes(StandardCharsets.UTF_8));
        parser.finishData();
    }

    /** A header that both lacks a column and has an unknown field is probably misspelled, or a title, or data. */
    private static CopyLayout readHeader(
            List<Column> columns, List<@Nullable String> header, Consumer<String> unknownFields) {
        List<String> unknown = new ArrayList<>();
        CopyLayout layout = CopyLayout.ofNames(columns, header, unknown::add);
        int missingIndex = layout.fieldIndexes().indexOf(-1);
        if (missingIndex >= 0 && !unknown.isEmpty()) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "the header has the unknown field \"%s\" and lacks \"%s\"; begin a CSV file with the names %s, or name a JSON file *.jsonl"
                            .formatted(
                                    unknown.getFirst(),
                                    columns.get(missingIndex).name(),
                                    ColumnLists.formatNames(columns)));
        }
        unknown.forEach(unknownFields);
        return layout;
    }

    /** The JSON decoder accepts a string for every type but BOOLEAN. */
    private static String formatObject(List<@Nullable Object> values, List<Column> columns) {
        ObjectNode object = MAPPER.createObjectNode();
        for (int index = 0; index < columns.size(); index++) {
            Column column = columns.get(index);
            Object value = values.get(index);
            object.putPOJO(
                    column.name(),
                    value == null || value instanceof Boolean ? value : ValueText.formatValue(value, column.type()));
        }
        return object.toString();
    }

    private static Map<String, @Nullable String> parseObject(String line) {
        try {
            return Objects.requireNonNullElse(FIELD_READER.readValue(line), Map.of());
        } catch (JsonProcessingException _) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT, "expected one JSON object per line, without nested values");
        }
    }
}
