package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.block.BlockInput;
import io.bullpen.runtime.over.frame.TimeRanges;
import io.bullpen.runtime.over.history.RowHistory;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.KeyTimeouts;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.runtime.state.VectorCodec;
import io.bullpen.state.StateLog;
import io.bullpen.state.StateStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the calls of one OVER operator retain for each key. The state of some keys can be sent to another instance for
 * the same plan, which appends it to its own as if it had received their rows.
 *
 * <pre>
 * keys:   | key count: varint | values |
 * states: | for each key: row count: varint | retained times | for each argument: state |
 * </pre>
 */
final class OverState {
    final OperatorKeys keys;
    /** Null unless there is a RANGE frame. */
    final @Nullable TimeRanges times;

    /** Null unless keys time out before their rows leave all frames. */
    final @Nullable KeyTimeouts timeouts;

    /** The keys whose state another task has lent to this one, until the end of the step. */
    final IntArrayList borrowedKeyIds = new IntArrayList();

    final List<ArgumentSeries> allSeries = new ArrayList<>();
    final OverSnapshots snapshots;

    /** The same few keys arrive in every step, so they keep their dictionaries and thus their cached IDs. */
    private final Vector[] receivedKeys;

    private final long longestFrameNanos;

    OverState(PhysicalOperator.Over plan, BlockInput input, Supplier<StateStore> store) {
        receivedKeys = plan.keys().stream().map(key -> new Vector(key.type())).toArray(Vector[]::new);
        keys = new OperatorKeys(plan.keys(), input, store);
        longestFrameNanos = plan.getLongestFrameNanos();
        times = hasRangeFrame(plan) ? new TimeRanges(keys, input) : null;
        timeouts = plan.keyTimeoutNanos() < plan.getLongestFrameNanos()
                ? new KeyTimeouts(keys, plan.keyTimeoutNanos())
                : null;

        plan.calls().stream()
                .sorted(Comparator.comparingLong(PhysicalOperator.StartedCall::startNanos))
                .collect(Collectors.groupingBy(
                        started -> started.call().aggregate().listInputs(), LinkedHashMap::new, Collectors.toList()))
                .forEach((_, calls) -> allSeries.add(new ArgumentSeries(calls, input, keys, times)));
        snapshots = new OverSnapshots(keys, times, timeouts, allSeries);
    }

    static boolean hasRangeFrame(PhysicalOperator.Over plan) {
        return plan.calls().stream().anyMatch(started -> started.call().frame().unit() == Frame.Unit.RANGE);
    }

    void beginStep(Step step) {
        keys.beginStep(step);
        if (timeouts != null) {
            timeouts.beginStep(step);
        }
    }

    /** Makes the results of the input's current block readable until {@link #finishBlock}. */
    void beginBlock(int rowCount) {
        keys.beginBlock(rowCount);
        if (times != null) {
            times.processBlock();
        }
        if (timeouts != null) {
            timeouts.processBlock();
        }
        allSeries.forEach(ArgumentSeries::beginBlock);
    }

    void finishBlock() {
        allSeries.forEach(ArgumentSeries::finishBlock);
        keys.finishBlock();
    }

    long getRetainedBytes() {
        return getOwnedBytes()
                + listHistories().stream().mapToLong(RowHistory::getLogBytes).sum();
    }

    /** Omits the pages of the state store. */
    long getOwnedBytes() {
        long byteCount = keys.getRetainedBytes() + snapshots.getRetainedBytes();
        for (ArgumentSeries series : allSeries) {
            byteCount += series.getOwnedBytes();
        }
        return byteCount + (times != null ? times.getHistory().getOwnedBytes() : 0);
    }

    /** Returns the keys that can affect a later result, in ascending order. The plan's retention must be bounded. */
    int[] listLiveKeys() {
        if (timeouts != null) {
            return timeouts.listLiveKeys();
        }
        long[] lastTimes = new long[keys.size()];
        Arrays.setAll(lastTimes, Objects.requireNonNull(times)::getLastTime);
        allSeries.forEach(series -> series.raiseLastTimes(lastTimes));
        // The rows of later steps follow all retained ones.
        long latestTime = Arrays.stream(lastTimes).max().orElse(0);
        return IntStream.range(0, lastTimes.length)
                .filter(keyId -> lastTimes[keyId] != Long.MIN_VALUE
                        && Long.compareUnsigned(latestTime - lastTimes[keyId], longestFrameNanos) <= 0)
                .toArray();
    }

