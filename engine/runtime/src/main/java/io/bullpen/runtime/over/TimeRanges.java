package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Finds the positions at which RANGE frames start and end, from the event times of each key. */
final class TimeRanges {
    final HistoryCodec codec;

    private final KeyRuns runs;
    private final RowHistory history;
    private final NavigableMap<Long, Range> rangesByLength = new TreeMap<>();

    private int[] peerEnds = {};

    TimeRanges(KeyRuns runs) {
        this.runs = runs;
        history = new RowHistory(runs, RowHistory.UNLIMITED);
        codec = new HistoryCodec(runs, history, new Vector(SqlType.BIGINT));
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
        int[] runsByRow = runs.getRunsByRow();
        for (int row = runs.rowCount - 1; row >= 0; row--) {
            boolean hasPeer = row + 1 < runs.runStarts[runsByRow[row] + 1] && times[row + 1] == times[row];
            peerEnds[row] = hasPeer ? peerEnds[row + 1] : row + 1;
        }
        if (rangesByLength.isEmpty()) {
            return;
        }
        history.stageBlock(timeColumn);
        rangesByLength.values().forEach(range -> range.findStarts(times));
        history.appendBlock();
        Range longest = rangesByLength.lastEntry().getValue();
        for (int run = 0; run < runs.runCount; run++) {
            history.trimKey(runs.runKeyIds[run], longest.countLastFrame(run));
        }
    }

    /** Appends the times of later rows, and discards those that have left the longest frame. */
    void appendState(ByteReader source, KeyChanges changes) {
        codec.appendRows(source, changes);
        long precedingNanos = rangesByLength.lastKey();
        for (int keyId : changes.keyIds()) {
            int size = history.getKeySize(keyId);
            long lastTime = size == 0 ? 0 : history.loadWord(keyId, 1);
            while (size > 0 && Long.compareUnsigned(lastTime - history.loadWord(keyId, size), precedingNanos) > 0) {
                size--;
            }
            history.trimKey(keyId, size);
        }
    }

    /** Returns the keys with a row that can be in the frame of a later step, whose rows follow all retained ones. */
    int[] listLiveKeys() {
        int[] keyIds = IntStream.range(0, runs.keys.size())
                .filter(keyId -> history.getKeySize(keyId) > 0)
                .toArray();
        for (int keyId : keyIds) {
            history.requestValues(keyId, 1, 1);
        }
        Vector loadedTimes = new Vector(SqlType.BIGINT);
        history.loadRequested(loadedTimes);
        long[] lastTimes = loadedTimes.getWords();
        long latestTime = Arrays.stream(lastTimes, 0, keyIds.length).max().orElse(0);
        return IntStream.range(0, keyIds.length)
                .filter(i -> Long.compareUnsigned(latestTime - lastTimes[i], rangesByLength.lastKey()) <= 0)
                .map(i -> keyIds[i])
                .toArray();
    }

    int countRetainedRows(int keyId) {
        return history.getKeySize(keyId);
    }

    void clearKey(int keyId) {
        for (Range range : rangesByLength.values()) {
            runs.records.setField(keyId, range.lastFrameSizeField, 0);
        }
        if (hasRanges()) {
            history.trimKey(keyId, 0);
        }
    }

    long getRetainedBytes() {
        return history.getRetainedBytes();
    }

    boolean hasRanges() {
        return !rangesByLength.isEmpty();
    }

    /** The frames of one bounded length. */
    final class Range {
        private final long precedingNanos;
        private int[] starts = {};
        private int maxFrameRows = 1;

        /** The row count of each key's last frame, where the search resumes. It is 0 after a restore. */
        private final int lastFrameSizeField = runs.records.allocateField();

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
            prefetchFirstTimes();
            for (int run = 0; run < runs.runCount; run++) {
                int keyId = runs.runKeyIds[run];
                int start = runs.runStarts[run] - countCandidates(keyId);
                long startTime = loadTime(times, run, start);
                for (int row = runs.runStarts[run]; row < runs.runStarts[run + 1]; row++) {
                    while (Long.compareUnsigned(times[row] - startTime, precedingNanos) > 0) {
                        startTime = loadTime(times, run, ++start);
                    }
                    starts[row] = start;
                    maxFrameRows = Math.max(maxFrameRows, peerEnds[row] - start);
                }
                runs.records.setField(keyId, lastFrameSizeField, countLastFrame(run));
            }
        }

        /** Returns how many retained rows of a key may still be in its next frame. */
        private int countCandidates(int keyId) {
            int lastFrameSize = (int) runs.records.getField(keyId, lastFrameSizeField);
            return lastFrameSize > 0 ? lastFrameSize : history.getKeySize(keyId);
        }

        private void prefetchFirstTimes() {
            for (int run = 0; run < runs.runCount; run++) {
                int candidateCount = countCandidates(runs.runKeyIds[run]);
                history.requestValues(runs.runKeyIds[run], candidateCount, Math.min(candidateCount, 1));
            }
            history.prefetchRequested();
        }

        private long loadTime(long[] times, int run, int position) {
            if (position >= runs.runStarts[run]) {
                return times[position];
            }
            return history.loadWord(runs.runKeyIds[run], runs.runStarts[run] - position);
        }
    }
}
