package io.bullpen.formats.avro;

import static io.bullpen.formats.InvalidRecordException.checkLength;

import io.bullpen.formats.InvalidRecordException;

/**
 * Finds the items of an Avro array or map. It never leaves the method that creates it, so it needs no heap memory.
 *
 * <pre>
 * | count | items | -count | byte size | items | ... | 0 |
 * </pre>
 */
final class BlockCursor {
    /** The start of the current item, which the caller moves to its end. */
    int index;

    private long remainingCount;

    /** The number of further items that the caller needs, if items have no bytes, and otherwise -1. */
    private long emptyItemLimit;

    /** The record's length does not bound the count of {@code emptyItems}, so the cursor finds at most {@code neededCount} of them. */
    BlockCursor(int index, boolean emptyItems, long neededCount) {
        this.index = index;
        emptyItemLimit = emptyItems ? neededCount : -1;
    }

    /** Moves {@link #index} to the next item, or else past the last block and returns false. */
    boolean findItem(byte[] source, int end) throws InvalidRecordException {
        while (remainingCount == 0) {
            int next = AvroStep.skipLong(source, index, end);
            long count = AvroStep.decodeLong(source, index, next);
            index = count < 0 ? AvroStep.skipLong(source, next, end) : next;
            remainingCount = count < 0 ? -count : count;
            if (count == 0) {
                return false;
            }
            if (emptyItemLimit < 0 || remainingCount < 0) {
                checkLength(index, end, remainingCount);
            } else {
                remainingCount = Math.min(remainingCount, emptyItemLimit);
                emptyItemLimit -= remainingCount;
            }
        }
        return remainingCount-- > 0;
    }
}
