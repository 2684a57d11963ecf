package io.bullpen.runtime.join;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The chunks of one key of one input that overlap an interval, in event order. It is valid until the addresses are released. */
final class KeyRows {
    /** The time of a {@link Cursor} after the last row. */
    static final long END = Long.MAX_VALUE;

    private final JoinInput input;
    private final int rowBytes;

    /** The chunks fill the ends of the three arrays from this index, because they are found newest first. */
    private int firstChunk;

    private long[] firstRows = {};
    private long[] lastTimes = {};

    /** The number of rows from the start of each chunk to the end of the last, negated. A further element is 0. */
    private int[] starts = {0};

    private long oldChunkCount;

    /** A row, or the end. It only moves forward. */
    final class Cursor {
        private int chunk;

        /** Ascends from a negative number to 0 at the end. */
        private int index;

        private long address;
        private long timeNanos;

        /** The row before this one, or 0. */
        private long previousAddress;

        void moveToStart() {
            previousAddress = 0;
            enterChunk(firstChunk);
        }

        int getChunk() {
            return chunk;
        }

        int getIndex() {
            return index;
        }

        long getAddress() {
            return address;
        }

        long getPreviousAddress() {
            return previousAddress;
        }

        long getTimeNanos() {
            return timeNanos;
        }

        void advance() {
            previousAddress = address;
            if (++index == starts[chunk + 1]) {
                enterChunk(chunk + 1);
            } else {
                address += rowBytes;
                timeNanos = RowFormat.getTime(address);
            }
        }

        /** Moves to the first row at or after {@code firstNanos}. */
        void skipBefore(long firstNanos) {
            if (timeNanos >= firstNanos) {
                return;
            }
            if (lastTimes[chunk] < firstNanos) {
                int next = chunk + 1;
                while (next < firstRows.length && lastTimes[next] < firstNanos) {
                    next++;
                }
                previousAddress = getAddress(next - 1, starts[next] - 1);
                enterChunk(next);
            }
            while (timeNanos < firstNanos) {
                previousAddress = address;
                address += rowBytes;
                timeNanos = RowFormat.getTime(address);
                index++;
            }
        }

        private long getAddress(int rowChunk, int rowIndex) {
            return KeyRows.this.getAddress(rowChunk, rowIndex);
        }

        private void enterChunk(int next) {
            chunk = next;
            index = starts[next];
            address = index == 0 ? 0 : firstRows[next];
            timeNanos = index == 0 ? END : RowFormat.getTime(address);
        }
    }

    KeyRows(JoinInput input) {
        this.input = input;
        rowBytes = input.getFormat().getRowBytes();
    }

    JoinInput getInput() {
        return input;
    }

    int getRowBytes() {
        return rowBytes;
    }

    int getFirstChunk() {
        return firstChunk;
    }

    int getEndChunk() {
        return firstRows.length;
    }

    int getRowCount() {
        return -starts[firstChunk];
    }

    /** Returns the index of the first row of {@code chunk}, which may be {@link #getEndChunk}. */
    int getStart(int chunk) {
        return starts[chunk];
    }

    long getAddress(int chunk, int rowIndex) {
        return firstRows[chunk] + (long) (rowIndex - starts[chunk]) * rowBytes;
    }

    /** Returns the number of chunks of earlier steps that have been read since the previous call. */
    long takeOldChunkCount() {
        long count = oldChunkCount;
        oldChunkCount = 0;
        return count;
    }

    long getHeapBytes() {
        return (long) firstRows.length * (2 * Long.BYTES + Integer.BYTES);
    }

    /**
     * Loads at least the key's rows from {@code firstNanos} to {@code lastNanos}. If the input keeps last rows, it also loads the
     * last one at or before {@code firstNanos}.
     */
    void loadKey(int keyId, long firstNanos, long lastNanos) {
        RowLog log = input.getLog();
        LastRows lastRows = input.getLastRows();
        firstChunk = firstRows.length;
        long position = log.getHead(keyId);
        for (long chunk = log.findChunk(position); chunk != 0; chunk = log.findChunk(position)) {
            oldChunkCount += position < log.getNewestSegmentStart() ? 1 : 0;
            long firstRow = chunk + log.getHeaderBytes();
            long startNanos = RowFormat.getTime(firstRow);
            if (startNanos <= lastNanos) {
                prependChunk(firstRow, RowLog.getRowCount(chunk));
            }
            if (startNanos < firstNanos || (lastRows != null && startNanos == firstNanos)) {
                return;
            }
            position = RowLog.getPrevious(chunk);
        }
        long lastRow = lastRows == null ? 0 : lastRows.findRow(keyId);
        if (lastRow != 0) {
            oldChunkCount++;
            prependChunk(lastRow, 1);
        }
    }

    private void prependChunk(long firstRow, int rowCount) {
        if (firstChunk == 0) {
            growArrays();
        }
        firstChunk--;
        firstRows[firstChunk] = firstRow;
        lastTimes[firstChunk] = RowFormat.getTime(firstRow + (long) (rowCount - 1) * rowBytes);
        starts[firstChunk] = Math.subtractExact(starts[firstChunk + 1], rowCount);
    }

    private void growArrays() {
        int length = firstRows.length;
        firstChunk = length + 8;
        firstRows = LongArrays.forceCapacity(firstRows, firstChunk + length, length);
        lastTimes = LongArrays.forceCapacity(lastTimes, firstChunk + length, length);
        starts = Arrays.copyOf(starts, firstChunk + length + 1);
        System.arraycopy(firstRows, 0, firstRows, firstChunk, length);
        System.arraycopy(lastTimes, 0, lastTimes, firstChunk, length);
        System.arraycopy(starts, 0, starts, firstChunk, length + 1);
    }
}
