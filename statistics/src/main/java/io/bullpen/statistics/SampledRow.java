package io.bullpen.statistics;

import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The boxed values of a source row, and its {@code Position} sequence. */
public record SampledRow(long sequence, List<@Nullable Object> values) {
    /** Bounds the size of a sample. Longer strings with a common prefix of this length count as one value. */
    private static final int MAX_STRING_LENGTH = 256;

    /** Copies {@code row} of the first {@code columnCount} of {@code columns}. */
    public static SampledRow copyRow(Vector[] columns, int columnCount, int row, long sequence) {
        List<@Nullable Object> values = new ArrayList<>(columnCount);
        for (int index = 0; index < columnCount; index++) {
            Object value = columns[index].getObject(row);
            values.add(
                    value instanceof String text && text.length() > MAX_STRING_LENGTH
                            ? text.substring(0, MAX_STRING_LENGTH)
                            : value);
        }
        return new SampledRow(sequence, values);
    }

    static Vector extractColumn(List<SampledRow> rows, StreamTable table, int columnIndex) {
        return Vector.of(
                table.columns().get(columnIndex).type(),
                rows.stream().map(row -> row.values.get(columnIndex)).toList());
    }
}
