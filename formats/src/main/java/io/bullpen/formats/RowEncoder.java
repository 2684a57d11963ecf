package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import java.util.Arrays;
import java.util.List;

/**
 * Appends result rows to byte buffers in the {@link io.bullpen.data.EncodedRecords} layout. Selected rows must hold no
 * evaluation error, and NULL only in nullable columns. An instance belongs to one thread.
 */
public final class RowEncoder {
    /** The body length, the lengths of key and value, and the bytes after them that a writer may change. */
    private static final int FRAMING_BYTES = Integer.BYTES + 2 * ByteWriter.MAX_VARINT_BYTES + Long.BYTES;

    private static final int MAX_ONE_BYTE_VARINT = 63;

    private final FieldWriter[] keyWriters;
    private final FieldWriter[] columnWriters;
    private final FieldSequence keyFields;
    private final FieldSequence columnFields;
    private final ByteConstant valueSuffix;

    private RowEncoder(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        keyWriters = new FieldWriter[keyTypes.size()];
        Arrays.setAll(keyWriters, i -> TextFieldWriter.ofKeyPart(keyTypes.get(i), i));
        columnWriters = new FieldWriter[columns.size()];
        Arrays.setAll(columnWriters, i -> switch (format) {
            case AVRO -> new AvroFieldWriter(columns.get(i));
            case JSON -> TextFieldWriter.ofJsonMember(columns.get(i), i);
        });
        keyFields = FieldSequence.of(keyWriters);
        columnFields = FieldSequence.of(columnWriters);
        valueSuffix = new ByteConstant(format == DataFormat.JSON ? "}" : "");
    }

    public static RowEncoder create(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        return new RowEncoder(format, columns, keyTypes);
    }

    /** Appends the first {@code count} of {@code rows} to {@code target}. */
    public void encodeRows(Vector[] keys, Vector[] columns, int[] rows, int count, ByteWriter target) {
        int maxBytes = bindColumns(keys, columns, rows, count);
        for (int i = 0; i < count; i++) {
            appendRecord(rows[i], maxBytes, target);
        }
    }

    /** Appends each of the first {@code count} of {@code rows} to {@code targets[partitions[row]]}. */
    public void encodeRows(
            Vector[] keys, Vector[] columns, int[] rows, int count, int[] partitions, ByteWriter[] targets) {
        int maxBytes = bindColumns(keys, columns, rows, count);
        for (int i = 0; i < count; i++) {
            appendRecord(rows[i], maxBytes, targets[partitions[rows[i]]]);
        }
    }

    /** Returns a bound on the size of any selected row's record. */
    private int bindColumns(Vector[] keys, Vector[] columns, int[] rows, int count) {
        int maxBytes = FRAMING_BYTES + valueSuffix.getLength();
        for (int i = 0; i < keyWriters.length; i++) {
            maxBytes += keyWriters[i].bindColumn(keys[i], rows, count);
        }
        for (int i = 0; i < columnWriters.length; i++) {
            maxBytes += columnWriters[i].bindColumn(columns[i], rows, count);
        }
        return maxBytes;
    }

    private void appendRecord(int row, int maxBytes, ByteWriter target) {
        byte[] bytes = target.reserve(maxBytes);
        int bodyStart = target.getLength() + Integer.BYTES;
        int keyEnd = keyWriters.length == 0
                ? ByteWriter.putVarint(bytes, bodyStart, -1)
                : insertLength(bytes, bodyStart, keyFields.putFields(keyWriters, bytes, bodyStart + 1, row));
        int fieldsEnd = columnFields.putFields(columnWriters, bytes, keyEnd + 1, row);
        int end = insertLength(bytes, keyEnd, valueSuffix.copyTo(bytes, fieldsEnd));
        ByteWriter.putInt(bytes, bodyStart - Integer.BYTES, end - bodyStart);
        target.setLength(end);
    }

    /** Puts the length of the bytes in {@code (index, end)} before them, moving them if it needs more than one byte. */
    private static int insertLength(byte[] bytes, int index, int end) {
        int length = end - index - 1;
        if (length > MAX_ONE_BYTE_VARINT) {
            int varintBytes = Math.ceilDiv(Integer.SIZE + 1 - Integer.numberOfLeadingZeros(length), 7);
            System.arraycopy(bytes, index + 1, bytes, index + varintBytes, length);
            return ByteWriter.putVarint(bytes, index, length) + length;
        }
        bytes[index] = (byte) (length << 1);
        return end;
    }
}
