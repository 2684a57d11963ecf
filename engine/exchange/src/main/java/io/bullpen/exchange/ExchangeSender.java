package io.bullpen.exchange;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of all {@link RowChannel}s with one input, whatever their routing. It packs each row once, and gives each shard
 * a {@link RowBlock} of them for each channel.
 *
 * <p>With few shards it packs each batch while that is in the cache. With many, it first collects enough rows to amortize a block
 * per shard.
 */
public final class ExchangeSender {
    private static final int TARGET_BLOCK_ROWS = 256;

    /** If fewer receivers are local, it is cheaper that they look up their strings than to give all rows the task's codes. */
    private static final int MAX_SHARDS_PER_LOCAL_SHARD = 16;

    private final InputBinder input;
    private final int shardCount;
    private final Map<Expression, Integer> indexesByColumn = new HashMap<>();
    private final List<Column> columns = new ArrayList<>();
    private final List<Route> routes = new ArrayList<>();
    private final FrameWriter frameWriter = new FrameWriter();
    private final BitSet receivingShards = new BitSet();
    private final BitSet localShards = new BitSet();
    private final long threadShareBytes;
    private final ExchangeResources resources;
    private long[][] packedWords = {};
    private int bufferedRowCount;
    private boolean hasExchanges;

    private record Column(
            ColumnReader reader, Vector buffer, @Nullable StringSender strings) {
        /** Returns false if the current batch has another dictionary than the buffered rows. */
        boolean canAppendBatch() {
            return strings == null || reader.read().getDictionary().equals(buffer.getDictionary());
        }
    }

    private record Route(RowRouter router, ChannelColumns columns, StageLink.Outbox outbox) {}

    /** A batch in {@code packedWords}. The other components are indexed by column. */
    private record PackedBatch(
            RowLayout layout, int rowCount, @Nullable BlockStrings[] strings, long[] stringByteCounts) {}

    /** {@code threadShareBytes} is a thread's share of the memory, which limits the dictionaries in {@code resources}. */
    public ExchangeSender(InputBinder input, int shardCount, ExchangeResources resources, long threadShareBytes) {
        this.input = input;
        this.shardCount = shardCount;
        this.threadShareBytes = threadShareBytes;
        this.resources = resources;
    }

    /** Sends the rows that are still buffered. */
    public void flushRows() {
        if (bufferedRowCount > 0) {
            int rowCount = bufferedRowCount;
            bufferedRowCount = 0;
            sendRows(columns.stream().map(Column::buffer).toArray(Vector[]::new), rowCount);
        }
    }

    InputBinder getInput() {
        return input;
    }

    int getShardCount() {
        return shardCount;
    }

    ColumnStrings getStrings(Expression column) {
        return resources.shareColumn(column, threadShareBytes);
    }

    /** Returns true for the first exchange, which passes the batches of all. */
    boolean registerExchange() {
        boolean first = !hasExchanges;
        hasExchanges = true;
        return first;
    }

    void addChannel(RowRouter router, ChannelColumns channelColumns, StageLink.Outbox outbox) {
        routes.add(new Route(router, channelColumns, outbox));
    }

    /** Returns the index of {@code column}, which is the same in every shard. */
    int bindColumn(Expression column) {
        return indexesByColumn.computeIfAbsent(column, _ -> {
            boolean hasStrings = column.type().kind() == TypeKind.VARCHAR;
            columns.add(new Column(
                    input.bind(column),
                    new Vector(column.type()),
                    hasStrings ? new StringSender(getStrings(column)) : null));
            return columns.size() - 1;
        });
    }

    ExchangeResources getResources() {
        return resources;
    }

    long getRetainedBytes() {
        long byteCount = WordArrays.countBytes(packedWords) + frameWriter.getRetainedBytes();
        for (Column column : columns) {
            byteCount += column.strings == null ? 0 : column.strings.getRetainedBytes();
        }
        return byteCount;
    }

