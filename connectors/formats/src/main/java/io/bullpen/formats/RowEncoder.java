package io.bullpen.formats;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.formats.RecordLoopGenerator.Part;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.runtime.RowMask;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends result rows to byte buffers in the {@link io.bullpen.data.EncodedRecords} layout. Selected rows must hold no
 * evaluation error, and NULL only in nullable columns. An instance and those that it creates belong to one thread.
 */
public final class RowEncoder {
    /** The writers of the keys, and then those of the columns. */
    private final FieldWriter[] writers;

    private final int keyCount;
    private final RecordFormat format;
    private final long header;
    private final FieldRange allFields;
    private final Vector[] fields;

    /** Encodes the keys and the leading columns of all rows of a batch. */
    @FunctionalInterface
    public interface PrefixEncoder {
        /** Replaces the contents of {@code prefixes}. {@code fields} has the keys, and then the leading columns. */
        void encodePrefixes(Vector[] fields, int rowCount, RecordPrefixes prefixes);
    }

    /** Encodes the columns that follow those of a {@link PrefixEncoder}. */
    @FunctionalInterface
    public interface SuffixEncoder {
        /** Is {@link #encodeRows} for all rows of {@code columns}, of which row i follows the prefix {@code prefixRows[i]}. */
        void completePrefixes(
                RecordPrefixes prefixes,
                int[] prefixRows,
                Vector[] columns,
                int rowCount,
                int @Nullable [] partitions,
                ByteWriter[] targets);
    }

    private RowEncoder(RecordFormat format, int schemaId, List<Column> columns, List<SqlType> keyTypes) {
        this.format = format;
        header = ByteReader.getLong(Arrays.copyOf(format.createHeader(schemaId), Long.BYTES), 0);
        keyCount = keyTypes.size();
        Stream<FieldWriter> keyWriters =
                IntStream.range(0, keyCount).mapToObj(i -> TextFieldWriter.ofKeyPart(keyTypes.get(i), i));
        Stream<FieldWriter> columnWriters =
                IntStream.range(0, columns.size()).mapToObj(i -> format.createWriter(columns.get(i), i));
        writers = Stream.concat(keyWriters, columnWriters).toArray(FieldWriter[]::new);
        fields = new Vector[writers.length];
        allFields = selectFields(Part.RECORD, 0, writers.length);
    }

    public static RowEncoder create(DataFormat format, List<Column> columns, List<SqlType> keyTypes) {
        return create(format, 0, columns, keyTypes);
    }

    /** {@code schemaId} identifies the schema of {@code columns}, if {@code format} uses a registry. */
    public static RowEncoder create(DataFormat format, int schemaId, List<Column> columns, List<SqlType> keyTypes) {
        return new RowEncoder(RecordFormat.of(format), schemaId, columns, keyTypes);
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
        allFields.encodeRows(fields, rows, count, partitions, targets, null, null);
    }

    public PrefixEncoder createPrefixEncoder(int leadingColumnCount) {
        FieldRange range = selectFields(Part.PREFIX, 0, keyCount + leadingColumnCount);
        return (leadingFields, rowCount, prefixes) -> {
            prefixes.beginBatch();
            prefixes.finishBatch(range.encodeRows(
                    leadingFields, RowMask.listAllRows(), rowCount, null, prefixes.targets, prefixes, null));
        };
    }

    public SuffixEncoder createSuffixEncoder(int leadingColumnCount) {
        FieldRange range = selectFields(Part.SUFFIX, keyCount + leadingColumnCount, writers.length);
        return (prefixes, prefixRows, columns, rowCount, partitions, targets) ->
                range.encodeRows(columns, RowMask.listAllRows(), rowCount, partitions, targets, prefixes, prefixRows);
    }

    private FieldRange selectFields(Part part, int first, int end) {
        FieldWriter[] selected = Arrays.copyOfRange(writers, first, end);
        RecordLoop loop = RecordLoopGenerator.getLoop(part, selected, part.isSuffix() ? 0 : keyCount, format);
        return new FieldRange(
                selected,
                part == Part.RECORD ? null : loop,
                part.isSuffix() ? RecordLoopGenerator.getLoop(Part.SCATTERED_SUFFIX, selected, 0, format) : loop,
                header);
    }

    /** Consecutive fields of a record, with their loop. */
    private static final class FieldRange {
        /** Beginning a run of one target costs about as much as choosing the target of this many rows. */
        private static final int MIN_MEAN_RUN_LENGTH = 8;

        private final FieldWriter[] writers;
        private final @Nullable RecordLoop runLoop;
        private final RecordLoop rowLoop;
        private final long header;

        /** {@code runLoop} takes rows that have one target. {@code rowLoop} takes any, unless it is the same. */
        FieldRange(FieldWriter[] writers, @Nullable RecordLoop runLoop, RecordLoop rowLoop, long header) {
            this.header = header;
            this.writers = writers;
            this.runLoop = runLoop;
            this.rowLoop = rowLoop;
        }

        /** Runs the {@link RecordLoop} in chunks, and returns a bound on the bytes of any row. */
        int encodeRows(
                Vector[] fields,
                int[] rows,
                int count,
                int @Nullable [] partitions,
                ByteWriter[] targets,
                @Nullable RecordPrefixes prefixes,
                int @Nullable [] prefixRows) {
            int batchMaxBytes = 0;
            for (int first = 0; first < count; first += FieldWriter.CHUNK_ROWS) {
                int end = Math.min(count, first + FieldWriter.CHUNK_ROWS);
                int maxBytes = RecordFraming.MAX_BYTES + (prefixes == null ? 0 : prefixes.maxBytes);
                for (int i = 0; i < writers.length; i++) {
                    maxBytes += writers[i].beginChunk(fields[i], rows, first, end);
                }
                RecordLoop loop = runLoop == null || hasShortRuns(partitions, first, end) ? rowLoop : runLoop;
                int runStart = first;
                while (runStart < end) {
                    int runEnd = loop.equals(runLoop) ? reserveRun(runStart, end, partitions, targets, maxBytes) : end;
                    loop.appendRecords(
                            writers,
                            rows,
                            runStart,
                            runEnd,
                            partitions,
                            targets,
                            maxBytes,
                            prefixes,
                            prefixRows,
                            header);
                    runStart = runEnd;
                }
                batchMaxBytes = Math.max(batchMaxBytes, maxBytes);
            }
            return batchMaxBytes;
        }

        private static boolean hasShortRuns(int @Nullable [] partitions, int first, int end) {
            if (partitions == null) {
                return false;
            }
            int changeCount = 0;
            for (int row = first + 1; row < end; row++) {
                changeCount += -(partitions[row] ^ partitions[row - 1]) >>> 31;
            }
            return changeCount * MIN_MEAN_RUN_LENGTH > end - first;
        }

        /** Returns the end of the rows from {@code start} on that have one target and fit in it, at least one. */
        private static int reserveRun(
                int start, int end, int @Nullable [] partitions, ByteWriter[] targets, int maxBytes) {
            ByteWriter target = RecordFraming.selectTarget(targets, partitions, start);
            int freeBytes = target.reserve(maxBytes).length - target.getLength();
            int limit = freeBytes >= (long) maxBytes * (end - start) ? end : start + freeBytes / maxBytes;
            if (partitions == null) {
                return limit;
            }
            int row = start + 1;
            while (row < limit && partitions[row] == partitions[start]) {
                row++;
            }
            return row;
        }
    }
}
