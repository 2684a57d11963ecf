package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.StageChannel;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what {@link FrameWriter}s have sent through one channel. Consecutive frames become one block, a column of all of them at a
 * time, because a frame of a large cluster has only a few dozen rows.
 */
final class FrameReader {
    /** A block ends after the frame that reaches this size, so that one column of it stays in the L2 cache. */
    private static final int TARGET_BLOCK_ROWS = 8192;

    private static final int MAX_KEPT_TEXT_BYTES = 1 << 20;

    private final ChannelColumns columns;
    private final Int2ObjectMap<StringReceiver> stringReceivers;
    private final List<Source> sources = new ArrayList<>();
    private final Vector rows = new Vector(SqlType.BIGINT);
    private final Vector rowsByLane = new Vector(SqlType.BIGINT);
    private int rowCount;
    private long[] scratch = {};

    /** The distinct strings of one frame after another, and where each of them starts. */
    private ByteWriter text = new ByteWriter();

    private ByteWriter digits = new ByteWriter();
    private int[] textOffsets = {0};
    private int entryCount;

    /** A frame, whose rows have the numbers from {@code firstRow} on. */
    private record Source(ByteReader bytes, int[] laneCounts, int firstRow, int rowCount) {}

    FrameReader(ChannelColumns columns, Int2ObjectMap<StringReceiver> stringReceivers) {
        this.columns = columns;
        this.stringReceivers = stringReceivers;
    }

    long getRetainedBytes() {
        return rows.getArrayBytes()
                + rowsByLane.getArrayBytes()
                + (long) scratch.length * Long.BYTES
                + (long) textOffsets.length * Integer.BYTES
                + text.getArray().length;
    }

    /** Returns the rows of {@code frames}, in their order within each lane. */
    List<RowBlock> readBlocks(List<StageChannel.Frame> frames) {
        List<RowBlock> blocks = new ArrayList<>();
        sources.clear();
        rowCount = 0;
        for (StageChannel.Frame frame : frames) {
            if (frame.sharedRows() != null || rowCount >= TARGET_BLOCK_ROWS) {
                finishBlock(blocks);
            }
            if (frame.sharedRows() instanceof RowBlock shared) {
                blocks.add(shared);
            } else {
                addSource(new ByteReader(frame.bytes()));
            }
        }
        finishBlock(blocks);
        if (text.getArray().length > MAX_KEPT_TEXT_BYTES) {
            text = new ByteWriter();
            digits = new ByteWriter();
        }
        return blocks;
    }

