package io.bullpen.formats;

import io.bullpen.data.RecordValues;
import java.util.Arrays;

/**
 * Reads consecutive records a field at a time: a {@link Kernel} handles one field of all records in a short loop without calls, and
 * a {@link FieldParser} the values that the kernel leaves. A record that has a problem or another layout <em>fails</em>, and is then
 * parsed by itself. So a scan decides nothing about invalid records.
 *
 * <p>Kernels do not compare a position with the end of its record. Positions only grow, so one comparison after the last field
 * suffices.
 */
public final class RecordScan {
    /** A kernel may read this many bytes from a position up to {@link #lastPosition}. */
    static final int PADDING_BYTES = 40;

    static final int FAILED = Integer.MIN_VALUE;

    /** The index of each record's next field. It is complemented while an absent field is skipped, and negative after a failure. */
    final int[] positions = new int[RecordValues.CAPACITY];

    final int[] ends = new int[RecordValues.CAPACITY];
    byte[] source = {};
    int lastPosition;
    int count;
    int firstRow;

    /** Reads one field of a record, as the methods of a {@link DecodeStep} do. */
    @FunctionalInterface
    public interface FieldParser {
        int parseField(byte[] source, int index, int end, int row) throws InvalidRecordException;
    }

    /** Reads the usual values of one field. It ignores the records whose position is negative. */
    @FunctionalInterface
    public interface Kernel {
        /** Handles no value. */
        Kernel NONE = (scan, first) -> first;

        /** Reads the records from {@code first} on, and returns the first one whose value is unusual, or their count. */
        int readValues(RecordScan scan, int first);
    }

    /** Reads some fields of all records. */
    @FunctionalInterface
    public interface Step {
        void scanFields(RecordScan scan);
    }

    public int getCount() {
        return count;
    }

    public byte[] getSource() {
        return source;
    }

    public int getPosition(int record) {
        return positions[record];
    }

    public int getEnd(int record) {
        return ends[record];
    }

    public int getRow(int record) {
        return firstRow + record;
    }

    public void failRecord(int record) {
        positions[record] = FAILED;
    }

    /** Returns the first record from {@code first} on that has not been read to its end without a problem, or the count. */
    public int findIncomplete(int first) {
        int distance = Arrays.mismatch(positions, first, count, ends, first, count);
        return distance < 0 ? count : first + distance;
    }

    public void scanField(Kernel kernel, FieldParser parser) {
        for (int record = kernel.readValues(this, 0); record < count; record = kernel.readValues(this, record + 1)) {
            parseField(parser, record);
        }
    }

    /** Returns false if the values lie too close to the start of a short array for any kernel. */
    boolean tryBegin(RecordValues values, int newFirstRow) {
        source = values.getArray();
        lastPosition = source.length - PADDING_BYTES;
        count = values.getCount();
        firstRow = newFirstRow;
        for (int record = 0; record < count; record++) {
            positions[record] = values.getOffset(record);
            ends[record] = values.getOffset(record) + values.getLength(record);
        }
        return lastPosition >= 0;
    }

    void parseField(FieldParser parser, int record) {
        int position = positions[record];
        if (position < 0) {
            return;
        }
        try {
            positions[record] = position > ends[record]
                    ? FAILED
                    : parser.parseField(source, position, ends[record], firstRow + record);
        } catch (InvalidRecordException _) {
            positions[record] = FAILED;
        }
    }

    /** Ends the skipping of a {@code record} whose position a parser has complemented. */
    void resumeRecord(int record) {
        positions[record] = positions[record] == FAILED ? FAILED : ~positions[record];
    }
}
