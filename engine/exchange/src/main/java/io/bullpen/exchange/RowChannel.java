package io.bullpen.exchange;

import io.bullpen.data.KeyGroups;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries the rows of all exchanges that have the same input and routing, so that each row is sent and sorted by time once. Once
 * all columns are bound, its sender, its sorter and each of its readers may run on another thread.
 */
public final class RowChannel implements StageChannel {
    private final ExchangeSender sender;
    private final RowRouter router;
    private final List<Expression> routingKeys;
    private final ChannelColumns columns = new ChannelColumns();
    private final ChannelSorter sorter;
    private final SequencedMap<Expression, Integer> indexesByColumn = new LinkedHashMap<>();
    private final List<ChannelReader> readers = new ArrayList<>();
    private final List<ChannelReader> queuedReaders = new ArrayList<>();

    /** Creates a channel that keeps each row in its shard if {@code routing} is null. */
    public RowChannel(@Nullable Routing routing, ExchangeSender sender, int shardIndex, StageLink link) {
        this.sender = sender;
        sorter = new ChannelSorter(columns, this::bindColumn, sender.getResources());
        int shardCount = sender.getShardCount();
        routingKeys = routing == null || shardCount == 1 ? List.of() : routing.keys();
        router = new RowRouter(
                routing == null || shardCount == 1
                        ? new Routing.ToSingle(KeyGroups.getFirst(shardIndex, shardCount))
                        : routing,
                sender.getInput(),
                shardCount);
        sender.addChannel(router, columns, link.addChannel(this));
    }

    /** Returns a reader that emits its rows during {@link #receiveFrames}. */
    public ChannelReader addReader() {
        readers.add(new ChannelReader());
        return readers.getLast();
    }

    /** Returns a reader for another thread, which calls {@link ChannelReader#emitQueuedRows} once after each {@link #receiveFrames}. */
    public ChannelReader addQueuedReader() {
        queuedReaders.add(new ChannelReader());
        return queuedReaders.getLast();
    }

    /** Returns the columns in the order of a frame, with their indexes. They must be equal in all shards. */
    public List<Map.Entry<Expression, Integer>> listColumns() {
        return List.copyOf(indexesByColumn.entrySet());
    }

    @Override
    public void flush() {
        sender.flushRows();
    }

    @Override
    public void receiveFrames(List<Frame> frames) {
        List<SortedRows> rows = sorter.sortFrames(frames);
        queuedReaders.forEach(reader -> reader.queueRows(rows));
        readers.forEach(reader -> reader.emitRows(rows));
        rows.forEach(ordered -> ordered.lease().release());
    }

    /** Returns the size of the sorter's buffers, which grow to hold the largest step, and of its caches. */
    public long getRetainedBytes() {
        return sorter.getRetainedBytes();
    }

    public long getCacheBytes() {
        return sorter.getCacheBytes();
    }

    public void clearCaches() {
        sorter.clearCaches();
    }

    ExchangeSender getSender() {
        return sender;
    }

    RowRouter getRouter() {
        return router;
    }

    ChannelSorter getSorter() {
        return sorter;
    }

    private int bindColumn(Expression column) {
        int index = sender.bindColumn(column);
        indexesByColumn.putIfAbsent(column, index);
        columns.addColumn(index, column.type());
        if (columns.hasStrings(index)) {
            sorter.addStrings(index, sender.getStrings(column), routingKeys.equals(List.of(column)));
        }
        return index;
    }
}
