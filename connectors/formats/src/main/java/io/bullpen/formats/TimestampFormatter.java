package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import java.time.LocalDate;

/** Writes ISO-8601 dates, times of day, or timestamps in UTC. Successive values are close, so it keeps the text of the last day and second. */
public final class TimestampFormatter {
    private static final int NANOS_PER_SECOND = 1_000_000_000;
    private static final int SECONDS_PER_DAY = 86_400;
    private static final int DATE_LENGTH = "yyyy-MM-dd".length();
    private static final int SECOND_LENGTH = "yyyy-MM-ddTHH:mm:ss".length();

    private final SqlType type;
    private final int precision;

    private final byte[] text = new byte[4 * Long.BYTES];
    private long cachedSecond = Long.MIN_VALUE;
    private long cachedDay = Long.MIN_VALUE;

    public TimestampFormatter(SqlType type) {
        this.type = type;
        precision = type.getFractionDigits();
    }

    /** Returns the index after the timestamp, and may change the 8 bytes from there. */
    public int putTimestamp(byte[] target, int index, long epochNanos) {
        long second = Math.floorDiv(epochNanos, NANOS_PER_SECOND);
        if (second != cachedSecond) {
            formatSecond(second);
        }
        if (type.isDate()) {
            System.arraycopy(text, 0, target, index, DATE_LENGTH);
            return index + DATE_LENGTH;
        }
        if (type.isTime()) {
            ByteWriter.putLong(target, index, ByteReader.getLong(text, DATE_LENGTH + 1));
            return putFraction(target, index + Long.BYTES, (int) (epochNanos - second * NANOS_PER_SECOND));
        }
        ByteWriter.putLong(target, index, ByteReader.getLong(text, 0));
        ByteWriter.putLong(target, index + Long.BYTES, ByteReader.getLong(text, Long.BYTES));
        ByteWriter.putInt(target, index + 2 * Long.BYTES, ByteReader.getInt(text, 2 * Long.BYTES));
        int end = putFraction(target, index + SECOND_LENGTH, (int) (epochNanos - second * NANOS_PER_SECOND));
        target[end] = 'Z';
        return end + 1;
    }

    private int putFraction(byte[] target, int index, int nanoOfSecond) {
        if (precision == 0) {
            return index;
        }
        // Writing all nine digits saves a division by the resolution.
        target[putField(target, index, '.', nanoOfSecond / 10, Long.BYTES)] = (byte) ('0' + nanoOfSecond % 10);
        return index + 1 + precision;
    }

    private void formatSecond(long second) {
        cachedSecond = second;
        long day = Math.floorDiv(second, SECONDS_PER_DAY);
        if (day != cachedDay) {
            cachedDay = day;
            LocalDate date = LocalDate.ofEpochDay(day);
            int index = Digits.putPadded(text, 0, date.getYear(), 4);
            index = putField(text, index, '-', date.getMonthValue(), 2);
            putField(text, index, '-', date.getDayOfMonth(), 2);
        }
        int secondOfDay = Math.floorMod(second, SECONDS_PER_DAY);
        int index = putField(text, DATE_LENGTH, 'T', secondOfDay / 3600, 2);
        index = putField(text, index, ':', secondOfDay / 60 % 60, 2);
        putField(text, index, ':', secondOfDay % 60, 2);
    }

    private static int putField(byte[] target, int index, char separator, int value, int width) {
        target[index] = (byte) separator;
        return Digits.putPadded(target, index + 1, value, width);
    }
}
