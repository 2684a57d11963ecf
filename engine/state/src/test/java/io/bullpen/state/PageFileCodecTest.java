package io.bullpen.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageFileCodecTest {
    private final PageFileCodec codec = new PageFileCodec();
    private final ByteWriter pages = new ByteWriter();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void restoresLiveEntriesAndZerosForDiscardedOnes(int seed) {
        Random random = new Random(seed);
        ByteWriter expected = new ByteWriter();
        for (int pageCount = random.nextInt(1, 60); pageCount > 0; pageCount--) {
            int structureNumber = random.nextInt(4);
            int maxWordCount = 1 << (3 * structureNumber + 1);
            PageLayout layout = new PageLayout();
            int length = 0;
            for (int limit = random.nextInt(1, 50_000); length < limit; ) {
                byte[] entry = new byte[Long.BYTES * random.nextInt(maxWordCount / 2, maxWordCount + 1)];
                for (int index = 0; index < entry.length; index++) {
                    int earlierIndex = index - 1 - structureNumber;
                    entry[index] =
                            (byte) (random.nextInt(1 << (index % 9)) + (earlierIndex < 0 ? 7 : entry[earlierIndex]));
                }
                pages.writeBytes(entry, 0, entry.length);
                layout.addEntry(entry.length);
                if (entry.length >= 32 && random.nextInt(4) == 0) {
                    layout.discardEntry(length, entry.length);
                    Arrays.fill(entry, (byte) 0);
                }
                expected.writeBytes(entry, 0, entry.length);
                length += entry.length;
            }
            codec.addPage(structureNumber, length, layout.takeLists());
        }

        assertThat(PageFileCodec.decompressPages(compressPages()).copyBytes())
                .isEqualTo(expected.toSlice().copyBytes());
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void restoresLinesWithEveryWidthAndNumberOfOutliers(int seed) {
        Random random = new Random(seed);
        int columnCount = Long.BYTES * random.nextInt(1, 400);
        int entryCount = random.nextInt(48, 400);
        byte[] entries = new byte[entryCount * columnCount];
        for (int column = 0; column < columnCount; column++) {
            int width = random.nextInt(Byte.SIZE + 1);
            int outlierWidth = random.nextInt(width, Byte.SIZE + 1);
            int outlierCount = random.nextInt(1 << random.nextInt(1, 7));
            for (int entry = 0; entry < entryCount; entry++) {
                int bits = random.nextInt(1 << (random.nextInt(64) < outlierCount ? outlierWidth : width));
                entries[entry * columnCount + column] = (byte) ByteReader.decodeZigzag(bits);
            }
        }
        PageLayout layout = new PageLayout();
        layout.addEntry(columnCount);
        pages.writeBytes(entries, 0, entries.length);
        codec.addPage(0, entries.length, layout);

        assertThat(PageFileCodec.decompressPages(compressPages()).copyBytes()).isEqualTo(entries);
    }

    @Test
    void storesARandomWalkAsItsSteps() {
        Random random = new Random(1);
        int entryCount = 2000;
        int valueCount = 16;
        PageLayout layout = new PageLayout();
        for (int entry = 0; entry < entryCount; entry++) {
            layout.addEntry(valueCount * Long.BYTES);
            long value = random.nextLong();
            for (int index = 0; index < valueCount; index++) {
                value += random.nextInt(16);
                pages.writeLong(value);
            }
        }
        codec.addPage(0, pages.getLength(), layout);

        // The first value has 8 random bytes, and a step has 4 bits and a rare carry.
        assertThat(compressPages().length()).isLessThan(entryCount * (Long.BYTES + valueCount));
    }

    private ByteSlice compressPages() {
        return codec.compressPages(pages.toSlice().copyBytes());
    }
}
