package io.bullpen.runtime.over;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Passes its input through and appends one column per OVER call. Within a step, the rows of a key must be adjacent and
 * in event order. If there is a RANGE frame, a step must hold all rows of each of its event times.
 */
public final class OverOperator implements StatefulOperator {
    private final InputBinder binder;
    private final BatchConsumer consumer;
    private final BoundColumns keyColumns;
    private final KeyRuns runs;
    private final TimeRanges times;
    private final List<ArgumentSeries> allSeries = new ArrayList<>();
    private final OverSnapshots snapshots;

    /** Both are null unless there is a RANGE frame. */
    private final @Nullable StepBuffer stepBuffer;

    private final @Nullable ColumnReader timeColumn;

    public OverOperator(PhysicalOperator.Over plan, InputBinder input, BatchConsumer consumer) {
        this.consumer = consumer;
        boolean hasPeers =
                plan.calls().stream().anyMatch(started -> started.call().frame().unit() == Frame.Unit.RANGE);
        stepBuffer = hasPeers ? new StepBuffer(input) : null;
        binder = stepBuffer != null ? stepBuffer : input;
        timeColumn = hasPeers ? binder.bind(PhysicalOperator.TIME) : null;
        keyColumns = new BoundColumns(plan.keys(), binder);
        runs = new KeyRuns(plan.keys().stream().map(Expression::type).toList());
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

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        ColumnReader blockColumn = bindBlockColumn(column);
        return stepBuffer == null ? blockColumn : stepBuffer.sliceColumn(blockColumn, column.type());
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (stepBuffer != null) {
            stepBuffer.acceptBatch(rowCount);
        } else {
            beginBlock(rowCount);
            consumer.acceptBatch(rowCount);
            finishBlock();
        }
    }

    @Override
    public void finishStep(Step step) {
        if (stepBuffer != null && stepBuffer.getRowCount() > 0) {
            beginBlock(stepBuffer.getRowCount());
            stepBuffer.emitBatches(consumer);
            finishBlock();
        }
        allSeries.replaceAll(
                series -> series.needsCompaction() ? series.createCompactCopy(snapshots.listChanges(true)) : series);
    }

    @Override
    public void writeSnapshot(ByteWriter target) {
        snapshots.writeSnapshot(target);
    }

    @Override
    public void writeDelta(ByteWriter target) {
        snapshots.writeDelta(target);
    }

    @Override
    public void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        snapshots.restoreState(snapshotAndDeltas, filter);
    }

    @Override
    public long getRetainedBytes() {
        return runs.getRetainedBytes()
                + times.getRetainedBytes()
                + snapshots.getRetainedBytes()
                + allSeries.stream().mapToLong(ArgumentSeries::getRetainedBytes).sum();
    }

    private ColumnReader bindBlockColumn(ColumnReference column) {
        for (int i = 0; i < allSeries.size(); i++) {
            int seriesIndex = i;
            int callIndex = allSeries.get(i).listCallNames().indexOf(column.name());
            if (callIndex >= 0) {
                // Compaction replaces a series, so the reader holds its index.
                return () -> allSeries.get(seriesIndex).readColumn(callIndex);
            }
        }
        return binder.bind(column);
    }

    private void beginBlock(int rowCount) {
        runs.beginBlock(keyColumns.readVectors(), rowCount);
        if (timeColumn != null) {
            times.processBlock(timeColumn.read());
        }
        allSeries.forEach(ArgumentSeries::beginBlock);
    }

    private void finishBlock() {
        allSeries.forEach(ArgumentSeries::finishBlock);
        runs.finishBlock();
    }
}
