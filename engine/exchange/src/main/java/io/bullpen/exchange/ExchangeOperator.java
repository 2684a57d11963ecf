package io.bullpen.exchange;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Both halves of an exchange in one shard. Its batches and steps are those of the sending half, which may be several steps ahead of
 * the receiving half, and on another thread. Every shard must bind the same columns in the same order, before the first batch.
 */
public final class ExchangeOperator implements Operator {
    private final PhysicalOperator.Exchange plan;
    private final RowChannel channel;
    private final ChannelReader reader;

    /** True for the first exchange of an input, which sends the rows of all. */
    private final boolean sendsRows;

    private final ExchangeReceiver receiver;

    /**
     * Adds an exchange to {@code channel}, which has its input and its routing.
     *
     * @param reader one of those of {@code channel}
     * @param clusters supplies those of the plan's order
     */
    public ExchangeOperator(
            PhysicalOperator.Exchange plan,
            RowChannel channel,
            ChannelReader reader,
            Supplier<@Nullable KeyClusters> clusters,
            BatchConsumer downstream) {
        this.plan = plan;
        this.channel = channel;
        this.reader = reader;
        sendsRows = channel.getSender().registerExchange();
        channel.getRouter().addSlicing(plan.slicing());
        receiver = new ExchangeReceiver(reader, channel.getSorter().addOrder(plan, clusters), downstream);
        reader.addReceiver(receiver);
    }

    public boolean hasSlices() {
        return plan.slicing() != null;
    }

    public boolean splitsJoin() {
        return plan.splitsJoin();
    }

    /** Returns true if the current output batch consists of sliced rows. Otherwise it has none. */
    public boolean isBatchSliced() {
        return hasSlices() && receiver.hasBatchSplitKeys();
    }

    /** Returns the filter that selects the sliced keys of a later operator. The plan must have a slicing. */
    public KeyFilter createSlicedKeyFilter(List<Expression> operatorKeys) {
        return new SlicedKeys(Objects.requireNonNull(plan.slicing())).createKeyFilter(operatorKeys);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        boolean assignsSequences =
                plan.order() != null && !plan.order().tieBreakers().isEmpty();
        return assignsSequences && column.equals(PhysicalOperator.SEQUENCE)
                ? receiver.createSequenceReader()
                : reader.bindColumn(channel.getSorter().addTileColumn(column), column.type());
    }

    @Override
    public long getIdleEndNanos() {
        return hasSlices() ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    @Override
    public void beginStep(Step step) {
        if (hasSlices()) {
            channel.getRouter().getSliceRouter().beginStep(step);
        }
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (sendsRows) {
            channel.getSender().addBatch(rowCount);
        }
    }

    /** Returns the size of the buffers of the channel's sorter. It belongs to the receiving half. */
    public long getReceiverBytes() {
        return channel.getRetainedBytes();
    }

    /** Returns the size of the sender's buffers, which only one exchange reports. */
    @Override
    public long getRetainedBytes() {
        return sendsRows ? channel.getSender().getRetainedBytes() : 0;
    }
}
