package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.expression.TextHash;
import io.bullpen.reference.expression.TimeValues;
import java.time.Duration;
import java.util.Arrays;

/**
 * Finds the event time and a hash of each column of an Avro record, without allocating. It accepts only records that
 * {@link AvroRows} certainly accepts, and leaves unusual values, such as non-ASCII text, to that class.
 */
public final class AvroScanner {
    /** The years 1971 to 2255. */
    private static final long MIN_TIME_NANOS = Duration.ofDays(365).toNanos();

    private static final long MAX_TIME_NANOS = 9_000_000_000_000_000_000L;

    private final Column[] columns;
    private final int timeColumnIndex;

    /** For a TIMESTAMP or a DECIMAL, the exclusive limit of the encoded integer's magnitude. */
    private final long[] limits;

    private final long[] unitNanos;
    private final long[] columnHashes;
    private byte[] bytes = {};
    private int position;
    private int end;
    private boolean valid;

    public AvroScanner(StreamTable table) {
        columns = table.columns().toArray(Column[]::new);
        timeColumnIndex = table.timeColumnIndex();
        columnHashes = new long[columns.length];
        unitNanos = Arrays.stream(columns)
                .mapToLong(column -> AvroRows.getUnitNanos(column.type(), table))
                .toArray();
        limits = Arrays.stream(columns)
                .map(Column::type)
                .mapToLong(type -> type.kind() == TypeKind.TIMESTAMP
                        ? MAX_TIME_NANOS / AvroRows.getUnitNanos(type, table)
                        : Math.powExact(10L, Math.clamp(type.precision(), 0, 18)))
                .toArray();
    }

    /** Returns true if the records of {@code table} consist of its columns, in order. */
    public static boolean canScan(StreamTable table) {
        return table.format() == DataFormat.AVRO
                && !table.options().containsKey(FormatOptions.AVRO_SCHEMA)
                && table.columns().stream().noneMatch(column -> column.type().isTime())
                && table.listFieldColumns().equals(table.columns());
    }

    /** Returns true if {@code length} bytes at {@code offset} are certainly a valid row with an event time. */
    public boolean scanRecord(byte[] array, int offset, int length) {
        bytes = array;
        position = offset;
        end = offset + length;
        valid = true;
        for (int index = 0; index < columns.length && valid; index++) {
            boolean present = !columns[index].nullable() || checkRange(readVarint(), 0, 2) == 1;
            valid &= present || index != timeColumnIndex;
            columnHashes[index] =
                    present ? checkRange(hashValue(index), Long.MIN_VALUE + 1, Long.MAX_VALUE) : Long.MIN_VALUE;
        }
        return valid && position == end;
    }

    public long getTimeNanos() {
        SqlType type = columns[timeColumnIndex].type();
        long nanos = columnHashes[timeColumnIndex] * unitNanos[timeColumnIndex];
        return type.precision() > 0 && type.precision() % 3 == 0
                ? nanos
                : (Long) TimeValues.truncateToPrecision(nanos, type.precision());
    }

    /** Returns an array that the next record overwrites. */
    public long[] getColumnHashes() {
        return columnHashes;
    }

    private long hashValue(int index) {
        return switch (columns[index].type().kind()) {
            case BOOLEAN -> checkRange(readByte(), 0, 2);
            case INT -> checkRange(readVarint(), Integer.MIN_VALUE, Integer.MAX_VALUE);
            case BIGINT, INTERVAL -> readVarint();
            case TIMESTAMP -> checkRange(readVarint(), MIN_TIME_NANOS / unitNanos[index], limits[index]);
            case DECIMAL ->
                checkRange(
                        readBigEndian(checkRange(readVarint(), 1, Long.BYTES + 1)), 1 - limits[index], limits[index]);
            case DOUBLE -> {
                long bits = Long.reverseBytes(readBigEndian(Long.BYTES));
                valid &= Double.isFinite(Double.longBitsToDouble(bits));
                yield bits;
            }
            case VARCHAR -> hashAscii(checkRange(readVarint(), 0, end - position + 1L));
        };
    }

    private long hashAscii(long length) {
        long hash = TextHash.EMPTY;
        for (long index = 0; index < length; index++) {
            hash = TextHash.appendWord(hash, checkRange(readByte(), 0, 128));
        }
        return hash;
    }

    private long readBigEndian(long length) {
        long value = readByte();
        for (long index = 1; index < length; index++) {
            value = (value << Byte.SIZE) | (readByte() & 0xFF);
        }
        return value;
    }

    private long readVarint() {
        long encoded = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            long next = readByte();
            encoded |= (next & 0x7F) << shift;
            if (next >= 0) {
                return (encoded >>> 1) ^ -(encoded & 1);
            }
        }
        valid = false;
        return 0;
    }

    private long readByte() {
        valid &= position < end;
        return valid ? bytes[position++] : 0;
    }

    /** Returns {@code value} if it is in [{@code min}, {@code limit}), and otherwise refuses the record. */
    private long checkRange(long value, long min, long limit) {
        valid &= value >= min && value < limit;
        return valid ? value : 0;
    }
}
