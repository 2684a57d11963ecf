package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.Frame;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Supplier;

/** The number of rows that each key had when the calls with one start time entered the plan. */
final class CallStart {
    private static final int END_OF_KEYS = 0;

    private final KeyRuns runs;
    private final Supplier<Buffers> buffers;
    private long[] hiddenCounts = {};
    private long maxPrecedingRows;

    /** No key of the current block has a hidden row among this many of its latest retained rows. */
    private int minVisibleCount;

    private boolean hasFirstVisible;

    private static final class Buffers {
        long[] hiddenCounts = {};
        int[] firstVisible = {};
    }

    CallStart(KeyRuns runs) {
        buffers = runs.borrower.bindBuffer(Buffers.class, Buffers::new);
        this.runs = runs;
    }

    /** Returns how many of the last {@code retainedCount} rows of a key the calls see. */
    private int countVisibleRows(int keyId, int retainedCount) {
        return keyId < hiddenCounts.length
                ? (int) Math.min(retainedCount, runs.getKeyRowCount(keyId) - hiddenCounts[keyId])
                : retainedCount;
    }

    /** Returns the most earlier rows that {@code frame} can hold. */
    private static long countPrecedingRows(Frame frame) {
        return frame.unit() == Frame.Unit.ROWS && frame.preceding() != Frame.UNBOUNDED
                ? frame.preceding()
                : Integer.MAX_VALUE;
    }

    void addFrame(Frame frame) {
        maxPrecedingRows = Math.max(maxPrecedingRows, countPrecedingRows(frame));
    }

    /**
     * Computes and returns {@link #minVisibleCount}. The value of a later start is a lower bound of it, which usually
     * suffices, so that one pass over the runs serves all starts.
     */
    int beginBlock(RowHistory history, int laterMinVisibleCount) {
        hasFirstVisible = false;
        minVisibleCount = laterMinVisibleCount;
        if (minVisibleCount < maxPrecedingRows) {
            minVisibleCount = Integer.MAX_VALUE;
            for (int run = 0; hiddenCounts.length > 0 && run < runs.runCount; run++) {
                int visibleCount = runs.runStarts[run] - getFirstVisible(history)[run];
                if (visibleCount < history.getRunSize(run)) {
                    minVisibleCount = Math.min(minVisibleCount, visibleCount);
                }
            }
        }
        return minVisibleCount;
    }

    /** Returns, for each run of the block, the position of the oldest retained row that the calls see. */
    int[] getFirstVisible(RowHistory history) {
        if (!hasFirstVisible) {
            hasFirstVisible = true;
            computeFirstVisible(history, buffers.get());
        }
        return buffers.get().firstVisible;
    }

    /** Returns false if {@code frame} reaches no hidden row in the current block. */
    boolean mayShorten(Frame frame) {
        return minVisibleCount < countPrecedingRows(frame);
    }

    void clearKey(int keyId) {
        if (keyId < hiddenCounts.length) {
            hiddenCounts[keyId] = 0;
        }
    }

    void hideAllRows(KeyChanges changes) {
        for (int i = 0; i < changes.size(); i++) {
            setVisibleCount(changes, i, 0);
        }
    }

    /** Writes an index gap and a visible row count for each key that still retains a hidden row. */
    void writeState(ByteWriter target, KeyChanges changes, RowHistory history) {
        int previous = -1;
        for (int i = 0; changes.complete() && i < changes.size(); i++) {
            int size = history.getKeySize(changes.keyIds()[i]);
            int visibleCount = countVisibleRows(changes.keyIds()[i], size);
            if (visibleCount < size) {
                target.writeVarint(i - previous);
                target.writeVarint(visibleCount);
                previous = i;
            }
        }
        target.writeVarint(END_OF_KEYS);
    }

    void readState(ByteReader source, KeyChanges changes) {
        int index = -1;
        for (int gap = source.readVarintAsInt(); gap != END_OF_KEYS; gap = source.readVarintAsInt()) {
            index += gap;
            setVisibleCount(changes, index, source.readVarintAsInt());
        }
    }

    long getRetainedBytes() {
        return (long) hiddenCounts.length * Long.BYTES;
    }

    /** Loads the hidden counts in a loop of their own, in which the cache misses overlap. */
    private void computeFirstVisible(RowHistory history, Buffers borrowed) {
        hiddenCounts = LongArrays.grow(hiddenCounts, runs.keys.size());
        borrowed.hiddenCounts = LongArrays.grow(borrowed.hiddenCounts, runs.runCount, 0);
        borrowed.firstVisible = IntArrays.grow(borrowed.firstVisible, runs.runCount, 0);
        for (int run = 0; run < runs.runCount; run++) {
            borrowed.hiddenCounts[run] = hiddenCounts[runs.runKeyIds[run]];
        }
        for (int run = 0; run < runs.runCount; run++) {
            long visibleCount = runs.getKeyRowCount(runs.runKeyIds[run]) - borrowed.hiddenCounts[run];
            borrowed.firstVisible[run] = runs.runStarts[run] - (int) Math.min(history.getRunSize(run), visibleCount);
        }
    }

    private void setVisibleCount(KeyChanges changes, int index, int visibleCount) {
        if (changes.isSelected(index)) {
            int keyId = changes.keyIds()[index];
            hiddenCounts = LongArrays.grow(hiddenCounts, runs.keys.size());
            hiddenCounts[keyId] = runs.getKeyRowCount(keyId) - visibleCount;
        }
    }
}
