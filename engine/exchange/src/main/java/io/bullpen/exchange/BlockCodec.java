package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link RowBlock} for another process. A frame has its own strings, so it depends on no other one.
 *
 * <pre>
 * frame:   | row count of each {@link Lane}: varint | columns | for each word: its used bytes in all rows |
 * column:  | flags: byte | field of the values | field of the high bits, if WIDE | field of the marks, if MARKED | strings, if VARCHAR |
 * field:   | base: varint | bit count: byte | word index * 64 + shift: varint, unless the bit count is 0 |
 * strings: | count: varint | for each, in the order of the codes: length: varint, bytes |
 * </pre>
 */
final class BlockCodec {
    private static final int MARKED = 1;
    private static final int WIDE = 2;

    private final ChannelColumns columns;
    private final Vector codes = new Vector(SqlType.VARCHAR);
    private final Int2IntOpenHashMap frameCodesByCode = new Int2IntOpenHashMap();
    private final IntArrayList distinctCodes = new IntArrayList();
    private long[][] words = {};

    BlockCodec(ChannelColumns columns) {
        this.columns = columns;
    }

    static RowBlock readFrame(ByteSlice frame, ChannelColumns columns) {
        ByteReader source = new ByteReader(frame);
        int[] laneStarts = new int[Lane.COUNT + 1];
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            laneStarts[lane + 1] = laneStarts[lane] + source.readVarintAsInt();
        }
        RowLayout layout = new RowLayout(columns.getIndexLimit());
        @Nullable BlockStrings[] strings = new BlockStrings[columns.getIndexLimit()];
        for (int index : columns.getIndexes()) {
            int flags = source.readByte();
            layout.setColumn(
                    index,
                    new PackedColumn(
                            readField(source),
                            (flags & WIDE) == 0 ? BitField.ZERO : readField(source),
                            (flags & MARKED) == 0 ? BitField.ZERO : readField(source)));
            strings[index] = columns.hasStrings(index) ? readStrings(source) : null;
        }
        long[][] words = new long[layout.getWordCount()][laneStarts[Lane.COUNT]];
        for (int word = 0; word < words.length; word++) {
            decodeWords(source, layout.getByteCount(word), words[word]);
        }
        return new RowBlock(layout, words, laneStarts, strings, 0);
    }

    void writeFrame(RowBlock block, ByteWriter target) {
        int rowCount = block.getRowCount();
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            target.writeVarint((long) block.laneStarts()[lane + 1] - block.laneStarts()[lane]);
        }
        RowLayout layout = new RowLayout(columns.getIndexLimit());
        for (int index : columns.getIndexes()) {
            if (columns.hasStrings(index)) {
                renumberStrings(block, index);
                layout.addColumn(index, ColumnBounds.measureRows(codes, rowCount));
                words = WordArrays.growArrays(words, layout.getWordCount(), rowCount);
                layout.getColumn(index).packRows(codes, rowCount, words);
            } else {
                repackColumn(block, index, layout);
            }
            writeColumn(layout.getColumn(index), target);
            if (columns.hasStrings(index)) {
                writeStrings(block.getStrings(index).entries(), target);
            }
        }
        for (int word = 0; word < layout.getWordCount(); word++) {
            encodeWords(words[word], rowCount, layout.getByteCount(word), target);
        }
    }

    private void repackColumn(RowBlock block, int index, RowLayout layout) {
        PackedColumn source = block.layout().getColumn(index);
        ColumnBounds bounds = new ColumnBounds();
        bounds.includeColumn(source);
        layout.addColumn(index, bounds);
        words = WordArrays.growArrays(words, layout.getWordCount(), block.getRowCount());
        for (int i = 0; i < PackedColumn.FIELD_COUNT; i++) {
            BitField from = source.getField(i);
            BitField to = layout.getColumn(index).getField(i);
            from.copyValues(
                    from.findArray(block.words()),
                    block.getFirstRow(),
                    to,
                    to.findArray(words),
                    0,
                    block.getRowCount());
        }
    }

    /** Fills {@code codes} with indexes of {@code distinctCodes}. */
    private void renumberStrings(RowBlock block, int index) {
        codes.reset(block.getRowCount());
        block.unpackColumn(index, codes, 0);
        frameCodesByCode.clear();
        frameCodesByCode.trim(block.getRowCount());
        frameCodesByCode.defaultReturnValue(-1);
        distinctCodes.clear();
        long[] values = codes.getWords();
        for (int row = 0; row < block.getRowCount(); row++) {
            if (codes.getMark(row) == Vector.PRESENT) {
                int frameCode = frameCodesByCode.putIfAbsent((int) values[row], distinctCodes.size());
                if (frameCode < 0) {
                    frameCode = distinctCodes.size();
                    distinctCodes.add((int) values[row]);
                }
                values[row] = frameCode;
            }
        }
    }

    private void writeStrings(StringDictionary entries, ByteWriter target) {
        target.writeVarint(distinctCodes.size());
        for (int i = 0; i < distinctCodes.size(); i++) {
            int code = distinctCodes.getInt(i);
            target.writeVarint(entries.getLength(code));
            target.writeBytes(entries.getBytes(), entries.getOffset(code), entries.getLength(code));
        }
    }

    private static BlockStrings readStrings(ByteReader source) {
        StringDictionary entries = StringDictionary.createUnindexed(0);
        for (int count = source.readVarintAsInt(); count > 0; count--) {
            ByteSlice text = source.readSlice();
            entries.intern(text.array(), text.offset(), text.length());
        }
        return new BlockStrings(entries, null);
    }

    private static void writeColumn(PackedColumn column, ByteWriter target) {
        target.writeByte(
                (column.marks().isZero() ? 0 : MARKED) | (column.highBits().isZero() ? 0 : WIDE));
        for (int i = 0; i < PackedColumn.FIELD_COUNT; i++) {
            BitField field = column.getField(i);
            if (i == 0 || !field.isZero()) {
                target.writeVarint(field.base());
                target.writeByte(field.bitCount());
                if (field.bitCount() > 0) {
                    target.writeVarint((long) field.wordIndex() * Long.SIZE + field.shift());
                }
            }
        }
    }

    private static BitField readField(ByteReader source) {
        long base = source.readVarint();
        int bitCount = source.readByte();
        int firstBit = bitCount == 0 ? 0 : source.readVarintAsInt();
        return new BitField(base, bitCount, firstBit / Long.SIZE, firstBit % Long.SIZE);
    }

    private static void encodeWords(long[] values, int count, int width, ByteWriter target) {
        byte[] bytes = target.reserve(count * width + Long.BYTES);
        int offset = target.getLength();
        for (int i = 0; i < count; i++, offset += width) {
            ByteWriter.putLong(bytes, offset, values[i]);
        }
        target.setLength(offset);
    }

    /** Loads 8 bytes whatever the width, and so relies on the padding after a frame. Bits beyond the fields are unspecified. */
    private static void decodeWords(ByteReader source, int width, long[] target) {
        ByteSlice bytes = source.readBytes(target.length * width);
        for (int i = 0, offset = bytes.offset(); i < target.length; i++, offset += width) {
            target[i] = ByteReader.getLong(bytes.array(), offset);
        }
    }
}
