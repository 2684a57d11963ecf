package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link ResultChanges}. A group has a record while it has a result, or while that fails. With provisional rows, it keeps its record.
 *
 * <pre>
 * record: | status: byte | the row of the values, if it is present | zeros |
 * </pre>
 */
final class ResultChangesOperator extends WholeKeyOperator {
    private static final String TABLE_NAME = "results";
    private static final byte ABSENT = 0;
    private static final byte PRESENT = 1;
    private static final byte FAILING = 2;

    private final ResultChanges plan;
    private final ColumnReader timeColumn;
    private final ColumnReader conditionColumn;
    private final @Nullable ColumnReader provisionalColumn;
    private final BoundColumns valueColumns;
    private final BoundColumns stringColumns;
    private final RowFormat format;
    private final ByteWriter bytes = new ByteWriter();

    /** The input row of each result. */
    private final IntArrayList inputRows = new IntArrayList();

    private @Nullable RecordTable records;
    private @Nullable KeyDeadlines deadlines;

    /** The tag of a result is {@link Vector#NULL} for a deletion, and otherwise the mark of the condition. */
    ResultChangesOperator(ResultChanges plan, InputBinder input, BatchConsumer downstream) {
        super(plan.keys(), input, downstream);
        this.plan = plan;
        timeColumn = input.bind(PhysicalOperator.TIME);
        conditionColumn = input.bind(plan.condition());
        Expression provisional = plan.provisional();
        provisionalColumn = provisional == null ? null : input.bind(provisional);
        valueColumns = new BoundColumns(
                plan.values().stream().map(NamedExpression::expression).toList(), input);
        stringColumns = new BoundColumns(plan.strings(), input);
        format = RowFormat.ofColumns(
                plan.values().stream().map(NamedExpression::toReference).toList());
        defineKeyColumns(plan.keys().stream().map(ColumnReference.class::cast).toList());
        output.defineWords(plan.changeTime(), output::getEndNanos);
        output.defineColumn(plan.deleted(), this::writeDeleted);
        for (NamedExpression value : plan.values()) {
            ColumnReader source = input.bind(value.expression());
            output.defineColumn(value.toReference(), target -> writeValues(source.read(), target));
        }
    }

    @Override
    RowFormat getFormat() {
        return format;
    }

    @Override
    void openStructures(OperatorState opened) {
        records = opened.openTable(TABLE_NAME);
        deadlines = KeyDeadlines.ofGroups(opened, records, plan.expiry(), keyId -> {
            getRecords().removeRecord(keyId);
            return true;
        });
    }

    @Override
    void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        Vector conditions = conditionColumn.read();
        Vector[] values = valueColumns.readVectors();
        Vector[] strings = stringColumns.readVectors();
        boolean mayFail = valueColumns.hasErrors(rowCount) || strings.length > 0;
        long[] areProvisional =
                provisionalColumn == null ? null : provisionalColumn.read().getWords();
        for (int row = 0; row < rowCount; row++) {
            int keyId = keyIds[row];
            if (areProvisional != null
                    && areProvisional[row] != 0
                    && getRecords().getRecordBytes(keyId) > 0) {
                continue;
            }
            byte mark = conditions.getMark(row);
            byte status = mark > Vector.NULL
                    ? FAILING
                    : mark == Vector.PRESENT && conditions.getWords()[row] != 0 ? PRESENT : ABSENT;
            if (status == PRESENT && mayFail && isFailing(values, strings, row)) {
                status = FAILING;
            }
            byte previous = Memory.getByte(getRecords().readRecord(keyId));
            if (previous == PRESENT && status != PRESENT) {
                addResult(keyId, row, times[row], Vector.NULL);
            }
            if (status == ABSENT && areProvisional == null) {
                getRecords().removeRecord(keyId);
            } else if (tryReplaceRecord(keyId, status, values, row) && status != ABSENT) {
                addResult(keyId, row, times[row], mark);
            }
        }
        emitResults();
    }

    @Override
    boolean tryEmitWindows(Step step) {
        if (deadlines != null) {
            deadlines.removeExpiredKeys(step.end().timeNanos());
        }
        return true;
    }

    @Override
    void emitResults() {
        output.emitBatch();
        inputRows.clear();
    }

    @Override
    void copyRecords(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        getRecords().copyRecords(source.openTable(TABLE_NAME), sourceIds, targetIds, sourceIds.length);
    }

    @Override
    public void markLiveKeys(BitSet keyIds) {
        getRecords().markIds(keyIds);
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + (deadlines == null ? 0 : deadlines.getRetainedBytes());
    }

    private static boolean isFailing(Vector[] values, Vector[] strings, int row) {
        for (Vector value : values) {
            if (value.getMark(row) > Vector.NULL) {
                return true;
            }
        }
        long byteCount = 0;
        for (Vector string : strings) {
            byteCount += string.getMark(row) == Vector.PRESENT
                    ? string.getDictionary().getLength((int) string.getWords()[row])
                    : 0;
        }
        return byteCount > StandingQuery.MAX_RESULT_STRING_BYTES;
    }

    /** Returns false if the record already has these contents. */
    private boolean tryReplaceRecord(int keyId, byte status, Vector[] values, int row) {
        bytes.setLength(0);
        bytes.writeByte(status);
        if (status == PRESENT) {
            format.writeRow(values, row, bytes);
        }
        int byteCount = Math.ceilDiv(bytes.getLength(), Long.BYTES) * Long.BYTES;
        bytes.writeLong(0);
        bytes.setLength(byteCount);
        int previousBytes = getRecords().getRecordBytes(keyId);
        long address = getRecords().readRecord(keyId);
        int equalBytes = 0;
        while (previousBytes == byteCount
                && equalBytes < byteCount
                && Memory.getLong(address + equalBytes) == ByteReader.getLong(bytes.getArray(), equalBytes)) {
            equalBytes += Long.BYTES;
        }
        if (equalBytes == byteCount) {
            return false;
        }
        if (previousBytes == 0 && deadlines != null) {
            deadlines.addKey(keyId, Long.MIN_VALUE);
        }
        RecordBytes.replaceRecord(getRecords(), keyId, bytes);
        return true;
    }

    private void addResult(int keyId, int row, long timeNanos, byte tag) {
        if (inputRows.size() == Vector.BATCH_CAPACITY) {
            emitResults();
        }
        inputRows.add(row);
        output.addResult(keyId, 0, timeNanos + 1, tag);
    }

    private void writeDeleted(Vector target) {
        target.reset(output.size());
        for (int index = 0; index < output.size(); index++) {
            byte tag = (byte) output.getTag(index);
            target.getWords()[index] = tag == Vector.NULL ? 1 : 0;
            target.setMark(index, tag == Vector.NULL ? Vector.PRESENT : tag);
        }
    }

    private void writeValues(Vector source, Vector target) {
        target.gather(source, inputRows.elements(), inputRows.size());
        for (int index = 0; index < output.size(); index++) {
            if (output.getTag(index) != Vector.PRESENT) {
                target.setMark(index, Vector.NULL);
            }
        }
    }

    private RecordTable getRecords() {
        return Objects.requireNonNull(records);
    }
}
