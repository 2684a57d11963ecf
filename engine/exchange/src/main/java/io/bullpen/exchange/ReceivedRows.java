package io.bullpen.exchange;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.StageChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a task has received through one channel for the current step, packed in one layout and with one dictionary per
 * column. They are ordered by {@link Lane}, and then by arrival. The channels of an input use it one after another.
 */
final class ReceivedRows {
    /** The blocks are converted in chunks of about this many values, which stay in the L2 cache. */
    private static final int CHUNK_VALUES = 1 << 14;

    private static final int MIN_CHUNK_ROWS = 64;

    private final List<Column> columns = new ArrayList<>();
    private final WordArrays wordArrays = new WordArrays();
    private final RowPacker packer = new RowPacker(wordArrays);
    private final RowUnpacker unpacker = new RowUnpacker(wordArrays);
    private final int[] laneStarts = new int[Lane.COUNT + 1];
    private final BitSet unpackedColumns = new BitSet();
    private final WordArrays rows = new WordArrays();

    /** The words of {@code rows} that {@code orderedWords} lists, in the order of the current section. */
    private final WordArrays orderedRows = new WordArrays();

    private final BitSet orderedWords = new BitSet();
    private RowLayout layout = new RowLayout(0);
    private int tileRowCount;

    /**
     * @param tile the rows of the current chunk or tile
     * @param allRows the rows of the step, if the channel sorts by this column
     */
    private record Column(
            Vector tile, Vector allRows, @Nullable StringDecoder strings) {}

    private record SentBlock(int sender, RowBlock block) {}

    void addColumn(SqlType type) {
        StringDecoder strings = type.kind() == TypeKind.VARCHAR ? new StringDecoder() : null;
        columns.add(new Column(new Vector(type), new Vector(type), strings));
    }

    List<StringDecoder> listStringDecoders() {
        return columns.stream().map(Column::strings).filter(Objects::nonNull).toList();
    }

    StringDecoder getStringDecoder(int columnIndex) {
        return Objects.requireNonNull(columns.get(columnIndex).strings);
    }

    /** Returns the vector that holds all rows of a step, if {@code columnIndex} is among the sort columns of its channel. */
    Vector getAllRows(int columnIndex) {
        return columns.get(columnIndex).allRows;
    }

    int getRowCount() {
        return laneStarts[Lane.COUNT];
    }

    int getStart(Lane lane) {
        return laneStarts[lane.ordinal()];
    }

    int getEnd(Lane lane) {
        return laneStarts[lane.ordinal() + 1];
    }

    long getRetainedBytes() {
        long byteCount = rows.getRetainedBytes() + orderedRows.getRetainedBytes() + wordArrays.getRetainedBytes();
        for (Column column : columns) {
            byteCount += column.tile.getArrayBytes() + column.allRows.getArrayBytes();
            byteCount +=
                    column.strings == null ? 0 : column.strings.getDictionary().getRetainedBytes();
        }
        return byteCount;
    }

    /**
     * Replaces the rows by those of {@code frames}.
     *
     * @param tileColumns those of {@code channelColumns} that {@link #readTileColumn} must provide
     * @param sortColumns those that {@link #getAllRows} must hold
     */
    void loadFrames(
            List<StageChannel.Frame> frames,
            ChannelColumns channelColumns,
            ChannelColumns tileColumns,
            ChannelColumns sortColumns) {
        List<SentBlock> blocks = frames.stream()
                .map(frame -> new SentBlock(
                        frame.sender(),
                        frame.sharedRows() instanceof RowBlock shared
                                ? shared
                                : RowBlock.readFrame(frame.bytes(), channelColumns)))
                .toList();
        Arrays.fill(laneStarts, 0);
        for (SentBlock sent : blocks) {
            for (int lane = 1; lane <= Lane.COUNT; lane++) {
                laneStarts[lane] += sent.block.laneStarts()[lane] - sent.block.laneStarts()[0];
            }
        }
        layout = uniteLayouts(blocks, tileColumns);
        for (int index : sortColumns.getIndexes()) {
            getAllRows(index).reset(getRowCount());
        }
        // A vector that the step does not read would keep an earlier dictionary.
        for (int index : channelColumns.getStringIndexes()) {
            columns.get(index).tile.setDictionary(getStringDecoder(index).getDictionary());
        }
        convertBlocks(blocks, channelColumns, tileColumns, sortColumns);
    }

