package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.state.Memory;
import java.util.Arrays;
import java.util.stream.Stream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The encodings of the rows of one history. A row has a <em>field</em> of 1 to 8 bytes for the low word of each column, and one
 * for its high word once a value has needed that. A field holds the difference from a base, and its least value is NULL. Values
 * that do not fit start a wider format. Earlier rows keep theirs, so a <em>row reference</em> names it:
 *
 * <pre>
 * | the row counts as NULL: 1 bit | format: 15 bits | address: 48 bits |
 * </pre>
 */
final class RowFormats {
    /** Each field widens at most 8 times, so this many columns have fewer than {@code 1 << FORMAT_BITS} formats. */
    static final int MAX_COLUMN_COUNT = 24;

    static final int FORMAT_BITS = 9;
    static final int ADDRESS_BITS = 48;
    static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    static final int FORMAT_MASK = (1 << FORMAT_BITS) - 1;

    private final ValueBounds[] bounds;

    /** The low and the high word of each column. */
    private final Field[] fields;

    private int[] rowSizes = {};

    /** Its arrays have an element per format. */
    private static final class Field {
        int[] offsets = {};

        /** The bits of a word that are not stored, which is 64 if the format lacks the field. */
        int[] shifts = {};

        long[] bases = {};

        int getWidth() {
            return (Long.SIZE - shifts[shifts.length - 1]) / Byte.SIZE;
        }

        long getBase() {
            return bases[bases.length - 1];
        }

        boolean coversWords(long min, long max) {
            long radius = (1L << (Byte.SIZE * getWidth() - 1)) - 1;
            return getWidth() == Long.BYTES
                    || (getWidth() > 0
                            && Long.compareUnsigned(max - min, 2 * radius) <= 0
                            && Long.compareUnsigned(min - getBase() + radius, 2 * radius) <= 0
                            && Long.compareUnsigned(max - getBase() + radius, 2 * radius) <= 0);
        }
    }

    RowFormats(int columnCount) {
        bounds = new ValueBounds[columnCount];
        Arrays.fill(bounds, ValueBounds.EMPTY);
        fields = Stream.generate(Field::new).limit(2L * columnCount).toArray(Field[]::new);
        int[] widths = new int[fields.length];
        Arrays.setAll(widths, index -> 1 - index % 2);
        addFormat(widths, new long[fields.length]);
    }

    int getCurrentFormat() {
        return rowSizes.length - 1;
    }

    /** Returns the reference of a row in which all columns are NULL. */
    long getNullRow() {
        return (long) getCurrentFormat() << ADDRESS_BITS | Memory.ZEROS | Long.MIN_VALUE;
    }

    /** Returns the bytes of a row, by format. */
    int[] getRowSizes() {
        return rowSizes;
    }

    /** Returns the bounds of all values that a column has had. */
    ValueBounds getBounds(int column) {
        return bounds[column];
    }

    void writeTo(ByteWriter target) {
        Arrays.stream(bounds).forEach(columnBounds -> columnBounds.writeTo(target));
        target.writeVarint(getCurrentFormat());
        for (int format = 1; format < rowSizes.length; format++) {
            for (Field field : fields) {
                target.writeVarint((Long.SIZE - field.shifts[format]) / Byte.SIZE);
                target.writeVarint(field.bases[format]);
            }
        }
    }