    private void addSource(ByteReader bytes) {
        int[] laneCounts = new int[Lane.COUNT];
        int firstRow = rowCount;
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            laneCounts[lane] = bytes.readVarintAsInt();
            rowCount += laneCounts[lane];
        }
        sources.add(new Source(bytes, laneCounts, firstRow, rowCount - firstRow));
    }

    private void finishBlock(List<RowBlock> blocks) {
        if (sources.isEmpty()) {
            return;
        }
        int[] laneStarts = new int[Lane.COUNT + 1];
        int[] order = orderByLane(laneStarts);
        RowLayout layout = new RowLayout(columns.getIndexLimit());
        @Nullable BlockStrings[] strings = new BlockStrings[columns.getIndexLimit()];
        long[][] words = {};
        scratch = LongArrays.grow(scratch, rowCount + 1, 0);
        for (int index : columns.getIndexes()) {
            readColumn(index);
            strings[index] = columns.hasStrings(index) ? translateEntries(stringReceivers.get(index)) : null;
            if (order != null) {
                rowsByLane.gather(rows, order, rowCount);
            }
            Vector column = order == null ? rows : rowsByLane;
            layout.addColumn(index, ColumnBounds.measureRows(column, rowCount));
            words = WordArrays.growArrays(words, layout.getWordCount(), rowCount);
            layout.getColumn(index).packRows(column, rowCount, words);
        }
        blocks.add(new RowBlock(layout, words, laneStarts, strings, 0));
        sources.clear();
        rowCount = 0;
    }

    /** Fills {@code laneStarts}, and returns the rows in the order of their lanes, or null if they all have one. */
    private int @Nullable [] orderByLane(int[] laneStarts) {
        boolean hasOneLane = false;
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            laneStarts[lane + 1] = laneStarts[lane];
            for (Source source : sources) {
                laneStarts[lane + 1] += source.laneCounts[lane];
            }
            hasOneLane |= laneStarts[lane + 1] - laneStarts[lane] == rowCount;
        }
        if (hasOneLane) {
            return null;
        }
        int[] order = new int[rowCount];
        int[] nextIndexes = laneStarts.clone();
        int row = 0;
        for (Source source : sources) {
            for (int lane = 0; lane < Lane.COUNT; lane++) {
                for (int end = row + source.laneCounts[lane]; row < end; row++) {
                    order[nextIndexes[lane]++] = row;
                }
            }
        }
        return order;
    }

    /** Fills {@code rows}. A string is the number of its entry plus 1. */
    private void readColumn(int index) {
        rows.reset(rowCount);
        text.setLength(0);
        entryCount = 0;
        long[] words = rows.getWords();
        for (Source source : sources) {
            int flags = source.bytes.readByte();
            int count = (flags & FrameWriter.MARKED) == 0 ? source.rowCount : readMarks(source);
            if (columns.hasStrings(index)) {
                readStrings(source, words, count);
            } else {
                PackedWords.readWords(source.bytes, words, source.firstRow, count);
            }
            if (count < source.rowCount) {
                spreadValues(source, words, count, columns.hasStrings(index));
            }
            if ((flags & FrameWriter.WIDE) != 0) {
                readHighBits(source, words, count);
            }
        }
    }

    /** Returns the number of rows without a mark. */
    private int readMarks(Source source) {
        PackedWords.readWords(source.bytes, scratch, 0, source.rowCount);
        byte[] marks = rows.useMarks();
        int count = 0;
        for (int row = 0; row < source.rowCount; row++) {
            marks[source.firstRow + row] = (byte) scratch[row];
            count += (int) ((scratch[row] - (Vector.PRESENT + 1)) >>> 63);
        }
        return count;
    }

    /** Moves the {@code count} values to the rows without a mark. The others get a neighbor's, which keeps the column narrow, or no string. */
    private void spreadValues(Source source, long[] words, int count, boolean strings) {
        byte[] marks = rows.useMarks();
        int first = source.firstRow;
        words[first] = count == 0 ? 0 : words[first];
        long keptBits = strings ? 0 : -1;
        for (int row = first + source.rowCount - 1, next = first + count; row >= first; row--) {
            int isPresent = (marks[row] - (Vector.PRESENT + 1)) >> 31;
            long value = words[Math.max(next - 1, first)];
            next += isPresent;
            words[row] = value & (keptBits | isPresent);
        }
    }

    private void readHighBits(Source source, long[] words, int count) {
        PackedWords.readWords(source.bytes, scratch, 0, count);
        for (int row = source.firstRow, index = 0; index < count; row++) {
            if (rows.getMark(row) == Vector.PRESENT) {
                rows.setWide(row, scratch[index++] ^ (words[row] >> 63), words[row]);
            }
        }
    }

    private void readStrings(Source source, long[] words, int count) {
        int newCount = source.bytes.readVarintAsInt();
        if (newCount < count) {
            PackedWords.readWords(source.bytes, words, source.firstRow, count);
            for (int row = source.firstRow; row < source.firstRow + count; row++) {
                words[row] += entryCount + 1;
            }
        } else {
            for (int index = 0; index < count; index++) {
                words[source.firstRow + index] = entryCount + 1L + index;
            }
        }
        if (newCount > 0) {
            readEntries(source.bytes, newCount);
        }
    }

    private void readEntries(ByteReader source, int count) {
        ByteSlice prefix = source.readSlice();
        long[] lengths = scratch;
        PackedWords.readWords(source, lengths, 0, count);
        long suffixBytes = 0;
        for (int entry = 0; entry < count; entry++) {
            suffixBytes += lengths[entry];
        }
        ByteSlice suffixes = PackedDigits.readText(source, Math.toIntExact(suffixBytes), digits);
        byte[] bytes = text.reserve(Math.toIntExact(suffixBytes + (long) count * prefix.length() + Long.BYTES));
        textOffsets = IntArrays.grow(textOffsets, entryCount + count + 1);
        int next = text.getLength();
        for (int entry = 0, offset = suffixes.offset(); entry < count; offset += (int) lengths[entry++]) {
            next = ByteWriter.copyShort(prefix.array(), prefix.offset(), bytes, next, prefix.length());
            next = ByteWriter.copyShort(suffixes.array(), offset, bytes, next, (int) lengths[entry]);
            textOffsets[++entryCount] = next;
        }
        text.setLength(next);
    }

    private BlockStrings translateEntries(StringReceiver receiver) {
        SharedDictionary target = receiver.chooseDictionary(rowCount);
        long[] codes = scratch;
        codes[0] = 0;
        target.internText(text.getArray(), textOffsets, entryCount, codes, 1);
        long[] words = rows.getWords();
        for (int row = 0; row < rowCount; row++) {
            words[row] = codes[(int) words[row]];
        }
        return BlockStrings.of(target);
    }
}
