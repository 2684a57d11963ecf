package io.bullpen.plan.table;

import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;

/**
 * How the sequence of a {@link io.bullpen.data.Position} identifies a source row.
 *
 * <pre>
 * one row per record:  | 0 | partition: 15 bits | offset: 48 bits |
 * with ARRAY columns:  | 0 | partition: 10 bits | offset: 42 bits | index of the row in its record: 11 bits |
 * </pre>
 */
public record SequenceLayout(int offsetBits, int rowBits) {
    public static SequenceLayout of(StreamTable table) {
        return table.hasArrays()
                ? new SequenceLayout(42, Integer.numberOfTrailingZeros(StreamTable.MAX_ARRAY_LENGTH))
                : new SequenceLayout(Position.OFFSET_BITS, 0);
    }

    /** Returns the sequence of the first row of a record. Its other rows have the following ones. */
    public long toSequence(int partition, long offset) {
        return (((long) partition << offsetBits) | offset) << rowBits;
    }

    public int getPartition(long sequence) {
        return (int) (sequence >>> (offsetBits + rowBits));
    }

    public long getOffset(long sequence) {
        return (sequence >>> rowBits) & ((1L << offsetBits) - 1);
    }

    /** Fails unless the records of {@code partition} up to {@code endOffset} have sequences. */
    public void checkRange(int partition, long endOffset) {
        int partitionBits = Long.SIZE - 1 - offsetBits - rowBits;
        if (partition >>> partitionBits != 0 || endOffset >>> offsetBits != 0) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "partition %d, offset %d exceeds the table's limits of %d partitions and 2^%d offsets"
                            .formatted(partition, endOffset, 1 << partitionBits, offsetBits));
        }
    }
}
