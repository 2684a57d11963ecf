package io.bullpen.runtime.over.frame;

import io.bullpen.data.ByteReader;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.history.HistoryCodec;
import io.bullpen.runtime.over.history.Retention;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.OperatorKeys;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The event times of each key, from which the peers of a row and the starts of its RANGE frames follow. */
public final class TimeRanges {
    private final OperatorKeys keys;
    private final RowHistory history;
    private final ArgumentValues times;
    private final HistoryCodec codec;
    private final NavigableMap<Long, RangeFrameSizes> rangesByLength = new TreeMap<>();

    /** Each lies within one of {@link #rangesByLength}, which alone decide what is retained. */
    private final Map<Frame.StartRange, RangeFrameSizes> startRanges = new LinkedHashMap<>();

    private int[] lastPeers = {};
    private boolean hasPeers;

    public TimeRanges(OperatorKeys keys, BlockInput input) {
        this.keys = keys;
        times = new ArgumentValues(PhysicalOperator.TIME, input, keys, new Retention(0, 0, true));
        history = times.getHistory();
        codec = new HistoryCodec(times);
    }

    public RangeFrameSizes getOrCreateRange(long precedingNanos) {
        return rangesByLength.computeIfAbsent(precedingNanos, _ -> new RangeFrameSizes(precedingNanos, null, times));
    }

    /** Requires a bounded RANGE frame. */
    public RangeFrameSizes getOrCreateRange(Frame frame) {
        RangeFrameSizes enclosing = getOrCreateRange(frame.preceding());
        return frame.startRange() == null
                ? enclosing
                : startRanges.computeIfAbsent(
                        frame.startRange(),
                        range -> new RangeFrameSizes(range.precedingNanos(), new WindowGrid(range.window()), times));
    }

    /** Returns false if no RANGE frame needs the time of each of its rows. */
    public boolean hasRanges() {
        return !rangesByLength.isEmpty();
    }

    public HistoryCodec getCodec() {
        return codec;
    }

    public long[] getBlockTimes() {
        return times.getBlock().getWords();
    }

    /** Returns false if no two rows of the block have the same key and time. */
    public boolean hasPeers() {
        return hasPeers;
    }

    /** Returns, for each row of the block, the last row with its key and time. */
    public int[] getLastPeers() {
        return lastPeers;
    }

    public void processBlock() {
        times.beginBlock();
        findLastPeers(keys.getRuns(), times.getBlock().getWords());
        if (hasRanges()) {
            rangesByLength.values().forEach(RangeFrameSizes::computeSizes);
            startRanges.values().forEach(RangeFrameSizes::computeSizes);
            times.finishBlock(rangesByLength.lastEntry().getValue().getLastSizes());
        }
    }

    /** Appends the times of later rows, and discards those that have left the longest frame. */
    public void appendState(ByteReader source, KeyChanges changes) {
        codec.appendRows(source, changes);
        long precedingNanos = rangesByLength.lastKey();
        for (int keyId : changes.keyIds()) {
            int size = history.getSize(keyId);
            long lastTime = size == 0 ? 0 : history.getWord(keyId, 1);
            while (size > 0 && Long.compareUnsigned(lastTime - history.getWord(keyId, size), precedingNanos) > 0) {
                size--;
            }
            history.trimKey(keyId, size);
        }
    }

    /** Returns the time of a key's last retained row, or {@code Long.MIN_VALUE} if it has none. */
    public long getLastTime(int keyId) {
        return history.getSize(keyId) == 0 ? Long.MIN_VALUE : history.getWord(keyId, 1);
    }

    public int countRetainedRows(int keyId) {
        return history.getSize(keyId);
    }

    public void clearKey(int keyId) {
        rangesByLength.values().forEach(range -> range.setLastSize(keyId, 0));
        startRanges.values().forEach(range -> range.setLastSize(keyId, 0));
        history.trimKey(keyId, 0);
    }

    public RowHistory getHistory() {
        return history;
    }

    private void findLastPeers(KeyRuns runs, long[] blockTimes) {
        int lastPeer = runs.getRowCount() - 1;
        lastPeers = IntArrays.grow(lastPeers, runs.getRowCount(), 0);
        lastPeers[lastPeer] = lastPeer;
        int[] runsByRow = runs.getRunsByRow();
        int anyPeerMask = 0;
        for (int row = lastPeer - 1; row >= 0; row--) {
            long difference = (blockTimes[row] ^ blockTimes[row + 1]) | (runsByRow[row] ^ runsByRow[row + 1]);
            int peerMask = (int) (~(difference | -difference) >> 63);
            lastPeer = (lastPeer & peerMask) | (row & ~peerMask);
            lastPeers[row] = lastPeer;
            anyPeerMask |= peerMask;
        }
        hasPeers = anyPeerMask != 0;
    }
}
