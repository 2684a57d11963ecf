package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes Avro's binary encoding of the schema that {@link AvroSchemas} derives. */
final class AvroRowDecoder implements RowDecoder {

    private static final int MAX_DECIMAL_BYTES = 16;

    private final ColumnDomain[] domains;
    private int index;
    private int end;

    AvroRowDecoder(List<Column> columns) {
        domains = columns.stream()
                .map(column -> new ColumnDomain(column, AvroSchemas.getUnitNanos(column.type())))
                .toArray(ColumnDomain[]::new);
    }

    @Override
    public @Nullable String decodeRow(byte[] source, int offset, int length, Vector[] columns, int row) {
        index = offset;
        end = offset + length;
        for (int i = 0; i < domains.length; i++) {
            try {
                readField(source, domains[i], columns[i], row);
            } catch (InvalidRecordException e) {
                return e.describeFor(domains[i].column);
            }
        }
        return index == end ? null : (end - index) + " bytes follow the last column";
    }

    private void readField(byte[] source, ColumnDomain domain, Vector target, int row) throws InvalidRecordException {
        if (domain.nullable) {
            long branch = readSmallLong(source);
            if (branch == 0) {
                target.setMark(row, Vector.NULL);
                return;
            }
            if (branch != 1) {
                throw new InvalidRecordException("union branch " + branch + " is not 0 (null) or 1");
            }
            target.setMark(row, Vector.PRESENT);
        }
        long[] words = target.getWords();
        switch (domain.kind) {
            case BOOLEAN -> words[row] = readBoolean(source);
            case INT -> words[row] = domain.checkRange(readLong(source));
            case BIGINT, INTERVAL -> words[row] = readLong(source);
            case DOUBLE -> words[row] = readDouble(source);
            case TIMESTAMP -> words[row] = domain.convertEpoch(readLong(source));
            case VARCHAR -> words[row] = readString(source, target.getDictionary());
            case DECIMAL -> readDecimal(source, domain, target, row);
        }
    }

    private long readBoolean(byte[] source) throws InvalidRecordException {
        byte value = source[skipBytes(1)];
        if ((value & ~1) != 0) {
            throw InvalidRecordException.ofRange(value, SqlType.BOOLEAN);
        }
        return value;
    }

    private long readDouble(byte[] source) throws InvalidRecordException {
        return ColumnDomain.convertDouble(Double.longBitsToDouble(ByteReader.getLong(source, skipBytes(Double.BYTES))));
    }

    private int readString(byte[] source, StringDictionary dictionary) throws InvalidRecordException {
        int start = skipBytes(readSmallLong(source));
        Utf8.checkBytes(source, start, index);
        return dictionary.intern(source, start, index - start);
    }

    private void readDecimal(byte[] source, ColumnDomain domain, Vector target, int row) throws InvalidRecordException {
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
            long value = domain.checkRange(Long.reverseBytes(bytes) >> (Long.SIZE - Byte.SIZE * length));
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
