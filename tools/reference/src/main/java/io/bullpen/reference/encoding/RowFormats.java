package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.reference.execution.KeyedNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes and describes result records. */
public final class RowFormats {

    private RowFormats() {}

    public static byte[] encodeRow(@Nullable Object[] row, List<Column> columns, DataFormat format) {
        return ReferenceFormat.of(format).encodeResult(row, columns, 0);
    }

    /** Encodes a result of {@code query}, with the ID of its registered schema. */
    public static byte[] encodeRow(@Nullable Object[] row, StandingQuery query) {
        return ReferenceFormat.of(query.format()).encodeResult(row, query.plan().columns(), query.schemaId());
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
            return formatJson(decodeResult(bytes, columns, format), columns) + " (" + hex + ")";
        } catch (IOException _) {
            return hex;
        }
    }

    /** Returns true if {@code column} has a date and a time of day. */
    public static boolean isTimestamp(Column column) {
        return column.type().isTimestamp();
    }

    /** Returns the first TIMESTAMP of a result record that is not NULL, or null if it has none or is malformed. */
    public static @Nullable Long decodeFirstTimestamp(byte[] bytes, List<Column> columns, DataFormat format) {
        try {
            List<@Nullable FieldValue> values = ReferenceFormat.of(format).parseResult(bytes, columns);
            for (int index = 0; index < columns.size(); index++) {
                if (isTimestamp(columns.get(index))
                        && ColumnValues.convertValue(values.get(index), columns.get(index), null)
                                instanceof Long timeNanos) {
                    return timeNanos;
                }
            }
            return null;
        } catch (IOException _) {
            return null;
        }
    }

    /** Returns true if a query with {@code columns}, {@code format} and {@code schemaId} encodes some row as exactly {@code bytes}. */
    public static boolean isEncodedBy(byte[] bytes, List<Column> columns, DataFormat format, int schemaId) {
        try {
            return Arrays.equals(
                    bytes,
                    ReferenceFormat.of(format).encodeResult(decodeResult(bytes, columns, format), columns, schemaId));
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns the function from a result key of {@code plan} to its record key, which is null for an empty key. */
    public static Function<List<@Nullable Object>, @Nullable String> createKeyFormatter(LogicalPlan plan) {
        List<KeyedNode> keyedNodes = KeyedNode.listNodes(plan);
        return key -> key.isEmpty() ? null : formatKey(key, keyedNodes.getLast().keys());
    }

    private static @Nullable Object[] decodeResult(byte[] bytes, List<Column> columns, DataFormat format)
            throws IOException {
        List<@Nullable FieldValue> values = ReferenceFormat.of(format).parseResult(bytes, columns);
        @Nullable Object[] row = new Object[columns.size()];
        for (int index = 0; index < row.length; index++) {
            row[index] = ColumnValues.convertValue(values.get(index), columns.get(index), null);
        }
        return row;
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
