package io.bullpen.session.fanout;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Selects the rows in which one column has one of {@code values}. The feed dispatches by it, without evaluating an expression. */
public final class KeyFilter {
    /** A value, its UTF-8 bytes, and its entries in this filter and in the feed. */
    private static final int VALUE_BYTES = 256;

    private final int columnIndex;
    private final List<Object> values;
    private final Set<Object> valueSet;

    /** For each of {@code values}, its UTF-8 bytes if it is a string. */
    private final byte[] @Nullable [] encodedValues;

    KeyFilter(int columnIndex, Set<Object> values) {
        this.columnIndex = columnIndex;
        this.values = List.copyOf(values);
        this.valueSet = values;
        this.encodedValues = this.values.stream()
                .map(value -> value instanceof String text ? text.getBytes(StandardCharsets.UTF_8) : null)
                .toArray(byte[][]::new);
    }

    int getColumnIndex() {
        return columnIndex;
    }

    List<Object> getValues() {
        return values;
    }

    boolean acceptsRow(List<@Nullable Object> row) {
        return valueSet.contains(row.get(columnIndex));
    }

    long estimateBytes() {
        return Arrays.stream(encodedValues)
                .mapToLong(bytes -> VALUE_BYTES + (bytes == null ? 0 : 3L * bytes.length))
                .sum();
    }

    /** Returns the selected rows of {@code chunk}, in ascending order. */
    int[] selectRows(CachedChunk chunk) {
        if (chunk.getRows().getRowCount() == 0) {
            return IntArrays.EMPTY_ARRAY;
        }
        Vector column = chunk.getRows().getColumn(columnIndex);
        RowChains chains = chunk.getChains(columnIndex);
        IntArrayList rows = new IntArrayList();
        for (int index = 0; index < encodedValues.length; index++) {
            byte[] bytes = encodedValues[index];
            long word = bytes == null
                    ? toWord(values.get(index))
                    : column.getDictionary().findCode(bytes, 0, bytes.length);
            if (bytes == null || word >= 0) {
                chains.collectRows(word, rows);
            }
        }
        rows.sort(null);
        return rows.toIntArray();
    }

    private static long toWord(Object value) {
        return value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value;
    }
}
