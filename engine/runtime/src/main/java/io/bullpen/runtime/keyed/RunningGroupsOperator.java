package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link RunningGroups}. A batch can have rows of one group for several snapshots. So it is added in <em>rounds</em>, each with the
 * rows of one snapshot per group, and a round first emits the groups that are pending for an earlier snapshot.
 */
abstract sealed class RunningGroupsOperator extends WholeKeyOperator
        permits GrowingGroupsOperator, RevisedGroupsOperator {
    /** Each group has a record, with the sum of the weights of its input. */
    private static final String TABLE_NAME = "row_counts";

    private final RunningGroups plan;
    private final ColumnReader timeColumn;
    private final IntArrayList dueIds = new IntArrayList();

    /** The first row of each key that no round has had. */
    private final IntArrayList nextRows = new IntArrayList();

    private int[] roundRows = {};
    private int[] roundKeyIds = {};
    private @Nullable RecordTable rowCounts;
    private @Nullable PendingKeys pending;
    private @Nullable KeyDeadlines deadlines;

    RunningGroupsOperator(RunningGroups plan, InputBinder input, BatchConsumer downstream) {
        super(plan.keys(), input, downstream);
        this.plan = plan;
        timeColumn = input.bind(PhysicalOperator.TIME);
        defineKeyColumns(
                plan.groupKeys().stream().map(NamedExpression::toReference).toList());
        output.defineWords(RunningGroups.HAS_ROWS, index -> hasRows(dueIds.getInt(index)) ? 1 : 0);
        for (AggregateCall call : plan.calls()) {
            int callIndex = plan.calls().indexOf(call);
            output.defineColumn(
                    call.toReference(), target -> computeResults(callIndex, dueIds.elements(), dueIds.size(), target));
        }
    }

    /** Returns the weight of each row of the batch, or null if all are 1. */
    abstract long @Nullable [] readWeights();

    /** Adds rows of the batch, whose groups are key IDs that it may overwrite. The rows of a key are adjacent. */
    abstract void addGroupRows(GroupedRows batch);

    /** Precedes {@link #computeResults} for these keys. */
    void prepareResults(int[] keyIds, int count) {}

    abstract void computeResults(int callIndex, int[] keyIds, int count, Vector target);

    abstract void removeAggregates(int keyId);

    abstract void copyAggregates(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds);

    @Override
    void openStructures(OperatorState opened) {
        rowCounts = opened.openTable(TABLE_NAME);
        pending = new PendingKeys(opened, plan.intervalNanos());
        deadlines = KeyDeadlines.ofGroups(opened, rowCounts, plan.expiry(), this::tryRemoveGroup);
    }

    @Override
    final void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        roundRows = IntArrays.grow(roundRows, rowCount, 0);
        roundKeyIds = IntArrays.grow(roundKeyIds, rowCount, 0);
        nextRows.clear();
        for (int row = 0; row < rowCount; row++) {
            if (row == 0 || keyIds[row] != keyIds[row - 1]) {
                nextRows.add(row);
            }
        }
        while (!nextRows.isEmpty()) {
            dueIds.clear();
            for (int index = 0; index < nextRows.size(); index++) {
                int row = nextRows.getInt(index);
                if (getPending().getSnapshotNanos(keyIds[row]) <= times[row]) {
                    dueIds.add(keyIds[row]);
                }
            }
            emitGroups();
            addRound(keyIds, times, rowCount);
        }
    }

    @Override
    final boolean tryEmitWindows(Step step) {
        boolean finished = getPending().tryListDueKeys(step, dueIds);
        emitGroups();
        for (int index = 0; index < dueIds.size(); index++) {
            int keyId = dueIds.getInt(index);
            getPending().getRecords().removeRecord(keyId);
            if (!hasRows(keyId)) {
                tryRemoveGroup(keyId);
            }
        }
        if (finished && deadlines != null) {
            deadlines.removeExpiredKeys(step.end().timeNanos());
        }
        return finished;
    }

    @Override
    final void copyRecords(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        RecordTable sourceCounts = source.openTable(TABLE_NAME);
        RecordTable sourcePending = PendingKeys.openRecords(source);
        int[] indexes = IntStream.range(0, sourceIds.length)
                .filter(index -> sourceCounts.getRecordBytes(sourceIds[index]) > 0)
                .toArray();
        for (int index : indexes) {
            addWeight(targetIds[index], Memory.getLong(sourceCounts.readRecord(sourceIds[index])));
            if (sourcePending.getRecordBytes(sourceIds[index]) > 0) {
                getPending()
                        .addKey(
                                targetIds[index],
                                Memory.getLong(sourcePending.readRecord(sourceIds[index])),
                                PendingKeys.HEADER_BYTES);
            }
        }
        copyAggregates(
                source,
                sourceFormat,
                Arrays.stream(indexes).map(index -> sourceIds[index]).toArray(),
                Arrays.stream(indexes).map(index -> targetIds[index]).toArray());
    }

    @Override
    public final void markLiveKeys(BitSet keyIds) {
        getRowCounts().markIds(keyIds);
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes()
                + (pending == null ? 0 : pending.getRetainedBytes())
                + (deadlines == null ? 0 : deadlines.getRetainedBytes());
    }

    private void addRound(int[] keyIds, long[] times, int rowCount) {
        long[] weights = readWeights();
        int roundSize = 0;
        int remainingCount = 0;
        for (int index = 0; index < nextRows.size(); index++) {
            int row = nextRows.getInt(index);
            int keyId = keyIds[row];
            long snapshotNanos = getPending().findSnapshotNanos(times[row]);
            long weight = 0;
            for (; row < rowCount && keyIds[row] == keyId && times[row] < snapshotNanos; row++) {
                roundRows[roundSize] = row;
                roundKeyIds[roundSize++] = keyId;
                weight += weights == null ? 1 : weights[row];
            }
            getPending().addKey(keyId, snapshotNanos, PendingKeys.HEADER_BYTES);
            addWeight(keyId, weight);
            if (row < rowCount && keyIds[row] == keyId) {
                nextRows.set(remainingCount++, row);
            }
        }
        nextRows.size(remainingCount);
        addGroupRows(new GroupedRows(roundRows, roundKeyIds, roundSize));
    }

    private void addWeight(int keyId, long weight) {
        if (deadlines != null && getRowCounts().getRecordBytes(keyId) == 0) {
            deadlines.addKey(keyId, Long.MIN_VALUE);
        }
        Memory.addLong(getRowCounts().writeRecord(keyId, Long.BYTES), weight);
    }

    /** Emits the groups of {@link #dueIds} as one batch. */
    private void emitGroups() {
        prepareResults(dueIds.elements(), dueIds.size());
        for (int index = 0; index < dueIds.size(); index++) {
            output.addResult(dueIds.getInt(index), 0, getPending().getSnapshotNanos(dueIds.getInt(index)), 0);
        }
        output.emitBatch();
    }

    private boolean hasRows(int keyId) {
        return Memory.getLong(getRowCounts().readRecord(keyId)) > 0;
    }

    private boolean tryRemoveGroup(int keyId) {
        if (getPending().containsKey(keyId)) {
            return false;
        }
        getRowCounts().removeRecord(keyId);
        removeAggregates(keyId);
        return true;
    }

    private RecordTable getRowCounts() {
        return Objects.requireNonNull(rowCounts);
    }

    private PendingKeys getPending() {
        return Objects.requireNonNull(pending);
    }
}
