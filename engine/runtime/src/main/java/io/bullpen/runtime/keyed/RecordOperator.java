package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.state.RecordTable;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator with one record per key, which holds rows. The end of each pane visits all records in the order of their IDs. */
abstract class RecordOperator extends WholeKeyOperator {
    private static final String TABLE_NAME = "rows";

    final WindowGrid windows;
    final TimeGrid panes;
    final List<ColumnReference> columns;
    final RowFormat format;
    private @Nullable RecordTable records;
    private int nextKeyId;

    /** The rows have {@code columns}, which are also those of the results. */
    RecordOperator(
            Window window,
            List<Expression> keys,
            List<ColumnReference> columns,
            InputBinder input,
            BatchConsumer downstream) {
        super(keys, input, downstream);
        this.columns = columns;
        windows = new WindowGrid(window);
        panes = windows.getPanes();
        format = RowFormat.ofColumns(columns);
    }

    /** Adds a key's results in the windows that end in (emittedIndex, limitIndex] to the output, and removes what no later one needs. */
    abstract void emitKey(int keyId, long address, long emittedIndex, long limitIndex);

    /** Gives the new key {@code keyId} the contents of the record at {@code address}, whose rows have another format. */
    abstract void convertRecord(long address, int byteCount, RowFormat sourceFormat, int keyId);

    final RecordTable getRecords() {
        return Objects.requireNonNull(records);
    }

    /** Returns the rows of {@code sourceFormat} that begin at {@code starts}, as {@link #columns}. */
    final Vector[] readColumns(RowFormat sourceFormat, byte[] bytes, int[] starts) {
        Vector[] values =
                columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
        sourceFormat.readRows(bytes, starts, starts.length, format, values);
        return values;
    }

    @Override
    final RowFormat getFormat() {
        return format;
    }

    @Override
    final void openStructures(OperatorState opened) {
        records = opened.openTable(TABLE_NAME);
    }

    @Override
    final boolean tryEmitWindows(Step step) {
        long emittedIndex = panes.getIndex(emittedNanos);
        long limitIndex = panes.getIndex(step.end().timeNanos());
        if (limitIndex == emittedIndex) {
            return true;
        }
        int[] keyIds = IntStream.iterate(
                        getRecords().findNextId(nextKeyId),
                        keyId -> keyId >= 0,
                        keyId -> getRecords().findNextId(keyId + 1))
                .limit(KEYS_PER_BATCH)
                .toArray();
        long[] addresses = new long[keyIds.length];
        getRecords().readRecords(keyIds, keyIds.length, addresses);
        for (int i = 0; i < keyIds.length; i++) {
            emitKey(keyIds[i], addresses[i], emittedIndex, limitIndex);
        }
        nextKeyId = keyIds.length < KEYS_PER_BATCH ? 0 : keyIds[KEYS_PER_BATCH - 1] + 1;
        return nextKeyId == 0;
    }

    @Override
    final void copyRecords(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        RecordTable table = source.openTable(TABLE_NAME);
        if (sourceFormat.getFields().equals(format.getFields())) {
            getRecords().copyRecords(table, sourceIds, targetIds, sourceIds.length);
            return;
        }
        long[] addresses = new long[sourceIds.length];
        table.readRecords(sourceIds, sourceIds.length, addresses);
        for (int i = 0; i < sourceIds.length; i++) {
            if (table.getRecordBytes(sourceIds[i]) > 0) {
                convertRecord(addresses[i], table.getRecordBytes(sourceIds[i]), sourceFormat, targetIds[i]);
            }
        }
    }

    @Override
    public final void markLiveKeys(BitSet keyIds) {
        getRecords().markIds(keyIds);
    }
}
