package io.bullpen.runtime.over.frame;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;

/** Hides the rows that each key had when the calls with one start time entered the plan. */
public final class CallStart {
    private static final int END_OF_KEYS = 0;

    private final OperatorKeys keys;
    private final RowHistory history;
    /** The keys whose history may still have a hidden row. */
    private final BitSet affectedKeys = new BitSet();

    private long[] hiddenCounts = {};

    public CallStart(ArgumentValues argument) {
        keys = argument.getKeys();
        history = argument.getHistory();
    }

    public void clearKey(int keyId) {
        affectedKeys.clear(keyId);
        if (affectedKeys.isEmpty()) {
            hiddenCounts = LongArrays.EMPTY_ARRAY;
        }
    }

    public void hideAllRows(KeyChanges changes) {
        for (int i = 0; i < changes.size(); i++) {
            setVisibleCount(changes, i, 0);
        }
    }

    /** Writes an index gap and a visible row count for each key that still retains a hidden row. */
    public void writeState(ByteWriter target, KeyChanges changes) {
        int previous = -1;
        for (int i = 0; changes.complete() && hidesRows() && i < changes.size(); i++) {
            int visibleCount = countVisibleRows(changes.keyIds()[i]);
            if (visibleCount < history.getSize(changes.keyIds()[i])) {
                target.writeVarint(i - previous);
                target.writeVarint(visibleCount);
                previous = i;
            }
        }
        target.writeVarint(END_OF_KEYS);
    }

    public void readState(ByteReader source, KeyChanges changes) {
        int index = -1;
        for (int gap = source.readVarintAsInt(); gap != END_OF_KEYS; gap = source.readVarintAsInt()) {
            index += gap;
            setVisibleCount(changes, index, source.readVarintAsInt());
        }
    }

    public long getRetainedBytes() {
        return (long) hiddenCounts.length * Long.BYTES;
    }

    boolean hidesRows() {
        return !affectedKeys.isEmpty();
    }

    boolean hidesRows(int keyId) {
        return affectedKeys.get(keyId);
    }

    /** Returns how many of the retained rows of a key the calls see. */
    int countVisibleRows(int keyId) {
        int retainedCount = history.getSize(keyId);
        if (hidesRows(keyId)) {
            long visibleCount = keys.getRowCount(keyId) - hiddenCounts[keyId];
            if (visibleCount < retainedCount) {
                return (int) visibleCount;
            }
            clearKey(keyId);
        }
        return retainedCount;
    }

    private void setVisibleCount(KeyChanges changes, int index, int visibleCount) {
        int keyId = changes.keyIds()[index];
        if (changes.isSelected(index) && visibleCount < history.getSize(keyId)) {
            hiddenCounts = LongArrays.grow(hiddenCounts, keys.size());
            hiddenCounts[keyId] = keys.getRowCount(keyId) - visibleCount;
            affectedKeys.set(keyId);
        }
    }
}
