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

    BlockCursor(int index) {
        this.index = index;
    }

    /** Moves {@link #index} to the next item, or else past the last block and returns false. */
    boolean findItem(byte[] source, int end) throws InvalidRecordException {
        if (remainingCount == 0) {
            int next = AvroStep.skipLong(source, index, end);
            long count = AvroStep.decodeLong(source, index, next);
            index = count < 0 ? AvroStep.skipLong(source, next, end) : next;
            remainingCount = count < 0 ? -count : count;
            checkLength(index, end, remainingCount);
        }
        return remainingCount-- > 0;
    }
}
