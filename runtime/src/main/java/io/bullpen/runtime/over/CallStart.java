package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The number of rows that each key had when the calls with one start time entered the plan. */
final class CallStart {
    private static final int END_OF_KEYS = 0;

    private final KeyRuns runs;
    private long[] hiddenCounts = {};
private boolean hidesRows;

    CallStart(KeyRuns runs) {
        this.runs = runs;
    }

    /** Returns how many of the last {@code retainedCount} rows of a key the calls see. */
    int countVisibleRows(int keyId, int retainedCount) {
        return keyId < hiddenCounts.length
                ? (int) Math.min(retainedCount, runs.getKeyRowCount(keyId) - hiddenCounts[keyId])
                : retainedCount;
    }

    /**
 * Finds out whether a key of the current block retains a hidden row, and returns the answer.
 *
 * @param possible false if a later start hides no row of the block, so that this one cannot
 */
boolean beginBlock(RowHistory history, boolean possible) {
hidesRows = false;
for (int run = 0; possible && !hidesRows && hiddenCounts.length > 0 && run < runs.runCount; run++) {
hidesRows = countVisibleRows(runs.runKeyIds[run], history.getRunSize(run)) < history.getRunSize(run);
}
return hidesRows;
}

boolean hidesRowsOfBlock() {
return hidesRows;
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

    private void setVisibleCount(KeyChanges changes, int index, int visibleCount) {
        if (changes.isSelected(index)) {
            int keyId = changes.keyIds()[index];
            hiddenCounts = LongArrays.grow(hiddenCounts, runs.keys.size());
            hiddenCounts[keyId] = runs.getKeyRowCount(keyId) - visibleCount;
        }
    }
}
