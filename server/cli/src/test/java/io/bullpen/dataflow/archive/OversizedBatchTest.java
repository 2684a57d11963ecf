package io.bullpen.dataflow.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.Role;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.kafka.batch.BatchCursor;
import io.bullpen.kafka.batch.BatchDecompressor;
import io.bullpen.kafka.batch.IncomingBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes a block in a JVM that has the options of a coordinator, and reads it in one without its limit, like a worker. */
@Timeout(120)
class OversizedBatchTest {
    private static final int VALUE_BYTES = 1 << 20;

    @ParameterizedTest
    @ValueSource(longs = {0, 2, 5})
    void archivesABatchThatACoordinatorMayNotDecompress(long startOffset, @TempDir Path directory) throws Exception {
        Path blockFile = directory.resolve("block");
        List<String> command = new ArrayList<>(Role.COORDINATOR.listJavaOptions());
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of("-Xmx64m", "-cp", System.getProperty("java.class.path"), BlockWriter.class.getName()));
        command.addAll(List.of(Long.toString(startOffset), blockFile.toString()));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();

        byte[] bytes = Files.readAllBytes(blockFile);
        ArchiveBlock block = ArchiveBlock.decodeBlock(new ByteSlice(bytes, 0, bytes.length));
        RecordCursor cursor = block.openCursor(offset -> offset != 7, BatchCursor::openEncodedBatch);
        List<Long> offsets = new ArrayList<>();
        while (cursor.advance()) {
            offsets.add(cursor.getOffset());
            assertThat(cursor.getTimestampMillis()).isEqualTo(cursor.getOffset());
            assertThat(cursor.getValueLength()).isEqualTo(VALUE_BYTES);
        }
        assertThat(block.offsets()).isEqualTo(new OffsetRange(startOffset, 12));
        assertThat(offsets)
                .isEqualTo(LongStream.range(startOffset, 12)
                        .filter(offset -> offset != 7)
                        .boxed()
                        .toList());
    }

    static final class BlockWriter {
        static void main(String[] arguments) throws IOException {
            long startOffset = Long.parseLong(arguments[0]);
            var cursor = new BatchCursor(
                    List.of(createBatch(0, 2), createBatch(2, 10), createBatch(12, 1)),
                    startOffset,
                    new BatchDecompressor());
            ByteSlice block = ArchiveBlock.copyRecords(
                            startOffset, new FetchedRecords(cursor, 13, 13, 0, List.of()), 4 << 20)
                    .encodeBlock();
            try (var output = Files.newOutputStream(Path.of(arguments[1]))) {
                output.write(block.array(), block.offset(), block.length());
            }
        }

        private static IncomingBatch createBatch(long baseOffset, int recordCount) {
            SimpleRecord[] records = new SimpleRecord[recordCount];
            byte[] value = new byte[VALUE_BYTES];
            Arrays.setAll(records, index -> new SimpleRecord(baseOffset + index, value));
            MemoryRecords stored =
                    MemoryRecords.withRecords(baseOffset, Compression.lz4().build(), records);
            int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
            return new IncomingBatch(
                    (DefaultRecordBatch) stored.firstBatch(),
                    new ByteSlice(stored.buffer().array(), headerBytes, stored.sizeInBytes() - headerBytes));
        }
    }
}