    void addBatch(int rowCount) {
        if (bufferedRowCount > 0 && !columns.stream().allMatch(Column::canAppendBatch)) {
            flushRows();
        }
        routes.forEach(route -> route.router.addBatch(bufferedRowCount, rowCount));
        int targetRowCount = TARGET_BLOCK_ROWS * shardCount;
        if (bufferedRowCount == 0 && rowCount >= targetRowCount) {
            sendRows(columns.stream().map(column -> column.reader.read()).toArray(Vector[]::new), rowCount);
            return;
        }
        for (Column column : columns) {
            if (bufferedRowCount == 0) {
                column.buffer.reset(0);
            }
            column.buffer.appendRange(bufferedRowCount, column.reader.read(), 0, rowCount);
        }
        bufferedRowCount += rowCount;
        if (bufferedRowCount >= targetRowCount) {
            flushRows();
        }
    }

    private void sendRows(Vector[] vectors, int rowCount) {
        var batch = new PackedBatch(
                new RowLayout(vectors.length), rowCount, new BlockStrings[vectors.length], new long[vectors.length]);
        boolean sharesStrings = localShards.cardinality() * MAX_SHARDS_PER_LOCAL_SHARD >= receivingShards.cardinality();
        for (int index = 0; index < vectors.length; index++) {
            Vector rows = vectors[index];
            StringSender strings = columns.get(index).strings;
            if (strings != null) {
                StringSender.PreparedRows prepared = strings.prepareRows(rows, rowCount, sharesStrings);
                rows = prepared.codes();
                batch.strings[index] = prepared.strings();
                batch.stringByteCounts[index] = prepared.newByteCount();
            }
            batch.layout.addColumn(index, ColumnBounds.measureRows(rows, rowCount));
            packedWords = WordArrays.growArrays(packedWords, batch.layout.getWordCount(), rowCount);
            batch.layout.getColumn(index).packRows(rows, rowCount, packedWords);
        }
        routes.forEach(route -> sendBlocks(route, batch));
    }

    /** Each block gets a range of one copy. With indexes into the batch, each receiver would load all of its cache lines. */
    private void sendBlocks(Route route, PackedBatch batch) {
        RowLayout layout = batch.layout.selectColumns(route.columns.getIndexes());
        int[] sortedRows = route.router.takeSortedRows();
        int[] starts = route.router.getLaneStarts();
        int entryCount = starts[shardCount * Lane.COUNT];
        IntUnaryOperator rowCounts = word -> layout.getByteCount(word) == 0 ? 0 : entryCount;
        WordPool.Lease lease = resources.getPool().leaseArrays(layout.getWordCount(), rowCounts);
        long[][] words = lease.getWords();
        for (int word = 0; word < words.length; word++) {
            WordArrays.gatherWords(packedWords[word], sortedRows, 0, rowCounts.applyAsInt(word), words[word]);
        }
        long stringByteCount = 0;
        for (int index : route.columns.getStringIndexes()) {
            stringByteCount += batch.stringByteCounts[index];
        }
        for (int shard = 0; shard < shardCount; shard++) {
            int rowCount = starts[(shard + 1) * Lane.COUNT] - starts[shard * Lane.COUNT];
            if (rowCount > 0) {
                int[] laneStarts = Arrays.copyOfRange(starts, shard * Lane.COUNT, (shard + 1) * Lane.COUNT + 1);
                var block = new RowBlock(
                        layout, words, laneStarts, batch.strings, stringByteCount * rowCount / batch.rowCount, lease);
                receivingShards.set(shard);
                localShards.set(shard, route.outbox.tryShareRows(shard, block));
                if (localShards.get(shard)) {
                    // The receiver runs only after this stage.
                    lease.retain();
                } else {
                    route.outbox.sendFrame(shard, frame -> frameWriter.writeFrame(block, route.columns, frame));
                }
            }
        }
        lease.release();
    }
}
