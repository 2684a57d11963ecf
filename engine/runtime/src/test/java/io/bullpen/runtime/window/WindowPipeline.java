package io.bullpen.runtime.window;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.OpenedState;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Chains fine panes with an additional key, a combining aggregate that removes that key, and the window merge.
 * An ordered merge follows a single aggregate. A filter first removes the rows of {@link #EXCLUDED_SHARD}.
 */
final class WindowPipeline implements Operator {
    static final ColumnReference SHARD = new ColumnReference("shard", SqlType.INT);
    static final long EXCLUDED_SHARD = -1;
    static final Step UNBOUNDED_STEP = new Step(Position.BEGINNING, Position.atTime(Long.MAX_VALUE), false);

    private final List<Operator> stages = new ArrayList<>();
    private final WindowMergeOperator merge;
    private final ExpressionScope source;
    private ExpressionScope lastScope;
    private OpenedState state;
    private boolean stepBegun;

    WindowPipeline(PhysicalOperator.WindowMerge plan, long paneNanos, InputBinder binder, BatchConsumer downstream) {
        List<NamedExpression> shardedKeys = new ArrayList<>(plan.keys());
        shardedKeys.add(new NamedExpression(SHARD.name(), SHARD));
        SharedKeyTable keys = new SharedKeyTable(plan.keys());
        var first = new PhysicalOperator.PaneAggregate(paneNanos / 2, shardedKeys, plan.calls(), false);
        var second = new PhysicalOperator.PaneAggregate(
                paneNanos, plan.keys(), plan.calls().reversed(), true);
        source = new ExpressionScope(binder);
        lastScope = source.deriveScope(binder);
        source.addConsumer(lastScope.selectRowsOf(source, List.of(bindShardFilter())));
        if (plan.ordered()) {
            addPanes(
                    new PhysicalOperator.PaneAggregate(paneNanos / 2, plan.keys(), plan.calls(), false)
                            .withOrderedInput(),
                    keys);
        } else {
            addPanes(first, new SharedKeyTable(shardedKeys));
            addPanes(second, keys);
        }
        merge = new WindowMergeOperator(plan, lastScope, downstream);
        lastScope.addConsumer(merge);
        stages.add(merge);
        state = OpenedState.openNew(
                merge, plan.keys().stream().map(key -> key.expression().type()).toList());
    }

    OpenedState getState() {
        return state;
    }

    /** Replaces the state of the merge, which has had no step, by a copy of that of {@code writer}. */
    void restoreFrom(WindowPipeline writer) {
        state = writer.state.restoreIn(merge);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return merge.bindOutput(column);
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
        source.acceptBatch(rowCount);
    }

    @Override
    public void finishStep(Step step) {
        if (!stepBegun) {
            beginStep(step);
        }
        stages.forEach(stage -> stage.finishStep(step));
        stepBegun = false;
    }

    private void addPanes(PhysicalOperator.PaneAggregate plan, SharedKeyTable keys) {
        int index = stages.size();
        ExpressionScope output = source.deriveScope(column -> stages.get(index).bindOutput((ColumnReference) column));
        stages.add(new PaneAggregateOperator(plan, keys, lastScope, output));
        lastScope.addConsumer(stages.getLast());
        lastScope = output;
    }

    private RowFilter bindShardFilter() {
        ColumnReader shards = source.bind(SHARD);
        return mask -> IntStream.range(0, source.getRowCount())
                .filter(row -> Objects.equals(shards.read().getObject(row), EXCLUDED_SHARD))
                .forEach(mask::removeRow);
    }
}
