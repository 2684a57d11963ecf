package io.bullpen.exchange;

import io.bullpen.data.KeyGroups;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries the rows of all exchanges that have the same input and routing, so that each row is sent and sorted by time once. */
public final class RowChannel implements StageChannel {
    private final ExchangeSender sender;
    private final ReceivedRows received = new ReceivedRows();
    private final Map<List<SortKey>, TimeSorter> sortersByTieBreakers = new HashMap<>();
    private final List<KeySorter> keySorters = new ArrayList<>();
    private final List<ExchangeReceiver> receivers = new ArrayList<>();

    /** Creates a channel that keeps each row in its task if {@code routing} is null. */
    public RowChannel(@Nullable Routing routing, InputBinder input, StageLink link, int taskIndex, int taskCount) {
        sender = new ExchangeSender(
                routing == null || taskCount == 1
                        ? new Routing.ToSingle(KeyGroups.getFirst(taskIndex, taskCount))
                        : routing,
                input,
                link.addChannel(this),
                taskCount);
    }

    @Override
    public void flush() {
        sender.sendBufferedRows();
    }

    @Override
    public void receiveFrames(List<StageChannel.Frame> frames) {
        received.receiveFrames(frames);
    }

    boolean hasExchanges() {
        return !receivers.isEmpty();
    }

    ExchangeReceiver addExchange(PhysicalOperator.Exchange plan, BatchConsumer downstream) {
        sender.addSlicing(plan.slicing());
        Lane splitLane = plan.slicing() == null ? Lane.OWNER_COPY : Lane.SLICE;
        RowOrder order =
                plan.order() == null ? new ArrivalOrder(received, splitLane) : createSorter(plan.order(), splitLane);
        ExchangeReceiver receiver = new ExchangeReceiver(received, order, downstream);
        received.addConsumer(receiver::emitBatches);
        receivers.add(receiver);
        return receiver;
    }

    ExchangeSender getSender() {
        return sender;
    }

    ColumnDecoder bindColumn(Expression column) {
        return received.bindColumn(column, sender);
    }

    long getRetainedBytes() {
        return received.getRetainedBytes()
                + receivers.stream()
                        .mapToLong(ExchangeReceiver::getRetainedBytes)
                        .sum()
                + sortersByTieBreakers.values().stream()
                        .mapToLong(TimeSorter::getBufferBytes)
                        .sum()
                + keySorters.stream().mapToLong(KeySorter::getBufferBytes).sum()
                + getCacheBytes();
    }

    long getCacheBytes() {
        return keySorters.stream().mapToLong(KeySorter::getCacheBytes).sum();
    }

    void clearCaches() {
        keySorters.forEach(KeySorter::clearCache);
    }

    private RowOrder createSorter(PhysicalOperator.MergeOrder plan, Lane splitLane) {
        keySorters.add(new KeySorter(
                received,
                splitLane,
                plan.keys().stream().map(this::bindColumn).toList(),
                sortersByTieBreakers.computeIfAbsent(
                        plan.tieBreakers(), keys -> new TimeSorter(received, keys, this::bindColumn))));
        return keySorters.getLast();
    }
}
