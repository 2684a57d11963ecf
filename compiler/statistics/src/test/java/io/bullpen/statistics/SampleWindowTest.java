package io.bullpen.statistics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.physical.KeySplit;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SampleWindowTest {
    private final SampleWindow window = new SampleWindow(TestStream.TABLE);
    private final Reader first = new Reader(0);
    private final Reader second = new Reader(1);

    @Test
    void weightsReadersByTheirRates() {
        window.addReport(first.readSecond(90_000, _ -> "busy"));
        window.addReport(second.readSecond(10_000, _ -> "quiet"));
        window.closeInterval();

        List<KeySplit.SplitKey> values = window.listFrequentValues(0, 0.01);
        assertThat(values).extracting(KeySplit.SplitKey::text).containsExactly("busy", "quiet");
        assertThat(values.getFirst().share()).isCloseTo(0.9, within(0.005));
        assertThat(window.createSample().estimateRowsPerSecond()).isCloseTo(100_000, withinPercentage(1));
    }

    @Test
    void forgetsFrequentValueAfterTwoIntervalsWithRows() {
        for (String frequent : List.of("old", "new", "new")) {
            window.addReport(first.readSecond(102_400, row -> row % 4 == 0 ? frequent : "rare" + row));
            window.closeInterval();
        }
        assertThat(window.closeInterval()).isFalse();

        List<KeySplit.SplitKey> values = window.listFrequentValues(0, 0.01);
        assertThat(values).extracting(KeySplit.SplitKey::text).containsExactly("new");
        assertThat(values.getFirst().share()).isCloseTo(0.25, within(0.03));
    }

    @Test
    void omitsTheFirstIntervalFromThePartitionSharesOnceItHasALargerOne() {
        window.addReport(first.readSecond(10_000, _ -> "a"));
        window.closeInterval();
        assertThat(window.findPartitionShares()).containsOnlyKeys(0);

        window.addReport(first.readSecond(10_000, _ -> "a"));
        window.addReport(second.readSecond(10_000, _ -> "a"));
        window.closeInterval();
        assertThat(window.findPartitionShares().get(0)).isCloseTo(0.5, within(0.05));
    }

    @Test
    void reportsNullAsFrequentValue() {
        window.addReport(first.readSecond(100, _ -> "a"));
        window.closeInterval();

        assertThat(window.listFrequentValues(1, 0.5)).containsExactly(new KeySplit.SplitKey(null, 1));
    }

    @Test
    void truncatesLongStrings() {
        SampleReport report = first.readSecond(10, _ -> "x".repeat(100_000));
        window.addReport(report);
        window.closeInterval();

        assertThat(report.rows().length()).isLessThan(3000);
        assertThat(window.listFrequentValues(0, 0.5)).containsExactly(new KeySplit.SplitKey("x".repeat(256), 1));
    }

    @Test
    void countsDistinctStringsThatAreNotSampled() {
        window.addReport(first.readSecond(100_000, row -> "k" + row % 30_000));
        window.addReport(second.readSecond(100_000, row -> "k" + (20_000 + row % 30_000)));

        assertThat(window.createSample().distinctCounts().get(0)).isCloseTo(50_000, withinPercentage(15));
    }

    @Test
    void boundsReportsWhenRateChanges() {
        for (int rowCount : new int[] {100, 500_000, 500_000, 20_000}) {
            SampleReport report = first.readSecond(rowCount, row -> "k" + row % 100);

            assertThat(report.rowCount()).isEqualTo(rowCount);
            assertThat(report.sampledCount()).isBetween(20, 2048);
        }
    }

    private static final class Reader {
        private final RowSampler sampler;
        private final Vector[] columns = TestStream.TABLE.columns().stream()
                .map(column -> new Vector(column.type()))
                .toArray(Vector[]::new);
        private long sequence;
        private long startNanos;

        Reader(int partition) {
            sampler = new RowSampler(TestStream.TABLE, partition, 2, 2);
            sequence = Position.toSequence(partition, 0);
            Arrays.stream(columns).forEach(column -> column.reset(1));
            columns[1].setObject(0, null);
        }

        SampleReport readSecond(int rowCount, IntFunction<String> names) {
            for (int row = 0; row < rowCount; row++) {
                columns[0].setObject(0, names.apply(row));
                columns[2].setObject(0, startNanos + row * 1_000_000_000L / rowCount);
                if (sampler.countRow()) {
                    sampler.sampleRow(columns, 0, sequence);
                }
                sequence++;
            }
            startNanos += 1_000_000_000L;
            return sampler.takeReport().orElseThrow();
        }
    }
}
