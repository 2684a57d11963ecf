package io.bullpen.formats;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.table.DataFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends result rows to byte buffers in the {@link io.bullpen.data.EncodedRecords} layout. Selected rows must hold no
 * evaluation error, and NULL only in nullable columns. An instance belongs to one thread.
 */
public final class RowEncoder {
    /** The writers of the keys, and then those of the columns. */
    private final FieldWriter[] writers;

    private final RecordLoop loop;

    private RowEncoder(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        Stream<FieldWriter> keyWriters =
                IntStream.range(0, keyTypes.size()).mapToObj(i -> TextFieldWriter.ofKeyPart(keyTypes.get(i), i));
        Stream<FieldWriter> columnWriters = IntStream.range(0, columns.size()).mapToObj(i -> switch (format) {
            case AVRO -> new AvroFieldWriter(columns.get(i));
            case JSON -> TextFieldWriter.ofJsonMember(columns.get(i), i);
        });
        writers = Stream.concat(keyWriters, columnWriters).toArray(FieldWriter[]::new);
        loop = RecordLoopGenerator.getLoop(writers, keyTypes.size(), format);
    }

    public static RowEncoder create(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        return new RowEncoder(format, columns, keyTypes);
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
        for (int first = 0; first < count; first += FieldWriter.CHUNK_ROWS) {
            int end = Math.min(count, first + FieldWriter.CHUNK_ROWS);
            int maxBytes = RecordFraming.MAX_BYTES;
            for (int i = 0; i < writers.length; i++) {
                maxBytes +=
                        writers[i].beginChunk(i < keys.length ? keys[i] : columns[i - keys.length], rows, first, end);
            }
            loop.appendRecords(writers, rows, first, end, partitions, targets, maxBytes);
        }
    }
}
