package io.bullpen.data;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a batch. Every type is an array of 64-bit words (see {@link TypeKind}), so copying, routing and
 * storing rows is written once. Two further arrays are in use only while some row needs them, and loops test for
 * them once per batch: <em>marks</em> for NULLs and errors, and <em>high words</em> for decimals beyond 64 bits.
 *
 * <p>The producer owns the vector and reuses it for its next batch. After {@link #reset} it writes each row at most
 * once. The row count travels separately. The word of a marked row is unspecified.
 */
public final class Vector {
    /** The most rows in a batch that passes between operators. Each batch visits every operator of up to 1,000 queries. */
    public static final int BATCH_CAPACITY = 16_384;

    public static final byte PRESENT = 0;
    public static final byte NULL = 1;

    private static final int MAX_UNPADDED_CAPACITY = 16;
    private static final long NULL_IN_EACH_BYTE = NULL * 0x0101_0101_0101_0101L;
    private static final EvaluationError[] ERRORS = EvaluationError.values();

    private final SqlType type;
    private long[] words = {};
    private long[] highWords = {};
    private byte[] marks = {};

    /** The most rows for which room was made since the last reset. No later row has a mark or a high word. */
    private int usedCapacity;

    private boolean wide;
    private boolean marked;
    private @Nullable StringDictionary dictionary;

    public Vector(SqlType type) {
        this.type = type;
    }

    /** Returns a vector of boxed values, in which an element may be null or an {@link EvaluationError}. */
    public static Vector of(SqlType type, List<? extends @Nullable Object> values) {
        Vector vector = new Vector(type);
        vector.reset(values.size());
        for (int row = 0; row < values.size(); row++) {
            vector.setObject(row, values.get(row));
        }
        return vector;
    }

    /** Returns the mark of {@code error}. A strict operation yields the largest mark of its operands. */
    public static byte toMark(EvaluationError error) {
        return (byte) (Byte.MAX_VALUE - error.ordinal());
    }

    /** Returns the error of a mark above {@link #NULL}. */
    public static EvaluationError toError(byte mark) {
        return ERRORS[Byte.MAX_VALUE - mark];
    }

    public SqlType getType() {
        return type;
    }

    /** Returns the memory of the words and marks at the current capacity, without the dictionary. */
    public long getArrayBytes() {
        return getWords().length * (1L + (isWide() ? 2L : 1L) * Long.BYTES);
    }

    /** Discards all rows and makes room for {@code capacity} rows. Keeps the dictionary. */
    public void reset(int capacity) {
        if (marked) {
            Arrays.fill(marks, 0, usedCapacity, PRESENT);
        }
        if (wide) {
            Arrays.fill(highWords, 0, usedCapacity, 0);
        }
        marked = false;
        wide = false;
        usedCapacity = 0;
        ensureCapacity(capacity);
    }

    /** Makes room for {@code capacity} rows and keeps the existing ones. May replace the arrays. */
    public void ensureCapacity(int capacity) {
        usedCapacity = Math.max(usedCapacity, capacity);
        if (capacity > words.length) {
            int newCapacity = Math.max(capacity, words.length * 2);
            // Vector loops read 64 rows at a time, and would copy a shorter array.
            newCapacity += newCapacity > MAX_UNPADDED_CAPACITY ? -newCapacity & (Long.SIZE - 1) : 0;
            HeapMargin.checkVectorAllocation((long) newCapacity * Long.BYTES);
            words = Arrays.copyOf(words, newCapacity);
            marks = marked ? Arrays.copyOf(marks, words.length) : marks;
            highWords = wide ? Arrays.copyOf(highWords, words.length) : highWords;
        }
    }

    public long[] getWords() {
        return words;
    }

    /** Returns true if the words alone describe every row. */
    public boolean isPlain() {
        return !marked && !wide;
    }

    /** Returns false if no row is NULL or an error. */
    public boolean hasMarks() {
        return marked;
    }

    /** Returns true if one of the first {@code rowCount} rows is an error. */
    public boolean hasErrors(int rowCount) {
        if (!marked) {
            return false;
        }
        long markBits = 0;
        int row = 0;
        for (; row <= rowCount - Long.BYTES; row += Long.BYTES) {
            markBits |= ByteReader.getLong(marks, row);
        }
        for (; row < rowCount; row++) {
            markBits |= marks[row] & 0xFF;
        }
        return (markBits & ~NULL_IN_EACH_BYTE) != 0;
    }

    /** Returns true if no row in [start, end) is NULL or an error. */
    public boolean arePresent(int start, int end) {
        return !marked || (marks[start] == PRESENT && Arrays.equals(marks, start, end - 1, marks, start + 1, end));
    }

    /** Returns the marks for reading or writing. Afterwards {@link #hasMarks} is true. */
    public byte[] useMarks() {
        if (marks.length < words.length) {
            marks = new byte[words.length];
        }
        marked = true;
        return marks;
    }

    public byte getMark(int row) {
        return marked ? marks[row] : PRESENT;
    }

    public void setMark(int row, byte mark) {
        if (marked || mark != PRESENT) {
            useMarks()[row] = mark;
        }
    }

    /** Returns false if every value fits its word. */
    public boolean isWide() {
        return wide;
    }

    /** Returns the high half of the row's 128-bit two's-complement value. */
    public long getHighWord(int row) {
        // The array holds the difference from the sign extension, so a writer of 64-bit values can ignore it.
        return (words[row] >> 63) ^ (wide ? highWords[row] : 0);
    }

    /** Returns each row's high word XOR the sign extension of its word. Requires {@link #isWide}. */
    public long[] getHighBits() {
        return highWords;
    }

    /** Stores a 128-bit two's-complement value. */
    public void setWide(int row, long high, long low) {
        words[row] = low;
        long difference = high ^ (low >> 63);
        if (wide || difference != 0) {
            useHighBits()[row] = difference;
        }
    }

    /** Returns the dictionary of a VARCHAR vector. Another batch may have another dictionary. */
    public StringDictionary getDictionary() {
        if (dictionary == null) {
            dictionary = new StringDictionary();
        }
        return dictionary;
    }

    public void setDictionary(StringDictionary dictionary) {
        this.dictionary = dictionary;
    }

    /** Replaces the contents with {@code rowCount} copies of {@code word}. */
    public void fillRows(int rowCount, long word) {
        reset(rowCount);
        Arrays.fill(words, 0, rowCount, word);
    }

    /** Replaces the contents with the first {@code count} of {@code rows} of {@code source}. */
    public void gather(Vector source, int[] rows, int count) {
        reset(count);
        append(0, source, rows, count);
    }

    /** Copies rows to {@code firstRow} onward and adopts the dictionary of {@code source}, which earlier rows share. */
    public void append(int firstRow, Vector source, int[] rows, int count) {
        ensureCapacity(firstRow + count);
        dictionary = source.dictionary;
        gatherWords(source.words, rows, count, words, firstRow);
        appendMarks(firstRow, source, rows, count);
        if (source.wide) {
            boolean wasWide = wide;
            gatherWords(source.highWords, rows, count, useHighBits(), firstRow);
            wide = wasWide || hasHighBits(firstRow, firstRow + count);
        }
    }

    /** Replaces the contents with the first {@code count} rows of {@code source}. */
    public void copyFrom(Vector source, int count) {
        reset(count);
        appendRange(0, source, 0, count);
    }

    /** Is {@link #append} for {@code count} consecutive rows from {@code firstSourceRow}. */
    public void appendRange(int firstRow, Vector source, int firstSourceRow, int count) {
        ensureCapacity(firstRow + count);
        dictionary = source.dictionary;
        System.arraycopy(source.words, firstSourceRow, words, firstRow, count);
        if (source.marked) {
            System.arraycopy(source.marks, firstSourceRow, useMarks(), firstRow, count);
        }
        if (source.wide) {
            System.arraycopy(source.highWords, firstSourceRow, useHighBits(), firstRow, count);
        }
    }

    /** Is {@link #append} for the marks alone. The vector must have room for the rows. */
    public void appendMarks(int firstRow, Vector source, int[] rows, int count) {
        if (source.marked) {
            byte[] targetMarks = useMarks();
            for (int i = 0; i < count; i++) {
                targetMarks[firstRow + i] = source.marks[rows[i]];
            }
        }
    }

    /** Returns the boxed value, null, or an {@link EvaluationError}. Allocates, so per-row loops avoid it. */
    public @Nullable Object getObject(int row) {
        byte mark = getMark(row);
        if (mark != PRESENT) {
            return mark == NULL ? null : toError(mark);
        }
        long word = words[row];
        return switch (type.kind()) {
            case BOOLEAN -> word != 0;
            case INT, BIGINT, TIMESTAMP, INTERVAL -> word;
            case DOUBLE -> Double.longBitsToDouble(word);
            case VARCHAR -> getDictionary().getString((int) word);
            case DECIMAL -> {
                if (getHighWord(row) == word >> 63) {
                    yield BigDecimal.valueOf(word, type.scale());
                }
                ByteBuffer bytes =
                        ByteBuffer.allocate(16).putLong(getHighWord(row)).putLong(word);
                yield new BigDecimal(new BigInteger(bytes.array()), type.scale());
            }
        };
    }

    /** Stores a value in the form that {@link #getObject} returns. */
    public void setObject(int row, @Nullable Object value) {
        switch (value) {
            case null -> setMark(row, NULL);
            case EvaluationError error -> setMark(row, toMark(error));
            case Boolean flag -> words[row] = flag ? 1 : 0;
            case Long number -> words[row] = number;
            case Double number -> words[row] = Double.doubleToLongBits(number);
            case String text -> words[row] = getDictionary().intern(text);
            case BigDecimal number -> {
                BigInteger unscaled =
                        number.setScale(type.scale(), RoundingMode.UNNECESSARY).unscaledValue();
                setWide(row, unscaled.shiftRight(64).longValue(), unscaled.longValue());
            }
            default -> throw new IllegalArgumentException(value.getClass() + " is not the boxed class of " + type);
        }
    }

    private long[] useHighBits() {
        if (highWords.length < words.length) {
            highWords = new long[words.length];
        }
        wide = true;
        return highWords;
    }

    private boolean hasHighBits(int startRow, int endRow) {
        for (int row = startRow; row < endRow; row++) {
            if (highWords[row] != 0) {
                return true;
            }
        }
        return false;
    }

    private static void gatherWords(long[] source, int[] rows, int count, long[] target, int firstIndex) {
        for (int i = 0; i < count; i++) {
            target[firstIndex + i] = source[rows[i]];
        }
    }
}
