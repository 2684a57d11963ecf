package io.bullpen.data.lz4;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;

class BlockCompressorTest {
    private final BlockCompressor compressor = new BlockCompressor();
    private final Random random = new Random(1);

    @Test
    void writesBlocksThatTheLibraryDecompresses() {
        MatchFinder matches = new MatchFinder();
        for (int iteration = 0; iteration < 1000; iteration++) {
            int maxLength = RecordBlock.MIN_RECORD_BYTES + random.nextInt(1 << random.nextInt(11));
            int lengthCount = 1 + random.nextInt(Math.min(4, maxLength - RecordBlock.MIN_RECORD_BYTES + 1));
            int changePeriod = 1 + random.nextInt(1 << random.nextInt(10));
            RecordBlock block = fillBlock(
                    iteration % 4 == 0 ? RecordBlock.MAX_BYTES : maxLength + random.nextInt(4000),
                    () -> createRecord(maxLength - random.nextInt(lengthCount), changePeriod));
            byte[] compressed = new byte[2 * RecordBlock.MAX_BYTES];

            int length = new SequenceWriter().writeBlock(block, matches, matches.findMatches(block), compressed, 0);

            byte[] actual = new byte[block.getLength()];
            assertThat(LZ4Factory.nativeInstance().safeDecompressor().decompress(compressed, 0, length, actual, 0))
                    .isEqualTo(actual.length);
            assertThat(actual).isEqualTo(copyBytes(block));
        }
    }

    @Test
    void comparesRecordsOfOneLayoutWithoutASearch() {
        RecordBlock block = fillBlock(RecordBlock.MAX_BYTES, () -> createRecord(40, 20));
        CompressionPolicy policy = new CompressionPolicy();

        int searchedBytes = compressAndVerify(block, policy);
        int comparedBytes = compressAndVerify(block, policy);

        assertThat(comparedBytes).isNotEqualTo(searchedBytes).isLessThan(block.getLength() / 2);
    }

    @Test
    void searchesRecordsWhoseRepeatedTextMoves() {
        byte[] text = new byte[2000];
        random.nextBytes(text);
        RecordBlock block = fillBlock(RecordBlock.MAX_BYTES, () -> {
            int start = random.nextInt(text.length - 100);
            return Arrays.copyOfRange(text, start, start + 100);
        });
        CompressionPolicy policy = new CompressionPolicy();

        for (int iteration = 0; iteration < 3; iteration++) {
            assertThat(compressAndVerify(block, policy)).isLessThan(block.getLength() / 5);
        }
    }

    private int compressAndVerify(RecordBlock block, CompressionPolicy policy) {
        ByteWriter compressed = new ByteWriter();
        compressor.compressBlock(block, policy, compressed);
        byte[] actual = new byte[block.getLength()];
        BlockCompressor.decompressBlocks(compressed.toSlice(), actual, actual.length);
        assertThat(actual).isEqualTo(copyBytes(block));
        return compressed.getLength();
    }

    private byte[] createRecord(int length, int changePeriod) {
        byte[] record = new byte[length];
        for (int index = 0; index < length; index++) {
            record[index] = (byte) (random.nextInt(changePeriod) == 0 ? random.nextInt() : index);
        }
        return record;
    }

    private static RecordBlock fillBlock(int maxBytes, Supplier<byte[]> records) {
        RecordBlock block = new RecordBlock();
        for (byte[] record = records.get(); block.getLength() + record.length <= maxBytes; record = records.get()) {
            System.arraycopy(record, 0, block.getBytes(), block.getLength(), record.length);
            block.getEntries()[block.getRecordCount()] = RecordBlock.toEntry(block.getLength(), (byte) 0);
            block.setSize(block.getRecordCount() + 1, block.getLength() + record.length);
        }
        return block;
    }

    private static byte[] copyBytes(RecordBlock block) {
        return Arrays.copyOf(block.getBytes(), block.getLength());
    }
}
