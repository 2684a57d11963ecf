package io.bullpen.formats;

import io.bullpen.data.RecordValues;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.StreamTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes the record values of a stream into vectors. It never throws on bad input, and belongs to one thread. */
public abstract sealed class RowDecoder permits AvroRowDecoder, JsonRowDecoder {
    /** Why each of the current values is invalid, or null. */
    private final @Nullable String[] problems = new String[RecordValues.CAPACITY];

    private final RecordValues singleValue = new RecordValues();

    /** The index after the last problem. */
    private int problemEnd;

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
    public final void decodeRows(RecordValues values, Vector[] columns, int firstRow) {
        FieldReader[] readers = getReaders();
        for (int i = 0; i < readers.length; i++) {
            readers[i].beginRows(columns[i], firstRow, values.getCount());
        }
        readRecords(values, firstRow);
        for (FieldReader reader : readers) {
            reader.finishRows(values.getCount());
        }
    }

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

    /** Returns the reader of each column. */
    abstract FieldReader[] getReaders();

    /** Passes the fields of one record to the readers, and returns its problem, if any. */
    abstract @Nullable String readRecord(byte[] source, int offset, int length, int row);

    private void readRecords(RecordValues values, int firstRow) {
        Arrays.fill(problems, 0, problemEnd, null);
        problemEnd = 0;
        for (int i = 0; i < values.getCount(); i++) {
            String problem = readRecord(values.getArray(), values.getOffset(i), values.getLength(i), firstRow + i);
            if (problem != null) {
                problems[i] = problem;
                problemEnd = i + 1;
            }
        }
    }
}
