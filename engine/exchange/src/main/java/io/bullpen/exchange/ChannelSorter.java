package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.StageChannel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Turns the frames that a shard receives through one channel into {@link SortedRows}, once for each distinct order. */
final class ChannelSorter {
    private final ChannelColumns columns;
    private final ToIntFunction<Expression> columnBinder;
    private final ChannelColumns tileColumns = new ChannelColumns();
    private final Int2ObjectMap<StringReceiver> stringReceivers = new Int2ObjectOpenHashMap<>();
    private final FrameReader frameReader;
    private final Map<List<SortKey>, TimeSorter> sortersByTieBreakers = new LinkedHashMap<>();
    private final Map<OrderKey, Integer> indexesByOrder = new HashMap<>();
    private final List<RowOrder> orders = new ArrayList<>();
    private final ExchangeResources resources;
    private final Set<Lane> lanes = EnumSet.of(Lane.UNSPLIT);

    private record OrderKey(PhysicalOperator.@Nullable MergeOrder order, Lane splitLane) {}

    /** {@code columnBinder} adds a column to {@code columns}, and returns its index. */
    ChannelSorter(ChannelColumns columns, ToIntFunction<Expression> columnBinder, ExchangeResources resources) {
        this.resources = resources;
        this.columns = columns;
        this.columnBinder = columnBinder;
        frameReader = new FrameReader(columns, stringReceivers);
    }

    void addStrings(int columnIndex, ColumnStrings strings, boolean routingKey) {
        stringReceivers.computeIfAbsent(columnIndex, _ -> new StringReceiver(columnIndex, strings, routingKey));
    }

    /** Adds a column to the sorted rows, and returns its index. */
    int addTileColumn(Expression column) {
        int index = columnBinder.applyAsInt(column);
        tileColumns.addColumn(index, column.type());
        return index;
    }

    /** Returns the index of the rows of {@code plan} in the result of {@link #sortFrames}. {@code clusters} supplies those of its order. */
    int addOrder(PhysicalOperator.Exchange plan, Supplier<@Nullable KeyClusters> clusters) {
        PhysicalOperator.MergeOrder order = plan.order();
        Lane splitLane = plan.slicing() == null ? Lane.OWNER_COPY : Lane.SLICE;
        lanes.add(splitLane);
        return indexesByOrder.computeIfAbsent(new OrderKey(order, splitLane), _ -> {
            orders.add(new RowOrder(splitLane, order == null ? null : createMerge(order, clusters.get())));
            return orders.size() - 1;
        });
    }

    /** The caller releases the lease of each result. {@code frames} must not be empty. */
    List<SortedRows> sortFrames(List<StageChannel.Frame> frames) {
        List<RowBlock> blocks = frameReader.readBlocks(frames);
        ReceivedRows received = new ReceivedRows(blocks, columns, stringReceivers);
        RowLayout layout = received.uniteLayouts(tileColumns);
        ExchangeResources.SortBuffers buffers = resources.takeSortBuffers();
        Vector scratch = buffers.words();
        sortersByTieBreakers.values().forEach(sorter -> sorter.sortRows(received, lanes, scratch, buffers.sorter()));
        List<SortedRows> rowsByOrder = orders.stream()
                .map(order -> order.orderRows(
                        received,
                        layout,
                        resources.getPool().leaseArrays(layout.getWordCount(), _ -> received.getRowCount())))
                .toList();
        scratch.reset(received.getRowCount());
        for (int word = 0; word < layout.getWordCount(); word++) {
            received.readWord(layout, tileColumns, word, scratch.getWords());
            for (int index = 0; index < orders.size(); index++) {
                orders.get(index).storeWord(rowsByOrder.get(index), word, scratch.getWords());
            }
        }
        resources.returnSortBuffers(buffers);
        blocks.forEach(RowBlock::release);
        return rowsByOrder;
    }

    long getRetainedBytes() {
        return frameReader.getRetainedBytes()
                + stringReceivers.values().stream()
                        .mapToLong(StringReceiver::getRetainedBytes)
                        .sum()
                + sortersByTieBreakers.values().stream()
                        .mapToLong(TimeSorter::getBufferBytes)
                        .sum()
                + orders.stream().mapToLong(RowOrder::getBufferBytes).sum()
                + getCacheBytes();
    }

    long getCacheBytes() {
        return orders.stream().mapToLong(RowOrder::getCacheBytes).sum();
    }

    void clearCaches() {
        orders.forEach(RowOrder::clearCache);
    }

    private RowOrder.Merge createMerge(PhysicalOperator.MergeOrder plan, @Nullable KeyClusters clusters) {
        return new RowOrder.Merge(
                sortersByTieBreakers.computeIfAbsent(
                        plan.tieBreakers(), keys -> new TimeSorter(keys, this::bindSortColumn)),
                plan.keys().stream().map(this::bindSortColumn).toList(),
                new KeyGrouper(plan.keys().stream().map(Expression::type).toList(), clusters));
    }

    private SortColumn bindSortColumn(Expression column) {
        return new SortColumn(columnBinder.applyAsInt(column), column.type());
    }
}
