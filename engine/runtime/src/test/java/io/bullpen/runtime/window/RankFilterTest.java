package io.bullpen.runtime.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.OperatorHarness;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.RandomValues;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RankFilterTest {
    private static final ColumnReference SECTOR = new ColumnReference("sector", SqlType.INT);

    private final SplittableRandom random = new SplittableRandom(5);

    static Stream<SqlType> listTypes() {
        return Stream.of(SqlType.BIGINT, SqlType.DOUBLE, SqlType.ofDecimal(38, 6), SqlType.BOOLEAN);
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void keepsEveryRowThatSomeTieBreakerRanksWithinTheLimit(SqlType type) {
        for (int repetition = 0; repetition < 40; repetition++) {
            var sortKey = new SortKey(new ColumnReference("value", type), random.nextBoolean(), random.nextBoolean());
            int limit = random.nextInt(1, 12);
            int partitionCount = random.nextInt(1, 3);
            List<Row> rows = LongStream.range(0, 80)
                    .mapToObj(sequence -> new Row(
                            sequence,
                            random.nextLong(partitionCount),
                            random.nextLong(partitionCount),
                            random.nextInt(20) == 0 ? null : RandomValues.drawValue(random, type, 0.3)))
                    .toList();
            Comparator<Row> order = createComparator(sortKey);

            List<Long> expected = rows.stream()
                    .filter(row -> rows.stream()
                                    .filter(other -> other.time() == row.time() && other.sector() == row.sector())
                                    .filter(other -> order.compare(other, row) < 0)
                                    .count()
                            < limit)
                    .map(Row::sequence)
                    .toList();
            assertThat(listKeptSequences(sortKey, limit, rows)).containsAll(expected);
        }
    }

    @Test
    void removesMostRowsOfALargeWindow() {
        var sortKey = new SortKey(new ColumnReference("value", SqlType.BIGINT), true, false);
        List<Row> rows = LongStream.range(0, 20_000)
                .mapToObj(sequence -> new Row(sequence, 7, 0, random.nextLong()))
                .toList();
        assertThat(listKeptSequences(sortKey, 10, rows)).hasSizeBetween(10, 100);
    }

    private List<Long> listKeptSequences(SortKey sortKey, int limit, List<Row> rows) {
        var plan = new PhysicalOperator.RankFilter(List.of(SECTOR), sortKey, limit, 1);
        var harness = new OperatorHarness<>(
                random,
                (binder, downstream) -> {
                    ExpressionScope input = (ExpressionScope) binder.getOrigin().getScope();
                    ExpressionScope output = input.deriveScope(input);
                    output.addConsumer(downstream);
                    return FilterOperator.ofRowFilter(new RankFilter(plan, input), input, output);
                },
                List.of(PhysicalOperator.SEQUENCE));
        harness.feedRows(rows.stream().map(Row::toColumns).toList());
        return harness.finishStep(WindowPipeline.UNBOUNDED_STEP).stream()
                .map(row -> (Long) row.getFirst())
                .toList();
    }

    @SuppressWarnings("unchecked") // All values have the boxed class of one type.
    private static Comparator<Row> createComparator(SortKey sortKey) {
        Comparator<Object> ascending = (left, right) -> ((Comparable<Object>) left).compareTo(right);
        Comparator<Object> values = sortKey.descending() ? ascending.reversed() : ascending;
        return Comparator.comparing(
                Row::value, sortKey.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }

    private record Row(long sequence, long time, long sector, Object value) {
        Map<String, Object> toColumns() {
            Map<String, Object> columns = new HashMap<>(Map.of(
                    PhysicalOperator.SEQUENCE.name(),
                    sequence,
                    PhysicalOperator.TIME.name(),
                    time,
                    SECTOR.name(),
                    sector));
            columns.put("value", value);
            return columns;
        }
    }
}
