package io.bullpen.runtime.window;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Chains fine panes with an additional key, a combining aggregate that removes that key, and the window merge.
 * An ordered merge follows a single aggregate.
 */
final class WindowPipeline implements StatefulOperator {
    static final ColumnReference SHARD = new ColumnReference("shard", SqlType.INT);
    static final Step UNBOUNDED_STEP = new Step(Position.BEGINNING, Position.atTime(Long.MAX_VALUE), false);

    private final List<Operator> stages = new ArrayList<>();
    private final WindowMergeOperator merge;
    private boolean stepBegun;

    WindowPipeline(PhysicalOperator.WindowMerge plan, long paneNanos, InputBinder binder, BatchConsumer downstream) {
        List<NamedExpression> shardedKeys = new ArrayList<>(plan.keys());
        shardedKeys.add(new NamedExpression(SHARD.name(), SHARD));
        SharedKeyTable keys = new SharedKeyTable(plan.keys());
        var first = new PhysicalOperator.PaneAggregate(paneNanos / 2, shardedKeys, plan.calls(), false);
        var second = new PhysicalOperator.PaneAggregate(
                paneNanos, plan.keys(), plan.calls().reversed(), true);
        if (plan.ordered()) {
            var ordered = new PhysicalOperator.PaneAggregate(paneNanos / 2, plan.keys(), plan.calls(), false)
                    .withOrderedInput();
            stages.add(new PaneAggregateOperator(
                    ordered, keys, binder, rowCount -> stages.get(1).acceptBatch(rowCount)));
        } else {
            stages.add(new PaneAggregateOperator(
                    first,
                    new SharedKeyTable(shardedKeys),
                    binder,
                    rowCount -> stages.get(1).acceptBatch(rowCount)));
            stages.add(new PaneAggregateOperator(
                    second, keys, this::bindLastStage, rowCount -> stages.get(2).acceptBatch(rowCount)));
        }
        merge = new WindowMergeOperator(plan, keys, this::bindLastStage, downstream);
        stages.add(merge);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return bindLastStage(column);
    }

    @Override
    public void beginStep(Step step) {
        stepBegun = true;
        stages.forEach(stage -> stage.beginStep(step));
    }

    /** Begins an unbounded step for a test that feeds rows before it chooses the end. */
    @Override
    public void acceptBatch(int rowCount) {
        if (!stepBegun) {
            beginStep(UNBOUNDED_STEP);
        }
        stages.getFirst().acceptBatch(rowCount);
    }

    @Override
    public void finishStep(Step step) {
        if (!stepBegun) {
            beginStep(step);
        }
        stages.forEach(stage -> stage.finishStep(step));
        stepBegun = false;
    }

    @Override
    public void writeSnapshot(ByteWriter target) {
        merge.writeSnapshot(target);
    }

    @Override
    public KeyList listKeys() {
        return merge.listKeys();
    }

    @Override
    public void writeDelta(ByteWriter target) {
        merge.writeDelta(target);
    }

    @Override
    public void restoreState(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        merge.restoreState(snapshotAndDeltas, filter);
    }

    @Override
    public long getRetainedBytes() {
        return merge.getRetainedBytes();
    }

    private ColumnReader bindLastStage(Expression expression) {
        return stages.getLast().bindOutput((ColumnReference) expression);
    }
}
