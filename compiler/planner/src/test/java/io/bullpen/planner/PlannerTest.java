package io.bullpen.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.cost.CostModel;
import io.bullpen.planner.cost.RowSample;
import io.bullpen.planner.cost.StreamStatistics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerTest {
    @Test
    void equalPartitionsOfDifferentQueriesHaveDifferentWriters() throws IOException {
        List<StandingQuery> queries = new TestCatalog("").createQueries(TestCatalog.readWorkload("firehose"), 0);

        assertThat(queries)
                .filteredOn(query -> query.partitionCount() >= 4)
                .extracting(query -> query.getWriterShard(0, 4))
                .containsOnly(0, 1, 2, 3);
    }

    @Test
    void queriesWithConsecutiveNamesHaveDistantWriters() throws IOException {
        List<StandingQuery> queries = new TestCatalog("").createQueries(TestCatalog.readWorkload("standard"), 0);
        int shardsPerWorker = 8;

        assertThat(queries)
                .filteredOn(query -> query.name().startsWith("bars_00"))
                .extracting(query -> query.getWriterShard(0, 4 * shardsPerWorker) / shardsPerWorker)
                .containsOnly(0, 1, 2, 3);
    }

    @Test
    void planWithoutQueriesOnlyScans() throws IOException {
        assertThat(new TestCatalog("").buildPlan(List.of()).nodes())
                .extracting(PhysicalNode::operator)
                .singleElement()
                .isInstanceOf(PhysicalOperator.Scan.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", 'partitioned-by' = 'symbol'", ", 'partitioned-by' = 'venue'"})
    void stateOfQueryDoesNotDependOnOtherQueries(String tableOptions) throws IOException {
        TestCatalog catalog = new TestCatalog(tableOptions);
        List<StandingQuery> queries =
                catalog.createQueries(TestCatalog.readWorkload("standard") + TestCatalog.readWorkload("firehose"), 0);
        PhysicalPlan shared = catalog.buildPlan(queries);

        assertThat(shared.nodes()).extracting(PhysicalNode::id).doesNotHaveDuplicates();
        assertThat(catalog.buildPlan(queries.reversed())).isEqualTo(shared);
        Set<List<Object>> separateStates = new HashSet<>();
        queries.forEach(query -> separateStates.addAll(describeState(catalog.buildPlan(List.of(query)))));
        assertThat(describeState(shared)).isNotEmpty().isEqualTo(separateStates);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            JOIN | 3 | WHERE q.price = t.price | 2 | 0
            JOIN | 1 | WHERE q.price = t.price | 1 | 1
            JOIN | 3 | JOIN symbols s ON s.symbol = t.symbol WHERE t.price = q.price AND q.venue = t.venue AND sector > 'A' | 3 | 0
            JOIN | 1 | JOIN symbols s ON s.symbol = t.symbol WHERE t.price = q.price AND q.venue = t.venue AND sector > 'A' | 1 | 2
            JOIN | 3 | WHERE q.price = t.price OR q.venue = t.venue | 1 | 0
            JOIN | 3 | WHERE q.price = t.price AND 1 / t.quantity > 0 | 1 | 0
            JOIN | 1 | AND t.quantity / q.quantity > 0 WHERE q.price = t.price | 1 | 0
            LEFT JOIN | 3 | WHERE q.price = t.price | 1 | 0
            """)
    void joinsOnTheEqualitiesOfWhereAndKeepsTheResultKey(
            String join, int seconds, String rest, int keyCount, int testedCount) throws IOException {
        TestCatalog catalog = new TestCatalog("");
        List<StandingQuery> queries = catalog.createQueries("""
                CREATE QUERY q AS SELECT t.trade_id FROM trades t %s trades q ON t.symbol = q.symbol
                AND q.trade_time BETWEEN t.trade_time AND t.trade_time + INTERVAL '%d' SECOND %s
                """.formatted(join, seconds, rest), 0);

        assertThat(catalog.buildPlan(queries).nodes())
                .extracting(PhysicalNode::operator)
                .satisfiesOnlyOnce(operator -> assertThat(operator)
                        .isInstanceOfSatisfying(PhysicalOperator.Join.class, found -> {
                            assertThat(found.keys()).hasSize(keyCount);
                            assertThat(Expressions.collectColumns(found.condition()))
                                    .hasSize(2 * testedCount);
                        }))
                .satisfiesOnlyOnce(operator -> assertThat(operator)
                        .isInstanceOfSatisfying(
                                PhysicalOperator.Output.class,
                                found -> assertThat(found.keys()).hasSize(1)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * FROM pairs | true
            SELECT AVG(gain / 3) FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY window_start, window_end | true
            SELECT AVG(gain) FROM TUMBLE(TABLE pairs, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY window_start, window_end | false
            """)
    void pricesThePairsOfAJoinByTheSquareOfTheRate(String select, boolean formsPairs) throws IOException {
        TestCatalog catalog = new TestCatalog("");
        PhysicalPlan plan = catalog.buildPlan(catalog.createQueries("""
                CREATE QUERY q AS WITH pairs AS (SELECT t.trade_time, q.price - t.price AS gain FROM trades t JOIN trades q
                ON t.symbol = q.symbol AND q.trade_time BETWEEN t.trade_time - INTERVAL '1' SECOND AND t.trade_time) %s
                """.formatted(select), 0));
        DoubleUnaryOperator nanosPerEvent =
                rate -> CostModel.estimateNanosPerEvent(plan, new StreamStatistics(4, rate, 0, RowSample.NONE));

        assertThat(nanosPerEvent.applyAsDouble(4e6) / nanosPerEvent.applyAsDouble(2e6))
                .isCloseTo(formsPairs ? 2 : 1, Offset.offset(0.1));
    }

    @Test
    void asOfQueriesShareOneJoinThatStoresOnlyTheirColumns() throws IOException {
        TestCatalog catalog = new TestCatalog("");
        List<StandingQuery> queries = List.of();
        for (int index = 0; index < 30; index++) {
            queries = catalog.createQueries(
                    """
                    CREATE QUERY q AS SELECT t.price - %d * p.%s FROM (SELECT * FROM trades WHERE quantity > %1$d) t
                    ASOF %s JOIN trades p ON t.symbol = p.symbol AND t.trade_time > p.trade_time %s WHERE p.price > %1$d
                    """.formatted(
                                    index,
                                    index % 5 == 0 ? "quantity" : "price",
                                    index % 2 == 0 ? "LEFT" : "",
                                    index % 3 == 0 ? "" : "TOLERANCE INTERVAL '%d' SECOND".formatted(index)),
                    index);
        }

        assertThat(catalog.buildPlan(queries).nodes())
                .extracting(PhysicalNode::operator)
                .filteredOn(PhysicalOperator.Join.class::isInstance)
                .singleElement()
                .isInstanceOfSatisfying(
                        PhysicalOperator.Join.class,
                        join -> assertThat(join.inputColumns().getLast())
                                .flatExtracting(column -> Expressions.collectColumns(column.expression()))
                                .extracting(ColumnReference::name)
                                .containsExactlyInAnyOrder("symbol", "price", "quantity"));
    }

    @Test
    void nodeIdsDoNotDependOnTheOrderOfStreams() throws IOException {
        List<StandingQuery> queries =
                new TestCatalog("").createQueries(Files.readString(Path.of("src/test/resources/explain/joins.sql")), 0);
        List<StreamTable> streams = queries.getFirst().plan().getStreams();

        assertThat(Planner.buildPlan(streams.getFirst(), queries).nodes())
                .containsExactlyInAnyOrderElementsOf(
                        Planner.buildPlan(streams.getLast(), queries).nodes());
    }

    @Test
    void workPerEventFollowsDistinctFilters() throws IOException {
        TestCatalog catalog = new TestCatalog("");
        PhysicalPlan plan = catalog.buildPlan(catalog.createQueries(TestCatalog.readWorkload("standard"), 0));

        Set<String> eventNodeIds = new HashSet<>();
        Map<String, Integer> operatorCounts = new TreeMap<>();
        for (PhysicalNode node : plan.nodes()) {
            if (eventNodeIds.containsAll(node.inputIds())) {
                operatorCounts.merge(node.operator().getClass().getSimpleName(), 1, Integer::sum);
                if (!(node.operator() instanceof PhysicalOperator.Over
                        || node.operator() instanceof PhysicalOperator.PaneAggregate)) {
                    eventNodeIds.add(node.id());
                }
            }
        }
        assertThat(operatorCounts)
                .hasToString("{Exchange=1, Filter=25, LookupJoin=7, Over=23, PaneAggregate=23, Scan=1}");
    }

    @ParameterizedTest
    @CsvSource({"true, symbol, 2", "true, venue, 0", "false, symbol, 0"})
    void reliesOnArrivalOrderOnlyAfterMergeByGroupKey(boolean withOver, String key, long expectedCount)
            throws IOException {
        TestCatalog catalog = new TestCatalog("");
        String over = "CREATE QUERY a AS SELECT LAG(price) OVER (PARTITION BY symbol ORDER BY trade_time) FROM trades;";
        PhysicalPlan plan = catalog.buildPlan(catalog.createQueries((withOver ? over : "") + """
                CREATE QUERY b AS SELECT LAST_VALUE(price)
                FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
                GROUP BY %s, window_start, window_end;
                """.formatted(key), 0));

        assertThat(plan.nodes().stream()
                        .filter(node -> switch (node.operator()) {
                            case PhysicalOperator.PaneAggregate pane -> pane.ordered();
                            case PhysicalOperator.WindowMerge merge -> merge.ordered();
                            default -> false;
                        })
                        .count())
                .isEqualTo(expectedCount);
    }

    @Test
    void stateNamesMatchExistingCheckpoints() throws IOException {
        TestCatalog catalog = new TestCatalog("");
        PhysicalPlan plan = catalog.buildPlan(catalog.createQueries("""
                CREATE QUERY a AS SELECT SUM(price) OVER (PARTITION BY symbol ORDER BY trade_time ROWS 2 PRECEDING)
                  FROM trades WHERE quantity > 5;
                CREATE QUERY b AS SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND)) t
                  JOIN symbols s ON t.symbol = s.symbol GROUP BY sector, window_start, window_end;
                """, 0));

        assertThat(describeState(plan))
                .map(state -> state.get(0) + " " + state.get(1))
                .containsExactlyInAnyOrder(
                        "window$67c3400c75924a745536d198 aggregate$eb22e3faeffb49cec26b8964",
                        "over$a55869eb3acfa0f3c9b1fa70 frame$eada15108e08e69523dd0858");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            key       | SELECT price FROM trades | no PARTITION BY or GROUP BY key to route by; use 'auto' or 'time'
            two-phase | SELECT LAG(price) OVER (PARTITION BY symbol ORDER BY trade_time) FROM trades | use 'auto' or 'key'
            time      | SELECT COUNT(DISTINCT price) OVER (ORDER BY trade_time) FROM trades | would send every value to every slice
            time      | SELECT EMA(price, 0.5) OVER (ORDER BY trade_time ROWS UNBOUNDED PRECEDING) FROM trades | EMA rounds after every row
            random    | SELECT price FROM trades | 'random' is not a strategy
            """)
    void refusesStrategyThatCannotApply(String strategy, String sql, String expectedMessage) throws IOException {
        LogicalPlan plan = new TestCatalog("").translateQuery(sql);

        assertThatThrownBy(() -> Planner.chooseStrategy(plan, Planner.parseStrategy(strategy), List.of()))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining(expectedMessage);
    }

    /** Returns the node ID, the name and the placement of each call that has state. */
    private static Set<List<Object>> describeState(PhysicalPlan plan) {
        Set<List<Object>> states = new HashSet<>();
        for (PhysicalNode node : plan.nodes()) {
            if (node.operator() instanceof PhysicalOperator.Over over) {
                over.calls()
                        .forEach(call -> states.add(
                                List.of(node.id(), call.call().aggregate().name(), over.placement())));
            } else if (node.operator() instanceof PhysicalOperator.WindowMerge merge) {
                merge.calls().forEach(call -> states.add(List.of(node.id(), call.name(), merge.placement())));
            }
        }
        return states;
    }
}
