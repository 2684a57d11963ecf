package io.bullpen.catalog;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Immutable rows of texts with one byte array each. Three short values take a fifth of the heap of a list of strings. */
final class EncodedRows extends AbstractList<List<@Nullable String>> {
    /** An array's header and padding, and the reference to it. */
    private static final int ROW_OVERHEAD_BYTES = 24;

    private final byte[][] rows;
    private final int hashCode;
    private final long heapBytes;

    private EncodedRows(List<List<@Nullable String>> textRows) {
        rows = textRows.stream().map(EncodedRows::encodeRow).toArray(byte[][]::new);
        hashCode = super.hashCode();
        heapBytes = Arrays.stream(rows)
                .mapToLong(row -> ROW_OVERHEAD_BYTES + row.length)
                .sum();
    }

    static List<List<@Nullable String>> encodeRows(List<List<@Nullable String>> textRows) {
        return textRows.isEmpty() || textRows instanceof EncodedRows ? textRows : new EncodedRows(textRows);
    }

    long getHeapBytes() {
        return heapBytes;
    }

    @Override
    public List<@Nullable String> get(int index) {
        List<@Nullable String> row = new ArrayList<>();
        ByteReader reader = new ByteReader(ByteSlice.of(rows[index]));
        while (reader.getRemaining() > 0) {
            ByteSlice value = reader.readNullableSlice();
            row.add(value == null ? null : value.decodeUtf8());
        }
        return row;
    }

    @Override
    public int size() {
        return rows.length;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EncodedRows encoded ? Arrays.deepEquals(rows, encoded.rows) : super.equals(other);
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    private static byte[] encodeRow(List<@Nullable String> row) {
        ByteWriter writer = new ByteWriter();
        row.forEach(text -> writer.writeNullableSlice(text == null ? null : ByteSlice.ofUtf8(text)));
        return writer.toSlice().copyBytes();
    }
}
