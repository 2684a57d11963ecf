package io.bullpen.exchange;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Both halves of an exchange in one task. The sending half may be several steps ahead of the receiving half. Every task
 * must bind the same columns in the same order, before the first batch.
 */
public final class ExchangeOperator implements Operator {
    private final RowChannel channel;
    /** True for the first exchange of a channel, which sends the rows of all. */
    private final boolean sendsRows;

    private final boolean sliced;
    private final boolean splitsJoin;
    private final boolean assignsSequences;
    private final ExchangeReceiver receiver;

    /** Adds an exchange to {@code channel}, which has its input and its routing. {@code clusters} are those of its order. */
    public ExchangeOperator(
            PhysicalOperator.Exchange plan,
            RowChannel channel,
            @Nullable KeyClusters clusters,
            BatchConsumer downstream) {
        this.channel = channel;
        sendsRows = !channel.hasExchanges();
        sliced = plan.slicing() != null;
        splitsJoin = plan.splitsJoin();
        assignsSequences = plan.order() != null && !plan.order().tieBreakers().isEmpty();
        receiver = channel.addExchange(plan, clusters, downstream);
    }

    public boolean hasSlices() {
        return sliced;
    }

    public boolean splitsJoin() {
        return splitsJoin;
    }

    /** Returns true if the current output batch consists of sliced rows. Otherwise it has none. */
    public boolean isBatchSliced() {
        return sliced && receiver.hasBatchSplitKeys();
    }

    /** Returns the filter that selects the sliced keys of a later operator. The plan must have a slicing. */
    public StatefulOperator.KeyFilter createSlicedKeyFilter(List<Expression> operatorKeys) {
        return channel.getSliceRouter().createKeyFilter(operatorKeys);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return assignsSequences && column.equals(PhysicalOperator.SEQUENCE)
                ? receiver.createSequenceReader()
                : channel.bindColumn(column);
    }

    @Override
    public long getIdleEndNanos() {
        return sliced ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    @Override
    public void beginStep(Step step) {
        if (sliced) {
            channel.getSliceRouter().beginStep(step);
        }
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (sendsRows) {
            channel.sendBatch(rowCount);
        }
    }

    /** Returns the size of the channel's buffers, which grow to hold the largest step, and of its caches. Only one exchange reports them. */
    @Override
    public long getRetainedBytes() {
        return sendsRows ? channel.getRetainedBytes() : 0;
    }

    @Override
    public long getCacheBytes() {
        return sendsRows ? channel.getCacheBytes() : 0;
    }

    @Override
    public void clearCaches() {
        if (sendsRows) {
            channel.clearCaches();
        }
    }
}
