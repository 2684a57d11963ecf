package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Decimals;
import io.bullpen.formats.RecordScan.Kernel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The {@link Kernel}s of JSON. Its numbers and strings are assumed to be followed by a constant, which has to match. */
public final class TextKernels {
    private static final int MAX_CONSTANT_BYTES = 2 * Long.BYTES;
    private static final int MINUTE_END = "\"yyyy-MM-ddTHH:mm".length();
    private static final int FRACTION_START = "\"yyyy-MM-ddTHH:mm:ss.".length();
    private static final int NANOSECOND_DIGITS = 9;
    private static final int ZONE_AND_QUOTE = 'Z' | ('"' << Byte.SIZE);

    private static final long TRUE_WORD = toWord("true");
    private static final long FALSE_WORD = toWord("false");

    private TextKernels() {}

    /** Returns a step that skips {@code constant}, and fails the records that have other bytes. It also suits binary formats. */
    public static RecordScan.Step createConstantStep(byte[] constant) {
        if (constant.length > MAX_CONSTANT_BYTES) {
            int middle = Math.ceilDiv(constant.length, 2 * MAX_CONSTANT_BYTES) * MAX_CONSTANT_BYTES;
            RecordScan.Step start = createConstantStep(Arrays.copyOf(constant, middle));
            RecordScan.Step rest = createConstantStep(Arrays.copyOfRange(constant, middle, constant.length));
            return scan -> {
                start.scanFields(scan);
                rest.scanFields(scan);
            };
        }
        byte[] padded = Arrays.copyOf(constant, MAX_CONSTANT_BYTES);
        RecordScan.FieldParser parser = (source, index, end, _) -> {
            int next = InvalidRecordException.checkLength(index, end, constant.length);
            if (!Arrays.equals(source, index, next, constant, 0, constant.length)) {
                throw InvalidRecordException.ofOtherLayout();
            }
            return next;
        };
        Kernel kernel = (scan, first) -> skipConstants(scan, first, padded, constant.length);
        return scan -> scan.scanField(kernel, parser);
    }

    /** Returns the kernel for the values of the column of {@code reader}, which start with {@code firstByte} in a sample. */
    public static Kernel createValueKernel(FieldReader reader, byte firstByte) {
        return switch (reader.domain.kind) {
            case VARCHAR -> (scan, first) -> readStrings(scan, first, reader.getStrings());
            case TIMESTAMP ->
                firstByte == '"' && !reader.getColumn().type().isTime()
                        ? (scan, first) -> readTimestamps(scan, first, reader)
                        : Kernel.NONE;
            case INT, BIGINT, DECIMAL ->
                firstByte == '"' || reader.domain.safeIntegerDigits <= 0
                        ? Kernel.NONE
                        : (scan, first) -> readNumbers(scan, first, reader);
            case DOUBLE -> firstByte == '"' ? Kernel.NONE : (scan, first) -> readDoubles(scan, first, reader.words);
            case BOOLEAN -> (scan, first) -> readBooleans(scan, first, reader.words);
            case INTERVAL -> Kernel.NONE;
        };
    }

    /** Returns a mask whose lowest set bit is in the first quote, backslash, control character or non-ASCII byte of {@code word}. */
    public static long findSpecialBytes(long word) {
        return Utf8.findEqual(word, '"')
                | Utf8.findEqual(word, '\\')
                | Utf8.findBelow(word, ' ')
                | (word & Utf8.HIGH_BITS);
    }

