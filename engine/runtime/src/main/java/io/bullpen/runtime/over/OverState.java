package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.VectorCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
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
    final KeyRuns runs;
    final TimeRanges times;
    final List<ArgumentSeries> allSeries = new ArrayList<>();
    final OverSnapshots snapshots;

    private final BoundColumns keyColumns;

    /** The same few keys arrive in every step, so they keep their dictionaries and thus their cached IDs. */
    private final Vector[] receivedKeys;
    /** Null unless there is a RANGE frame. */
    private final @Nullable ColumnReader timeColumn;

    OverState(PhysicalOperator.Over plan, InputBinder binder) {
        timeColumn = hasRangeFrame(plan) ? binder.bind(PhysicalOperator.TIME) : null;
        keyColumns = new BoundColumns(plan.keys(), binder);
        receivedKeys = plan.keys().stream().map(key -> new Vector(key.type())).toArray(Vector[]::new);
        runs = new KeyRuns(plan.keys().stream().map(Expression::type).toList(), binder.getPool());
        times = new TimeRanges(runs);
        snapshots = new OverSnapshots(runs, times, allSeries);
        plan.calls().stream()
                .sorted(Comparator.comparingLong(PhysicalOperator.StartedCall::startNanos))
                .collect(Collectors.groupingBy(
                        started ->
                                Optional.ofNullable(started.call().aggregate().argument()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .forEach((argument, calls) -> allSeries.add(
                        new ArgumentSeries(calls, argument.map(binder::bind).orElse(null), runs, times)));
    }

    static boolean hasRangeFrame(PhysicalOperator.Over plan) {
        return plan.calls().stream().anyMatch(started -> started.call().frame().unit() == Frame.Unit.RANGE);
    }

    /** Makes the results of the input's current block readable until {@link #finishBlock}. */
    void beginBlock(int rowCount) {
        findRuns(rowCount);
        allSeries.forEach(ArgumentSeries::beginBlock);
    }

    void finishBlock() {
        allSeries.forEach(ArgumentSeries::finishBlock);
        runs.finishBlock();
    }

    /** Adds the input's current block without computing results. */
    void accumulateBlock(int rowCount) {
        findRuns(rowCount);
        allSeries.forEach(ArgumentSeries::accumulateBlock);
        finishBlock();
    }

    long getRetainedBytes() {
        long byteCount = runs.getRetainedBytes() + times.getRetainedBytes() + snapshots.getRetainedBytes();
        for (ArgumentSeries series : allSeries) {
            byteCount += series.getRetainedBytes();
        }
        return byteCount;
    }

    void compactDictionaries() {
        allSeries.replaceAll(
                series -> series.needsCompaction() ? series.createCompactCopy(snapshots.listChanges(true)) : series);
    }

    /** Writes the keys, for {@link #readKeys}, and then their states, for {@link #appendStates}. */
    void writeStates(ByteWriter target, int[] keyIds) {
        target.writeVarint(keyIds.length);
        runs.keys.writeKeys(target, keyIds, keyIds.length);
        long[] rowCounts = new long[keyIds.length];
        for (int i = 0; i < keyIds.length; i++) {
            rowCounts[i] = runs.getKeyRowCount(keyIds[i]);
            target.writeVarint(rowCounts[i]);
        }
        KeyChanges changes = new KeyChanges(keyIds, rowCounts, true);
        if (times.hasRanges()) {
            times.codec.writeRows(target, changes);
        }
        for (ArgumentSeries series : allSeries) {
            series.writeUnnamedState(target, changes);
        }
        runs.borrower.returnBuffers();
    }

    /** Returns the IDs that the keys in {@code source} have in this instance. */
    int[] readKeys(ByteReader source) {
        int[] keyIds = new int[source.readVarintAsInt()];
        for (Vector column : receivedKeys) {
            VectorCodec.readRows(source, column, keyIds.length);
        }
        runs.internKeys(receivedKeys, keyIds.length, keyIds);
        return keyIds;
    }

    void appendStates(ByteReader source, int[] keyIds) {
        long[] rowCounts = new long[keyIds.length];
        for (int i = 0; i < keyIds.length; i++) {
            rowCounts[i] = source.readVarint();
            runs.addRows(keyIds[i], rowCounts[i]);
        }
        KeyChanges changes = new KeyChanges(keyIds, rowCounts, true);
        if (times.hasRanges()) {
            times.appendState(source, changes);
        }
        for (ArgumentSeries series : allSeries) {
            series.appendState(source, changes);
        }
        runs.borrower.returnBuffers();
    }

    void copyStates(OverState source, int[] sourceKeyIds) {
        ByteWriter states = new ByteWriter();
        source.writeStates(states, sourceKeyIds);
        ByteReader reader = new ByteReader(states.toSlice());
        appendStates(reader, readKeys(reader));
        Arrays.setAll(receivedKeys, i -> new Vector(receivedKeys[i].getType()));
    }

    /** Makes the keys as if they had never had a row, so that snapshots omit them. */
    void clearStates(int[] keyIds) {
        for (int keyId : keyIds) {
            runs.addRows(keyId, -runs.getKeyRowCount(keyId));
            times.clearKey(keyId);
            for (ArgumentSeries series : allSeries) {
                series.clearKey(keyId);
            }
        }
    }

    private void findRuns(int rowCount) {
        runs.beginBlock(keyColumns.readVectors(), rowCount);
        if (timeColumn != null) {
            times.processBlock(timeColumn.read());
        }
    }
}
