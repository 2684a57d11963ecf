package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import org.jspecify.annotations.Nullable;

/**
 * The encoded keys and leading columns of the rows of one batch, which several queries complete with columns of their
 * own. A prefix has the layout of a record's body, except that the value's length is unspecified.
 */
public final class RecordPrefixes {
    /** Up to this length, copying a fixed number of words is faster than a call. */
    private static final int SHORT_BYTES = 4 * Long.BYTES;

    private final ByteWriter bytes = new ByteWriter();

    /** For each row, the index of its prefix and that of the value's first field. A prefix ends at the next one. */
    private final int[] bounds = new int[2 * Vector.BATCH_CAPACITY + 1];

    private int maxLength;

    void beginBatch() {
        bytes.setLength(0);
        maxLength = 0;
    }

    /** Makes the {@code staged} records the prefixes of the rows from {@code firstRow} on. */
    void addPrefixes(StagedRecords staged, int firstRow) {
        byte[] array = bytes.reserve(staged.count * staged.regionBytes);
        int index = bytes.getLength();
        for (int i = 0; i < staged.count; i++) {
            int start = i * staged.regionBytes;
            int length = staged.ends[i] - start;
            copyPrefix(staged.bytes, start, array, index, length);
            bounds[2 * (firstRow + i) + 1] = index + staged.valueStarts[i] - start;
            index += length;
            bounds[2 * (firstRow + i) + 2] = index;
            maxLength = Math.max(maxLength, length);
        }
        bytes.setLength(index);
    }

    /** Appends the prefix {@code prefixRows[first + i]} and suffix i to the target of the row {@code first + i}. */
    void appendRecords(
            StagedRecords suffixes, int[] prefixRows, int first, int @Nullable [] partitions, ByteWriter[] targets) {
        int maxBytes = maxLength + suffixes.regionBytes;
        int runStart = 0;
        while (runStart < suffixes.count) {
            ByteWriter target = targets[partitions == null ? 0 : partitions[first + runStart]];
            byte[] array = target.reserve(maxBytes);
            int runEnd = partitions == null
                    ? suffixes.count
                    : findRunEnd(partitions, first + runStart, first + suffixes.count) - first;
            if ((long) (runEnd - runStart) * maxBytes > array.length - target.getLength()) {
                runEnd = runStart + (array.length - target.getLength()) / maxBytes;
            }
            target.setLength(putRecords(suffixes, runStart, runEnd, prefixRows, first, array, target.getLength()));
            runStart = runEnd;
        }
    }

    /** Rows are often in key order, so that many in sequence have one partition. */
    private static int findRunEnd(int[] partitions, int start, int end) {
        int row = start + 1;
        while (row < end && partitions[row] == partitions[start]) {
            row++;
        }
        return row;
    }

    /** Returns the index after the records. */
    private int putRecords(
            StagedRecords suffixes, int runStart, int runEnd, int[] prefixRows, int first, byte[] target, int start) {
        int index = start;
        for (int i = runStart; i < runEnd; i++) {
            int bound = 2 * prefixRows[first + i];
            int prefixStart = bounds[bound];
            int prefixLength = bounds[bound + 2] - prefixStart;
            int bodyStart = index + Integer.BYTES;
            int valueStart = bodyStart + bounds[bound + 1] - prefixStart;
            copyPrefix(bytes.getArray(), prefixStart, target, bodyStart, prefixLength);
            index = RecordFraming.finishRecord(
                    target, bodyStart, valueStart, copySuffix(suffixes, i, target, bodyStart + prefixLength));
        }
        return index;
    }

    private static void copyPrefix(byte[] source, int start, byte[] target, int index, int length) {
        if (length > SHORT_BYTES) {
            System.arraycopy(source, start, target, index, length);
        } else {
            ByteWriter.putLong(target, index + 24, ByteReader.getLong(source, start + 24));
            ByteWriter.putLong(target, index, ByteReader.getLong(source, start));
            ByteWriter.putLong(target, index + 8, ByteReader.getLong(source, start + 8));
            ByteWriter.putLong(target, index + 16, ByteReader.getLong(source, start + 16));
        }
    }

    private static int copySuffix(StagedRecords suffixes, int record, byte[] target, int index) {
        int start = record * suffixes.regionBytes;
        int length = suffixes.ends[record] - start;
        if (length > Long.BYTES) {
            System.arraycopy(suffixes.bytes, start, target, index, length);
        } else {
            ByteWriter.putLong(target, index, ByteReader.getLong(suffixes.bytes, start));
        }
        return index + length;
    }
}
