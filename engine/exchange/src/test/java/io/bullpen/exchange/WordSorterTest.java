package io.bullpen.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WordSorterTest {
    @Test
    void sortsStablyWhateverTheDistribution() {
        Random random = new Random(1);
        WordSorter sorter = new WordSorter();
        for (int round = 0; round < 3000; round++) {
            long[] words = createClusteredWords(random, 1 + random.nextInt(1 << random.nextInt(13)));
            assertStableSort(sorter, words, random, round);
        }
    }

    @Test
    void sortsStablyWhenTheBucketsAreGrouped() {
        Random random = new Random(2);
        WordSorter sorter = new WordSorter();
        for (int round = 0; round < 60; round++) {
            int count = 70_000 + random.nextInt(70_000);
            long[] words = round % 2 == 0
                    ? createClusteredWords(random, count)
                    : random.longs(count, -5, 1L << (15 + round * 47 / 60)).toArray();
            assertStableSort(sorter, words, random, round);
        }
    }

    private static void assertStableSort(WordSorter sorter, long[] words, Random random, int round) {
        int[] rows = IntArrays.shuffle(IntStream.range(0, words.length).toArray(), random);
        int start = random.nextInt(1 + words.length / 4);
        int end = words.length - random.nextInt(1 + words.length / 4);
        int[] expected = rows.clone();
        IntArrays.mergeSort(expected, start, end, (left, right) -> Long.compare(words[left], words[right]));

        sorter.sortRows(words, rows, start, end);

        assertThat(rows).as("round %d", round).isEqualTo(expected);
    }

    /** Returns words near a few centers. Both the distances between the centers and those from them have any magnitude. */
    private static long[] createClusteredWords(Random random, int count) {
        int centerShift = random.nextInt(Long.SIZE);
        long[] centers = random.longs(1L + random.nextInt(20))
                .map(center -> center >> centerShift)
                .toArray();
        int distanceShift = random.nextInt(Long.SIZE);
        long[] words = new long[count];
        Arrays.setAll(words, _ -> centers[random.nextInt(centers.length)] + (random.nextLong() >> distanceShift));
        return words;
    }
}
