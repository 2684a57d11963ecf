package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.StageChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The rows that one task receives of one batch of another. A task of the same worker gets an immutable {@link #copyRows copy} of this
 * object by reference. Any other gets a frame:
 *
 * <pre>
 * | row count of each {@link Lane}: varint | {@link RowLayout} | string states: varint | for each word: its used bytes in all rows |
 * </pre>
 *
 * @param laneStarts the first row in {@code words} of each lane, followed by the end of the last one
 * @param stringStates by column index, the {@link StringEncoder#getState} of a string column
 */
@SuppressWarnings("ArrayRecordComponent")
record RowBlock(RowLayout layout, WordSource words, int[] laneStarts, long[] stringStates)
        implements StageChannel.SharedRows {
    /** Reads a frame, whose bytes must stay unchanged while the block is in use. */
    static RowBlock readFrame(ByteSlice frame, ChannelColumns columns) {
        ByteReader source = new ByteReader(frame);
        int[] laneStarts = new int[Lane.COUNT + 1];
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            laneStarts[lane + 1] = laneStarts[lane] + source.readVarintAsInt();
        }
        RowLayout layout = RowLayout.readColumns(source, columns.getIndexLimit(), columns.getIndexes());
        long[] stringStates = new long[columns.getIndexLimit()];
        for (int index : columns.getStringIndexes()) {
            stringStates[index] = source.readVarint();
        }
        List<ByteSlice> bytesByWord = new ArrayList<>();
        for (int word = 0; word < layout.getWordCount(); word++) {
            bytesByWord.add(source.readBytes(laneStarts[Lane.COUNT] * layout.getByteCount(word)));
        }
        WordSource words = (word, firstRow, target, start, end) -> {
            ByteSlice bytes = bytesByWord.get(word);
            int width = layout.getByteCount(word);
            decodeWords(bytes.array(), bytes.offset() + firstRow * width, width, target, start, end);
        };
        return new RowBlock(layout, words, laneStarts, stringStates);
    }

    /** {@code scratch} must have an element for each row. */
    void writeFrame(ByteWriter target, ChannelColumns columns, long[] scratch) {
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            target.writeVarint((long) laneStarts[lane + 1] - laneStarts[lane]);
        }
        layout.writeColumns(target, columns.getIndexes());
        for (int index : columns.getStringIndexes()) {
            target.writeVarint(stringStates[index]);
        }
        for (int word = 0; word < layout.getWordCount(); word++) {
            if (layout.getByteCount(word) > 0) {
                words.readWords(word, laneStarts[0], scratch, 0, getRowCount());
                encodeWords(scratch, getRowCount(), layout.getByteCount(word), target);
            }
        }
    }

    /** Returns a block with arrays of its own. With indexes into the sender's batch, each receiver would load all of its cache lines. */
    RowBlock copyRows() {
        WordArrays copies = new WordArrays();
        for (int word = 0; word < layout.getWordCount(); word++) {
            if (layout.getByteCount(word) > 0) {
                words.readWords(word, laneStarts[0], copies.getArray(word, getRowCount()), 0, getRowCount());
            }
        }
        int[] starts = laneStarts.clone();
        Arrays.setAll(starts, lane -> laneStarts[lane] - laneStarts[0]);
        return new RowBlock(layout, copies, starts, stringStates);
    }

    int getRowCount() {
        return laneStarts[Lane.COUNT] - laneStarts[0];
    }

    /** Returns the size that the rows would have in a frame, and at least a byte for each. */
    @Override
    public long getByteCount() {
        return (long) getRowCount() * Math.max(1, layout.computeRowBytes());
    }

    private static void encodeWords(long[] words, int count, int width, ByteWriter target) {
        byte[] bytes = target.reserve(count * width + Long.BYTES);
        int offset = target.getLength();
        for (int i = 0; i < count; i++, offset += width) {
            ByteWriter.putLong(bytes, offset, words[i]);
        }
        target.setLength(offset);
    }

    /** Loads 8 bytes whatever the width, and so relies on the padding after a frame. */
    private static void decodeWords(byte[] bytes, int firstOffset, int width, long[] target, int start, int end) {
        for (int i = start, offset = firstOffset; i < end; i++, offset += width) {
            target[i] = ByteReader.getLong(bytes, offset);
        }
    }
}