    private static int skipConstants(RecordScan scan, int first, byte[] constant, int length) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        long firstWord = ByteReader.getLong(constant, 0);
        long secondWord = ByteReader.getLong(constant, Long.BYTES);
        long firstMask = createMask(length);
        long secondMask = createMask(length - Long.BYTES);
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            long difference = ((ByteReader.getLong(source, position) ^ firstWord) & firstMask)
                    | ((ByteReader.getLong(source, position + Long.BYTES) ^ secondWord) & secondMask);
            positions[record] = difference == 0 ? position + length : RecordScan.FAILED;
        }
        return scan.count;
    }

    private static long toWord(String text) {
        return ByteReader.getPartialLong(text.getBytes(StandardCharsets.US_ASCII), 0, text.length());
    }

    private static long createMask(int byteCount) {
        return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1;
    }

    private static int readStrings(RecordScan scan, int first, PendingStrings strings) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        long[] heads = strings.getHeads();
        long[] keys = strings.getKeys();
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition || source[position] != '"') {
                return record;
            }
            int length = Long.numberOfTrailingZeros(findSpecialBytes(ByteReader.getLong(source, position + 1))) >>> 3;
            if (length == Long.BYTES) {
                length += Long.numberOfTrailingZeros(
                                findSpecialBytes(ByteReader.getLong(source, position + 1 + Long.BYTES)))
                        >>> 3;
            }
            if (length > ShortStringCache.MAX_LENGTH || source[position + 1 + length] != '"') {
                return record;
            }
            heads[record] = ShortStringCache.readHead(source, position + 1, length);
            keys[record] = ShortStringCache.readKey(source, position + 1, length);
            positions[record] = position + length + 2;
        }
        return scan.count;
    }

    /** Takes the numbers of up to 15 digits before the point and 7 after it that need no rounding and no range check. */
    private static int readNumbers(RecordScan scan, int first, FieldReader reader) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        long[] words = reader.words;
        int maxIntegerDigits = Math.min(reader.domain.safeIntegerDigits, 2 * Long.BYTES - 1);
        int scale = reader.domain.scale;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            int sign = findSign(source[position]);
            int next = position - sign;
            long word = ByteReader.getLong(source, next);
            int digitCount = Digits.countLeadingDigits(word);
            if (digitCount == 0 || ((byte) word == '0' && digitCount > 1)) {
                return record;
            }
            long value = Digits.parseLeadingDigits(word, digitCount);
            if (digitCount == Long.BYTES && Digits.isDigit(source[next + Long.BYTES])) {
                word = ByteReader.getLong(source, next + Long.BYTES);
                digitCount += Digits.countLeadingDigits(word);
                value = Digits.appendDigits(value, word, digitCount - Long.BYTES);
            }
            next += digitCount;
            int fractionCount = 0;
            if (source[next] == '.') {
                word = ByteReader.getLong(source, next + 1);
                fractionCount = Digits.countLeadingDigits(word);
                if ((fractionCount & (Long.BYTES - 1)) == 0) {
                    return record;
                }
                value = Digits.appendDigits(value, word, fractionCount);
                next += 1 + fractionCount;
            }
            if (digitCount > maxIntegerDigits || fractionCount > scale || (source[next] | 0x20) == 'e') {
                return record;
            }
            words[scan.firstRow + record] = ((value * Decimals.getPowerOfTen(scale - fractionCount)) ^ sign) - sign;
            positions[record] = next;
        }
        return scan.count;
    }

    /** Takes the numbers without an exponent that have up to 7 digits before the point, and 18 significant ones. */
    private static int readDoubles(RecordScan scan, int first, long[] words) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            int sign = findSign(source[position]);
            long word = ByteReader.getLong(source, position - sign);
            int digitCount = Digits.countLeadingDigits(word);
            int next = position - sign + digitCount;
            if ((digitCount & (Long.BYTES - 1)) == 0 || ((byte) word == '0' && digitCount > 1) || source[next] != '.') {
                return record;
            }
            long significand = Digits.parseLeadingDigits(word, digitCount);
            int maxScale = Decimals.MAX_WORD_DIGITS - (significand == 0 ? 0 : digitCount);
            int scale = 0;
            do {
                word = ByteReader.getLong(source, next + 1 + scale);
                digitCount = Digits.countLeadingDigits(word);
                significand = Digits.appendDigits(significand, word, digitCount);
                scale += digitCount;
            } while (digitCount == Long.BYTES && scale <= maxScale);
            next += 1 + scale;
            if (scale == 0 || scale > maxScale || (source[next] | 0x20) == 'e') {
                return record;
            }
            double magnitude = significand == 0 ? 0 : DecimalDoubles.tryDivide(significand, scale);
            if (Double.isNaN(magnitude)) {
                return record;
            }
            // Negative zero becomes zero.
            words[scan.firstRow + record] =
                    Double.doubleToRawLongBits(magnitude) | (sign & -significand & Long.MIN_VALUE);
            positions[record] = next;
        }
        return scan.count;
    }

    private static int readBooleans(RecordScan scan, int first, long[] words) {
        int[] positions = scan.positions;
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            long word = ByteReader.getLong(scan.source, position);
            // Of the two first letters, only the "t" has this bit.
            int value = (int) (word >>> 4) & 1;
            int length = "false".length() - value;
            if ((word & createMask(length)) != (FALSE_WORD ^ ((FALSE_WORD ^ TRUE_WORD) & -value))) {
                return record;
            }
            words[scan.firstRow + record] = value;
            positions[record] = position + length;
        }
        return scan.count;
    }

    /** Returns -1 for a minus sign, and 0 for any other byte. */
    private static int findSign(byte character) {
        return (((character & 0xFF) ^ '-') - 1) >> 31;
    }

    /** Takes {@code "yyyy-MM-ddTHH:mm:ss.fZ"} in the minute that was parsed last, with no more digits than the column has. */
    private static int readTimestamps(RecordScan scan, int first, FieldReader reader) {
        byte[] source = scan.source;
        int[] positions = scan.positions;
        TimestampParser parser = reader.getTimestampParser();
        if (!parser.hasOrdinaryMinute()) {
            return first;
        }
        long firstWord = parser.getMinuteWord(0);
        long secondWord = parser.getMinuteWord(Long.BYTES);
        long minuteNanos = parser.getMinuteNanos();
        int precision = reader.getColumn().type().precision();
        for (int record = first, count = scan.count; record < count; record++) {
            int position = positions[record];
            if (position < 0) {
                continue;
            }
            if (position > scan.lastPosition) {
                return record;
            }
            int field =
                    ByteReader.getInt(source, position + MINUTE_END) ^ (':' | ('0' << 8) | ('0' << 16) | ('.' << 24));
            int tens = (field >>> 8) & 0xFF;
            int ones = (field >>> 16) & 0xFF;
            long fraction = ByteReader.getLong(source, position + FRACTION_START);
            int digitCount = Digits.countLeadingDigits(fraction);
            long nanos = Digits.parseLeadingDigits(fraction, digitCount)
                    * Decimals.getPowerOfTen(NANOSECOND_DIGITS - digitCount);
            if (digitCount == Long.BYTES && Digits.isDigit(source[position + FRACTION_START + Long.BYTES])) {
                nanos += source[position + FRACTION_START + digitCount++] - '0';
            }
            int zone = position + FRACTION_START + digitCount;
            long difference = (ByteReader.getLong(source, position + 1) ^ firstWord)
                    | (ByteReader.getLong(source, position + 1 + Long.BYTES) ^ secondWord)
                    | (source[position] ^ '"')
                    | (field & 0xFF0000FF)
                    | ((ByteReader.getInt(source, zone) & 0xFFFF) ^ ZONE_AND_QUOTE);
            if (difference != 0 || ((5 - tens) | (9 - ones) | (digitCount - 1) | (precision - digitCount)) < 0) {
                return record;
            }
            reader.words[scan.firstRow + record] =
                    minuteNanos + (tens * 10L + ones) * EpochUnit.NANOS_PER_SECOND + nanos;
            positions[record] = zone + 2;
        }
        return scan.count;
    }
}
