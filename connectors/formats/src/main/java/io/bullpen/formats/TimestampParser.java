package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.Decimals;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;

/** Parses {@code yyyy-MM-dd[(T| )HH:mm[:ss[.fffffffff]][[ ](Z|UTC|(+|-)HH[[:]mm])]]}, and keeps the last minute's value. */
final class TimestampParser {
    private static final int DATE_LENGTH = "yyyy-MM-dd".length();
    private static final int MINUTE_LENGTH = "yyyy-MM-ddTHH:mm".length();
    private static final int MAX_FRACTION_DIGITS = 9;
    private static final int MAX_OFFSET_SECONDS = ZoneOffset.MAX.getTotalSeconds();

    private static final int SECONDS_PER_DAY = 86_400;

    private final byte[] cachedMinute = "1970-01-01T00:00".getBytes(StandardCharsets.US_ASCII);
    private final boolean legacy;
    private long cachedEpochSecond;
    private int start;
    private int index;
    private int end;

    /** A {@code legacy} parser accepts only the zones {@code Z} and {@code (+|-)HH:mm}, without a space. */
    TimestampParser(boolean legacy) {
        this.legacy = legacy;
    }

    /** Returns true if the text has both hyphens of a date, which no number has. */
    static boolean startsWithDate(byte[] text, int start, int end) {
        return end - start >= DATE_LENGTH && text[start + 4] == '-' && text[start + 7] == '-';
    }

    long parseTimestamp(byte[] text, int textStart, int textEnd, EpochUnit unit) throws InvalidRecordException {
        start = textStart;
        end = textEnd;
        if (unit.isTime()) {
            return parseTime(text, unit);
        }
        if (end - start < MINUTE_LENGTH) {
            long epochDay = readDate(text);
            checkSyntax(index == end, text);
            return unit.convertInstant(epochDay * SECONDS_PER_DAY, 0);
        }
        if (ByteReader.getLong(text, start) != ByteReader.getLong(cachedMinute, 0)
                || ByteReader.getLong(text, start + Long.BYTES) != ByteReader.getLong(cachedMinute, Long.BYTES)) {
            cacheMinute(text);
        }
        index = start + MINUTE_LENGTH;
        long second = cachedEpochSecond;
        int nanoOfSecond = 0;
        if (trySkip(text, ':')) {
            second += readTwoDigits(text, 59);
            nanoOfSecond = trySkip(text, '.') ? readFraction(text) : 0;
        }
        if (index < end && !trySkip(text, 'Z')) {
            second -= readOffset(text);
        }
        checkSyntax(index == end, text);
        return unit.convertInstant(second, nanoOfSecond);
    }

    /** Parses {@code HH:mm[:ss[.fffffffff]]}. */
    private long parseTime(byte[] text, EpochUnit unit) throws InvalidRecordException {
        index = start;
        try {
            long second = readHoursAndMinutes(text);
            int nanoOfSecond = 0;
            if (trySkip(text, ':')) {
                second += readTwoDigits(text, 59);
                nanoOfSecond = trySkip(text, '.') ? readFraction(text) : 0;
            }
            checkSyntax(index == end, text);
            return unit.convertInstant(second, nanoOfSecond);
        } catch (InvalidRecordException _) {
            throw new InvalidRecordException(
                    Utf8.quoteExcerpt(text, start, end) + " is not a time such as \"09:30:00.25\"");
        }
    }

    /** Returns true if all times in the last minute are valid. */
    boolean hasOrdinaryMinute() {
        return EpochUnit.isOrdinarySecond(cachedEpochSecond);
    }

    /** Returns eight bytes of the text of the last minute. */
    long getMinuteWord(int offset) {
        return ByteReader.getLong(cachedMinute, offset);
    }

    long getMinuteNanos() {
        return cachedEpochSecond * EpochUnit.NANOS_PER_SECOND;
    }

    private void cacheMinute(byte[] text) throws InvalidRecordException {
        long epochDay = readDate(text);
        checkSyntax(trySkip(text, 'T') || trySkip(text, ' '), text);
        cachedEpochSecond = epochDay * SECONDS_PER_DAY + readHoursAndMinutes(text);
        System.arraycopy(text, start, cachedMinute, 0, MINUTE_LENGTH);
    }

    private long readDate(byte[] text) throws InvalidRecordException {
        index = start;
        int year = readTwoDigits(text, 99) * 100 + readTwoDigits(text, 99);
        try {
            return LocalDate.of(year, readField(text, '-', 12), readField(text, '-', 31))
                    .toEpochDay();
        } catch (DateTimeException _) {
            throw createSyntaxError(text);
        }
    }

    private int readOffset(byte[] text) throws InvalidRecordException {
        checkSyntax(!legacy || (end - index == "+HH:mm".length() && text[index + "+HH".length()] == ':'), text);
        trySkip(text, ' ');
        if (trySkip(text, 'Z')) {
            return 0;
        }
        if (trySkip(text, 'U')) {
            checkSyntax(trySkip(text, 'T') && trySkip(text, 'C'), text);
            return 0;
        }
        boolean negative = trySkip(text, '-');
        checkSyntax(negative || trySkip(text, '+'), text);
        int seconds = readTwoDigits(text, 23) * 3600;
        if (index < end) {
            trySkip(text, ':');
            seconds += readTwoDigits(text, 59) * 60;
        }
        checkSyntax(seconds <= MAX_OFFSET_SECONDS, text);
        return negative ? -seconds : seconds;
    }

    private int readHoursAndMinutes(byte[] text) throws InvalidRecordException {
        return readTwoDigits(text, 23) * 3600 + readField(text, ':', 59) * 60;
    }

    private int readFraction(byte[] text) throws InvalidRecordException {
        long word = ByteReader.getPartialLong(text, index, Math.min(end - index, Long.BYTES - 1));
        int digitCount = Digits.countLeadingDigits(word);
        checkSyntax(digitCount > 0, text);
        long value = Digits.parseLeadingDigits(word, digitCount);
        for (index += digitCount;
                digitCount < MAX_FRACTION_DIGITS && index < end && Digits.isDigit(text[index]);
                digitCount++) {
            value = value * 10 + text[index++] - '0';
        }
        return (int) (value * Decimals.getPowerOfTen(MAX_FRACTION_DIGITS - digitCount));
    }

    private int readField(byte[] text, char separator, int maximum) throws InvalidRecordException {
        checkSyntax(trySkip(text, separator), text);
        return readTwoDigits(text, maximum);
    }

    private int readTwoDigits(byte[] text, int maximum) throws InvalidRecordException {
        checkSyntax(end - index >= 2 && Digits.isDigit(text[index]) && Digits.isDigit(text[index + 1]), text);
        int value = (text[index] - '0') * 10 + text[index + 1] - '0';
        checkSyntax(value <= maximum, text);
        index += 2;
        return value;
    }

    private boolean trySkip(byte[] text, char expected) {
        if (index < end && text[index] == expected) {
            index++;
            return true;
        }
        return false;
    }

    private void checkSyntax(boolean valid, byte[] text) throws InvalidRecordException {
        if (!valid) {
            throw createSyntaxError(text);
        }
    }

    private InvalidRecordException createSyntaxError(byte[] text) {

        return new InvalidRecordException(
                Utf8.quoteExcerpt(text, start, end) + " is not a timestamp such as \"2027-01-08T14:30:00.25Z\"");
    }
}
