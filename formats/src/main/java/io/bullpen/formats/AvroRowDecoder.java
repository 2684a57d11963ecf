package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decodes Avro's binary encoding of the schema that {@link AvroSchemas} derives. */
final class AvroRowDecoder implements RowDecoder {

    private static final int MAX_DECIMAL_BYTES = 16;

    private final ColumnDomain[] domains;
    private final PendingStrings[] strings;
    private final AvroFieldSequence fields;

    /** The index of the column that is being read, which {@link #fields} sets. */
    int field;

    private int index;
    private int end;

    AvroRowDecoder(List<Column> columns) {
        domains = columns.stream()
                .map(column -> new ColumnDomain(column, AvroSchemas.getUnitNanos(column.type())))
                .toArray(ColumnDomain[]::new);
        strings = Stream.generate(PendingStrings::new).limit(columns.size()).toArray(PendingStrings[]::new);
        fields = AvroFieldSequence.of(columns);
    }

    @Override
    public @Nullable String stageRow(byte[] source, int offset, int length, Vector[] columns, int row) {
        index = offset;
        end = offset + length;
        try {
            fields.readFields(this, source, columns, row);
        } catch (InvalidRecordException e) {
            return e.describeFor(domains[field].column);
        }
        return index == end ? null : (end - index) + " bytes follow the last column";
    }

    @Override
    public void finishRows() {
        for (PendingStrings column : strings) {
            column.finishRows();
        }
    }

    /** Reads the union branch of a nullable field, and returns true if a value follows. */
    boolean readPresence(byte[] source, Vector target, int row) throws InvalidRecordException {
        long branch = readSmallLong(source);
        if ((branch & ~1) != 0) {
            throw new InvalidRecordException("union branch " + branch + " is not 0 (null) or 1");
        }
        target.setMark(row, branch == 0 ? Vector.NULL : Vector.PRESENT);
        return branch != 0;
    }

    void readBoolean(byte[] source, Vector target, int row) throws InvalidRecordException {
        byte value = source[skipBytes(1)];
        if ((value & ~1) != 0) {
            throw InvalidRecordException.ofRange(value, SqlType.BOOLEAN);
        }
        target.getWords()[row] = value;
    }

    void readInt(byte[] source, Vector target, int row) throws InvalidRecordException {
        target.getWords()[row] = domains[field].checkRange(readLong(source));
    }

    void readBigint(byte[] source, Vector target, int row) throws InvalidRecordException {
        target.getWords()[row] = readLong(source);
    }

    void readDouble(byte[] source, Vector target, int row) throws InvalidRecordException {
        long bits = ByteReader.getLong(source, skipBytes(Double.BYTES));
        target.getWords()[row] = ColumnDomain.convertDouble(Double.longBitsToDouble(bits));
    }

    void readTimestamp(byte[] source, Vector target, int row) throws InvalidRecordException {
        target.getWords()[row] = domains[field].convertEpoch(readLong(source));
    }

    void readString(byte[] source, Vector target, int row) throws InvalidRecordException {
        int start = skipBytes(readSmallLong(source));
        strings[field].storeString(source, start, index, target, row);
    }

    void readDecimal(byte[] source, Vector target, int row) throws InvalidRecordException {
        int start = skipBytes(readSmallLong(source));
        int length = index - start;
        if (length == 0) {
            throw new InvalidRecordException("a decimal has no bytes");
        }
        while (length > Long.BYTES && source[start] == source[start + 1] >> 7) {
            start++;
            length--;
        }
        if (length <= Long.BYTES) {
            long bytes = length == Long.BYTES
                    ? ByteReader.getLong(source, start)
                    : ByteReader.getPartialLong(source, start, length);
            long value = domains[field].checkRange(Long.reverseBytes(bytes) >> (Long.SIZE - Byte.SIZE * length));
            target.setWide(row, value >> 63, value);
        } else if (length <= MAX_DECIMAL_BYTES) {
            ColumnDomain.storeDecimal(
                    new BigDecimal(
                            new BigInteger(source, start, length),
                            target.getType().scale()),
                    target,
                    row);
        } else {
            throw InvalidRecordException.ofRange("a value of " + length + " bytes", target.getType());
        }
    }

    /** Reads a varint that usually has one byte, so that the next index follows from a predicted branch. */
    private long readSmallLong(byte[] source) throws InvalidRecordException {
        return index < end && source[index] >= 0 ? ByteReader.decodeZigzag(source[index++]) : readLong(source);
    }

    private long readLong(byte[] source) throws InvalidRecordException {
        if (source.length - index >= Long.BYTES) {
            long word = ByteReader.getLong(source, index);
            int length = ByteReader.getVarintLength(word);
            if (length <= Long.BYTES) {
                skipBytes(length);
                return ByteReader.decodeVarint(word, length);
            }
        }
        return readLongByBytes(source);
    }

    private long readLongByBytes(byte[] source) throws InvalidRecordException {
        long encoded = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = source[skipBytes(1)];
            encoded |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return ByteReader.decodeZigzag(encoded);
            }
        }
        throw new InvalidRecordException("a long is longer than " + ByteWriter.MAX_VARINT_BYTES + " bytes");
    }

    /** Returns the index of the first skipped byte. */
    private int skipBytes(long byteCount) throws InvalidRecordException {
        int start = index;
        if (byteCount < 0 || byteCount > end - start) {
            throw new InvalidRecordException("expected " + byteCount + " bytes, but " + (end - start) + " remain");
        }
        index = start + (int) byteCount;
        return start;
    }
}
