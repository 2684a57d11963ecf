package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SaturatingMath;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link LatestRows}. A key has a record with the row that the last snapshot selected, and is {@linkplain PendingKeys pending} with the
 * rows that the next one adds. Those are several only if one has become permanent before the next arrived. With a horizon, a row begins with its time.
 *
 * <pre>
 * pending: | snapshot time | event time of the first arrival | offset of the last row, or 0: int32 | for each row: length: int32 | row |
 * </pre>
 */
final class LatestRowsOperator extends WholeKeyOperator {
    private static final String TABLE_NAME = "selected";
    private static final ColumnReference HORIZON_TIME =
            new ColumnReference("$horizon_time", PhysicalOperator.TIME.type());
    private static final int ARRIVAL_OFFSET = PendingKeys.HEADER_BYTES;
    private static final int LAST_ROW_OFFSET = ARRIVAL_OFFSET + Long.BYTES;
    private static final int FIRST_ROW = LAST_ROW_OFFSET + Integer.BYTES;

    private final LatestRows plan;
    private final boolean hasHorizon;
    private final RowErrorListener errorListener;
    private final ColumnReader timeColumn;
    private final List<ColumnReference> storedColumns;
    private final BoundColumns inputColumns;
    private final RowFormat format;
    private final RevisionOutput revisions;
    private final ByteWriter rowBytes = new ByteWriter();
    private final IntArrayList dueIds = new IntArrayList();
    private final IntArrayList expiredIds = new IntArrayList();
    private final long[] addresses = new long[KEYS_PER_BATCH];
    private @Nullable RecordTable selected;
    private @Nullable PendingKeys pending;
    private @Nullable KeyDeadlines deadlines;

    LatestRowsOperator(LatestRows plan, InputBinder input, BatchConsumer downstream, WholeKeyOperator.Context context) {
        super(plan.keys(), input, downstream);
        this.plan = plan;
        Expression time = plan.time();
        hasHorizon = time != null;
        errorListener = context.bindErrorListener(hasHorizon);
        timeColumn = input.bind(PhysicalOperator.TIME);
        Map<ColumnReference, Expression> sources = new LinkedHashMap<>();
        if (time != null) {
            sources.put(time instanceof ColumnReference column ? column : HORIZON_TIME, time);
        }
        sources.put(PhysicalOperator.SEQUENCE, PhysicalOperator.SEQUENCE);
        for (ColumnReference column : plan.columns()) {
            if (plan.keys().contains(column)) {
                output.defineKey(column, () -> getState().getKeys(), plan.keys().indexOf(column));
            } else {
                sources.put(column, column.equals(LatestRows.EVENT_TIME) ? PhysicalOperator.TIME : column);
            }
        }
        storedColumns = List.copyOf(sources.keySet());
        inputColumns = new BoundColumns(List.copyOf(sources.values()), input);
        format = RowFormat.ofColumns(storedColumns);
        output.removeColumn(PhysicalOperator.SEQUENCE);
        output.defineRowColumns(storedColumns, format);
        revisions = new RevisionOutput(
                output, plan.tables().stream().map(context::getReferenceRows).toList());
    }

    @Override
    RowFormat getFormat() {
        return format;
    }

    @Override
    void openStructures(OperatorState opened) {
        selected = opened.openTable(TABLE_NAME);
        pending = new PendingKeys(opened, plan.intervalNanos());
        deadlines = hasHorizon ? new KeyDeadlines(opened, selected, this::readDeadlines, this::tryRemoveRow) : null;
    }

    @Override
    void prepareStep(Step step) {
        if (deadlines != null) {
            deadlines.removeExpiredKeys(step.start().timeNanos());
            getState().getStoredKeys().releaseKeys(expiredIds);
            expiredIds.clear();
        }
        markRejoinedKeys(step);
    }

    /** No step spans a change of a table, so only its first snapshot can have other versions than the one before. */
    private void markRejoinedKeys(Step step) {
        long snapshotNanos = getPending().findSnapshotNanos(step.start().timeNanos());
        if (getSelected().getRecordCount() == 0
                || snapshotNanos > step.end().timeNanos()
                || !revisions.hasChangeBetween(snapshotNanos - plan.intervalNanos() - 1, snapshotNanos - 1)) {
            return;
        }
        for (int keyId = getSelected().findNextId(0);
                keyId >= 0;
                keyId = getSelected().findNextId(keyId + 1)) {
            getPending().addKey(keyId, snapshotNanos, FIRST_ROW);
            if (keyId % KEYS_PER_BATCH == 0) {
                getState().releaseAddresses();
            }
        }
    }

