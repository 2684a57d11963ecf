package io.bullpen.plan.table;

import io.bullpen.data.Decimals;
import io.bullpen.data.Hashing;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Every row that a reference table has had, in the order of the changes. An update appends the new row, and a deletion appends a
 * tombstone. Row 0 stands for no row.
 *
 * <p>One {@link ReferenceWriter} appends while any number of threads read without locks. A reader has a {@linkplain #copyReferences
 * copy of the references} and an end row, and nothing below that row changes except {@code NEXT}, which is set once to a value
 * above it. Only {@link #slots} can lead a reader to a later row, whose links it then follows back. So a slot is written with
 * release semantics, and is copied whenever the links are.
 */
final class RowArrays {
    /** The previous row with the same key. */
    static final int PREVIOUS = 0;

    /** The nearest earlier row of the key with a higher pseudorandom rank, so that a long history is searched in few steps. */
    static final int SKIP = 1;

    /** The row that has replaced this one. */
    static final int NEXT = 2;

    static final int LINK_COUNT = 3;

    private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(long[].class);
    private static final int INITIAL_CAPACITY = 16;
    private static final int MIN_SLOT_COUNT = 512;

    final RowLayout layout;

    /** By group of {@link RowLayout}. A string is a code of its column. */
    final int[][] fields;

    /** A bit per row, by column. An element is null until the column's first NULL. */
    final long[] @Nullable [] nullBits;

    // These two are indexed by column, and are the arrays of the writer's dictionaries.
    final byte[][] stringBytes;
    final int[][] stringOffsets;

    int[] links;
    long[] tombstoneBits;

    /** An open-addressed table, in which 0 is empty. A slot has the low half of a key's hash, followed by its newest row. */
    long[] slots;

    RowArrays(RowLayout layout, int rowCapacity, int keyCapacity) {
        this.layout = layout;
        fields = new int[RowLayout.GROUP_COUNT][0];
        nullBits = new long[layout.types.length][];
        stringBytes = new byte[layout.types.length][0];
        stringOffsets = new int[layout.types.length][0];
        links = new int[0];
        tombstoneBits = new long[0];
        slots = new long[0];
        setCapacity(Math.max(rowCapacity, INITIAL_CAPACITY));
        slots = new long[Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(keyCapacity) * 4)];
    }

    private RowArrays(RowArrays source) {
        layout = source.layout;
        fields = source.fields.clone();
        nullBits = source.nullBits.clone();
        stringBytes = source.stringBytes.clone();
        stringOffsets = source.stringOffsets.clone();
        links = source.links;
        tombstoneBits = source.tombstoneBits;
        slots = source.slots;
    }

    RowArrays copyReferences() {
        return new RowArrays(this);
    }

    int getCapacity() {
        return links.length / LINK_COUNT;
    }

    void setCapacity(int rowCount) {
        int wordCount = Math.ceilDiv(rowCount, Long.SIZE);
        Arrays.setAll(fields, group -> Arrays.copyOf(fields[group], rowCount * layout.strides[group]));
        for (int column = 0; column < nullBits.length; column++) {
            long[] bits = nullBits[column];
            nullBits[column] = bits == null ? null : Arrays.copyOf(bits, wordCount);
        }
        links = Arrays.copyOf(links, rowCount * LINK_COUNT);
        tombstoneBits = Arrays.copyOf(tombstoneBits, wordCount);
        slots = slots.clone();
    }

    int getLink(int row, int link) {
        return links[row * LINK_COUNT + link];
    }

    /** Makes {@code row} the successor of {@code previous}, which may be 0. */
    void linkRow(int row, int previous) {
        int skip = previous;
        while (skip != 0 && Hashing.mixWord(skip) < Hashing.mixWord(row)) {
            skip = getLink(skip, SKIP);
        }
        links[row * LINK_COUNT + PREVIOUS] = previous;
        links[row * LINK_COUNT + SKIP] = skip;
        if (previous != 0) {
            links[previous * LINK_COUNT + NEXT] = row;
        }
    }

    /** Returns the newest row below {@code endRow} among {@code row} and its predecessors, or 0. */
    int findRowBefore(int row, int endRow) {
        int current = row;
        while (current >= endRow) {
            int skip = getLink(current, SKIP);
            current = skip >= endRow ? skip : getLink(current, PREVIOUS);
        }
        return current;
    }

    /** Returns the newest row below {@code endRow} that has the key in {@code probeRow} of {@code keys}, or 0. It may be a tombstone. */
    int findRow(Vector[] keys, int probeRow, int hash, int endRow) {
        int mask = slots.length - 1;
        for (int index = hash & mask; ; index = (index + 1) & mask) {
            long slot = (long) SLOT.getAcquire(slots, index);
            if (slot == 0) {
                return 0;
            }
            int row = getHash(slot) == hash ? findRowBefore((int) slot, endRow) : 0;
            if (row != 0 && hasValues(row, layout.keyColumns, keys, probeRow)) {
                return row;
            }
        }
    }

    /** Points the slot that has {@code previous} to {@code row}, or takes an empty slot if {@code previous} is 0. */
    void putSlot(int hash, int previous, int row) {
        int mask = slots.length - 1;
        int index = hash & mask;
        while ((int) slots[index] != previous) {
            index = (index + 1) & mask;
        }
        SLOT.setRelease(slots, index, ((long) hash << Integer.SIZE) | row);
    }

    long readSlot(int index) {
        return (long) SLOT.getAcquire(slots, index);
    }

    static int getHash(long slot) {
        return (int) (slot >> Integer.SIZE);
    }

    boolean isTombstone(int row) {
        return getBit(tombstoneBits, row);
    }

    boolean isNull(int row, int column) {
        long[] bits = nullBits[column];
        return bits != null && getBit(bits, row);
    }

    void setNull(int row, int column) {
        long[] bits = nullBits[column];
        if (bits == null) {
            bits = new long[tombstoneBits.length];
            nullBits[column] = bits;
        }
        setBit(bits, row);
    }

    static void setBit(long[] bits, int row) {
        bits[row >>> 6] |= 1L << row;
    }

    long getWord(int row, int column) {
        int[] values = fields[layout.groups[column]];
        int index = getFieldIndex(row, column);
        return layout.widths[column] == 1 ? values[index] : readLong(values, index);
    }

    long getHighWord(int row, int column) {
        return layout.widths[column] == 4
                ? readLong(fields[layout.groups[column]], getFieldIndex(row, column) + 2)
                : getWord(row, column) >> 63;
    }

    void setWords(int row, int column, long highWord, long word) {
        int[] values = fields[layout.groups[column]];
        int index = getFieldIndex(row, column);
        for (int part = 0; part < layout.widths[column]; part++) {
            values[index + part] = (int) ((part < 2 ? word : highWord) >> (part % 2 * Integer.SIZE));
        }
    }

    @Nullable
    Object getValue(int row, int column) {
        if (isNull(row, column)) {
            return null;
        }
        long word = getWord(row, column);
        return switch (layout.types[column].kind()) {
            case BOOLEAN -> word != 0;
            case INT, BIGINT, TIMESTAMP, INTERVAL -> word;
            case DOUBLE -> Double.longBitsToDouble(word);
            case DECIMAL -> Decimals.toBigDecimal(getHighWord(row, column), word, layout.types[column].scale());
            case VARCHAR ->
                new String(
                        stringBytes[column],
                        stringOffsets[column][(int) word],
                        getStringLength(column, (int) word),
                        StandardCharsets.UTF_8);
        };
    }

    int getStringLength(int column, int code) {
        return stringOffsets[column][code + 1] - stringOffsets[column][code];
    }

    /** Writes {@code column} of the elements of {@code rows} in [start, end) to the same rows of {@code target}. */
    void gatherColumn(int column, int[] rows, int start, int end, Vector target) {
        long[] words = target.getWords();
        int[] values = fields[layout.groups[column]];
        int stride = layout.strides[layout.groups[column]];
        int offset = layout.offsets[column];

        switch (layout.widths[column]) {
            case 1 -> {
                for (int i = start; i < end; i++) {
                    words[i] = values[rows[i] * stride + offset];
                }
            }
            case 2 -> {
                for (int i = start; i < end; i++) {
                    words[i] = readLong(values, rows[i] * stride + offset);
                }
            }
            default -> {
                for (int i = start; i < end; i++) {
                    int index = rows[i] * stride + offset;
                    target.setWide(i, readLong(values, index + 2), readLong(values, index));
                }
            }
        }
        long[] bits = nullBits[column];
        for (int i = start; bits != null && i < end; i++) {
            if (getBit(bits, rows[i])) {
                target.setMark(i, Vector.NULL);
            }
        }
    }

    /** Returns the word of a value, or the hash of a string. */
    long hashValue(int row, int column) {
        long word = getWord(row, column);
        return layout.types[column].kind() == TypeKind.VARCHAR
                ? Hashing.hashBytes(
                        stringBytes[column], stringOffsets[column][(int) word], getStringLength(column, (int) word))
                : word;
    }

    /** Requires that {@code columns} are not NULL, and exclude a whole primary key, whose equal strings can have different codes. */
    boolean haveEqualValues(int row, int otherRow, int[] columns) {
        for (int column : columns) {
            if (getWord(row, column) != getWord(otherRow, column)
                    || getHighWord(row, column) != getHighWord(otherRow, column)) {
                return false;
            }
        }
        return true;
    }

    /** Returns true if the {@code columns} of {@code row}, which are not NULL, equal {@code probeRow} of {@code keys}. */
    boolean hasValues(int row, int[] columns, Vector[] keys, int probeRow) {
        for (int index = 0; index < keys.length; index++) {
            Vector key = keys[index];
            int column = columns[index];
            long word = key.getWords()[probeRow];
            if (key.getMark(probeRow) != Vector.PRESENT) {
                return false;
            }
            boolean isEqual = layout.types[column].kind() == TypeKind.VARCHAR
                    ? hasString(column, (int) getWord(row, column), key.getDictionary(), (int) word)
                    : getWord(row, column) == word && getHighWord(row, column) == key.getHighWord(probeRow);
            if (!isEqual) {
                return false;
            }
        }
        return true;
    }

    private boolean hasString(int column, int code, StringDictionary strings, int otherCode) {
        int offset = strings.getOffset(otherCode);
        return Arrays.equals(
                stringBytes[column],
                stringOffsets[column][code],
                stringOffsets[column][code + 1],
                strings.getBytes(),
                offset,
                offset + strings.getLength(otherCode));
    }

    private int getFieldIndex(int row, int column) {
        return row * layout.strides[layout.groups[column]] + layout.offsets[column];
    }

    private static long readLong(int[] values, int index) {
        return Integer.toUnsignedLong(values[index]) | ((long) values[index + 1] << Integer.SIZE);
    }

    private static boolean getBit(long[] bits, int row) {
        return (bits[row >>> 6] & (1L << row)) != 0;
    }
}
