package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.runtime.expression.RowSelector;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends result rows to byte buffers in the {@link io.bullpen.data.EncodedRecords} layout. Selected rows must hold no
 * evaluation error, and NULL only in nullable columns. An instance and those that it creates belong to one thread.
 *
 * <p>Records are built a column at a time in {@link StagedRecords}, and then copied. All schemas thus share a few small
 * loops, which are compiled once and keep their variables in registers.
 */
public final class RowEncoder {
    /** The writers of the keys, and then those of the columns. */
    private final FieldWriter[] writers;

    private final int keyCount;
    private final DataFormat format;
    private final StagedRecords staged;
    private final Vector[] fields;

    public RowEncoder(DataFormat format, List<Column> columns, List<SqlType> keyTypes, StagedRecords staged) {
        this.staged = staged;
        this.format = format;
        keyCount = keyTypes.size();
        Stream<FieldWriter> keyWriters =
                IntStream.range(0, keyCount).mapToObj(i -> TextFieldWriter.ofKeyPart(keyTypes.get(i), i));
        Stream<FieldWriter> columnWriters = IntStream.range(0, columns.size()).mapToObj(i -> switch (format) {
            case AVRO -> new AvroFieldWriter(columns.get(i));
            case JSON -> TextFieldWriter.ofJsonMember(columns.get(i), i);
        });
        writers = Stream.concat(keyWriters, columnWriters).toArray(FieldWriter[]::new);
        fields = new Vector[writers.length];
    }

    public static RowEncoder create(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        return new RowEncoder(format, columns, keyTypes, new StagedRecords());
    }

    /** Appends the first {@code count} of {@code rows} to {@code target}. */
    public void encodeRows(Vector[] keys, Vector[] columns, int[] rows, int count, ByteWriter target) {
        encodeRows(keys, columns, rows, count, null, new ByteWriter[] {target});
    }

    /**
     * Appends each of the first {@code count} of {@code rows} to {@code targets[partitions[row]]}, or to the first target
     * if {@code partitions} is null.
     */
    public void encodeRows(
            Vector[] keys, Vector[] columns, int[] rows, int count, int @Nullable [] partitions, ByteWriter[] targets) {
        System.arraycopy(keys, 0, fields, 0, keyCount);
        System.arraycopy(columns, 0, fields, keyCount, fields.length - keyCount);
        stageRows(0, fields, rows, count, first -> {
            finishValues();
            staged.appendRecords(rows, first, partitions, targets);
        });
    }

    /** Replaces the contents of {@code prefixes}. {@code leadingFields} has the keys, and then at least one column. */
    public void encodePrefixes(Vector[] leadingFields, int rowCount, RecordPrefixes prefixes) {
        prefixes.beginBatch();
        stageRows(
                0,
                leadingFields,
                RowSelector.Selection.listAllRows(),
                rowCount,
                first -> prefixes.addPrefixes(staged, first));
    }

    /**
     * Is {@link #encodeRows} for all rows of {@code trailingColumns}, of which row i follows the prefix
     * {@code prefixRows[i]}.
     */
    public void completePrefixes(
            RecordPrefixes prefixes,
            int[] prefixRows,
            Vector[] trailingColumns,
            int rowCount,
            int @Nullable [] partitions,
            ByteWriter[] targets) {
        int firstField = writers.length - trailingColumns.length;
        stageRows(firstField, trailingColumns, RowSelector.Selection.listAllRows(), rowCount, first -> {
            finishValues();
            prefixes.appendRecords(staged, prefixRows, first, partitions, targets);
        });
    }

    /** Stages the fields from {@code firstField} on in chunks, and passes each chunk's first index in {@code rows}. */
    private void stageRows(int firstField, Vector[] vectors, int[] rows, int count, IntConsumer chunkConsumer) {
        int maxFieldBytes = 0;
        for (int i = 0; i < vectors.length; i++) {
            maxFieldBytes += writers[firstField + i].beginBatch(vectors[i], rows, count);
        }
        for (int first = 0; first < count; first += staged.count) {
            staged.beginRecords(count - first, maxFieldBytes);
            if (firstField == 0) {
                stageKeys(first);
            }
            stageFields(Math.max(firstField, keyCount), firstField + vectors.length, first);
            chunkConsumer.accept(first);
        }
    }

    private void stageKeys(int first) {
        if (keyCount == 0) {
            staged.appendByte(RecordFraming.NULL_LENGTH);
        } else {
            staged.skipLength();
            stageFields(0, keyCount, first);
            staged.finishKeys();
        }
        staged.beginValues();
    }

    private void stageFields(int firstField, int endField, int first) {
        for (int field = firstField; field < endField; field++) {
            writers[field].appendFields(first, staged);
        }
    }

    private void finishValues() {
        if (format == DataFormat.JSON) {
            staged.appendByte('}');
        }
    }
}
