package io.bullpen.statistics;

import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The boxed values of a source row, and its {@code Position} sequence. */
public record SampledRow(long sequence, List<@Nullable Object> values) {
    /** Bounds the size of a sample. Longer strings with a common prefix of this length count as one value. */
    static final int MAX_STRING_LENGTH = 256;

    /** Copies row 0 of {@code columns}. */
    public static SampledRow copyRow(Vector[] columns, long sequence) {
        List<@Nullable Object> values = new ArrayList<>(columns.length);
        for (Vector column : columns) {
            values.add(copyValue(column, 0));
        }
        return new SampledRow(sequence, values);
    }

    static @Nullable Object copyValue(Vector column, int row) {
        Object value = column.getObject(row);
        return value instanceof String text && text.length() > MAX_STRING_LENGTH
                ? text.substring(0, MAX_STRING_LENGTH)
                : value;
    }

    static Vector extractColumn(List<SampledRow> rows, StreamTable table, int columnIndex) {
        return Vector.of(
                table.columns().get(columnIndex).type(),
                rows.stream().map(row -> row.values.get(columnIndex)).toList());
    }
}
