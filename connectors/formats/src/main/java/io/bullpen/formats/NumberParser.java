package io.bullpen.formats;

import com.fasterxml.jackson.core.io.NumberInput;
import io.bullpen.data.ByteReader;
import io.bullpen.data.Decimals;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/** Parses numbers in JSON's syntax. One with at most 19 digits is converted from its significand and exponent alone. */
public final class NumberParser {
    private static final int MAX_DIGITS = 1000;
    private static final int MAX_COMPACT_EXPONENT_DIGITS = 4;
    private static final long MAX_EXACT_SIGNIFICAND = 1L << Double.PRECISION;

    private final char[] characters = new char[MAX_DIGITS + "-.e+".length()];
    private int start;
    private int end;
    private boolean negative;

    /** True if the magnitude is {@code significand * 10^exponent}; otherwise only the text has the value. */
    private boolean compact;

    /** The digits before the point if the number has no exponent and at most 18 digits on each side, or else -1. */
    private long integerPart;

    /** The digits on both sides of the point, modulo 2^64. */
    private long significand;

    private int exponent;
    private long accumulator;

    /** Parses the number at {@code first}. Returns the index after it, or -1 if no valid number starts there. */
    public int parsePrefix(byte[] source, int first, int limit) {
        start = first;
        negative = first < limit && source[first] == '-';
        int integerStart = negative ? first + 1 : first;
        accumulator = 0;
        int digitCount = readDigits(source, integerStart, limit);
        if (digitCount == 0 || (source[integerStart] == '0' && digitCount > 1)) {
            return -1;
        }
        integerPart = digitCount <= Decimals.MAX_WORD_DIGITS ? accumulator : -1;
        exponent = 0;
        if (end < limit && source[end] == '.') {
            exponent = -readDigits(source, end + 1, limit);
            if (exponent == 0) {
                return -1;
            }
            digitCount -= exponent;
            integerPart = -exponent <= Decimals.MAX_WORD_DIGITS ? integerPart : -1;
        }
        significand = accumulator;
        compact = digitCount <= Decimals.MAX_WORD_DIGITS + 1 && significand >= 0;
        if (end < limit && (source[end] | 0x20) == 'e') {
            int exponentDigitCount = readExponent(source, limit);
            if (exponentDigitCount == 0) {
                return -1;
            }
            digitCount += exponentDigitCount;
            integerPart = -1;
        }
        return digitCount <= MAX_DIGITS ? end : -1;
    }

    /** Returns true if {@link #getUnscaled} and {@link #getScale} describe the number. */
    boolean isCompact() {
        return compact;
    }

    /** Returns true if {@link #getUnscaledHigh}, {@link #getUnscaled} and {@link #getScale} describe the number. */
    boolean fitsTwoWords() {
        return integerPart >= 0;
    }

    long getUnscaledHigh() {
        long power = Decimals.getPowerOfTen(getScale());
        long carry = Long.compareUnsigned(significand, integerPart * power) < 0 ? 1 : 0;
        long high = Math.multiplyHigh(integerPart, power) + carry;
        return !negative ? high : significand == 0 ? -high : ~high;
    }

    long getUnscaled() {
        return negative ? -significand : significand;
    }

    int getScale() {
        return -exponent;
    }

    /** Returns true if {@link #toDouble(long, int)} has exact operands, so that its one operation rounds correctly. */
    static boolean isExactDouble(long unscaled, int scale) {
        return unscaled >= -MAX_EXACT_SIGNIFICAND
                && unscaled <= MAX_EXACT_SIGNIFICAND
                && Math.abs((long) scale) <= Decimals.MAX_WORD_DIGITS;
    }

    static double toDouble(long unscaled, int scale) {
        double power = (double) Decimals.getPowerOfTen(Math.abs(scale));
        return scale > 0 ? (double) unscaled / power : (double) unscaled * power;
    }

    /** Returns the value, which must be an integer that fits a word. {@code source} is the array that was parsed. */
    long toLong(byte[] source) throws InvalidRecordException {
        if (compact && exponent == 0) {
            return getUnscaled();
        }
        try {
            return toBigDecimal(source).longValueExact();
        } catch (ArithmeticException _) {
            throw new InvalidRecordException(getText(source) + " is not a 64-bit integer");
        }
    }

    double toDouble(byte[] source) {
        if (compact && isExactDouble(significand, exponent)) {
            return toDouble(getUnscaled(), getScale());
        }
        double quotient = compact && significand > 0 && exponent <= 0 && exponent >= -DecimalDoubles.MAX_SCALE
                ? DecimalDoubles.tryDivide(significand, -exponent)
                : Double.NaN;
        return Double.isNaN(quotient)
                ? NumberInput.parseDouble(copyCharacters(source), 0, end - start, true)
                : negative ? -quotient : quotient;
    }

    BigDecimal toBigDecimal(byte[] source) throws InvalidRecordException {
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
            value = Digits.appendDigits(value, word, count);
            index += count;
        } while (count == Long.BYTES);
        accumulator = value;
        end = index;
        return index - first;
    }
}
