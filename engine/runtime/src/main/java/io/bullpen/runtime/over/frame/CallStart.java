package io.bullpen.runtime.over.frame;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Hides the rows that each key had when the calls with one start time entered the plan. */
public final class CallStart {
    private static final int END_OF_KEYS = 0;

    private final ArgumentValues argument;
    private final OperatorKeys keys;
    private final IntToLongFunction retainedCounts;
    private final Supplier<Buffers> buffers;
    /** By key ID. It is emptied once no history has a hidden row. */
    private long[] hiddenCounts = {};

    private long countedBlockNumber = -1;
    /** No key with a smaller ID still has a hidden row. */
    private int firstAffectedKeyId;

    private static final class Buffers {
        int[] visibleCounts = {};
    }

    /** {@code retainedCounts} returns how many of the last rows of a key reach back to the oldest one that is stored. */
    public CallStart(ArgumentValues argument, IntToLongFunction retainedCounts) {
        this.argument = argument;
        keys = argument.getKeys();
        this.retainedCounts = retainedCounts;
        buffers = keys.getBorrower().bindBuffer(Buffers.class, Buffers::new);
    }

    public void beginBlock() {
        while (firstAffectedKeyId < Math.min(hiddenCounts.length, keys.size())) {
            if (retainsHiddenRows(firstAffectedKeyId)) {
                return;
            }
            firstAffectedKeyId++;
        }
        hiddenCounts = LongArrays.EMPTY_ARRAY;
    }

    public void clearKey(int keyId) {
        if (keyId < hiddenCounts.length) {
            hiddenCounts[keyId] = 0;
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
            int keyId = changes.keyIds()[i];
            if (retainsHiddenRows(keyId)) {
                target.writeVarint(i - previous);
                target.writeVarint(keys.getRowCount(keyId) - countHiddenRows(keyId));
                previous = i;
            }
        }
        target.writeVarint(END_OF_KEYS);
    }

    public void readState(ByteReader source, KeyChanges changes) {
        int index = -1;
        for (int gap = source.readVarintAsInt(); gap != END_OF_KEYS; gap = source.readVarintAsInt()) {
            index += gap;
            setVisibleCount(changes, index, source.readVarint());
        }
    }

    public long getRetainedBytes() {
        return (long) hiddenCounts.length * Long.BYTES;
    }

    /** Returns the number of the first row of a key that the calls see, or less if no earlier row is retained. */
    public long countHiddenRows(int keyId) {
        return keyId < hiddenCounts.length ? hiddenCounts[keyId] : 0;
    }

    boolean retainsHiddenRows(int keyId) {
        return keys.getRowCount(keyId) - countHiddenRows(keyId) < retainedCounts.applyAsLong(keyId);
    }

    boolean hidesRows() {
        return hiddenCounts.length > 0;
    }

    /** Returns how many of the retained rows of a key the calls see. */
    int countVisibleRows(int keyId) {
        return limitToVisibleRows(keyId, argument.getHistory().getSize(keyId));
    }

    /** Returns {@link #countVisibleRows} for each run of the block. */
    int[] getVisibleCounts() {
        Buffers borrowed = buffers.get();
        if (countedBlockNumber != keys.getBlockNumber() && hidesRows()) {
            countedBlockNumber = keys.getBlockNumber();
            KeyRuns runs = keys.getRuns();
            int[] retainedCounts = argument.getBlockRings().getSizes();
            borrowed.visibleCounts = IntArrays.grow(borrowed.visibleCounts, runs.getCount(), 0);
            for (int run = 0; run < runs.getCount(); run++) {
                borrowed.visibleCounts[run] = limitToVisibleRows(runs.getKeyId(run), retainedCounts[run]);
            }
        }
        return hidesRows() ? borrowed.visibleCounts : argument.getBlockRings().getSizes();
    }

    private int limitToVisibleRows(int keyId, int retainedCount) {
        return (int) Math.min(retainedCount, keys.getRowCount(keyId) - countHiddenRows(keyId));
    }

    private void setVisibleCount(KeyChanges changes, int index, long visibleCount) {
        int keyId = changes.keyIds()[index];
        if (changes.isSelected(index)) {
            hiddenCounts = LongArrays.grow(hiddenCounts, keys.size());
            hiddenCounts[keyId] = keys.getRowCount(keyId) - visibleCount;
            firstAffectedKeyId = Math.min(firstAffectedKeyId, keyId);
        }
    }
}
