package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds the positions at which RANGE frames start and end, from the event times of each key. */
final class TimeRanges {
    private final KeyRuns runs;
    private final RowHistory history;
    private final NavigableMap<Long, Range> rangesByLength = new TreeMap<>();
    private final Vector loadedTime = Vector.of(SqlType.BIGINT, List.of(0L));
    private int[] peerEnds = {};

    TimeRanges(KeyRuns runs) {
        this.runs = runs;
        history = new RowHistory(runs, RowHistory.UNLIMITED);
    }

    Range getOrCreateRange(long precedingNanos) {
        return rangesByLength.computeIfAbsent(precedingNanos, Range::new);
    }

    /** Returns, for each row, the position after the last row with its key and time. */
    int[] getPeerEnds() {
        return peerEnds;
    }

    void processBlock(Vector timeColumn) {
        long[] times = timeColumn.getWords();
        peerEnds = IntArrays.grow(peerEnds, runs.rowCount);
        for (int row = runs.rowCount - 1; row >= 0; row--) {
            boolean hasPeer = row + 1 < runs.runStarts[runs.runsByRow[row] + 1] && times[row + 1] == times[row];
            peerEnds[row] = hasPeer ? peerEnds[row + 1] : row + 1;
        }
        if (rangesByLength.isEmpty()) {
            return;
        }
        history.beginBlock();
        history.stageValues(timeColumn, runs.rowCount);
        rangesByLength.values().forEach(range -> range.findStarts(times));
        Range longest = rangesByLength.lastEntry().getValue();
        for (int run = 0; run < runs.runCount; run++) {
            history.appendRows(
                    runs.runKeyIds[run], runs.runStarts[run], runs.runStarts[run + 1], longest.countLastFrame(run));
        }
    }

    HistoryCodec createCodec() {
        return new HistoryCodec(history, new Vector(SqlType.BIGINT));
    }

    /** Appends the times of later rows, and discards those that have left the longest frame. */
    void appendState(ByteReader source, KeyChanges changes) {
        createCodec().appendRows(source, changes);
        long precedingNanos = rangesByLength.lastKey();
        for (int keyId : changes.keyIds()) {
            int size = history.getKeySize(keyId);
            long lastTime = size == 0 ? 0 : loadRetainedTime(keyId, 1);
            while (size > 0 && Long.compareUnsigned(lastTime - loadRetainedTime(keyId, size), precedingNanos) > 0) {
                size--;
            }
            history.trimKey(keyId, size);
        }
    }

    int countRetainedRows(int keyId) {
        return history.getKeySize(keyId);
    }

    void clearKey(int keyId) {
        for (Range range : rangesByLength.values()) {
            if (keyId < range.lastFrameSizes.length) {
                range.lastFrameSizes[keyId] = 0;
            }
        }
        if (hasRanges()) {
            history.trimKey(keyId, 0);
        }
    }

    long getRetainedBytes() {
        return history.getRetainedBytes() + (long) rangesByLength.size() * runs.keys.size() * Integer.BYTES;
    }

    boolean hasRanges() {
        return !rangesByLength.isEmpty();
    }

    private long loadRetainedTime(int keyId, int distance) {
        history.loadValue(keyId, distance, loadedTime, 0);
        return loadedTime.getWords()[0];
    }

    /** The frames of one bounded length. */
    final class Range {
        private final long precedingNanos;
        private int[] starts = {};
        private int maxFrameRows = 1;

        /** The row count of each key's last frame, where the search resumes. It is 0 after a restore. */
        private int[] lastFrameSizes = {};

        private Range(long precedingNanos) {
            this.precedingNanos = precedingNanos;
        }

        int[] getStarts() {
            return starts;
        }

        int getMaxFrameRows() {
            return maxFrameRows;
        }

        int countLastFrame(int run) {
            int end = runs.runStarts[run + 1];
            return end - starts[end - 1];
        }

        private void findStarts(long[] times) {
            starts = IntArrays.grow(starts, runs.rowCount);
            lastFrameSizes = IntArrays.grow(lastFrameSizes, runs.keys.size());
            for (int run = 0; run < runs.runCount; run++) {
                int keyId = runs.runKeyIds[run];
                int start = runs.runStarts[run]
                        - (lastFrameSizes[keyId] > 0 ? lastFrameSizes[keyId] : history.getRunSize(run));
                long startTime = loadTime(times, run, start);
                for (int row = runs.runStarts[run]; row < runs.runStarts[run + 1]; row++) {
                    while (Long.compareUnsigned(times[row] - startTime, precedingNanos) > 0) {
                        startTime = loadTime(times, run, ++start);
                    }
                    starts[row] = start;
                    maxFrameRows = Math.max(maxFrameRows, peerEnds[row] - start);
                }
                lastFrameSizes[keyId] = countLastFrame(run);
            }
        }

        private long loadTime(long[] times, int run, int position) {
            if (position >= runs.runStarts[run]) {
                return times[position];
            }
            return loadRetainedTime(runs.runKeyIds[run], runs.runStarts[run] - position);
        }
    }
}