    @Override
    void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        Vector[] columns = inputColumns.readVectors();
        for (int row = 0; row < rowCount; row++) {
            long snapshotNanos = getPending().findSnapshotNanos(times[row]);
            if (!hasHorizon) {
                while (row + 1 < rowCount && keyIds[row + 1] == keyIds[row] && times[row + 1] < snapshotNanos) {
                    row++;
                }
            } else if (columns[0].getMark(row) != Vector.PRESENT) {
                errorListener.onRowError(row, EvaluationError.INVALID_ARGUMENT);
                continue;
            } else if (times[row] > SaturatingMath.addSaturated(columns[0].getWords()[row], plan.horizonNanos())) {
                errorListener.onRowError(row, EvaluationError.REVISION_TOO_LATE);
                continue;
            }
            if (getPending().getSnapshotNanos(keyIds[row]) < snapshotNanos) {
                emitKey(keyIds[row]);
                Memory.putInt(getPending().addKey(keyIds[row], snapshotNanos, FIRST_ROW) + LAST_ROW_OFFSET, 0);
            }
            rowBytes.setLength(0);
            format.writeRow(columns, row, rowBytes);
            addPendingRow(keyIds[row], snapshotNanos, times[row], /* mayReplace= */ true);
        }
    }

    @Override
    boolean tryEmitWindows(Step step) {
        boolean finished = getPending().tryListDueKeys(step, dueIds);
        getSelected().readRecords(dueIds.elements(), dueIds.size(), addresses);
        Memory.prefetch(addresses, dueIds.size(), 0);
        for (int index = 0; index < dueIds.size(); index++) {
            emitKey(dueIds.getInt(index));
            getPending().getRecords().removeRecord(dueIds.getInt(index));
        }

        return finished;
    }

    @Override
    void emitResults() {
        revisions.emitRows();
    }

    @Override
    void copyRecords(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        RecordTable sourceSelected = source.openTable(TABLE_NAME);
        RecordTable sourcePending = PendingKeys.openRecords(source);
        boolean converts = !sourceFormat.getFields().equals(format.getFields());
        for (int index = 0; index < sourceIds.length; index++) {
            int sourceId = sourceIds[index];
            if (sourceSelected.getRecordBytes(sourceId) > 0) {
                loadRow(
                        sourceSelected.readRecord(sourceId),
                        sourceSelected.getRecordBytes(sourceId),
                        converts ? sourceFormat : null);
                RecordBytes.replaceRecord(getSelected(), targetIds[index], rowBytes);
            }
            long address = sourcePending.readRecord(sourceId);
            for (int offset = FIRST_ROW;
                    offset <= Memory.getInt(address + LAST_ROW_OFFSET);
                    offset = skipRow(address, offset)) {
                loadRow(
                        address + offset + Integer.BYTES,
                        Memory.getInt(address + offset),
                        converts ? sourceFormat : null);
                addPendingRow(
                        targetIds[index],
                        Memory.getLong(address),
                        Memory.getLong(address + ARRIVAL_OFFSET),
                        /* mayReplace= */ false);
            }
        }
    }

    @Override
    public void markLiveKeys(BitSet keyIds) {
        getSelected().markIds(keyIds);
        getPending().getRecords().markIds(keyIds);
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes()
                + (pending == null ? 0 : pending.getRetainedBytes())
                + (deadlines == null ? 0 : deadlines.getRetainedBytes());
    }

    /** Adds {@link #rowBytes}, which has arrived at {@code eventNanos}. If {@code mayReplace}, it replaces the last row unless that is permanent. */
    private void addPendingRow(int keyId, long snapshotNanos, long eventNanos, boolean mayReplace) {
        int entryBytes = Integer.BYTES + rowBytes.getLength();
        long address = getPending().addKey(keyId, snapshotNanos, FIRST_ROW + entryBytes);
        int offset = Memory.getInt(address + LAST_ROW_OFFSET);
        if (offset == 0) {
            Memory.putLong(address + ARRIVAL_OFFSET, eventNanos);
            offset = FIRST_ROW;
        } else if (!mayReplace || eventNanos > getLastRevisionNanos(address + offset + Integer.BYTES)) {
            offset = skipRow(address, offset);
        }
        if (offset + entryBytes > getPending().getRecords().getRecordBytes(keyId)) {
            address = getPending()
                    .getRecords()
                    .resizeRecord(keyId, Math.addExact(offset + entryBytes, offset - FIRST_ROW));
        }
        Memory.putInt(address + LAST_ROW_OFFSET, offset);
        Memory.putInt(address + offset, rowBytes.getLength());
        Memory.writeBytes(rowBytes.getArray(), 0, address + offset + Integer.BYTES, rowBytes.getLength());
    }

    /** Emits the changes of a pending key, and selects its last row. */
    private void emitKey(int keyId) {
        long address = getPending().getRecords().readRecord(keyId);
        long snapshotNanos = Memory.getLong(address);
        int lastOffset = Memory.getInt(address + LAST_ROW_OFFSET);
        if (getSelected().getRecordBytes(keyId) > 0) {
            emitSelectedRow(keyId, snapshotNanos, lastOffset > 0, Memory.getLong(address + ARRIVAL_OFFSET));
        }
        for (int offset = FIRST_ROW; offset <= lastOffset; offset = skipRow(address, offset)) {
            long row = address + offset + Integer.BYTES;
            int byteCount = Memory.getInt(address + offset);
            long lastNanos = getLastRevisionNanos(row);
            revisions.addRow(
                    keyId,
                    snapshotNanos,
                    /* retracts= */ false,
                    0,
                    Math.min(snapshotNanos - 1, lastNanos),
                    row,
                    byteCount);
            if (offset == lastOffset) {
                Memory.copyBytes(row, getSelected().resizeRecord(keyId, byteCount), byteCount);
                if (deadlines != null) {
                    deadlines.addKey(keyId, SaturatingMath.addSaturated(lastNanos, plan.intervalNanos()));
                }
            }
        }
        revisions.finishKey();
    }

    /** Retracts the selected row if a row that has arrived at {@code arrivalNanos} replaces it, and joins it again if a table has changed. */
    private void emitSelectedRow(int keyId, long snapshotNanos, boolean hasArrival, long arrivalNanos) {
        long row = getSelected().readRecord(keyId);
        int byteCount = getSelected().getRecordBytes(keyId);
        long lastNanos = getLastRevisionNanos(row);
        long previousNanos = snapshotNanos - plan.intervalNanos() - 1;
        long joinNanos = Math.min(snapshotNanos - 1, lastNanos);
        if (hasArrival && arrivalNanos <= lastNanos) {
            revisions.addRow(keyId, snapshotNanos, /* retracts= */ true, 0, previousNanos, row, byteCount);
        } else if (revisions.hasChangeBetween(previousNanos, joinNanos)) {
            long rejoinId = revisions.createRejoinId();
            revisions.addRow(keyId, snapshotNanos, /* retracts= */ true, rejoinId, previousNanos, row, byteCount);
            revisions.addRow(keyId, snapshotNanos, /* retracts= */ false, rejoinId, joinNanos, row, byteCount);
        }
    }

    /** Returns the last event time at which the row at {@code address} is not permanent. */
    private long getLastRevisionNanos(long address) {
        return hasHorizon
                ? SaturatingMath.addSaturated(Memory.getLong(address + Byte.BYTES), plan.horizonNanos())
                : Long.MAX_VALUE;
    }

    private static int skipRow(long address, int offset) {
        return offset + Integer.BYTES + Memory.getInt(address + offset);
    }

    /** Makes a stored row the contents of {@link #rowBytes}. {@code otherFormat} is its format, unless it has the present one. */
    private void loadRow(long address, int byteCount, @Nullable RowFormat otherFormat) {
        rowBytes.setLength(0);
        RecordBytes.appendBytes(address, byteCount, rowBytes);
        if (otherFormat != null) {
            Vector[] values = storedColumns.stream()
                    .map(column -> new Vector(column.type()))
                    .toArray(Vector[]::new);
            otherFormat.readRows(rowBytes.getArray(), new int[1], 1, format, values);
            rowBytes.setLength(0);
            format.writeRow(values, 0, rowBytes);
        }
    }

    /** The first snapshot after a row has become permanent can still join it again. */
    private void readDeadlines(int[] keyIds, int count, long[] deadlineNanos) {
        getSelected().readRecords(keyIds, count, addresses);
        for (int index = 0; index < count; index++) {
            deadlineNanos[index] =
                    SaturatingMath.addSaturated(getLastRevisionNanos(addresses[index]), plan.intervalNanos());
        }
    }

    private boolean tryRemoveRow(int keyId) {
        getSelected().removeRecord(keyId);
        if (!getPending().containsKey(keyId)) {
            expiredIds.add(keyId);
        }
        return true;
    }

    private RecordTable getSelected() {
        return Objects.requireNonNull(selected);
    }

    private PendingKeys getPending() {
        return Objects.requireNonNull(pending);
    }
}