    void closeLogs() {
        listHistories().forEach(RowHistory::closeLog);
    }

    /** Frees unused pages and strings, between two steps. */
    void compactHistories() {
        listHistories().forEach(RowHistory::finishStep);
        allSeries.replaceAll(
                series -> series.needsCompaction() ? series.createCompactCopy(snapshots.listChanges(true)) : series);
    }

    /** Writes the keys, for {@link #readKeys}, and then their states, for {@link #appendStates}. */
    void writeStates(ByteWriter target, int[] keyIds) {
        keys.writeKeys(target, keyIds);
        long[] rowCounts = new long[keyIds.length];
        for (int i = 0; i < keyIds.length; i++) {
            rowCounts[i] = keys.getRowCount(keyIds[i]);
            target.writeVarint(rowCounts[i]);
        }
        KeyChanges changes = new KeyChanges(keyIds, rowCounts, true);
        if (times != null && times.hasRanges()) {
            times.getCodec().writeRows(target, changes);
        }
        for (ArgumentSeries series : allSeries) {
            series.writeUnnamedState(target, changes);
        }
        keys.getBorrower().returnBuffers();
    }

    /** Returns the IDs that the keys in {@code source} have in this instance. */
    int[] readKeys(ByteReader source) {
        int keyCount = source.readVarintAsInt();
        for (Vector column : receivedKeys) {
            VectorCodec.readRows(source, column, keyCount);
        }
        return keys.internKeys(receivedKeys, keyCount);
    }

    void appendStates(ByteReader source, int[] keyIds) {
        long[] rowCounts = new long[keyIds.length];
        for (int i = 0; i < keyIds.length; i++) {
            rowCounts[i] = source.readVarint();
            keys.addRows(keyIds[i], rowCounts[i]);
        }
        KeyChanges changes = new KeyChanges(keyIds, rowCounts, true);
        if (times != null && times.hasRanges()) {
            times.appendState(source, changes);
        }
        if (timeouts != null) {
            timeouts.restartTimeouts(keyIds);
        }
        for (ArgumentSeries series : allSeries) {
            series.appendState(source, changes);
        }
        keys.getBorrower().returnBuffers();
    }

    /** Is {@link #copyStates}, but takes over the logs of {@code source}, which must not be used afterwards. */
    void moveStates(OverState source, int[] sourceKeyIds) {
        List<StateLog> logs =
                source.snapshots.listLogs().stream().map(StateLog::retain).toList();
        if (logs.isEmpty()) {
            copyStates(source, sourceKeyIds);
        } else {
            ByteWriter snapshot = new ByteWriter();
            source.snapshots.writeSnapshot(snapshot);
            snapshots.restoreState(List.of(snapshot.toSlice()), logs, (_, _) -> sourceKeyIds);
        }
        source.closeLogs();
    }

    void copyStates(OverState source, int[] sourceKeyIds) {
        ByteWriter states = new ByteWriter();
        source.writeStates(states, sourceKeyIds);
        ByteReader reader = new ByteReader(states.toSlice());
        appendStates(reader, readKeys(reader));
        if (timeouts != null) {
            timeouts.copyTimes(Objects.requireNonNull(source.timeouts), sourceKeyIds);
        }
        Arrays.setAll(receivedKeys, i -> new Vector(receivedKeys[i].getType()));
    }

    /** Makes the keys as if they had never had a row, so that snapshots omit them. */
    void clearStates(int[] keyIds) {
        if (!snapshots.listLogs().isEmpty()) {
            // A key that returns divides its earlier rows between its ring and its chunks anew.
            snapshots.discardWrittenCounts();
        }
        for (int keyId : keyIds) {
            keys.addRows(keyId, -keys.getRowCount(keyId));
            if (times != null) {
                times.clearKey(keyId);
            }
            for (ArgumentSeries series : allSeries) {
                series.clearKey(keyId);
            }
        }
    }

    private List<RowHistory> listHistories() {
        List<RowHistory> histories = new ArrayList<>();
        allSeries.forEach(series -> series.getArguments().forEach(values -> histories.add(values.getHistory())));
        if (times != null) {
            histories.add(times.getHistory());
        }
        return histories;
    }
}
