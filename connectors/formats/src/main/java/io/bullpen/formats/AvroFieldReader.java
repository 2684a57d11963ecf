package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * Converts Avro values to the type of one column. Each {@code read} method takes the field at {@code index} of a record
 * that ends at {@code end}, stores it in {@code row}, and returns the index after it.
 */
final class AvroFieldReader extends FieldReader {
    private static final int MAX_DECIMAL_BYTES = 16;
    private static final int VALUE_BRANCH = 2;

    AvroFieldReader(Column column) {
        super(new ColumnDomain(column, AvroSchemas.getUnitNanos(column.type())));
    }

    /** Returns {@code cause} with the name of the column. */
    InvalidRecordException describeProblem(InvalidRecordException cause) {
        return new InvalidRecordException(cause.describeFor(domain.column));
    }

    /** Reads the union branch of a nullable field. The result is complemented if no value follows. */
    int readPresence(byte[] source, int index, int end, int row) throws InvalidRecordException {
        if (index < end && source[index] == VALUE_BRANCH) {
            return index + 1;
        }
        int next = skipLong(source, index, end);
        long branch = decodeLong(source, index, next);
        if (branch == 1) {
            return next;
        }
        if (branch != 0) {
            throw new InvalidRecordException("union branch " + branch + " is not 0 (null) or 1");
        }
        target.setMark(row, Vector.NULL);
        return ~next;
    }

    int readBoolean(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = skipBytes(index, end, 1);
        if ((source[index] & ~1) != 0) {
            throw InvalidRecordException.ofRange(source[index], SqlType.BOOLEAN);
        }
        words[row] = source[index];
        return next;
    }

    int readInt(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = readBigint(source, index, end, row);
        domain.checkRange(words[row]);
        return next;
    }

    int readBigint(byte[] source, int index, int end, int row) throws InvalidRecordException {
        if (index <= source.length - Long.BYTES) {
            long word = ByteReader.getLong(source, index);
            int length = ByteReader.getVarintLength(word);
            if (length <= Long.BYTES) {
                words[row] = ByteReader.decodeVarint(word, length);
                return skipBytes(index, end, length);
            }
        }
        int next = skipLong(source, index, end);
        words[row] = decodeLong(source, index, next);
        return next;
    }

    int readDouble(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = skipBytes(index, end, Double.BYTES);
        words[row] = ColumnDomain.convertDouble(Double.longBitsToDouble(ByteReader.getLong(source, index)));
        return next;
    }

    int readTimestamp(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int next = readBigint(source, index, end, row);
        words[row] = domain.convertEpoch(words[row]);
        return next;
    }

    int readString(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int start = skipLong(source, index, end);
        int next = skipBytes(start, end, decodeLong(source, index, start));
        storeString(source, start, next, row);
        return next;
    }

    int readDecimal(byte[] source, int index, int end, int row) throws InvalidRecordException {
        int start = skipLong(source, index, end);
        int next = skipBytes(start, end, decodeLong(source, index, start));
        int length = next - start;
        if (length > 0 && length <= Long.BYTES && start <= source.length - Long.BYTES) {
            long value = Long.reverseBytes(ByteReader.getLong(source, start)) >> (Long.SIZE - Byte.SIZE * length);
            target.setWide(row, value >> 63, domain.checkRange(value));
        } else {
            storeAnyDecimal(source, start, next, row);
        }
        return next;
    }

    private void storeAnyDecimal(byte[] source, int start, int end, int row) throws InvalidRecordException {
        if (start == end) {
            throw new InvalidRecordException("a decimal has no bytes");
        }
        int first = start;
        while (end - first > MAX_DECIMAL_BYTES && source[first] == source[first + 1] >> 7) {
            first++;
        }
        if (end - first > MAX_DECIMAL_BYTES) {
            throw InvalidRecordException.ofRange("a value of " + (end - first) + " bytes", target.getType());
        }
        BigInteger unscaled = new BigInteger(source, first, end - first);
        ColumnDomain.storeDecimal(new BigDecimal(unscaled, target.getType().scale()), target, row);
    }

    /** Returns the end of a varint that usually has one byte, so that the result follows from a predicted branch. */
    private static int skipLong(byte[] source, int index, int end) throws InvalidRecordException {
        int next = skipBytes(index, end, 1);
        while (source[next - 1] < 0) {
            if (next - index == ByteWriter.MAX_VARINT_BYTES) {
                throw new InvalidRecordException("a long is longer than " + ByteWriter.MAX_VARINT_BYTES + " bytes");
            }
            next = skipBytes(next, end, 1);
        }
        return next;
    }

    private static long decodeLong(byte[] source, int first, int next) {
        long encoded = source[next - 1];
        for (int index = next - 2; index >= first; index--) {
            encoded = (encoded << 7) | (source[index] & 0x7F);
        }
        return ByteReader.decodeZigzag(encoded);
    }

    private static int skipBytes(int index, int end, long byteCount) throws InvalidRecordException {
        if (byteCount < 0 || byteCount > end - index) {
            throw new InvalidRecordException("expected " + byteCount + " bytes, but " + (end - index) + " remain");
        }
        return index + (int) byteCount;
    }
}
