package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.util.stream.IntStream;

/** Converts decimal digits eight at a time. A write may change up to 7 bytes after the index that it returns. */
public final class Digits {
    /** A sign, a leading zero, a decimal point and all digits. */
    public static final int MAX_DECIMAL_LENGTH = SqlType.MAX_DECIMAL_PRECISION + 3;

    private static final long GROUP = 100_000_000;

    /** The text of each value below 10^4. Two loads have half the latency of computing eight digits. */
    private static final int[] FOUR_DIGITS = IntStream.range(0, 10_000)
            .map(value -> (int) (Utf8.LOW_BITS * '0')
                    | (value / 1000)
                    | ((value / 100 % 10) << 8)
                    | ((value / 10 % 10) << 16)
                    | ((value % 10) << 24))
            .toArray();

    private Digits() {}

    static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    /** Returns how many of the low bytes of {@code word} are ASCII digits. */
    static int countLeadingDigits(long word) {
        long values = word ^ (Utf8.LOW_BITS * '0');
        return Long.numberOfTrailingZeros(((values + Utf8.LOW_BITS * (0x80 - 10)) | values) & Utf8.HIGH_BITS) >>> 3;
    }

    /** Returns the value of the 1 to 8 digits in the low bytes of {@code word}, merging adjacent lanes three times. */
    static long parseLeadingDigits(long word, int digitCount) {
        long digits = (word & 0x0F0F0F0F0F0F0F0FL) << (Long.SIZE - Byte.SIZE * digitCount);
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF00FF00FF00FFL;
        long quads = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF0000FFFFL;
        return (quads * 10_000 + (quads >>> 32)) & 0xFFFFFFFFL;
    }

    /** Returns {@code value} followed by the 0 to 8 digits in the low bytes of {@code word}. */
    static long appendDigits(long value, long word, int digitCount) {
        return value * Decimals.getPowerOfTen(digitCount)
                + (parseLeadingDigits(word, digitCount) & (-digitCount >> 31));
    }

    /** Writes a non-negative value without leading zeros, and returns the index after it. */
    static int putNumber(byte[] target, int index, long value) {
        return value < GROUP
                ? putGroup(target, index, formatGroup(value), 1)
                : putPadded(target, index, value, countDigits(value));
    }

    /** Writes the eight {@code digits} without leading zeros, but at least {@code minWidth} of them. */
    private static int putGroup(byte[] target, int index, long digits, int minWidth) {
        int zeroCount =
                Math.min(Long.numberOfTrailingZeros(digits ^ (Utf8.LOW_BITS * '0')) >>> 3, Long.BYTES - minWidth);
        ByteWriter.putLong(target, index, digits >>> (Byte.SIZE * zeroCount));
        return index + Long.BYTES - zeroCount;
    }

    private static int countDigits(long value) {
        // 1233 / 4096 approximates log10(2), so the estimate is the digit count or one less.
        int estimate = ((Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233) >>> 12;
        return estimate + (int) ((Decimals.getPowerOfTen(estimate) - 1 - (value | 1)) >>> 63);
    }

    /** Writes a non-negative value below {@code 10^width} as {@code width} digits, and returns the index after it. */
    static int putPadded(byte[] target, int index, long value, int width) {
        if (width <= Long.BYTES) {
            ByteWriter.putLong(target, index, formatGroup(value) >>> (Long.SIZE - Byte.SIZE * width));
        } else {
            long leading = value / GROUP;
            int next = putPadded(target, index, leading, width - Long.BYTES);
            ByteWriter.putLong(target, next, formatGroup(value - leading * GROUP));
        }
        return index + width;
    }

    /** Returns the eight digits of a value below 10^8. The multiplication divides it by 10^4. */
    private static long formatGroup(long value) {
        int leading = (int) ((value * 109_951_163) >>> 40);
        return FOUR_DIGITS[leading] | ((long) FOUR_DIGITS[(int) value - leading * 10_000] << Integer.SIZE);
    }

    /** Writes the decimal with the unscaled {@code value}, which is not {@code Long.MIN_VALUE}. */
    public static int putDecimal(byte[] target, int index, long value, int scale) {
        target[index] = '-';
        int start = index + (int) (value >>> 63);
        long magnitude = Math.abs(value);
        return scale == 0 ? putNumber(target, start, magnitude) : putWithPoint(target, start, magnitude, scale);
    }

    /** Writes a point before the last {@code scale} digits. Divides only by a constant, which is a multiplication. */
    private static int putWithPoint(byte[] target, int index, long magnitude, int scale) {
        long leading = magnitude < GROUP ? 0 : magnitude / GROUP;
        long lastDigits = formatGroup(magnitude - leading * GROUP);
        if (scale >= Long.BYTES) {
            return putGroup(target, putWithPoint(target, index, leading, scale - Long.BYTES), lastDigits, Long.BYTES);
        }
        int end = leading == 0
                ? putGroup(target, index, lastDigits, scale + 1)
                : putGroup(target, putNumber(target, index, leading), lastDigits, Long.BYTES);
        long pointAndFraction = ((lastDigits >>> (Byte.SIZE * (Long.BYTES - 1 - scale))) & ~0xFFL) | '.';
        ByteWriter.putLong(target, end - scale, pointAndFraction);
        return end + 1;
    }

    /** Writes any decimal or integer, without an exponent. */
    public static int putWideDecimal(byte[] target, int index, Vector column, int row, int scale) {
        long high = column.getHighWord(row);
        long low = column.getWords()[row];
        target[index] = '-';
        int end = high < 0
                ? putWideNumber(target, index + 1, low == 0 ? -high : ~high, -low, scale + 1)
                : putWideNumber(target, index, high, low, scale + 1);
        if (scale == 0) {
            return end;
        }
        System.arraycopy(target, end - scale, target, end - scale + 1, scale);
        target[end - scale] = '.';
        return end + 1;
    }

    /** Writes a non-negative 128-bit value as at least {@code minWidth} digits, by long division in base 2^32. */
    private static int putWideNumber(byte[] target, int index, long high, long low, int minWidth) {
        if (high == 0 && low >= 0) {
            return putPadded(target, index, low, Math.max(minWidth, countDigits(low)));
        }
        long middle = ((high % GROUP) << Integer.SIZE) | (low >>> Integer.SIZE);
        long last = ((middle % GROUP) << Integer.SIZE) | Integer.toUnsignedLong((int) low);
        long quotientLow = ((middle / GROUP) << Integer.SIZE) | (last / GROUP);
        int next = putWideNumber(target, index, high / GROUP, quotientLow, minWidth - Long.BYTES);
        return putPadded(target, next, last % GROUP, Long.BYTES);
    }
}
