package io.bullpen.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import java.util.List;
import java.util.SplittableRandom;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;

class AdjacentRecordCompressorTest {
    private static final int MAX_VALUE_BYTES = AdjacentMatchFinder.MAX_BODY_BYTES - 2;

    /** The offset deltas at which the varint becomes longer, and one beyond them. */
    private static final int[] DELTA_BOUNDARIES = {0, 1 << 6, 1 << 13, 1 << 19};

    @Test
    void libraryDecompressesBlocksToTheFramedRecords() {
        AdjacentRecordCompressor compressor = new AdjacentRecordCompressor();
        RecordBlock block = new RecordBlock();
        for (int seed = 0; seed < 20_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] records = createSimilarRecords(random);
            int offsetDelta = Math.max(0, DELTA_BOUNDARIES[seed % DELTA_BOUNDARIES.length] - random.nextInt(80));
            block.selectRecords(records, 0, records.length, offsetDelta, RecordBlock.MAX_BYTES);
            ByteWriter expected = new ByteWriter();
            block.frameRecords(expected);

            byte[] compressed = new byte[block.getMaxFramedBytes() + AdjacentRecordCompressor.OVERRUN_BYTES];
            random.nextBytes(compressed);
            int length = compressor.compressBlock(block, compressed, 0);

            assertThat(length).isLessThanOrEqualTo(block.getMaxFramedBytes());
            for (LZ4Factory library : List.of(LZ4Factory.nativeInstance(), LZ4Factory.safeInstance())) {
                assertThat(library.safeDecompressor().decompress(compressed, 0, length, expected.getLength()))
                        .as("seed %d", seed)
                        .isEqualTo(expected.toSlice().copyBytes());
            }
        }
    }

    /** Each byte of a value changes either in most records or rarely, as do the bytes of a column. */
    private static byte[] createSimilarRecords(SplittableRandom random) {
        double variableShare = Math.pow(random.nextDouble(), 3);
        double[] changeRates = random.doubles(MAX_VALUE_BYTES)
                .map(draw -> draw < variableShare ? 0.9 : 0.003)
                .toArray();
        double resizeRate = Math.pow(random.nextDouble(), 4);
        int alphabetSize = random.nextBoolean() ? 2 : 256;
        byte[] value = new byte[MAX_VALUE_BYTES];
        int length = random.nextInt(MAX_VALUE_BYTES + 1);
        ByteWriter records = new ByteWriter();
        for (int remaining = random.nextInt(1, 150); remaining > 0; remaining--) {
            for (int index = 0; index < value.length; index++) {
                if (random.nextDouble() < changeRates[index]) {
                    value[index] = (byte) random.nextInt(alphabetSize);
                }
            }
            length = random.nextDouble() < resizeRate ? random.nextInt(MAX_VALUE_BYTES + 1) : length;
            EncodedRecords.appendRecord(records, null, new ByteSlice(value, value.length - length, length));
        }
        return records.toSlice().copyBytes();
    }
}