    /** Returns the rows that {@code order} lists, of which {@code [start, end)} is valid. It reorders a word when that is first read. */
    WordSource orderRows(int[] order, int start, int end) {
        orderedWords.clear();
        return (word, firstRow, target, targetStart, targetEnd) -> {
            if (!orderedWords.get(word)) {
                orderedWords.set(word);
                Prefetcher.prefetchTable(rows.getArray(word, 0), getRowCount(), end - start);
                rows.selectRows(order).readWords(word, start, orderedRows.getArray(word, end), start, end);
            }
            orderedRows.readWords(word, firstRow, target, targetStart, targetEnd);
        };
    }

    /** Returns the rows by lane, and then by arrival. */
    WordSource getRows() {
        return rows;
    }

    /** Makes {@code [start, end)} of {@code source} the current tile. */
    void selectTile(WordSource source, int start, int end) {
        tileRowCount = end - start;
        unpacker.selectRows(source, start, 0, tileRowCount);
        unpackedColumns.clear();
    }

    Vector readTileColumn(int columnIndex) {
        Vector tile = columns.get(columnIndex).tile;
        if (!unpackedColumns.get(columnIndex)) {
            unpackedColumns.set(columnIndex);
            tile.reset(tileRowCount);
            unpacker.unpackColumn(layout.getColumn(columnIndex), tile);
        }
        return tile;
    }

    private RowLayout uniteLayouts(List<SentBlock> blocks, ChannelColumns tileColumns) {
        RowLayout united = new RowLayout(tileColumns.getIndexLimit());
        for (int index : tileColumns.getIndexes()) {
            ColumnBounds bounds = new ColumnBounds();
            blocks.forEach(sent -> bounds.includeColumn(sent.block.layout().getColumn(index)));
            StringDecoder strings = columns.get(index).strings;
            if (strings != null) {
                bounds.minWord = 0;
                bounds.maxWord = Math.max(0, strings.getDictionary().size() - 1);
            }
            united.addColumn(index, bounds);
        }
        return united;
    }

    private void convertBlocks(
            List<SentBlock> blocks,
            ChannelColumns channelColumns,
            ChannelColumns tileColumns,
            ChannelColumns sortColumns) {
        Vector[] chunk = columns.stream().map(Column::tile).toArray(Vector[]::new);
        int maxChunkRows = Math.max(MIN_CHUNK_ROWS, CHUNK_VALUES / (channelColumns.getIndexes().length + 1));
        int chunkStart = 0;
        int filledCount = 0;
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            for (SentBlock sent : blocks) {
                int end = sent.block.laneStarts()[lane + 1];
                for (int start = sent.block.laneStarts()[lane]; start < end; ) {
                    int chunkRows = Math.min(maxChunkRows, getRowCount() - chunkStart);
                    if (filledCount == 0) {
                        Arrays.stream(channelColumns.getIndexes()).forEach(index -> chunk[index].reset(chunkRows));
                    }
                    int count = Math.min(end - start, chunkRows - filledCount);
                    unpackBlock(sent, start, filledCount, filledCount + count, channelColumns);
                    start += count;
                    filledCount += count;
                    if (filledCount == chunkRows) {
                        storeChunk(chunk, chunkStart, chunkRows, tileColumns, sortColumns);
                        chunkStart += chunkRows;
                        filledCount = 0;
                    }
                }
            }
        }
        unpacker.selectRows(null, 0, 0, 0);
    }

    private void storeChunk(
            Vector[] chunk, int firstRow, int rowCount, ChannelColumns tileColumns, ChannelColumns sortColumns) {
        packer.packRows(chunk, tileColumns.getIndexes(), rowCount, layout);
        for (int word = 0; word < layout.getWordCount(); word++) {
            wordArrays.readWords(word, 0, rows.getArray(word, getRowCount()), firstRow, firstRow + rowCount);
        }
        for (int index : sortColumns.getIndexes()) {
            getAllRows(index).appendRange(firstRow, chunk[index], 0, rowCount);
        }
    }

    /** Writes the rows of a block from {@code firstRow} on to {@code [start, end)} of the chunk. */
    private void unpackBlock(SentBlock sent, int firstRow, int start, int end, ChannelColumns channelColumns) {
        unpacker.selectRows(sent.block.words(), firstRow, start, end);
        for (int index : channelColumns.getIndexes()) {
            Column column = columns.get(index);
            unpacker.unpackColumn(sent.block.layout().getColumn(index), column.tile);
            if (column.strings != null) {
                column.strings
                        .findCodes(sent.sender, sent.block.stringStates()[index])
                        .translateCodes(column.tile.getWords(), start, end);
            }
        }
    }
}
