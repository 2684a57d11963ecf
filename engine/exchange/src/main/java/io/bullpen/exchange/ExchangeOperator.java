package io.bullpen.exchange;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Both halves of an exchange in one task. The sending half may be several steps ahead of the receiving half. Every task
 * must bind the same columns in the same order, before the first batch.
 */
public final class ExchangeOperator implements Operator, StageChannel {
    private final InputBinder input;
    private final ExchangeSender sender;
    private final ExchangeReceiver receiver;
    private final @Nullable SliceRouter sliceRouter;
    private final Map<Expression, ExchangeReceiver.ReceivedColumn> columns = new HashMap<>();

    public ExchangeOperator(
            PhysicalOperator.Exchange plan,
            InputBinder input,
            BatchConsumer downstream,
            StageLink link,
            int taskIndex,
            int taskCount) {
        this.input = input;
        Routing routing = plan.routing() == null || taskCount == 1
                ? new Routing.ToSingle(KeyGroups.getFirst(taskIndex, taskCount))
                : plan.routing();
        sender = new ExchangeSender(routing, plan.slicing(), input, link.addChannel(this), taskCount);
        receiver = new ExchangeReceiver(downstream);
        if (plan.order() != null) {
            receiver.setSorter(new RowSorter(
                    plan.order(), expression -> addColumn(expression).bindSortColumn()));
        }
        sliceRouter = plan.slicing() == null ? null : new SliceRouter(plan.slicing(), this::bindStepRows);
        if (sliceRouter != null) {
            receiver.setSliceRouter(sliceRouter);
        }
    }

    public boolean hasSlices() {
        return sliceRouter != null;
    }

    /** Returns true if the current output batch consists of sliced rows. Otherwise it has none. */
    public boolean isBatchSliced() {
        return receiver.isBatchSliced();
    }

    /** Returns the filter that selects the sliced keys of a later operator. The plan must have a slicing. */
    public StatefulOperator.KeyFilter createSlicedKeyFilter(List<Expression> operatorKeys) {
        return Objects.requireNonNull(sliceRouter).createKeyFilter(operatorKeys);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return addColumn(column);
    }

    @Override
    public long getIdleEndNanos() {
        return hasSlices() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    @Override
    public void acceptBatch(int rowCount) {
        sender.addBatch(rowCount);
    }

    @Override
    public void beginStep(Step step) {
        sender.beginStep(step);
    }

    @Override
    public void flush() {
        sender.sendBufferedRows();
    }

    @Override
    public void receiveFrames(List<StageChannel.Frame> frames) {
        receiver.receiveFrames(frames);
    }

    /** Returns the size of the receiver's columns, which grow to hold the largest step. */
    @Override
    public long getRetainedBytes() {
        return columns.values().stream()
                .mapToLong(ExchangeReceiver.ReceivedColumn::getRetainedBytes)
                .sum();
    }

    private ColumnReader bindStepRows(Expression expression) {
        Vector rows = addColumn(expression).bindSortColumn();
        return () -> rows;
    }

    private ExchangeReceiver.ReceivedColumn addColumn(Expression expression) {
        return columns.computeIfAbsent(expression, _ -> {
            sender.addColumn(expression.type(), input.bind(expression));
            return receiver.addColumn(expression.type());
        });
    }
}
