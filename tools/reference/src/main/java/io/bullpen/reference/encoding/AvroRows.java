package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** Rows in Avro's binary encoding. A nullable column is the union {@code ["null", T]}. */
final class AvroRows {
    private AvroRows() {}

    static @Nullable Object[] decodeRow(byte[] bytes, List<Column> columns) throws IOException {
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
        @Nullable Object[] row = new Object[columns.size()];
        for (int index = 0; index < row.length; index++) {
            Column column = columns.get(index);
            if (!column.nullable() || convertBit(decoder.readLong(), column)) {
                row[index] = readValue(decoder, column, bytes.length);
            }
        }
        if (!decoder.isEnd()) {
            throw new IOException("the record has bytes after its last column");
        }
        return row;
    }

    static byte[] encodeRow(@Nullable Object[] row, List<Column> columns) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Encoder encoder = EncoderFactory.get().directBinaryEncoder(bytes, null);
        try {
            for (int index = 0; index < row.length; index++) {
                Object value = row[index];
                if (columns.get(index).nullable()) {
                    encoder.writeIndex(value == null ? 0 : 1);
                } else if (value == null) {
                    throw new IllegalStateException("NULL in NOT NULL result column "
                            + columns.get(index).name());
                }
                if (value != null) {
                    writeValue(encoder, value, columns.get(index).type());
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return bytes.toByteArray();
    }

    private static Object readValue(BinaryDecoder decoder, Column column, int recordLength) throws IOException {
        SqlType type = column.type();
        return switch (type.kind()) {
            case BOOLEAN -> convertBit(readFixed(decoder, 1)[0], column);
            case INT -> ColumnValues.convertNumber(BigDecimal.valueOf(decoder.readLong()), column);
            case BIGINT, INTERVAL -> decoder.readLong();
            case DOUBLE -> ColumnValues.convertDouble(decoder.readDouble(), column);
            case DECIMAL -> {
                byte[] unscaled = readBytes(decoder, column, recordLength);
                ColumnValues.checkValue(unscaled.length > 0, column);
                yield ColumnValues.convertNumber(createDecimal(new BigInteger(unscaled), type.scale()), column);
            }
            case VARCHAR -> ColumnValues.decodeUtf8(readBytes(decoder, column, recordLength));
            case TIMESTAMP ->
                ColumnValues.convertTimestamp(
                        ColumnValues.convertEpoch(decoder.readLong(), getUnitNanos(type)), column);
        };
    }

    private static void writeValue(Encoder encoder, Object value, SqlType type) throws IOException {
        switch (type.kind()) {
            case BOOLEAN -> encoder.writeBoolean((Boolean) value);
            case INT, BIGINT, INTERVAL -> encoder.writeLong((Long) value);
            case DOUBLE -> encoder.writeDouble((Double) value);
            case DECIMAL ->
                encoder.writeBytes(((BigDecimal) value).unscaledValue().toByteArray());
            case VARCHAR -> encoder.writeString((String) value);
            case TIMESTAMP -> encoder.writeLong(Math.floorDiv((Long) value, getUnitNanos(type)));
        }
    }

    /** A decimal that is created from a long takes a third of the memory. */
    private static BigDecimal createDecimal(BigInteger unscaled, int scale) {
        return unscaled.bitLength() < Long.SIZE
                ? BigDecimal.valueOf(unscaled.longValue(), scale)
                : new BigDecimal(unscaled, scale);
    }

    /** Checks the length first, so that a corrupt record cannot cause a large allocation. */
    private static byte[] readBytes(BinaryDecoder decoder, Column column, int recordLength) throws IOException {
        long length = decoder.readLong();
        ColumnValues.checkValue(length >= 0 && length <= recordLength, column);
        return readFixed(decoder, (int) length);
    }

    private static byte[] readFixed(BinaryDecoder decoder, int length) throws IOException {
        byte[] bytes = new byte[length];
        decoder.readFixed(bytes);
        return bytes;
    }

    private static boolean convertBit(long bit, Column column) throws IOException {
        ColumnValues.checkValue(bit == 0 || bit == 1, column);
        return bit == 1;
    }

    static long getUnitNanos(SqlType type) {
        return switch (type.precision()) {
            case 0, 1, 2, 3 -> 1_000_000;
            case 4, 5, 6 -> 1_000;
            default -> 1;
        };
    }
}
