package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StageLink;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Packs the rows of an {@link ExchangeInput}, and gives each task a {@link RowBlock} of them for each channel.
 *
 * <p>With few tasks it packs each batch while that is in the cache. With many, it first collects enough rows to amortize a block
 * per task.
 */
final class ExchangeSender {
    private static final int TARGET_BLOCK_ROWS = 256;

    private final StageLink.Outbox stringOutbox;
    private final int taskCount;
    private final List<Column> columns = new ArrayList<>();
    private final List<Route> routes = new ArrayList<>();
    private final WordArrays wordArrays = new WordArrays();
    private final RowPacker packer = new RowPacker(wordArrays);
    private long[] scratch = {};
    private int bufferedRowCount;

    private record Column(
            ColumnReader reader, Vector buffer, @Nullable StringEncoder strings) {
        /** Returns false if the current batch has another dictionary than the buffered rows. */
        boolean canAppendBatch() {
            return strings == null || reader.read().getDictionary().equals(buffer.getDictionary());
        }
    }

    private record Route(RowRouter router, ChannelColumns columns, StageLink.Outbox outbox) {}

    ExchangeSender(StageLink.Outbox stringOutbox, int taskCount) {
        this.stringOutbox = stringOutbox;
        this.taskCount = taskCount;
    }

    boolean hasChannels() {
        return !routes.isEmpty();
    }

    void addChannel(RowRouter router, ChannelColumns channelColumns, StageLink.Outbox outbox) {
        routes.add(new Route(router, channelColumns, outbox));
    }

    void addColumn(SqlType type, ColumnReader reader) {
        StringEncoder strings = type.kind() == TypeKind.VARCHAR ? new StringEncoder(columns.size(), taskCount) : null;
        columns.add(new Column(reader, new Vector(type), strings));
    }

    long getRetainedBytes() {
        return wordArrays.getRetainedBytes() + (long) scratch.length * Long.BYTES;
    }

    void addBatch(int rowCount) {
        if (bufferedRowCount > 0 && !columns.stream().allMatch(Column::canAppendBatch)) {
            sendBufferedRows();
        }
        routes.forEach(route -> route.router.addBatch(bufferedRowCount, rowCount));
        int targetRowCount = TARGET_BLOCK_ROWS * taskCount;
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
            sendBufferedRows();
        }
    }

    void sendBufferedRows() {
        if (bufferedRowCount > 0) {
            int rowCount = bufferedRowCount;
            bufferedRowCount = 0;
            sendRows(columns.stream().map(Column::buffer).toArray(Vector[]::new), rowCount);
        }
    }

    private void sendRows(Vector[] vectors, int rowCount) {
        RowLayout layout = new RowLayout(vectors.length);
        for (int index = 0; index < vectors.length; index++) {
            StringEncoder strings = columns.get(index).strings;
            vectors[index] = strings == null ? vectors[index] : strings.prepareRows(vectors[index], rowCount);
            layout.addColumn(index, ColumnBounds.measureRows(vectors[index], rowCount));
        }
        packer.packRows(vectors, IntStream.range(0, vectors.length).toArray(), rowCount, layout);
        for (Route route : routes) {
            sendBlocks(route, layout.selectColumns(route.columns.getIndexes()));
        }
        for (Column column : columns) {
            if (column.strings != null) {
                column.strings.sendNewStrings(stringOutbox);
            }
        }
    }

    private void sendBlocks(Route route, RowLayout layout) {
        int[] sortedRows = route.router.takeSortedRows();
        WordSource words = wordArrays.selectRows(sortedRows);
        int[] starts = route.router.getLaneStarts();
        for (int task = 0; task < taskCount; task++) {
            int start = starts[task * Lane.COUNT];
            int end = starts[(task + 1) * Lane.COUNT];
            if (start == end) {
                continue;
            }
            long[] stringStates = new long[route.columns.getIndexLimit()];
            for (int index : route.columns.getStringIndexes()) {
                StringEncoder strings = Objects.requireNonNull(columns.get(index).strings);
                strings.requireStrings(task, sortedRows, start, end);
                stringStates[index] = strings.getState(task);
            }
            int[] laneStarts = Arrays.copyOfRange(starts, task * Lane.COUNT, (task + 1) * Lane.COUNT + 1);
            RowBlock block = new RowBlock(layout, words, laneStarts, stringStates);
            if (!route.outbox.tryShareRows(task, block::copyRows)) {
                scratch = LongArrays.grow(scratch, end - start, 0);
                route.outbox.sendFrame(task, frame -> block.writeFrame(frame, route.columns, scratch));
            }
        }
    }
}
