package io.bullpen.reference.encoding;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.data.Column;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.execution.KeyedNode;
import io.bullpen.reference.expression.TimeValues;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes source records and encodes result records. */
public final class RowFormats {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private RowFormats() {}

    /**
     * Decodes a source record.
     *
     * @throws IOException if {@code bytes} is malformed, or violates a column's type or {@code NOT NULL}
     */
    public static @Nullable Object[] decodeRow(byte[] bytes, StreamTable table) throws IOException {
        return switch (table.format()) {
            case JSON -> JsonRows.decodeRow(bytes, table);
            case AVRO -> AvroRows.decodeRow(bytes, table.columns());
        };
    }

    public static byte[] encodeRow(@Nullable Object[] row, List<Column> columns, DataFormat format) {
        return switch (format) {
            case JSON -> formatJson(row, columns).getBytes(StandardCharsets.UTF_8);
            case AVRO -> AvroRows.encodeRow(row, columns);
        };
    }

    public static String formatJson(@Nullable Object[] row, List<Column> columns) {
        return JsonRows.formatRow(row, columns);
    }

    /** Returns readable text for a result record, which may be malformed. */
    public static String describeRow(byte[] bytes, List<Column> columns, DataFormat format) {
        if (format == DataFormat.JSON) {
            return new String(bytes, StandardCharsets.UTF_8);
        }
        String hex = "0x" + HexFormat.of().formatHex(bytes);
        try {
            return formatJson(AvroRows.decodeRow(bytes, columns), columns) + " (" + hex + ")";
        } catch (IOException _) {
            return hex;
        }
    }

    /** Returns the first TIMESTAMP column of a result record, or null if it has none or was written with other columns. */
    public static @Nullable Long decodeFirstTimestamp(byte[] bytes, List<Column> columns, DataFormat format) {
        int index =
                columns.stream().map(column -> column.type().kind()).toList().indexOf(TypeKind.TIMESTAMP);
        if (index < 0) {
            return null;
        }
        try {
            return switch (format) {
                case JSON ->
                    TimeValues.parseTimestamp(MAPPER.readTree(bytes)
                            .path(columns.get(index).name())
                            .asText());
                case AVRO -> (Long) AvroRows.decodeRow(bytes, columns)[index];
            };
        } catch (IOException _) {
            return null;
        }
    }

    /** Returns the function from a result key of {@code plan} to its record key, which is null for an empty key. */
    public static Function<List<@Nullable Object>, @Nullable String> createKeyFormatter(LogicalPlan plan) {
        List<KeyedNode> keyedNodes = KeyedNode.listNodes(plan);
        return key -> key.isEmpty() ? null : formatKey(key, keyedNodes.getLast().keys());
    }

    private static String formatKey(List<@Nullable Object> key, List<Expression> expressions) {
        StringJoiner text = new StringJoiner("|");
        for (int index = 0; index < key.size(); index++) {
            Object value = key.get(index);
            text.add(
                    value == null
                            ? ""
                            : escapeKeyPart(JsonRows.formatValue(
                                    value, expressions.get(index).type())));
        }
        return text.toString();
    }

    private static String escapeKeyPart(String text) {
        return text.isEmpty() ? "\\e" : text.replace("\\", "\\\\").replace("|", "\\|");
    }
}
