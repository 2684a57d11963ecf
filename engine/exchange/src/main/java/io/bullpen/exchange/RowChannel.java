package io.bullpen.exchange;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries the rows of all exchanges that have the same input and routing, so that each row is sent and sorted by time once. */
public final class RowChannel implements StageChannel {
    private final ExchangeInput input;

    /** True for the first channel of its input, which drives and reports what all of them share. */
    private final boolean firstOfInput;

    private final RowRouter router;
    private final ReceivedRows received;
    private final ChannelColumns columns = new ChannelColumns();
    private final ChannelColumns tileColumns = new ChannelColumns();
    private final ChannelColumns sortColumns = new ChannelColumns();
    private final Map<List<SortKey>, TimeSorter> sortersByTieBreakers = new HashMap<>();
    private final List<KeyGrouper> groupers = new ArrayList<>();
    private final List<ExchangeReceiver> receivers = new ArrayList<>();

    /** Creates a channel that keeps each row in its task if {@code routing} is null. */
    public RowChannel(@Nullable Routing routing, ExchangeInput input, StageLink link, int taskIndex) {
        this.input = input;
        int taskCount = input.getTaskCount();
        firstOfInput = !input.getSender().hasChannels();
        router = new RowRouter(
                routing == null || taskCount == 1
                        ? new Routing.ToSingle(KeyGroups.getFirst(taskIndex, taskCount))
                        : routing,
                input.getBinder(),
                taskCount);
        received = input.getReceivedRows();
        input.getSender().addChannel(router, columns, link.addChannel(this));
    }

    @Override
    public void receiveFrames(List<StageChannel.Frame> frames) {
        received.loadFrames(frames, columns, tileColumns, sortColumns);
        if (received.getRowCount() > 0) {
            sortersByTieBreakers.values().forEach(TimeSorter::beginStep);
            receivers.forEach(ExchangeReceiver::emitTiles);
        }
    }

    boolean hasExchanges() {
        return !receivers.isEmpty();
    }

    ExchangeReceiver addExchange(
            PhysicalOperator.Exchange plan, @Nullable KeyClusters clusters, BatchConsumer downstream) {
        router.addSlicing(plan.slicing());
        RowOrder order = plan.order() == null ? new ArrivalOrder(received) : createSorter(plan.order(), clusters);
        Lane splitLane = plan.slicing() == null ? Lane.OWNER_COPY : Lane.SLICE;
        receivers.add(new ExchangeReceiver(received, order, splitLane, downstream));
        return receivers.getLast();
    }

    /** Takes the current batch of the input. Only one exchange of the channel calls it. */
    void sendBatch(int rowCount) {
        if (firstOfInput) {
            input.getSender().addBatch(rowCount);
        }
    }

    SliceRouter getSliceRouter() {
        return router.getSliceRouter();
    }

    /** Returns a reader of {@code column} in the current tile. */
    ColumnReader bindColumn(Expression column) {
        int index = addColumn(column);
        tileColumns.addColumn(index, column.type());
        return () -> received.readTileColumn(index);
    }

    long getRetainedBytes() {
        return (firstOfInput ? input.getRetainedBytes() : 0)
                + sortersByTieBreakers.values().stream()
                        .mapToLong(TimeSorter::getBufferBytes)
                        .sum()
                + groupers.stream().mapToLong(KeyGrouper::getBufferBytes).sum()
                + getCacheBytes();
    }

    long getCacheBytes() {
        return groupers.stream().mapToLong(KeyGrouper::getCacheBytes).sum();
    }

    void clearCaches() {
        groupers.forEach(KeyGrouper::clearCache);
    }

    private int addColumn(Expression column) {
        int index = input.bindColumn(column);
        columns.addColumn(index, column.type());
        return index;
    }

    private Vector bindSortColumn(Expression column) {
        int index = addColumn(column);
        sortColumns.addColumn(index, column.type());
        return received.getAllRows(index);
    }

    private RowOrder createSorter(PhysicalOperator.MergeOrder plan, @Nullable KeyClusters clusters) {
        KeySorter sorter = new KeySorter(
                received,
                plan.keys().stream().map(this::bindSortColumn).toArray(Vector[]::new),
                sortersByTieBreakers.computeIfAbsent(
                        plan.tieBreakers(),
                        keys -> new TimeSorter(received, input.getWordSorter(), keys, this::bindSortColumn)),
                clusters);
        groupers.add(sorter.getGrouper());
        return sorter;
    }
}