    /** Reads what {@link #writeTo} wrote, before any value is admitted. */
    void readFrom(ByteReader source) {
        Arrays.setAll(bounds, _ -> ValueBounds.readFrom(source));
        int[] widths = new int[fields.length];
        long[] bases = new long[fields.length];
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            for (int index = 0; index < fields.length; index++) {
                widths[index] = source.readVarintAsInt();
                bases[index] = source.readVarint();
            }
            addFormat(widths, bases);
        }
    }

    /** Makes the current format wide enough for values within {@code added}. Returns true if the column's bounds have changed. */
    boolean admitValues(int column, ValueBounds added) {
        ValueBounds previous = bounds[column];
        ValueBounds current = previous.uniteWith(added);
        bounds[column] = current;
        if (current.minWord() <= current.maxWord()) {
            widenField(2 * column, current.minWord(), current.maxWord(), previous.minWord() <= previous.maxWord());
        }
        if (current.isWide()) {
            long limit = Long.MAX_VALUE >> (Long.SIZE - 1 - Math.max(current.highWordBits(), 1));
            widenField(2 * column + 1, -limit, limit, /* hadValues= */ true);
        }
        return !current.equals(previous);
    }

    /** Encodes {@code rows} in the current format, as the 8-byte slices that {@link #writeRows} stores. */
    void packRows(RowBuffer rows) {
        int count = rows.rowCount;
        long[][] slices = rows.resetSlices(Math.ceilDiv(rowSizes[getCurrentFormat()], Long.BYTES));
        for (int index = 0; index < fields.length; index++) {
            Field field = fields[index];
            if (field.getWidth() > 0) {
                long[] words = index % 2 == 0 ? rows.columns[index / 2].getWords() : rows.readHighWords(index / 2);
                int offset = field.offsets[getCurrentFormat()];
                int shift = field.shifts[getCurrentFormat()];
                int firstBit = offset % Long.BYTES * Byte.SIZE;
                packField(
                        words,
                        count,
                        field.getBase(),
                        shift,
                        firstBit,
                        0,
                        firstBit == 0 ? 0 : -1,
                        slices[offset / Long.BYTES]);
                if (firstBit > shift) {
                    packField(
                            words,
                            count,
                            field.getBase(),
                            shift,
                            0,
                            Long.SIZE - firstBit,
                            0,
                            slices[offset / Long.BYTES + 1]);
                }
            }
        }
    }

    /** Stores {@code count} packed rows from {@code firstRow}. It overwrites up to 7 bytes after them. */
    void writeRows(RowBuffer rows, int firstRow, int count, long address) {
        int rowSize = rowSizes[getCurrentFormat()];
        long[][] slices = rows.slices;
        if (rows.sliceCount == 1) {
            long[] slice = slices[0];
            for (int i = 0; i < count; i++) {
                Memory.putLong(address + (long) i * rowSize, slice[firstRow + i]);
            }
            return;
        }
        for (int i = 0; i < count; i++) {
            for (int slice = 0; slice < rows.sliceCount; slice++) {
                Memory.putLong(address + (long) i * rowSize + (long) slice * Long.BYTES, slices[slice][firstRow + i]);
            }
        }
    }

    /** Returns the value of the first column, which must be present and not wide, given the shift and the base of the row's format. */
    static long readFirstWord(long row, int shift, long base) {
        return (Memory.getLong(row & ADDRESS_MASK) << shift >> shift) + base;
    }

    int getFirstShift(long row) {
        return fields[0].shifts[getFormat(row)];
    }

    long getFirstBase(long row) {
        return fields[0].bases[getFormat(row)];
    }

    /** Replaces the values of {@code target} by those of the first {@code count} of {@code rows}. */
    void readValues(int column, long[] rows, int count, ValueArray target) {
        resetValues(column, count, target);
        readValues(column, rows, 0, count, target);
    }

    /** Makes room in {@code target} for {@code count} values of {@code column}. */
    void resetValues(int column, int count, ValueArray target) {
        target.reset(count, bounds[column].isWide());
    }

    /** Overwrites the values of {@code target} from {@code start} to {@code end} with those of the same elements of {@code rows}. */
    void readValues(int column, long[] rows, int start, int end, ValueArray target) {
        long[] words = target.getWords();
        readField(fields[2 * column], rows, start, end, words);
        if (target.isWide()) {
            Field high = fields[2 * column + 1];
            long[] highWords = target.getLeadingWords();
            if (!readField(high, rows, start, end, highWords)) {
                for (int i = start; i < end; i++) {
                    if (high.shifts[getFormat(rows[i])] == Long.SIZE) {
                        highWords[i] = ValueArray.extendWord(words[i]);
                    }
                }
            }
        }
    }

    private static int getFormat(long row) {
        return (int) (row >>> ADDRESS_BITS) & FORMAT_MASK;
    }

    /** Returns true if all rows have the current format. The loads have a short loop of their own, so that many cache misses overlap. */
    private static boolean readField(Field field, long[] rows, int start, int end, long[] words) {
        int lastFormat = field.offsets.length - 1;
        long expectedBits = (long) lastFormat << ADDRESS_BITS;
        long differingBits = 0;
        for (int i = start; i < end; i++) {
            differingBits |= rows[i] ^ expectedBits;
        }
        if (getFormat(differingBits) != 0) {
            for (int i = start; i < end; i++) {
                words[i] = Memory.getLong((rows[i] & ADDRESS_MASK) + field.offsets[getFormat(rows[i])]);
            }
            for (int i = start; i < end; i++) {
                int format = getFormat(rows[i]);
                words[i] = decodeWord(words[i], field.shifts[format], field.bases[format], rows[i]);
            }
            return false;
        }
        int offset = field.offsets[lastFormat];
        for (int i = start; i < end; i++) {
            words[i] = Memory.getLong((rows[i] & ADDRESS_MASK) + offset);
        }
        int shift = field.shifts[lastFormat];
        long base = field.bases[lastFormat];
        for (int i = start; i < end; i++) {
            words[i] = decodeWord(words[i], shift, base, rows[i]);
        }
        return true;
    }

    private static long decodeWord(long stored, int shift, long base, long row) {
        long aligned = stored << shift;
        long presentMask = ~((aligned & -aligned) | row) >> 63;
        return ((((aligned >> shift) + base) ^ ValueArray.NULL_WORD) & presentMask) ^ ValueArray.NULL_WORD;
    }

    /** Adds a field to {@code slice}, whose earlier bits count only if they are in {@code keptBits}. It writes whole vectors. */
    private static void packField(
            long[] words, int count, long base, int shift, int leftShift, int rightShift, long keptBits, long[] slice) {
        LongVector nulls = LongVector.broadcast(LONGS, ValueArray.NULL_WORD);
        for (int i = 0; i < count; i += LONGS.length()) {
            LongVector values = LongVector.fromArray(LONGS, words, i);
            values.sub(base)
                    .lanewise(VectorOperators.LSHL, shift)
                    .blend(nulls, values.eq(nulls))
                    .lanewise(VectorOperators.LSHR, shift)
                    .lanewise(VectorOperators.LSHL, leftShift)
                    .lanewise(VectorOperators.LSHR, rightShift)
                    .or(LongVector.fromArray(LONGS, slice, i).and(keptBits))
                    .intoArray(slice, i);
        }
    }

    private void widenField(int index, long min, long max, boolean hadValues) {
        if (fields[index].coversWords(min, max)) {
            return;
        }
        int[] widths = Arrays.stream(fields).mapToInt(Field::getWidth).toArray();
        long[] bases = Arrays.stream(fields).mapToLong(Field::getBase).toArray();
        // One further bit leaves room for the range to double.
        int neededWidth = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min) + 1, Byte.SIZE);
        widths[index] = Math.min(Long.BYTES, Math.max(neededWidth, widths[index] + (hadValues ? 1 : 0)));
        bases[index] = widths[index] == Long.BYTES ? 0 : min + ((max - min) >>> 1);
        addFormat(widths, bases);
    }

    private void addFormat(int[] widths, long[] bases) {
        int format = rowSizes.length;
        int offset = 0;
        for (int index = 0; index < fields.length; index++) {
            Field field = fields[index];
            field.offsets = Arrays.copyOf(field.offsets, format + 1);
            field.shifts = Arrays.copyOf(field.shifts, format + 1);
            field.bases = Arrays.copyOf(field.bases, format + 1);
            field.offsets[format] = offset;
            field.shifts[format] = Long.SIZE - Byte.SIZE * widths[index];
            field.bases[format] = bases[index];
            offset += widths[index];
        }
        rowSizes = Arrays.copyOf(rowSizes, format + 1);
        rowSizes[format] = offset;
    }
}
