package io.bullpen.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.Role;
import io.bullpen.data.ByteSlice;
import io.bullpen.kafka.batch.BatchCursor;
import io.bullpen.kafka.batch.BatchDecompressor;
import io.bullpen.kafka.batch.IncomingBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads one batch in a JVM that has the options of a coordinator. */
@Timeout(120)
class CompressedBatchTest {
    @ParameterizedTest
    @CsvSource({"7, read 7 records", "100, decompresses to more than"})
    void refusesABatchThatWouldExhaustTheHeap(String mebibytes, String expectedOutput) throws IOException {
        List<String> command = new ArrayList<>(Role.COORDINATOR.listJavaOptions());
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xmx64m", "-cp", System.getProperty("java.class.path"), BatchReader.class.getName(), mebibytes));
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains(expectedOutput);
    }

    static final class BatchReader {
        static void main(String[] arguments) {
            SimpleRecord[] records = new SimpleRecord[Integer.parseInt(arguments[0])];
            Arrays.fill(records, new SimpleRecord(0, new byte[1 << 20]));
            MemoryRecords stored = MemoryRecords.withRecords(Compression.lz4().build(), records);
            int headerBytes = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
            var batch = new IncomingBatch(
                    (DefaultRecordBatch) stored.firstBatch(),
                    new ByteSlice(stored.buffer().array(), headerBytes, stored.sizeInBytes() - headerBytes));
            var cursor = new BatchCursor(List.of(batch), 0, new BatchDecompressor());
            int recordCount = 0;
            while (cursor.advance()) {
                recordCount++;
            }
            System.out.println("read " + recordCount + " records");
        }
    }
}
