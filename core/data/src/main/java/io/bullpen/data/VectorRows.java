package io.bullpen.data;

import java.math.BigDecimal;
import java.util.Arrays;

/** Operations on single rows of vectors of any type. */
public final class VectorRows {
    private static final long HIGH_BITS = 0x8080808080808080L;

    private VectorRows() {}

    /** Compares two values of one type kind. Neither is marked. */
    public static int compareValues(Vector left, int leftRow, Vector right, int rightRow) {
        long word = left.getWords()[leftRow];
        long otherWord = right.getWords()[rightRow];
        return switch (left.getType().kind()) {
            case BOOLEAN, INT, BIGINT, TIMESTAMP, INTERVAL -> Long.compare(word, otherWord);
            case DOUBLE -> Double.compare(getDouble(left, leftRow), getDouble(right, rightRow));
            case VARCHAR -> compareStrings(left.getDictionary(), (int) word, right.getDictionary(), (int) otherWord);
            case DECIMAL ->
                Decimals.compare(
                        left.getHighWord(leftRow),
                        word,
                        left.getType().scale(),
                        right.getHighWord(rightRow),
                        otherWord,
                        right.getType().scale());
        };
    }

    /** Returns true if the two rows are equal in every column, where NULL equals NULL. */
    public static boolean areRowsEqual(Vector[] left, int leftRow, Vector[] right, int rightRow) {
        for (int i = 0; i < left.length; i++) {
            byte mark = left[i].getMark(leftRow);
            if (mark != right[i].getMark(rightRow)
                    || (mark == Vector.PRESENT && compareValues(left[i], leftRow, right[i], rightRow) != 0)) {
                return false;
            }
        }
        return true;
    }

    /** Raises the mark of each row of {@code result} to the largest one among {@code columns}. */
    public static void mergeMarks(Vector[] columns, int rowCount, Vector result) {
        for (Vector column : columns) {
            if (column.hasMarks()) {
                raiseMarks(result.useMarks(), column.useMarks(), rowCount);
            }
        }
    }

    /** Handles eight marks at a time, because the JIT compiler's loop for a maximum of bytes takes 6 ns per element. */
    private static void raiseMarks(byte[] merged, byte[] marks, int rowCount) {
        int row = 0;
        for (; row <= rowCount - Long.BYTES; row += Long.BYTES) {
            long left = ByteReader.getLong(merged, row);
            long right = ByteReader.getLong(marks, row);
            // No mark is negative, so a byte keeps its high bit exactly if the left mark is at least the right one.
            long leftFlags = ((left | HIGH_BITS) - right) & HIGH_BITS;
            long leftMask = leftFlags - (leftFlags >>> 7);
            ByteWriter.putLong(merged, row, (left & leftMask) | (right & ~leftMask));
        }
        for (; row < rowCount; row++) {
            merged[row] = (byte) Math.max(merged[row], marks[row]);
        }
    }

    /** Copies a value or a mark between vectors of one type. A string is added to the dictionary of {@code target}. */
    public static void copyRow(Vector source, int sourceRow, Vector target, int targetRow) {
        long word = source.getWords()[sourceRow];
        if (source.getMark(sourceRow) != Vector.PRESENT) {
            target.setMark(targetRow, source.getMark(sourceRow));
        } else if (source.getType().kind() == TypeKind.VARCHAR) {
            target.getWords()[targetRow] = target.getDictionary().intern(source.getDictionary(), (int) word);
        } else {
            target.setWide(targetRow, source.getHighWord(sourceRow), word);
        }
    }

    public static double getDouble(Vector vector, int row) {
        return Double.longBitsToDouble(vector.getWords()[row]);
    }

    public static String getString(Vector vector, int row) {
        return vector.getDictionary().getString((int) vector.getWords()[row]);
    }

    /** Returns -1, 0 or 1. The bits of a DOUBLE have the sign of its value, because it is never -0.0. */
    public static long getSign(Vector number, int row) {
        long high = number.getHighWord(row);
        return (high | number.getWords()[row]) == 0 ? 0 : (high >> 63) | 1;
    }

    /** Returns the exact value of a number of any type. */
    public static BigDecimal getExact(Vector vector, int row) {
        return vector.getType().kind() == TypeKind.DOUBLE
                ? new BigDecimal(getDouble(vector, row))
                : Decimals.toBigDecimal(
                        vector.getHighWord(row),
                        vector.getWords()[row],
                        vector.getType().scale());
    }

    /** Stores {@code value} rounded to the numeric type of {@code result}, or an overflow. */
    public static void setExact(Vector result, int row, BigDecimal value) {
        if (result.getType().kind() == TypeKind.DOUBLE) {
            setDouble(result, row, value.doubleValue());
        } else {
            Decimals.store(value, result, row);
        }
    }

    /** Stores {@code value}, or an error if it is not finite. */
    public static void setDouble(Vector result, int row, double value) {
        if (Double.isFinite(value)) {
            result.getWords()[row] = toWord(value);
        } else {
            setError(result, row, Double.isNaN(value) ? EvaluationError.INVALID_ARGUMENT : EvaluationError.OVERFLOW);
        }
    }

    /** Returns the bits of {@code value}. Adding zero turns -0.0 into 0.0. */
    public static long toWord(double value) {
        return Double.doubleToRawLongBits(value + 0.0);
    }

    /** Converts between the bits of a double and a word that has the order of its value. */
    public static long toOrderedWord(long bits) {
        return bits ^ (bits >> 63 >>> 1);
    }

    public static void setBoolean(Vector result, int row, boolean value) {
        result.getWords()[row] = value ? 1 : 0;
    }

    public static void setError(Vector result, int row, EvaluationError error) {
        result.setMark(row, Vector.toMark(error));
    }

    public static int compareStrings(StringDictionary left, int leftCode, StringDictionary right, int rightCode) {
        int leftOffset = left.getOffset(leftCode);
        int rightOffset = right.getOffset(rightCode);
        return Arrays.compareUnsigned(
                left.getBytes(),
                leftOffset,
                leftOffset + left.getLength(leftCode),
                right.getBytes(),
                rightOffset,
                rightOffset + right.getLength(rightCode));
    }
}
