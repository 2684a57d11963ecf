package io.bullpen.formats;

import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import org.jspecify.annotations.Nullable;

/** Decodes the record values of a stream into vectors. It never throws on bad input, and belongs to one thread. */
public abstract sealed class RowDecoder permits AvroRowDecoder, JsonRowDecoder {
    /** Why each of the current values is invalid, or null. */
    final @Nullable String[] problems = new String[RecordValues.CAPACITY];

    private final RecordValues singleValue = new RecordValues();

    public static RowDecoder create(StreamTable table) {
        return switch (table.format()) {
            case AVRO -> new AvroRowDecoder(table.columns());
            case JSON -> new JsonRowDecoder(table);
        };
    }

    /**
     * Decodes {@code values}, of which none is null, into the rows from {@code firstRow} on, replacing whatever an
     * earlier call left there. The row of a value with a {@link #getProblem problem} has unspecified contents.
     *
     * @param columns one vector per table column, with capacity for those rows
     */
    public abstract void decodeRows(RecordValues values, Vector[] columns, int firstRow);

    /** Returns why the value at {@code index} of the last call is invalid, or null if it is valid. */
    public final @Nullable String getProblem(int index) {
        return problems[index];
    }

    /** Is {@link #decodeRows} for one value, and returns its problem. */
    public final @Nullable String decodeRow(byte[] source, int offset, int length, Vector[] columns, int row) {
        singleValue.reset(source);
        singleValue.addValue(offset, length);
        decodeRows(singleValue, columns, row);
        return getProblem(0);
    }
}
