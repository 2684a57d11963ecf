package io.bullpen.runtime.keyed.revised;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares trees of up to four levels with a sorted list. */
class SortedMultisetsTest {
    private static final int KEY_ID = 3;
    private static final int COPY_KEY_ID = 5;
    private static final int CHECKS_PER_PHASE = 20;

    private final Random random = new Random(1);
    private final OperatorState state = OperatorState.createForTest(List.of());
    private final SortedMultisets multisets = new SortedMultisets(state, "values");
    private final List<Long> expected = new ArrayList<>();

    /** A {@code valueRange} of 0 stands for ascending values. Values of 200 words split a node by its size. */
    @ParameterizedTest
    @CsvSource({"60000, 0, 1", "60000, 1000000, 2", "60000, 300, 1", "2000, 1000000, 200"})
    void findsEachRankWhileGrowingAndShrinking(int changeCount, int valueRange, int wordCount) {
        for (int addedPercent : new int[] {90, 50, 0}) {
            for (int change = 1; change <= changeCount; change++) {
                if (random.nextInt(100) < addedPercent) {
                    long value = valueRange == 0 ? change : random.nextLong(-valueRange, valueRange);
                    int index = Collections.binarySearch(expected, value);
                    expected.add(index < 0 ? -index - 1 : index, value);
                    multisets.addValue(KEY_ID, repeatWord(value, wordCount), 1);
                } else if (!expected.isEmpty()) {
                    long value = expected.remove(random.nextInt(expected.size()));
                    multisets.addValue(KEY_ID, repeatWord(value, wordCount), -1);
                }
                state.releaseAddresses();
                if (change % (changeCount / CHECKS_PER_PHASE) == 0) {
                    assertValues(KEY_ID);
                    multisets.copyValues(multisets, KEY_ID, COPY_KEY_ID);
                    assertValues(COPY_KEY_ID);
                    multisets.removeValues(COPY_KEY_ID);
                }
            }
        }
        assertThat(expected).isEmpty();
        assertThat(state.openTable("values").getRecordCount()).isZero();
        assertThat(state.openTable("values_nodes").getRecordCount()).isZero();
    }

    private void assertValues(int keyId) {
        List<Long> distinct = new ArrayList<>();
        multisets.visitValues(keyId, address -> distinct.add(Memory.getLong(address)));
        assertThat(distinct).isEqualTo(expected.stream().distinct().toList());
        assertThat(multisets.countDistinctValues(keyId)).isEqualTo(distinct.size());
        List<Long> ranked = new ArrayList<>();
        for (long rank = 0; rank < multisets.countValues(keyId); rank++) {
            ranked.add(Memory.getLong(multisets.findValue(keyId, rank)));
        }
        assertThat(ranked).isEqualTo(expected);
    }

    private static LongArrayList repeatWord(long word, int wordCount) {
        return new LongArrayList(Collections.nCopies(wordCount, word));
    }
}
