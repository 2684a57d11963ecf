package io.bullpen.runtime.join;

import io.bullpen.data.QueryException;
import io.bullpen.data.SaturatingMath;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BatchLimit;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.state.Memory;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects the results of a join as the addresses of their rows, and emits them in batches. A column is copied when it is read. */
final class JoinOutput {
    /** The right row of a left row without a match. It can be read like any other. */
    static final long NO_ROW = Memory.ZEROS;

    /** The other queries of a dataflow commit a step only when its joins have finished it, so more pairs would stall them. */
    private static final long MAX_STEP_PAIRS = 1 << 28;

    /** After this many pairs, which take some milliseconds, the operator lets other work use its thread. */
    private static final long MAX_PART_PAIRS = 1 << 19;

    private final Join plan;
    private final Supplier<KeyTable> keyTable;
    private final JoinInput left;
    private final JoinInput right;
    private final BatchConsumer downstream;
    private final BatchLimit batchLimit;

    /** Applies the condition of the plan to the collected pairs. It is null if the condition is TRUE. */
    private final @Nullable ExpressionScope conditionScope;

    /** Is null unless each result stands for all pairs of its left row. */
    private final @Nullable RangeAggregates aggregates;

    private final BufferPool.Borrower columnBorrower;
    private final BufferPool.Borrower pairBorrower;
    private final Supplier<Pairs> pairBuffer;

    // These three are the arrays of the borrowed pairs.
    private int[] keyIds = {};
    private long[] leftRows = {};
    private long[] rightRows = {};
    private int count;
    private long stepPairCount;
    private long partPairCount;

    /** Whether a pair of the current left row has been kept. That row may span batches. */
    private boolean matched;

    private static final class Pairs {
        final int[] keyIds = new int[Vector.BATCH_CAPACITY];
        final long[] leftRows = new long[Vector.BATCH_CAPACITY];
        final long[] rightRows = new long[Vector.BATCH_CAPACITY];
    }

    JoinOutput(
            Join plan,
            Supplier<KeyTable> keyTable,
            JoinInput left,
            JoinInput right,
            BufferPool pool,
            BatchConsumer downstream) {
        this.plan = plan;
        this.keyTable = keyTable;
        this.left = left;
        this.right = right;
        this.downstream = downstream;
        batchLimit = pool.getBatchLimit();
        columnBorrower = pool.createBorrower();
        pairBorrower = pool.createBorrower();
        pairBuffer = pairBorrower.bindBuffer(Pairs.class, Pairs::new);
        aggregates = plan.rangeCalls().isEmpty() ? null : new RangeAggregates(plan, right, keyTable, pool);
        if (aggregates != null || plan.condition().equals(Literal.of(true, SqlType.BOOLEAN))) {
            conditionScope = null;
        } else {
            conditionScope = new ExpressionScope(column -> bindColumn((ColumnReference) column), pool);
            ColumnReader condition = conditionScope.bind(plan.condition());
            conditionScope.addConsumer(_ -> removeFailedPairs(condition.read()));
        }
    }

    @Nullable
    RangeAggregates getAggregates() {
        return aggregates;
    }

    ColumnReader bindColumn(ColumnReference column) {
        ColumnReader aggregate = aggregates == null ? null : aggregates.findColumn(column);
        if (aggregate != null) {
            return aggregate;
        }
        int keyIndex = plan.keys().indexOf(column);
        if (keyIndex >= 0) {
            return bindWriter(column, result -> keyTable.get().gatherColumn(keyIndex, keyIds, count, result));
        }
        if (column.equals(PhysicalOperator.TIME)) {
            return bindWriter(column, this::writeTimes);
        }
        if (column.equals(Join.AGE)) {
            return bindWriter(column, this::writeAges);
        }
        if (column.equals(Join.LEFT_TIME) || left.getColumns().contains(column)) {
            ColumnReference stored = column.equals(Join.LEFT_TIME) ? PhysicalOperator.TIME : column;
            return left.getFormat()
                    .bindColumn(stored, () -> leftRows, () -> count, columnBorrower.bindVector(column.type()));
        }
        if (column.equals(PhysicalOperator.SEQUENCE)) {
            return bindWriter(column, result -> result.fillRows(count, -1));
        }
        ColumnReference stored = column.equals(Join.RIGHT_TIME) ? PhysicalOperator.TIME : column;
        ColumnReader values = right.getFormat()
                .bindColumn(stored, () -> rightRows, () -> count, columnBorrower.bindVector(column.type()));
        return plan.outer() ? () -> markUnmatchedRows(values.read(), rightRows, count) : values;
    }

