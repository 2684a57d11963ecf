package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Runs {@link FilledWindows}. Input batches pass through, and the filled windows form batches of their own. */
final class FilledWindowsOperator extends WholeKeyOperator {
    private static final int LAST_END_INDEX = 1;
    private static final int FIRST_CARRIED = 2;

    private final FilledWindows plan;
    private final InputBinder input;
    private final BatchConsumer downstream;
    private final WindowGrid windows;
    private final TimeGrid panes;
    private final ColumnReader timeColumn;
    private final BoundColumns carriedColumns;

    FilledWindowsOperator(FilledWindows plan, InputBinder input, BatchConsumer downstream) {
        List<ColumnReference> carried = plan.listStateParts();
        super(
                plan.keys(),
                Stream.concat(Stream.of(createWordColumn("$last_end")), carried.stream())
                        .toList(),
                input,
                downstream);
        this.plan = plan;
        this.input = input;
        this.downstream = downstream;
        windows = new WindowGrid(plan.window());
        panes = windows.getPanes();
        timeColumn = input.bind(PhysicalOperator.TIME);
        carriedColumns = new BoundColumns(
                plan.carried().stream().map(NamedExpression::expression).toList(), input);
        output.defineBounds(plan.windowStart(), plan.windowEnd());
        defineKeyColumns(plan.keys().stream().map(ColumnReference.class::cast).toList());
        for (ColumnReference column : carried) {
            int columnIndex = FIRST_CARRIED + carried.indexOf(column);
            output.defineStored(column, () -> table.getVector(columnIndex));
        }
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        int carriedIndex = plan.listStateParts().indexOf(column);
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
        for (int row = 0; row < rowCount; row++) {
            fillKey(keyIds[row], emittedIndex, endIndex - 1);
        }
        output.emitBatch();
        long expiryNanos = panes.getStartNanos(endIndex + plan.windowCount());
        for (int row = 0; row < rowCount; row++) {
            table.setWord(EXPIRY, keyIds[row], expiryNanos);
            table.setWord(LAST_END_INDEX, keyIds[row], endIndex);
        }
        Vector[] values = carriedColumns.readVectors();
        for (int index = 0; index < values.length; index++) {
            for (int row = 0; row < rowCount; row++) {
                table.copyValue(values[index], row, FIRST_CARRIED + index, keyIds[row]);
            }
        }
        downstream.acceptBatch(rowCount);
    }

    @Override
    void emitWindows(long limitNanos) {
        long emittedIndex = panes.getIndex(emittedNanos);
        long limitIndex = panes.getIndex(limitNanos);
        for (int keyId = 0; limitIndex > emittedIndex && keyId < table.size(); keyId++) {
            fillKey(keyId, emittedIndex, limitIndex);
        }
    }

    @Override
    long findNextEndNanos(int row) {
        return panes.getStartNanos(Math.max(table.getWord(LAST_END_INDEX, row), panes.getIndex(emittedNanos)) + 1);
    }

    private void fillKey(int keyId, long emittedIndex, long limitIndex) {
        if (!isLive(keyId)) {
            return;
        }
        long lastEndIndex = table.getWord(LAST_END_INDEX, keyId);
        long maxIndex = Math.min(lastEndIndex + plan.windowCount(), limitIndex);
        for (long index = Math.max(lastEndIndex, emittedIndex) + 1; index <= maxIndex; index++) {
            output.addResult(keyId, panes.getStartNanos(windows.findStartIndex(index)), panes.getStartNanos(index), 0);
        }
    }
}
