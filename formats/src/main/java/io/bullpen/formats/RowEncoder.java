package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends result rows to byte buffers in the {@link io.bullpen.data.EncodedRecords} layout. Selected rows must hold no
 * evaluation error, and NULL only in nullable columns. An instance belongs to one thread.
 */
public final class RowEncoder {
    private final FieldWriter[] keyWriters;
    private final FieldWriter[] columnWriters;
    private final ByteConstant valueSuffix;
    private final int fixedBytes;
    private final RowBuffer buffer = new RowBuffer();
    private final int[] keyEnds = new int[RowBuffer.CAPACITY];

    private RowEncoder(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        keyWriters = new FieldWriter[keyTypes.size()];
        Arrays.setAll(keyWriters, i -> TextFieldWriter.ofKeyPart(keyTypes.get(i), i));
        columnWriters = new FieldWriter[columns.size()];
        Arrays.setAll(columnWriters, i -> switch (format) {
            case AVRO -> new AvroFieldWriter(columns.get(i));
            case JSON -> TextFieldWriter.ofJsonMember(columns.get(i), i);
        });
        valueSuffix = new ByteConstant(format == DataFormat.JSON ? "}" : "");
        fixedBytes = valueSuffix.getLength()
                + Stream.concat(Arrays.stream(keyWriters), Arrays.stream(columnWriters))
                        .mapToInt(FieldWriter::getFixedBytes)
                        .sum();
    }

    public static RowEncoder create(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        return new RowEncoder(format, columns, keyTypes);
    }

    /** Appends the first {@code count} of {@code rows} to {@code target}. */
    public void encodeRows(Vector[] keys, Vector[] columns, int[] rows, int count, ByteWriter target) {
        for (int first = 0; first < count; first += buffer.rowCount) {
            fillBuffer(keys, columns, rows, first, count);
            for (int i = 0; i < buffer.rowCount; i++) {
                appendRecord(i, target);
            }
        }
    }

    /** Appends each of the first {@code count} of {@code rows} to {@code targets[partitions[row]]}. */
    public void encodeRows(
            Vector[] keys, Vector[] columns, int[] rows, int count, int[] partitions, ByteWriter[] targets) {
        for (int first = 0; first < count; first += buffer.rowCount) {
            fillBuffer(keys, columns, rows, first, count);
            for (int i = 0; i < buffer.rowCount; i++) {
                appendRecord(i, targets[partitions[buffer.rows[i]]]);
            }
        }
    }

    private void fillBuffer(Vector[] keys, Vector[] columns, int[] rows, int first, int end) {
        buffer.selectRows(rows, first, Math.min(end - first, RowBuffer.CAPACITY), fixedBytes);
        addStringLengths(keyWriters, keys);
        addStringLengths(columnWriters, columns);
        buffer.allocateRegions();
        appendColumns(keyWriters, keys);
        System.arraycopy(buffer.ends, 0, keyEnds, 0, buffer.rowCount);
        appendColumns(columnWriters, columns);
    }

    private void addStringLengths(FieldWriter[] writers, Vector[] vectors) {
        for (int i = 0; i < writers.length; i++) {
            writers[i].addStringLengths(vectors[i], buffer);
        }
    }

    private void appendColumns(FieldWriter[] writers, Vector[] vectors) {
        for (int i = 0; i < writers.length; i++) {
            writers[i].appendColumn(vectors[i], buffer);
        }
    }

    private void appendRecord(int bufferRow, ByteWriter target) {
        byte[] source = buffer.getBytes();
        int keyStart = buffer.starts[bufferRow];
        int keyLength = keyEnds[bufferRow] - keyStart;
        int fieldsLength = buffer.ends[bufferRow] - keyEnds[bufferRow];
        byte[] bytes = target.reserve(keyLength + fieldsLength + Integer.BYTES + 2 * ByteWriter.MAX_VARINT_BYTES);
        int bodyStart = target.getLength() + Integer.BYTES;
        int index = ByteWriter.putVarint(bytes, bodyStart, keyWriters.length == 0 ? -1 : keyLength);
        System.arraycopy(source, keyStart, bytes, index, keyLength);
        index = ByteWriter.putVarint(bytes, index + keyLength, (long) fieldsLength + valueSuffix.getLength());
        System.arraycopy(source, keyStart + keyLength, bytes, index, fieldsLength);
        int end = valueSuffix.copyTo(bytes, index + fieldsLength);
        ByteWriter.putInt(bytes, bodyStart - Integer.BYTES, end - bodyStart);
        target.setLength(end);
    }
}
