package io.bullpen.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Vector;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
    /** The fragments of mix 42864. */
    private final List<BatchLimit> limits = List.of(
            createLimit(9, 9),
            createLimit(15, 564),
            createLimit(16, 1068),
            createLimit(16, 1804),
            createLimit(30, 4019));

    @Test
    void allowsWholeBatchesForThreeHundredQueriesWithTheDefaultHeap() {
        BatchLimit.finishGraph(limits, 512L << 20);

        assertThat(limits).extracting(BatchLimit::getMaxRowCount).containsOnly(Vector.BATCH_CAPACITY);
    }

    @Test
    void keepsTheBuffersWithinAnEighthOfASmallShare() {
        BatchLimit.finishGraph(limits, 64L << 20);

        // The fragments together are estimated at 12,968 bytes per row.
        assertThat(limits).extracting(BatchLimit::getMaxRowCount).containsOnly((8 << 20) / 12_968);
    }

    private static BatchLimit createLimit(int maxScopeColumnCount, int columnCount) {
        BatchLimit limit = new BatchLimit();
        for (int column = 0; column < columnCount; column++) {
            limit.addColumn(1 + column % maxScopeColumnCount);
        }
        return limit;
    }
}
