package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.session.value.ResultCursor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/** Encodes rows as one Parquet file, and holds one row group at a time. It avoids the library's record writer, which needs Hadoop. */
public final class ParquetFile {
    private static final int ROW_GROUP_MEBIBYTES = 16;
    private static final int PAGE_BYTES = 256 << 10;
    private static final int MAX_PART_BYTES = 64 << 10;
    private static final ParquetProperties PROPERTIES = ParquetProperties.builder()
            .withPageSize(PAGE_BYTES)
            .withDictionaryPageSize(PAGE_BYTES)
            .build();

    private final List<ParquetColumn> columns;
    private final MessageType schema;
    private final Output output = new Output();
    private long rowCount;

    public ParquetFile(List<Column> columns) {
        this.columns = columns.stream().map(ParquetColumn::of).toList();
        schema = new MessageType(
                "row", this.columns.stream().<Type>map(ParquetColumn::type).toList());
    }

    /** A row group exists as pages and as parts, and each column has a dictionary. */
    public static int estimateMebibytes(List<Column> columns) {
        return 2 * ROW_GROUP_MEBIBYTES + Math.min(columns.size(), 4 * ROW_GROUP_MEBIBYTES);
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Returns the parts of the file with {@code rows}, which the result owns. */
    public ResultCursor<byte[]> encodeRows(ResultCursor<List<@Nullable Object>> rows) {
        return new ResultCursor<>() {
            private @Nullable ParquetFileWriter writer;
            private boolean hasEnded;

            @Override
            public List<byte[]> readBatch() throws InterruptedException {
                try {
                    if (writer == null) {
                        writer = startFile();
                    }
                    if (!hasEnded && !writeRowGroup(writer, rows)) {
                        hasEnded = true;
                        writer.end(Map.of());
                    }
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
                return output.takeParts();
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    private ParquetFileWriter startFile() throws IOException {
        var writer = new ParquetFileWriter(
                output,
                schema,
                ParquetFileWriter.Mode.CREATE,
                ROW_GROUP_MEBIBYTES << 20,
                /* maxPaddingSize= */ 0,
                PROPERTIES.getColumnIndexTruncateLength(),
                PROPERTIES.getColumnIndexTruncateLength(),
                PROPERTIES.getPageWriteChecksumEnabled());
        writer.start();
        return writer;
    }

    /** Returns false if {@code rows} has ended. */
    private boolean writeRowGroup(ParquetFileWriter writer, ResultCursor<List<@Nullable Object>> rows)
            throws IOException, InterruptedException {
        try (var pages = new ColumnChunkPageWriteStore(
                        new SnappyCompressor(),
                        schema,
                        HeapByteBufferAllocator.getInstance(),
                        PROPERTIES.getColumnIndexTruncateLength());
                ColumnWriteStore store = PROPERTIES.newColumnWriteStore(schema, pages)) {
            List<ColumnWriter> writers =
                    schema.getColumns().stream().map(store::getColumnWriter).toList();
            long firstRow = rowCount;
            boolean hasMoreRows = true;
            while (hasMoreRows && store.getBufferedSize() < ROW_GROUP_MEBIBYTES << 20) {
                List<List<@Nullable Object>> batch = rows.readBatch();
                for (List<@Nullable Object> row : batch) {
                    for (int index = 0; index < writers.size(); index++) {
                        columns.get(index).writeValue(writers.get(index), row.get(index));
                    }
                    store.endRecord();
                }
                rowCount += batch.size();
                hasMoreRows = !batch.isEmpty();
            }
            if (rowCount > firstRow) {
                writer.startBlock(rowCount - firstRow);
                store.flush();
                pages.flushToFileWriter(writer);
                writer.endBlock();
            }
            return hasMoreRows;
        }
    }

    private static final class SnappyCompressor implements CompressionCodecFactory.BytesInputCompressor {
        @Override
        public BytesInput compress(BytesInput page) throws IOException {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream(Math.toIntExact(page.size()));
            page.writeAllTo(bytes);
            return BytesInput.from(Snappy.compress(bytes.toByteArray()));
        }

        @Override
        public CompressionCodecName getCodecName() {
            return CompressionCodecName.SNAPPY;
        }

        @Override
        public void release() {}
    }

    /** Collects the bytes that the client has not received. */
    private static final class Output extends PositionOutputStream implements OutputFile {
        private final ByteArrayOutputStream openPart = new ByteArrayOutputStream();
        private List<byte[]> parts = new ArrayList<>();
        private long position;

        List<byte[]> takeParts() {
            finishPart();
            List<byte[]> taken = parts;
            parts = new ArrayList<>();
            return taken;
        }

        @Override
        public void write(int value) {
            openPart.write(value);
            position++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            openPart.write(bytes, offset, length);
            position += length;
            if (openPart.size() >= MAX_PART_BYTES) {
                finishPart();
            }
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public PositionOutputStream create(long blockSizeHint) {
            return this;
        }

        @Override
        public PositionOutputStream createOrOverwrite(long blockSizeHint) {
            return this;
        }

        @Override
        public boolean supportsBlockSize() {
            return false;
        }

        @Override
        public long defaultBlockSize() {
            return 0;
        }

        private void finishPart() {
            if (openPart.size() > 0) {
                parts.add(openPart.toByteArray());
                openPart.reset();
            }
        }
    }
}
