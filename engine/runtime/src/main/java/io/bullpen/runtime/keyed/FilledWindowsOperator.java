package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.state.Memory;
import java.util.Arrays;

/**
 * Runs {@link FilledWindows}. Input batches pass through, and the filled windows form batches of their own.
 *
 * <pre>
 * record: | end index of the key's last window with rows: int64 | its carried columns, as by RowFormat |
 * </pre>
 */
final class FilledWindowsOperator extends RecordOperator {
    private final FilledWindows plan;
    private final InputBinder input;
    private final BatchConsumer downstream;
    private final ColumnReader timeColumn;
    private final BoundColumns carriedColumns;
    private final ByteWriter record = new ByteWriter();

    FilledWindowsOperator(FilledWindows plan, InputBinder input, BatchConsumer downstream) {
        super(plan.window(), plan.keys(), plan.listStateParts(), input, downstream);
        this.plan = plan;
        this.input = input;
        this.downstream = downstream;
        timeColumn = input.bind(PhysicalOperator.TIME);
        carriedColumns = new BoundColumns(
                plan.carried().stream().map(NamedExpression::expression).toList(), input);
        output.defineBounds(plan.windowStart(), plan.windowEnd());
        defineKeyColumns(plan.keys().stream().map(ColumnReference.class::cast).toList());
        output.defineRowColumns(columns, format);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        int carriedIndex = columns.indexOf(column);
        ColumnReader passed = input.bind(
                carriedIndex < 0 ? column : plan.carried().get(carriedIndex).expression());
        output.defineColumn(column, target -> {
            target.reset(output.size());
            Arrays.fill(target.useMarks(), 0, output.size(), Vector.NULL);
        });
        ColumnReader filled = output.bindColumn(column);
        return () -> (output.size() > 0 ? filled : passed).read();
    }

    @Override
    void addRows(int[] keyIds, int rowCount) {
        long endIndex = panes.getIndex(timeColumn.read().getWords()[0]) + 1;
        long emittedIndex = panes.getIndex(emittedNanos);
        long[] addresses = new long[rowCount];
        getRecords().readRecords(keyIds, rowCount, addresses);
        for (int row = 0; row < rowCount; row++) {
            if (addresses[row] != Memory.ZEROS) {
                fillKey(keyIds[row], addresses[row], emittedIndex, endIndex - 1);
            }
        }
        output.emitBatch();
        Vector[] values = carriedColumns.readVectors();
        for (int row = 0; row < rowCount; row++) {
            writeRecord(keyIds[row], endIndex, values, row);
        }
        downstream.acceptBatch(rowCount);
    }

    @Override
    void emitKey(int keyId, long address, long emittedIndex, long limitIndex) {
        fillKey(keyId, address, emittedIndex, limitIndex);
        if (Memory.getLong(address) + plan.windowCount() <= limitIndex) {
            getRecords().removeRecord(keyId);
        }
    }

    @Override
    void convertRecord(long address, int byteCount, RowFormat sourceFormat, int keyId) {
        var source = new ByteWriter();
        RecordBytes.appendBytes(address, byteCount, source);
        writeRecord(
                keyId,
                Memory.getLong(address),
                readColumns(sourceFormat, source.getArray(), new int[] {Long.BYTES}),
                0);
    }

    @Override
    void importBlock(LegacyBlock block) {
        long[] lastEndIndexes = block.readWords("$last_end");
        Vector[] values = block.readColumns(columns);
        for (int row = 0; row < block.keyIds().length; row++) {
            writeRecord(block.keyIds()[row], lastEndIndexes[row], values, row);
        }
    }

    private void writeRecord(int keyId, long lastEndIndex, Vector[] values, int row) {
        record.setLength(0);
        record.writeLong(lastEndIndex);
        format.writeRow(values, row, record);
        RecordBytes.replaceRecord(getRecords(), keyId, record);
    }

    private void fillKey(int keyId, long address, long emittedIndex, long limitIndex) {
        long lastEndIndex = Memory.getLong(address);
        long firstIndex = Math.max(lastEndIndex, emittedIndex) + 1;
        long maxIndex = Math.min(lastEndIndex + plan.windowCount(), limitIndex);
        if (firstIndex > maxIndex) {
            return;
        }
        record.setLength(0);
        RecordBytes.appendBytes(address + Long.BYTES, getRecords().getRecordBytes(keyId) - Long.BYTES, record);
        for (long index = firstIndex; index <= maxIndex; index++) {
            output.addResult(keyId, panes.getStartNanos(windows.findStartIndex(index)), panes.getStartNanos(index), 0);
            output.setLastRow(record.getArray(), 0, record.getLength());
        }
    }
}
