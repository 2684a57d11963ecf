package io.bullpen.formats;

import com.fasterxml.jackson.core.io.NumberInput;
import io.bullpen.data.ByteReader;
import io.bullpen.data.Decimals;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** A reusable JSON number. With at most 19 digits, it is converted from its significand and exponent alone. */
final class JsonNumber {
    private static final int MAX_DIGITS = 1000;
    private static final int MAX_COMPACT_EXPONENT_DIGITS = 4;
    private static final long MAX_EXACT_SIGNIFICAND = 1L << Double.PRECISION;

    private final char[] characters = new char[MAX_DIGITS + "-.e+".length()];
    private int start;
    private int end;
    private boolean negative;

    /** True if the magnitude is {@code significand * 10^exponent}; otherwise only the text has the value. */
    private boolean compact;

    private long significand;
    private int exponent;
    private long accumulator;

    /** Parses the number at {@code first}. Returns the index after it, or -1 if no valid number starts there. */
    int parsePrefix(byte[] source, int first, int limit) {
        start = first;
        negative = first < limit && source[first] == '-';
        int integerStart = negative ? first + 1 : first;
        accumulator = 0;
        int digitCount = readDigits(source, integerStart, limit);
        if (digitCount == 0 || (source[integerStart] == '0' && digitCount > 1)) {
            return -1;
        }
        exponent = 0;
        if (end < limit && source[end] == '.') {
            exponent = -readDigits(source, end + 1, limit);
            if (exponent == 0) {
                return -1;
            }
            digitCount -= exponent;
        }
        significand = accumulator;
        compact = digitCount <= Decimals.MAX_WORD_DIGITS + 1 && significand >= 0;
        if (end < limit && (source[end] | 0x20) == 'e') {
            int exponentDigitCount = readExponent(source, limit);
            if (exponentDigitCount == 0) {
                return -1;
            }
            digitCount += exponentDigitCount;
        }
        return digitCount <= MAX_DIGITS ? end : -1;
    }

    /** Returns the value, which must be an integer that fits a word. {@code source} is the array that was parsed. */
    long toLong(byte[] source) throws InvalidRecordException {
        if (compact && exponent == 0) {
            return negative ? -significand : significand;
        }
        try {
            return toBigDecimal(source).longValueExact();
        } catch (ArithmeticException _) {
            throw new InvalidRecordException(getText(source) + " is not a 64-bit integer");
        }
    }

    double toDouble(byte[] source) {
        if (compact && significand <= MAX_EXACT_SIGNIFICAND && Math.abs(exponent) <= Decimals.MAX_WORD_DIGITS) {
            // Both operands are exact, so one operation rounds correctly.
            double power = (double) Decimals.getPowerOfTen(Math.abs(exponent));
            double value = (double) (negative ? -significand : significand);
            return exponent < 0 ? value / power : value * power;
        }
        return NumberInput.parseDouble(copyCharacters(source), 0, end - start, true);
    }

    void storeDecimal(byte[] source, ColumnDomain domain, Vector target, int row) throws InvalidRecordException {
        int shift = exponent + target.getType().scale();
        if (compact && Math.abs(shift) <= Decimals.MAX_WORD_DIGITS) {
            long power = Decimals.getPowerOfTen(Math.abs(shift));
            long value = negative ? -significand : significand;
            long unscaled = shift < 0 ? Decimals.divideHalfUp(value, power) : value * power;
            if (shift < 0 || Math.multiplyHigh(value, power) == unscaled >> 63) {
                target.setWide(row, unscaled >> 63, domain.checkRange(unscaled));
                return;
            }
        }
        ColumnDomain.storeDecimal(toBigDecimal(source), target, row);
    }

    private BigDecimal toBigDecimal(byte[] source) throws InvalidRecordException {
        try {
            return new BigDecimal(copyCharacters(source), 0, end - start);
        } catch (NumberFormatException _) {
            throw new InvalidRecordException("the exponent of " + getText(source) + " is out of range");
        }
    }

    private String getText(byte[] source) {
        return new String(source, start, end - start, StandardCharsets.US_ASCII);
    }

    private char[] copyCharacters(byte[] source) {
        for (int i = start; i < end; i++) {
            characters[i - start] = (char) source[i];
        }
        return characters;
    }

    private int readExponent(byte[] source, int limit) {
        int sign = end + 1 < limit ? source[end + 1] : 0;
        accumulator = 0;
        int digitCount = readDigits(source, sign == '-' || sign == '+' ? end + 2 : end + 1, limit);
        exponent += (int) (sign == '-' ? -accumulator : accumulator);
        compact &= digitCount <= MAX_COMPACT_EXPONENT_DIGITS;
        return digitCount;
    }

    /** Appends the digits at {@code first} to the accumulator, moves {@code end} past them and returns their count. */
    private int readDigits(byte[] source, int first, int limit) {
        int index = first;
        long value = accumulator;
        int count;
        do {
            long word = limit - index >= Long.BYTES
                    ? ByteReader.getLong(source, index)
                    : ByteReader.getPartialLong(source, index, limit - index);
            count = Digits.countLeadingDigits(word);
            if (count > 0) {
                value = value * Decimals.getPowerOfTen(count) + Digits.parseLeadingDigits(word, count);
            }
            index += count;
        } while (count == Long.BYTES);
        accumulator = value;
        end = index;
        return index - first;
    }
}
