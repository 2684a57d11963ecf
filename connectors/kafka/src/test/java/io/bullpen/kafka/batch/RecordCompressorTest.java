package io.bullpen.kafka.batch;

import org.junit.jupiter.params.ParameterizedTest;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.jupiter.api.Test;
import java.util.Arrays;
import java.util.Random;
import static org.assertj.core.api.Assertions.assertThat;
import net.jpountz.lz4.LZ4Factory;

class RecordCompressorTest {
    private final RecordCompressor compressor = new RecordCompressor();

    @Test
    void writesBlocksThatTheLibraryDecompresses() {
        for (int seed = 0; seed < 1000; seed++) {
            Random random = new Random(seed);
            int minLength = random.nextInt(1 << random.nextInt(15));
            int lengthCount = random.nextInt(1, 5);
            double changeProbability = Math.pow(random.nextDouble(), 3);
            byte[] value = new byte[minLength + lengthCount];
            ByteWriter records = new ByteWriter();
            for (int byteCount = 1 << random.nextInt(18); records.getLength() < byteCount; ) {
                for (int index = 0; index < value.length; index++) {
                    value[index] = random.nextDouble() < changeProbability ? (byte) random.nextInt() : value[index];
                }
                EncodedRecords.appendRecord(
                        records,
                        seed % 2 == 0 ? null : new ByteSlice(value, 0, random.nextInt(lengthCount)),
                        new ByteSlice(value, 0, minLength + random.nextInt(lengthCount)));
            }
            compressAndVerify(records, "seed " + seed);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 200})
    void matchesRecordsOfAlternatingLengths(int valueBytes) {
        ByteWriter records = new ByteWriter();
        for (int index = 0; index < 200; index++) {
            EncodedRecords.appendRecord(records, null, ByteSlice.ofUtf8("ab".substring(index % 2) + "wxyz".repeat(valueBytes / 4)));
        }

        assertThat(compressAndVerify(records, "alternating")).isLessThan(records.getLength() / 4);
    }

    /** Returns the compressed length of the records that fit one block. */
    private int compressAndVerify(ByteWriter records, String description) {
        ByteWriter framed = new ByteWriter();
        new RecordFramer().frameRecords(records.getArray(), 0, records.getLength(), framed, BatchPayload.BLOCK_BYTES);
        int length = framed.getLength();
        byte[] source = Arrays.copyOf(framed.getArray(), length + RecordCompressor.PADDING_BYTES);
        byte[] target = new byte[length + length / 255 + RecordCompressor.PADDING_BYTES];
        int compressedLength = compressor.compressBlock(source, length, target, 0);
        assertThat(LZ4Factory.fastestInstance().safeDecompressor().decompress(target, 0, compressedLength, length))
                .as(description)
                .isEqualTo(framed.toSlice().copyBytes());
        return compressedLength;
    }
}
