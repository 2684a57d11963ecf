package io.bullpen.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.Column;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.fixtures.RandomWorkload;
import io.bullpen.fixtures.WorkloadProfile;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.InputSelection;
import io.bullpen.reference.execution.Parallelism;
import io.bullpen.reference.execution.QueryTree;
import io.bullpen.reference.execution.ReferenceQuery;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceExecutorTest {
    private static final StreamTable TRADES = StoredInput.parseTable("'format' = 'json'");
    private static final ReferenceTable SECTORS = new ReferenceTable(
            "sectors",
            List.of(new Column("id", SqlType.VARCHAR, false), new Column("sector", SqlType.VARCHAR, true)),
            List.of(0));
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    @Test
    void sumsDoublesExactly() {
        ReferenceExecutor executor = createExecutor(
                "SELECT SUM(CAST(symbol AS DOUBLE)) OVER (ORDER BY ts ROWS 2 PRECEDING) AS s FROM trades");

        assertThat(executeSymbols(executor, "1e300", "1", "-1e300", "2", "3", "4")
                        .rows())
                .extracting(List::getFirst)
                .containsExactly(1e300, 1e300, 1.0, -1e300, -1e300, 9.0);
    }

    @Test
    void removesInputForArgumentErrorAndOnlyResultForOverflow() {
        ReferenceExecutor executor =
                createExecutor("SELECT SUM(CAST(symbol AS BIGINT)) OVER (ORDER BY ts) AS s FROM trades");

        ReferenceExecutor.Result result = executeSymbols(executor, "9223372036854775807", "text", "5", "-6");

        assertThat(result.rows()).extracting(List::getFirst).containsExactly(Long.MAX_VALUE, Long.MAX_VALUE - 1);
        assertThat(result.errors())
                .containsExactlyInAnyOrder(
                        new ReferenceExecutor.RowError(NANOS_PER_SECOND, "trades", 0, 1, EvaluationError.INVALID_CAST),
                        new ReferenceExecutor.RowError(2 * NANOS_PER_SECOND, "trades", 0, 2, EvaluationError.OVERFLOW));
    }

    @Test
    void joinsVersionAtEventTime() {
        List<ReferenceEntry.Change> changes = List.of(
                new ReferenceEntry.Change(
                        NANOS_PER_SECOND, false, List.of(), List.of(List.of("A", "old"), List.of("B", "other"))),
                new ReferenceEntry.Change(
                        2 * NANOS_PER_SECOND, false, List.of(List.of("B", "other")), List.of(List.of("A", "new"))),
                new ReferenceEntry.Change(4 * NANOS_PER_SECOND, true, List.of(), List.of(List.of("B", "reloaded"))));
        ReferenceExecutor executor = createExecutor("SELECT sector FROM trades LEFT JOIN sectors ON symbol = id")
                .withReference(new ReferenceEntry(SECTORS, changes));

        assertThat(executeSymbols(executor, "A", "A", "A", "B", "A", "B").rows())
                .extracting(List::getFirst)
                .containsExactly(null, "old", "new", null, null, "reloaded");
    }

    @Test
    void yieldsSameRowsInSharedTreeWithBatchesAndKeyFilters() {
        for (int seed = 0; seed < 40; seed++) {
            RandomWorkload workload = new RandomWorkload(seed, WorkloadProfile.FULL);
            List<List<Object>> values = workload.generateRows(150);
            ReferenceExecutor executor = ReferenceExecutor.of(
                            workload.generateQuery().plan())
                    .withReference(workload.getReference(), workload.generateReferenceRows());
            Predicate<List<Object>> keyFilter = key -> key.hashCode() % 3 != 0;
            Map<List<Object>, List<List<Object>>> expected =
                    executor.executeValues(values).rowsByKey();

            assertThat(executeInBatches(executor, values, null))
                    .as("seed %d", seed)
                    .isEqualTo(expected);
            expected.keySet().removeIf(keyFilter.negate());
            assertThat(executeInBatches(executor, values, keyFilter))
                    .as("seed %d", seed)
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM pairs | 2
            SELECT COUNT(*) OVER (PARTITION BY name ORDER BY ts) AS n FROM (SELECT * FROM pairs UNION ALL SELECT * FROM pairs) | 2
            SELECT COUNT(*) OVER (PARTITION BY SUBSTRING(name, 1, 1) ORDER BY ts) AS n FROM pairs | 5
            """)
    void selectsSourceRowsThroughJoinsOnTheResultKey(String select, int expectedRowCount) {
        ReferenceExecutor executor = createExecutor(
                "WITH pairs AS (SELECT l.symbol AS name, l.ts FROM trades l ASOF JOIN trades r ON l.symbol = r.symbol AND l.ts > r.ts) "
                        + select);
        var query = new ReferenceQuery(executor.plan(), Long.MIN_VALUE, QueryEntry.NO_END, List.of("A")::equals);
        List<EventRow> rows = new ArrayList<>();
        for (String symbol : List.of("A", "AB", "B", "A", "AB")) {
            long index = rows.size();
            rows.add(EventRow.ofSource(index, 0, index, new Object[] {symbol, BigDecimal.ONE, index}));
        }

        assertThat(InputSelection.createSelector("trades", List.of(query), Map.of())
                        .selectRows(rows))
                .hasSize(expectedRowCount);
    }

    /** Runs the query as the second of two equal ones, with one batch for each event time. */
    private static Map<List<Object>, List<List<Object>>> executeInBatches(
            ReferenceExecutor executor, List<List<Object>> values, Predicate<List<Object>> keyFilter) {
        List<ReferenceQuery> queries = Collections.nCopies(
                2, new ReferenceQuery(executor.plan(), Long.MIN_VALUE, QueryEntry.NO_END, keyFilter));
        List<EventRow> rows = IntStream.range(0, values.size())
                .mapToObj(index -> EventRow.ofSource(
                        (Long) values.get(index).getLast(),
                        0,
                        index,
                        values.get(index).toArray()))
                .toList();
        Map<Long, List<EventRow>> batchesByWatermark = InputSelection.createSelector(
                        executor.plan().findStream().name(), queries, executor.references())
                .selectRows(rows)
                .stream()
                .collect(Collectors.groupingBy(row -> row.timeNanos() + 1, TreeMap::new, Collectors.toList()));
        batchesByWatermark.put(Long.MAX_VALUE, List.of());
        QueryTree tree = new QueryTree(queries, executor.references(), Parallelism.ALL_CORES);
        return batchesByWatermark.entrySet().stream()
                .flatMap(batch -> tree.processRows(batch.getValue(), batch.getKey()).getLast().rows().stream())
                .collect(Collectors.groupingBy(
                        EventRow::key, Collectors.mapping(row -> Arrays.asList(row.values()), Collectors.toList())));
    }

    private static ReferenceExecutor createExecutor(String sql) {
        return ReferenceExecutor.of(QueryTranslator.translateQuery(SqlText.of(sql), List.of(TRADES, SECTORS)));
    }

    /** Runs the query over one trade per second. */
    private static ReferenceExecutor.Result executeSymbols(ReferenceExecutor executor, String... symbols) {
        return executor.executeValues(IntStream.range(0, symbols.length)
                .mapToObj(index -> List.<Object>of(symbols[index], BigDecimal.ONE, index * NANOS_PER_SECOND))
                .toList());
    }
}
