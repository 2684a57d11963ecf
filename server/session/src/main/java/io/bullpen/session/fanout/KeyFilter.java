package io.bullpen.session.fanout;

import io.bullpen.data.Hashing;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Selects the rows in which one column has one of {@code values}. The feed dispatches by it, without evaluating an expression. */
public final class KeyFilter {
    /** A value, and its entries in this filter and in the feed. */
    private static final int VALUE_BYTES = 256;

    private final int columnIndex;
    private final Set<Object> values;
    private final long[] tags;

    KeyFilter(int columnIndex, Set<Object> values) {
        this.columnIndex = columnIndex;
        this.values = values;
        this.tags = values.stream().mapToLong(KeyFilter::computeTag).distinct().toArray();
    }

    int getColumnIndex() {
        return columnIndex;
    }

    /** Returns the distinct tags of the values. A tag is the hash of a string, or the word of any other value. */
    long[] getTags() {
        return tags;
    }

    /** Returns true if {@code row}, which has the columns of the query, is selected. */
    boolean acceptsRow(List<@Nullable Object> row) {
        return values.contains(row.get(columnIndex));
    }

    long estimateBytes() {
        return values.stream()
                .mapToLong(value -> VALUE_BYTES + (value instanceof String text ? 2L * text.length() : 0))
                .sum();
    }

    /** Returns the rows of {@code chunk} that have the tag of a value, in ascending order. */
    int[] findCandidates(CachedChunk chunk) {
        if (chunk.getRows().getRowCount() == 0) {
            return IntArrays.EMPTY_ARRAY;
        }
        RowChains chains = chunk.getChains(columnIndex);
        int[] rows = IntArrays.EMPTY_ARRAY;
        int rowCount = 0;
        for (long tag : tags) {
            for (int row = chains.findFirstRow(tag); row != RowChains.NO_ROW; row = chains.getNextRow(row)) {
                rows = IntArrays.grow(rows, rowCount + 1);
                rows[rowCount++] = row;
            }
        }
        Arrays.sort(rows, 0, rowCount);
        return IntArrays.trim(rows, rowCount);
    }

    private static long computeTag(Object value) {
        return switch (value) {
            case String text -> {
                byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
                yield Hashing.hashBytes(bytes, 0, bytes.length);
            }
            case Boolean flag -> flag ? 1 : 0;
            default -> (Long) value;
        };
    }
}
