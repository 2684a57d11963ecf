package io.bullpen.runtime.over.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.runtime.over.block.ValueArray;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RingLaneTest {
    @Test
    void keepsItsWordsWhileTheirRangeGrowsFromAnyStart() {
        Random random = new Random(1);
        long[] firstWords = {0, 1L << 40, Long.MAX_VALUE, -Long.MAX_VALUE, Short.MIN_VALUE, Integer.MIN_VALUE};
        for (int i = 0; i < 3_000; i++) {
            long[] expected = new long[Long.SIZE + 1];
            RingLane lane = new RingLane();
            lane.resizePage(0, expected.length);
            expected[0] = ValueArray.NULL_WORD;
            lane.setWord(0, expected[0]);
            long first = firstWords[i % firstWords.length];
            for (int address = 1; address < expected.length; address++) {
                long offset = (random.nextBoolean() ? Long.MAX_VALUE : random.nextLong()) >> (Long.SIZE - address);
                long word = Math.max(first + (random.nextBoolean() ? offset : -offset), -Long.MAX_VALUE);
                lane.reserveRange(word, word);
                lane.setWord(address, word);
                expected[address] = word;
                long[] actual = new long[address + 1];
                lane.loadWords(0, actual.length, actual, 0);
                assertThat(actual).isEqualTo(Arrays.copyOf(expected, actual.length));
            }
        }
    }
}
