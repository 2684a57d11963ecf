package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkCodec.CHUNK_ROWS;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.block.ValueArray;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkCodecTest {
    private final ChunkCodec codec = new ChunkCodec();
    private final Random random = new Random(1);

    @Test
    void restoresWordsOfAnyWidthUnitTrendAndNullShare() {
        for (int i = 0; i < 20_000; i++) {
            int shift = random.nextInt(Long.SIZE);
            long unit = random.nextBoolean() ? 1 : random.nextLong() >>> random.nextInt(Long.SIZE);
            long base = random.nextLong() >> random.nextInt(Long.SIZE);
            double nullShare = new double[] {0, 0, 0.1, 0.99, 1}[random.nextInt(5)];
            boolean accumulates = random.nextBoolean();
            long[] words = new long[CHUNK_ROWS];
            for (int row = 0; row < CHUNK_ROWS; row++) {
                long word = base + (random.nextLong() >> shift) * (random.nextInt(200) == 0 ? unit / 2 : unit);
                base = accumulates ? word : base;
                words[row] = random.nextDouble() < nullShare ? ValueArray.NULL_WORD : word;
            }
            checkRoundTrip(words);
        }
    }

    @Test
    void storesOnlyTheBitsThatVary() {
        long[] times = new long[CHUNK_ROWS];
        Arrays.setAll(
                times, row -> row == 0 ? 1_800_000_000_000_000_000L : times[row - 1] + 1_000_000L * random.nextInt(16));
        assertThat(checkRoundTrip(times)).isLessThan(20 + CHUNK_ROWS / 2);
        assertThat(checkRoundTrip(
                        random.longs(CHUNK_ROWS, 0, 256).map(lots -> 100 * lots).toArray()))
                .isLessThan(10 + CHUNK_ROWS);
    }

    /** Returns the encoded length. */
    private int checkRoundTrip(long[] words) {
        ByteWriter encoded = new ByteWriter();
        codec.writeWords(encoded, words);
        byte[] padded = Arrays.copyOf(encoded.getArray(), encoded.getLength() + ChunkCodec.PADDING_BYTES);
        ByteReader source = new ByteReader(new ByteSlice(padded, 0, encoded.getLength()));
        long[] decoded = new long[CHUNK_ROWS];
        codec.readWords(source, decoded);
        assertThat(decoded).isEqualTo(words);
        assertThat(source.getRemaining()).isZero();
        return encoded.getLength();
    }
}
