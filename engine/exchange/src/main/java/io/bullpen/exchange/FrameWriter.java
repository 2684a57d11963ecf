package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Encodes a {@link RowBlock} for another worker. The bytes of a frame depend only on the values of its rows: not on earlier frames, on
 * the rest of their batch, or on the codes of a dictionary. Each sequence of numbers is written as by {@link PackedWords}.
 *
 * <pre>
 * frame:   | row count of each {@link Lane}: varint | columns |
 * column:  | flags: byte | marks, if MARKED | values or strings of the rows without a mark | their high bits, if WIDE |
 * strings: | count of distinct ones: varint | index of each row's, unless all differ | common prefix | lengths of the rest | {@link PackedDigits the rest} |
 * </pre>
 */
final class FrameWriter {
    static final int MARKED = 1;
    static final int WIDE = 2;

    private long[] values = {};
    private long[] marks = {};

    /** By code, the number of the last entry of a frame that had its string. Numbers grow from frame to frame. */
    private int[] entryNumbers = {};

    private int nextEntryNumber = 1;

    /** The code of each distinct string of the frame, and then its offset. */
    private int[] entries = {};

    long getRetainedBytes() {
        return ((long) entryNumbers.length + entries.length) * Integer.BYTES
                + ((long) values.length + marks.length) * Long.BYTES;
    }

    void writeFrame(RowBlock block, ChannelColumns columns, ByteWriter target) {
        for (int lane = 0; lane < Lane.COUNT; lane++) {
            target.writeVarint((long) block.laneStarts()[lane + 1] - block.laneStarts()[lane]);
        }
        values = LongArrays.grow(values, block.getRowCount(), 0);
        marks = LongArrays.grow(marks, block.getRowCount(), 0);
        for (int index : columns.getIndexes()) {
            writeColumn(block, index, columns, target);
        }
    }

    private void writeColumn(RowBlock block, int index, ChannelColumns columns, ByteWriter target) {
        PackedColumn fields = block.layout().getColumn(index);
        int rowCount = block.getRowCount();
        int firstRow = block.getFirstRow();
        boolean marked =
                fields.marks().hasSetBits(fields.marks().findArray(block.words()), firstRow, firstRow + rowCount);
        int flagsIndex = target.getLength();
        target.writeByte(marked ? MARKED : 0);
        if (marked) {
            unpackField(block, fields.marks(), marks);
            PackedWords.writeWords(marks, rowCount, PackedWords.Kind.UNRELATED, target);
        }
        int count = readPresentValues(block, fields.values(), marked);
        if (columns.hasStrings(index)) {
            writeStrings(block.getStrings(index).entries(), count, target);
        } else {
            PackedWords.writeWords(values, count, columns.getKind(index), target);
        }
        if (!fields.highBits().isZero()
                && Arrays.stream(values, 0, readPresentValues(block, fields.highBits(), marked))
                        .anyMatch(bits -> bits != 0)) {
            target.getArray()[flagsIndex] |= (byte) WIDE;
            PackedWords.writeWords(values, count, PackedWords.Kind.UNRELATED, target);
        }
    }

    /** Fills {@code values} with {@code field} of the rows without a mark, and returns their number. */
    private int readPresentValues(RowBlock block, BitField field, boolean marked) {
        unpackField(block, field, values);
        if (!marked) {
            return block.getRowCount();
        }
        int count = 0;
        for (int row = 0; row < block.getRowCount(); row++) {
            values[count] = values[row];
            count += (int) ((marks[row] - (Vector.PRESENT + 1)) >>> 63);
        }
        return count;
    }

    private static void unpackField(RowBlock block, BitField field, long[] target) {
        field.copyValues(
                field.findArray(block.words()),
                block.getFirstRow(),
                BitField.WHOLE_WORD,
                target,
                0,
                block.getRowCount());
    }

    private void writeStrings(StringDictionary dictionary, int count, ByteWriter target) {
        int entryCount = listEntries(dictionary.size(), count);
        target.writeVarint(entryCount);
        if (entryCount < count) {
            PackedWords.writeWords(values, count, PackedWords.Kind.UNRELATED, target);
        }
        if (entryCount == 0) {
            return;
        }
        int[] offsets = dictionary.getOffsets();
        long[] lengths = values;
        for (int entry = 0; entry < entryCount; entry++) {
            int code = entries[entry];
            entries[entry] = offsets[code];
            lengths[entry] = (long) offsets[code + 1] - offsets[code];
        }
        byte[] source = dictionary.getBytes();
        int prefixLength = measurePrefix(source, lengths, entryCount);
        target.writeVarint(prefixLength);
        target.writeBytes(source, entries[0], prefixLength);
        long byteCount = 0;
        for (int entry = 0; entry < entryCount; entry++) {
            lengths[entry] -= prefixLength;
            byteCount += lengths[entry];
        }
        PackedWords.writeWords(lengths, entryCount, PackedWords.Kind.UNRELATED, target);
        copySuffixes(source, prefixLength, lengths, entryCount, Math.toIntExact(byteCount), target);
    }

    /** Lists the distinct codes among the first {@code count} values, replaces those by their indexes there, and returns its length. */
    private int listEntries(int codeCount, int count) {
        if (entryNumbers.length < codeCount || nextEntryNumber > Integer.MAX_VALUE - count) {
            entryNumbers = new int[codeCount + codeCount / 4];
            nextEntryNumber = 1;
        }
        entries = IntArrays.grow(entries, count + 1, 0);
        int[] numbers = entryNumbers;
        int firstNumber = nextEntryNumber;
        int entryCount = 0;
        for (int row = 0; row < count; row++) {
            int code = (int) values[row];
            int known = numbers[code] - firstNumber;
            int isNew = known >> 31;
            int entry = known ^ ((known ^ entryCount) & isNew);
            numbers[code] = firstNumber + entry;
            entries[entryCount] = code;
            entryCount -= isNew;
            values[row] = entry;
        }
        nextEntryNumber += entryCount;
        return entryCount;
    }

    private int measurePrefix(byte[] source, long[] lengths, int entryCount) {
        long maxLength = lengths[0];
        for (int entry = 1; entry < entryCount; entry++) {
            maxLength = Math.min(maxLength, lengths[entry]);
        }
        for (int offset = 0; offset < maxLength; offset += Long.BYTES) {
            long first = ByteReader.getLong(source, entries[0] + offset);
            long differences = 0;
            for (int entry = 1; entry < entryCount; entry++) {
                differences |= ByteReader.getLong(source, entries[entry] + offset) ^ first;
            }
            if (differences != 0) {
                return (int) Math.min(maxLength, offset + (Long.numberOfTrailingZeros(differences) >>> 3));
            }
        }
        return (int) maxLength;
    }

    private void copySuffixes(
            byte[] source, int prefixLength, long[] lengths, int entryCount, int byteCount, ByteWriter target) {
        byte[] bytes = target.reserve(1 + byteCount + Long.BYTES);
        int next = target.getLength() + 1;
        for (int entry = 0; entry < entryCount; entry++) {
            next = ByteWriter.copyShort(source, entries[entry] + prefixLength, bytes, next, (int) lengths[entry]);
        }
        target.setLength(PackedDigits.packText(bytes, target.getLength(), byteCount));
    }
}
