package io.bullpen.runtime.join;

import static io.bullpen.runtime.join.RowStore.NONE;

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
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the results of a join as pairs of stored rows, and emits them in batches. A column is copied when it is read. */
final class JoinOutput {
    /** A step cannot be interrupted, so more pairs would stall the other queries of the task. */
    private static final long MAX_STEP_PAIRS = 1 << 28;

    private final Join plan;
    private final KeyTable keyTable;
    private final RowStore left;
    private final RowStore right;
    private final BatchConsumer downstream;
    private final BatchLimit batchLimit;

    /** Applies the condition of the plan to the collected pairs. It is null if the condition is TRUE. */
    private final @Nullable ExpressionScope conditionScope;

    private int[] keyIds = {};
    private int[] leftRows = {};
    private int[] rightRows = {};
    private int[] readableRows = {};
    private int count;
    private long stepPairCount;

    /** Whether a pair of the current left row has been kept. That row may span batches. */
    private boolean matched;

    JoinOutput(Join plan, KeyTable keyTable, RowStore left, RowStore right, BufferPool pool, BatchConsumer downstream) {
        this.plan = plan;
        this.keyTable = keyTable;
        this.left = left;
        this.right = right;
        this.downstream = downstream;
        batchLimit = pool.getBatchLimit();
        if (plan.condition().equals(Literal.of(true, SqlType.BOOLEAN))) {
            conditionScope = null;
        } else {
            conditionScope = new ExpressionScope(column -> bindColumn((ColumnReference) column), pool);
            ColumnReader condition = conditionScope.bind(plan.condition());
            conditionScope.addConsumer(_ -> removeFailedPairs(condition.read()));
        }
    }

    ColumnReader bindColumn(ColumnReference column) {
        Vector result = new Vector(column.type());
        Consumer<Vector> writer = createWriter(column);
        return () -> {
            writer.accept(result);
            return result;
        };
    }

    void addPair(int keyId, int leftRow, int rightRow) {
        if (count == keyIds.length) {
            keyIds = IntArrays.grow(keyIds, count + 1);
            leftRows = Arrays.copyOf(leftRows, keyIds.length);
            rightRows = Arrays.copyOf(rightRows, keyIds.length);
            readableRows = new int[keyIds.length];
        }
        keyIds[count] = keyId;
        leftRows[count] = leftRow;
        rightRows[count++] = rightRow;
        if (count >= batchLimit.getMaxRowCount()) {
            emitBatch();
        }
    }

    /** Follows the pairs of {@code leftRow} in an outer join, and adds the row with NULLs unless one of them is kept. */
    void finishLeftRow(int keyId, int leftRow, boolean hasPairs) {
        if (!hasPairs || conditionScope != null) {
            addPair(keyId, leftRow, NONE);
        }
    }

    /** Counts pairs against the limit of a step. Those that were only tested take time too. */
    void countPairs(int pairCount) {
        stepPairCount += pairCount;
        if (stepPairCount > MAX_STEP_PAIRS) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a join has more than %d pairs of rows in one step of one task; equate more columns, or shorten its interval"
                            .formatted(MAX_STEP_PAIRS));
        }
    }

    void finishStep() {
        emitBatch();
        stepPairCount = 0;
    }

    private void emitBatch() {
        countPairs(count);
        if (count > 0 && conditionScope != null) {
            conditionScope.acceptBatch(count);
        }
        if (count > 0) {
            downstream.acceptBatch(count);
            count = 0;
        }
    }

    private void removeFailedPairs(Vector conditions) {
        int keptCount = 0;
        for (int i = 0; i < count; i++) {
            byte mark = conditions.getMark(i);
            boolean satisfied = mark == Vector.PRESENT ? conditions.getWords()[i] != 0 : mark != Vector.NULL;
            if (rightRows[i] == NONE ? !matched : satisfied) {
                keyIds[keptCount] = keyIds[i];
                leftRows[keptCount] = leftRows[i];
                matched = rightRows[i] != NONE;
                rightRows[keptCount++] = rightRows[i];
            } else if (rightRows[i] == NONE) {
                matched = false;
            }
        }
        count = keptCount;
    }

    private Consumer<Vector> createWriter(ColumnReference column) {
        int keyIndex = plan.keys().indexOf(column);
        if (keyIndex >= 0) {
            return result -> result.gather(keyTable.getColumn(keyIndex), keyIds, count);
        }
        if (column.equals(PhysicalOperator.TIME)) {
            return this::writeTimes;
        }
        if (column.equals(Join.AGE)) {
            return this::writeAges;
        }
        if (column.equals(Join.LEFT_TIME) || left.getColumns().contains(column)) {
            Vector stored = left.getVector(column.equals(Join.LEFT_TIME) ? PhysicalOperator.TIME : column);
            return result -> result.gather(stored, leftRows, count);
        }
        if (column.equals(PhysicalOperator.SEQUENCE)) {
            return result -> result.fillRows(count, -1);
        }
        Vector stored = right.getVector(column.equals(Join.RIGHT_TIME) ? PhysicalOperator.TIME : column);
        return result -> gatherRightRows(stored, result);
    }

    private void gatherRightRows(Vector stored, Vector result) {
        int signBits = 0;
        for (int i = 0; i < count; i++) {
            readableRows[i] = Math.max(rightRows[i], 0);
            signBits |= rightRows[i];
        }
        result.gather(stored, readableRows, count);
        for (int i = 0; signBits < 0 && i < count; i++) {
            if (rightRows[i] == NONE) {
                result.setMark(i, Vector.NULL);
            }
        }
    }

    private void writeTimes(Vector result) {
        result.reset(count);
        long delayNanos = plan.range().getDelayNanos();
        for (int i = 0; i < count; i++) {
            long leftNanos = left.getTime(leftRows[i]);
            result.getWords()[i] =
                    plan.outer() ? leftNanos + delayNanos : Math.max(leftNanos, right.getTime(rightRows[i]));
        }
    }

    private void writeAges(Vector result) {
        gatherRightRows(right.getVector(PhysicalOperator.TIME), result);
        long[] words = result.getWords();
        for (int i = 0; i < count; i++) {
            words[i] = SaturatingMath.addSaturated(left.getTime(leftRows[i]), -words[i]);
        }
    }
}
