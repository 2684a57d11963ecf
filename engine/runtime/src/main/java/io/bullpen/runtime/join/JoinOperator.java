package io.bullpen.runtime.join;

import static io.bullpen.data.SaturatingMath.addSaturated;
import static io.bullpen.runtime.join.PendingKeys.NEVER;
import static io.bullpen.runtime.join.RowStore.NONE;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.NamedSections;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link Join} on the batches of both inputs, which it tells apart by {@link Join#INPUT_INDEX}. It stores the rows of a
 * step, and joins them key by key when the step ends.
 *
 * <p>Rows never change, and the time alone decides which are still needed and which results have been emitted. So a delta is
 * a snapshot of the newer rows.
 *
 * <pre>
 * snapshot: | key count: varint | keys | sections of the left and of the right RowStore |
 * </pre>
 */
public final class JoinOperator implements StatefulOperator {

    private static final int MIN_COMPACTION_ROWS = 64;

    private final Join plan;
    private final JoinRange range;
    private final ColumnReader inputIndexes;
    private final BoundColumns keyColumns;
    private final BoundColumns leftColumns;
    private final BoundColumns rightColumns;
    private final KeyTable keyTable;
    private final RowStore left;
    private final RowStore right;
    private final JoinOutput output;

    private final PendingKeys pendingKeys = new PendingKeys();

    // These two are null unless the demands exclude some pairs.
    private final @Nullable MatchIndex leftIndex;
    private final @Nullable MatchIndex rightIndex;

    private final IntArrayList matches = new IntArrayList();
    private final LongArrayList peerPairs = new LongArrayList();
    private int[] keyIds = {};
    private boolean holdsRows;

    /** The time before which all results have been emitted. */
    private long finishedNanos = Long.MIN_VALUE;

    /** The time before which all rows are in the last snapshot or its deltas. */
    private long writtenNanos = Long.MIN_VALUE;

    private long compactionRowCount = MIN_COMPACTION_ROWS;

    public JoinOperator(Join plan, InputBinder input, BatchConsumer downstream) {
        this.plan = plan;
        range = plan.range();
        inputIndexes = input.bind(Join.INPUT_INDEX);
        keyColumns = new BoundColumns(plan.keys(), input);
        keyTable =
                KeyTable.createShared(plan.keys().stream().map(Expression::type).toList());
        left = createStore(plan, 0);
        right = createStore(plan, 1);
        leftColumns = new BoundColumns(left.getColumns(), input);
        rightColumns = new BoundColumns(right.getColumns(), input);
        output = new JoinOutput(plan, keyTable, left, right, input.getPool(), downstream);
        PairDemands demands = new PairDemands(plan);
        if (demands.excludesPairs()) {
            var leftSummaries = new RowSummaries(demands.getSide(0), left, plan.keys(), keyTable, input.getPool());
            var rightSummaries = new RowSummaries(demands.getSide(1), right, plan.keys(), keyTable, input.getPool());
            left.attachSummaries(leftSummaries);
            right.attachSummaries(rightSummaries);
            leftIndex = new MatchIndex(demands, /* probesAreLeft= */ false, left, leftSummaries, rightSummaries);
            rightIndex = new MatchIndex(demands, /* probesAreLeft= */ true, right, rightSummaries, leftSummaries);
        } else {
            leftIndex = null;
            rightIndex = null;
        }
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return output.bindColumn(column);
    }

    @Override
    public void beginStep(Step step) {
        finishedNanos = step.start().timeNanos();
    }

    @Override
    public void acceptBatch(int rowCount) {
        holdsRows = true;
        boolean isLeft = inputIndexes.read().getWords()[0] == 0;
        Vector[] keys = keyColumns.readVectors();
        internKeys(keys, rowCount);
        if (!isLeft || !plan.outer()) {
            omitNullKeys(keys, rowCount);
        }
        RowStore store = isLeft ? left : right;
        int firstRow = store.getRowCount();
        store.appendRows((isLeft ? leftColumns : rightColumns).readVectors(), keyIds, rowCount);
        if (plan.outer()) {
            for (int row = 0; isLeft && row < rowCount; row++) {
                scheduleLeftRows(keyIds[row]);
            }
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            if (keyIds[row] != NONE) {
                store.markNewRow(keyIds[row], firstRow + row);
                pendingKeys.scheduleKey(keyIds[row], finishedNanos);
            }
        }
    }

    @Override
    public void finishStep(Step step) {
        long endNanos = step.end().timeNanos();
        listIndexes().forEach(MatchIndex::beginProbes);
        pendingKeys.visitDueKeys(endNanos, keyId -> plan.outer() ? joinLeftRows(keyId, endNanos) : joinNewRows(keyId));
        output.finishStep();
        finishedNanos = endNanos;
        holdsRows = false;
        if ((long) left.getRowCount() + right.getRowCount() > compactionRowCount) {
            int[] liveKeyIds = listKeyIds(Long.MIN_VALUE);
            compactRows(
                    2 * liveKeyIds.length < keyTable.size()
                            ? liveKeyIds
                            : IntStream.range(0, keyTable.size()).toArray());
        }
    }

    @Override
    public boolean holdsRows() {
        return holdsRows;
    }

    @Override
    public void writeSnapshot(ByteWriter target) {
        writtenNanos = Long.MIN_VALUE;
        writeDelta(target);
    }

    @Override
    public void writeDelta(ByteWriter target) {
        writeRows(target, listKeyIds(writtenNanos), writtenNanos);
        writtenNanos = finishedNanos;
    }

    @Override
    public void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        for (ByteSlice part : snapshotAndDeltas) {
            ByteReader source = new ByteReader(part);
            int[] writtenKeyIds = new int[source.readVarintAsInt()];
            Vector[] keys = keyTable.readKeys(source, writtenKeyIds.length);
            int[] selected = filter.selectKeys(keys, writtenKeyIds.length);
            internKeys(keyTable.gatherRows(keys, selected, selected.length), selected.length);
            Arrays.fill(writtenKeyIds, NONE);
            for (int i = 0; i < selected.length; i++) {
                writtenKeyIds[selected[i]] = keyIds[i];
            }
            NamedSections sections = new NamedSections(source);
            left.readRows(sections, writtenKeyIds);
            right.readRows(sections, writtenKeyIds);
            Arrays.stream(keyIds, 0, selected.length).forEach(this::scheduleLeftRows);
        }
    }

    @Override
    public KeyList listKeys() {
        int[] liveKeyIds = listKeyIds(Long.MIN_VALUE);
        IntArrays.mergeSort(
                liveKeyIds,
                (first, second) ->
                        Long.compare(pendingKeys.getPendingNanos(first), pendingKeys.getPendingNanos(second)));
        return new KeyList() {
            @Override
            public int size() {
                return liveKeyIds.length;
            }

            @Override
            public Vector[] gatherKeys(int[] indexes) {
                return keyTable.gatherKeys(toKeyIds(indexes), indexes.length);
            }

            @Override
            public void writeSnapshot(ByteWriter target, int[] indexes) {
                writeRows(target, toKeyIds(indexes), Long.MIN_VALUE);
            }

            @Override
            public long getPendingNanos(int[] indexes) {
                return Arrays.stream(toKeyIds(indexes))
                        .mapToLong(pendingKeys::getPendingNanos)
                        .min()
                        .orElse(NEVER);
            }

            private int[] toKeyIds(int[] indexes) {
                return Arrays.stream(indexes).map(index -> liveKeyIds[index]).toArray();
            }
        };
    }

    @Override
    public long getRetainedBytes() {
        return keyTable.getRetainedBytes()
                + left.getRetainedBytes()
                + right.getRetainedBytes()
                + pendingKeys.getRetainedBytes()
                + listIndexes().mapToLong(MatchIndex::getRetainedBytes).sum();
    }

    private Stream<MatchIndex> listIndexes() {
        return Stream.of(leftIndex, rightIndex).filter(Objects::nonNull);
    }

    private static RowStore createStore(Join plan, int inputIndex) {
        Stream<ColumnReference> values = plan.inputColumns().get(inputIndex).stream()
                .map(NamedExpression::toReference)
                .filter(column ->
                        !column.equals(Join.INPUT_INDEX) && !plan.keys().contains(column));
        return new RowStore(
                Integer.toString(inputIndex),
                Stream.concat(Stream.of(PhysicalOperator.TIME), values).toList());
    }

    private void internKeys(Vector[] keys, int count) {
        if (count > 0) {
            keyIds = IntArrays.grow(keyIds, count, 0);
            keyTable.internKeys(keys, count, keyIds);
            left.reserveKeys(keyTable.size());
            right.reserveKeys(keyTable.size());
        }
    }

    private void omitNullKeys(Vector[] keys, int rowCount) {
        for (Vector key : keys) {
            for (int row = 0; key.hasMarks() && row < rowCount; row++) {
                keyIds[row] = key.getMark(row) == Vector.PRESENT ? keyIds[row] : NONE;
            }
        }
    }

    private void scheduleLeftRows(int keyId) {
        if (plan.outer() && left.getFirstRow(keyId) != NONE) {
            pendingKeys.scheduleKey(keyId, addSaturated(left.getTime(left.getFirstRow(keyId)), range.getDelayNanos()));
        }
    }

    /** Emits the results of an outer join up to {@code endNanos}, and returns the time of the key's next one. */
    private long joinLeftRows(int keyId, long endNanos) {
        long delayNanos = range.getDelayNanos();
        long endLeftNanos = addSaturated(endNanos, -delayNanos);
        // A restored snapshot also has the rows whose results were emitted before its last delta.
        left.removeRowsBefore(keyId, addSaturated(finishedNanos, -delayNanos));
        int row = left.getFirstRow(keyId);
        for (; row != NONE && left.getTime(row) < endLeftNanos; row = left.getNextRow(row)) {
            if (rightIndex == null || rightIndex.isDemanded(row)) {
                output.finishLeftRow(keyId, row, addPairs(keyId, row, range.upperNanos()));
            }
        }
        left.removeRowsBefore(keyId, endLeftNanos);
        return row == NONE ? NEVER : addSaturated(left.getTime(row), delayNanos);
    }

    /** Emits the pairs of an inner join whose later row is new, one event time after another, and returns {@link PendingKeys#NEVER}. */
    private long joinNewRows(int keyId) {
        int leftRow = left.takeFirstNewRow(keyId);
        int rightRow = right.takeFirstNewRow(keyId);
        boolean hasBothSides = left.getFirstRow(keyId) != NONE && right.getFirstRow(keyId) != NONE;
        while (hasBothSides && (leftRow != NONE || rightRow != NONE)) {
            long timeNanos = Math.min(
                    leftRow == NONE ? NEVER : left.getTime(leftRow),
                    rightRow == NONE ? NEVER : right.getTime(rightRow));
            if (right.isAtOrBefore(rightRow, timeNanos)) {
                addEarlierLeftRows(keyId, rightRow, timeNanos);
            }
            while (right.isAtOrBefore(rightRow, timeNanos)) {
                rightRow = right.getNextRow(rightRow);
            }
            for (; left.isAtOrBefore(leftRow, timeNanos); leftRow = left.getNextRow(leftRow)) {
                addPairs(keyId, leftRow, Math.min(range.upperNanos(), 0));
            }
        }
        return NEVER;
    }

    /** Pairs the right rows at {@code timeNanos}, which begin at {@code firstRightRow}, with the earlier left rows in range. */
    private void addEarlierLeftRows(int keyId, int firstRightRow, long timeNanos) {
        long firstLeftNanos = addSaturated(timeNanos, -range.getDelayNanos());
        long lastLeftNanos = addSaturated(timeNanos, -Math.max(range.lowerNanos(), 1));
        left.removeRowsBefore(keyId, firstLeftNanos);
        if (leftIndex != null) {
            peerPairs.clear();
            for (int probe = firstRightRow;
                    firstLeftNanos <= lastLeftNanos && right.isAtOrBefore(probe, timeNanos);
                    probe = right.getNextRow(probe)) {
                findMatches(leftIndex, keyId, probe, firstLeftNanos, lastLeftNanos);
                for (int i = 0; i < matches.size(); i++) {
                    peerPairs.add(((long) matches.getInt(i) << Integer.SIZE) | probe);
                }
            }
            addPeerPairs(keyId);
            return;
        }
        for (int row = left.getFirstRow(keyId); left.isAtOrBefore(row, lastLeftNanos); row = left.getNextRow(row)) {
            for (int match = firstRightRow; right.isAtOrBefore(match, timeNanos); match = right.getNextRow(match)) {
                output.addPair(keyId, row, match);
            }
        }
    }

    /** Pairs {@code leftRow} with its matches up to {@code upperNanos} after it, and returns true if there are any. */
    private boolean addPairs(int keyId, int leftRow, long upperNanos) {
        long leftNanos = left.getTime(leftRow);
        long lastNanos = addSaturated(leftNanos, upperNanos);
        expireRightRows(keyId, leftNanos);
        int firstMatch = right.getFirstRow(keyId);
        if (rightIndex != null && right.isAtOrBefore(firstMatch, lastNanos)) {
            findMatches(rightIndex, keyId, leftRow, right.getTime(firstMatch), lastNanos);
            for (int i = 0; i < matches.size(); i++) {
                output.addPair(keyId, leftRow, matches.getInt(i));
            }
            return !matches.isEmpty();
        }
        for (int match = firstMatch; right.isAtOrBefore(match, lastNanos); match = right.getNextRow(match)) {
            output.addPair(keyId, leftRow, match);
        }
        return right.isAtOrBefore(firstMatch, lastNanos);
    }

    private void findMatches(MatchIndex index, int keyId, int probe, long firstNanos, long lastNanos) {
        matches.clear();
        output.countPairs(index.listMatches(keyId, probe, firstNanos, lastNanos, matches));
    }

    /** The numbers of a key's rows ascend in event order, so sorting puts the pairs in the order of their left rows. */
    private void addPeerPairs(int keyId) {
        Arrays.sort(peerPairs.elements(), 0, peerPairs.size());
        for (int i = 0; i < peerPairs.size(); i++) {
            output.addPair(keyId, (int) (peerPairs.getLong(i) >> Integer.SIZE), (int) peerPairs.getLong(i));
        }
    }

    /** Removes the right rows that no left row from {@code leftNanos} on can match. */
    private void expireRightRows(int keyId, long leftNanos) {
        if (range.asOf()) {
            right.removeSupersededRows(keyId, addSaturated(leftNanos, range.upperNanos()));
        }
        if (range.lowerNanos() != JoinRange.UNBOUNDED) {
            right.removeRowsBefore(keyId, addSaturated(leftNanos, range.lowerNanos()));
        }
    }

    /** Removes the rows that no result needs any longer, and returns the keys that have a row from {@code timeNanos} on. */
    private int[] listKeyIds(long timeNanos) {
        long firstLeftNanos = addSaturated(finishedNanos, -range.getDelayNanos());
        IntArrayList selected = new IntArrayList();
        for (int keyId = 0; keyId < keyTable.size(); keyId++) {
            left.removeRowsBefore(keyId, firstLeftNanos);
            expireRightRows(keyId, plan.outer() ? firstLeftNanos : finishedNanos);
            if (left.hasRowFrom(keyId, timeNanos) || right.hasRowFrom(keyId, timeNanos)) {
                selected.add(keyId);
            }
        }
        return selected.toIntArray();
    }

    /** Frees the removed rows and all keys but {@code retainedKeyIds}. Enough rows precede the next call to amortize it. */
    private void compactRows(int[] retainedKeyIds) {
        left.compactRows(retainedKeyIds);
        right.compactRows(retainedKeyIds);
        listIndexes().forEach(MatchIndex::discardTrees);
        if (retainedKeyIds.length < keyTable.size()) {
            keyTable.retainKeys(retainedKeyIds, retainedKeyIds.length);
            pendingKeys.clear();
            IntStream.range(0, keyTable.size()).forEach(this::scheduleLeftRows);
        }
        compactionRowCount = 2L * (left.getRowCount() + right.getRowCount()) + keyTable.size() + MIN_COMPACTION_ROWS;
    }

    private void writeRows(ByteWriter target, int[] writtenKeyIds, long timeNanos) {
        target.writeVarint(writtenKeyIds.length);
        keyTable.writeKeys(target, writtenKeyIds, writtenKeyIds.length);
        left.writeRows(target, writtenKeyIds, timeNanos);
        right.writeRows(target, writtenKeyIds, timeNanos);
    }
}