    void addPair(int keyId, long leftRow, long rightRow) {
        keyIds[count] = keyId;
        leftRows[count] = leftRow;
        rightRows[count++] = rightRow;
        if (count >= batchLimit.getMaxRowCount()) {
            emitBatch();
        }
    }

    /** Pairs {@code leftRow} with the first {@code matchCount} of {@code matches}. */
    void addPairs(int keyId, long leftRow, long[] matches, int matchCount) {
        for (int start = 0; start < matchCount; ) {
            int length = Math.min(matchCount - start, Math.max(1, batchLimit.getMaxRowCount() - count));
            Arrays.fill(keyIds, count, count + length, keyId);
            Arrays.fill(leftRows, count, count + length, leftRow);
            System.arraycopy(matches, start, rightRows, count, length);
            count += length;
            start += length;
            if (count >= batchLimit.getMaxRowCount()) {
                emitBatch();
            }
        }
    }

    /** Follows the pairs of {@code leftRow} in an outer join, and adds the row with NULLs unless one of them is kept. */
    void finishLeftRow(int keyId, long leftRow, boolean hasPairs) {
        if (!hasPairs || conditionScope != null) {
            addPair(keyId, leftRow, NO_ROW);
        }
    }

    /** Counts pairs against the limit of a step. Those that were only tested take time too. */
    void countPairs(int pairCount) {
        stepPairCount += pairCount;
        partPairCount += pairCount;
        if (stepPairCount > MAX_STEP_PAIRS) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a join has more than %d pairs of rows in one step of one task; equate more columns, or shorten its interval"
                            .formatted(MAX_STEP_PAIRS));
        }
    }

    boolean isYieldDue() {
        return partPairCount > MAX_PART_PAIRS;
    }

    /** Precedes the pairs of each call of the operator. */
    void beginPart() {
        Pairs pairs = pairBuffer.get();
        keyIds = pairs.keyIds;
        leftRows = pairs.leftRows;
        rightRows = pairs.rightRows;
    }

    /** Emits the collected pairs, before their addresses are released. */
    void finishPart(boolean endsStep) {
        emitBatch();
        pairBorrower.returnBuffers();
        partPairCount = 0;
        stepPairCount = endsStep ? 0 : stepPairCount;
    }

    private void emitBatch() {
        countPairs(count);
        if (count > 0 && conditionScope != null) {
            conditionScope.acceptBatch(count);
        }
        if (count > 0 && aggregates != null) {
            aggregates.computeResults();
        }
        if (count > 0) {
            downstream.acceptBatch(count);
            count = 0;
        }
        columnBorrower.returnBuffers();
    }

    private void removeFailedPairs(Vector conditions) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            byte mark = conditions.getMark(i);
            boolean satisfied = mark == Vector.PRESENT ? conditions.getWords()[i] != 0 : mark != Vector.NULL;
            if (rightRows[i] == NO_ROW ? !matched : satisfied) {
                keyIds[keptCount] = keyIds[i];
                leftRows[keptCount] = leftRows[i];
                matched = rightRows[i] != NO_ROW;
                rightRows[keptCount++] = rightRows[i];
            } else if (rightRows[i] == NO_ROW) {
                matched = false;
            }
        }
        count = keptCount;
    }

    private ColumnReader bindWriter(ColumnReference column, Consumer<Vector> writer) {
        Supplier<Vector> buffer = columnBorrower.bindVector(column.type());
        return () -> {
            writer.accept(buffer.get());
            return buffer.get();
        };
    }

    /** Makes {@code column} NULL where the first {@code rowCount} of {@code addresses} are {@link #NO_ROW}. */
    static Vector markUnmatchedRows(Vector column, long[] addresses, int rowCount) {
        for (int i = 0; i < rowCount; i++) {
            if (addresses[i] == NO_ROW) {
                column.setMark(i, Vector.NULL);
            }
        }
        return column;
    }

    private void writeTimes(Vector result) {
        result.reset(count);
        long delayNanos = plan.range().getDelayNanos();
        for (int i = 0; i < count; i++) {
            long leftNanos = RowFormat.getTime(leftRows[i]);
            result.getWords()[i] = plan.outer() || aggregates != null
                    ? leftNanos + delayNanos
                    : Math.max(leftNanos, RowFormat.getTime(rightRows[i]));
        }
    }

    private void writeAges(Vector result) {
        result.reset(count);
        for (int i = 0; i < count; i++) {
            result.getWords()[i] =
                    SaturatingMath.addSaturated(RowFormat.getTime(leftRows[i]), -RowFormat.getTime(rightRows[i]));
        }
        markUnmatchedRows(result, rightRows, count);
    }
}
