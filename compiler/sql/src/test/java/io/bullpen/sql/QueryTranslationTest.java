package io.bullpen.sql;

import static io.bullpen.sql.TestQueries.translateQuery;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.sql.binder.QueryTranslator;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class QueryTranslationTest {
    private static final long SECOND = 1_000_000_000;
    private static final ColumnReference SYMBOL = new ColumnReference("symbol", SqlType.VARCHAR);
    private static final String BARS = """
            WITH bars AS (SELECT symbol, window_start, window_end, window_time, LAST_VALUE(price) close
              FROM TUMBLE(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND) GROUP BY 1, 2, 3, window_time)
            """;

    @Test
    void joinsAndFiltersBelowTheAggregation() {
        LogicalPlan plan = translateQuery("""
                SELECT s.sector, SUM(price * quantity) / SUM(quantity), SUM(quantity)
                FROM TABLE(HOP(TABLE trades, DESCRIPTOR(trade_time), INTERVAL '1' SECOND, INTERVAL '300' SECOND)) t
                JOIN symbols FOR SYSTEM_TIME AS OF t.trade_time AS s ON s.symbol = t.symbol
                WHERE venue = 'A' GROUP BY s.sector, window_start, window_end HAVING SUM(quantity) > 1""");

        assertThat(listNodeNames(plan)).isEqualTo("Scan LookupJoin Filter WindowAggregate Filter Project");
        assertThat(findLast(plan, LookupJoinNode.class).keys()).containsExactly(SYMBOL);
        WindowAggregateNode aggregate = findLast(plan, WindowAggregateNode.class);
        assertThat(aggregate.window()).isEqualTo(new Window(Window.Kind.HOP, 300 * SECOND, SECOND, 0));
        assertThat(aggregate.keys()).hasSize(1);
        assertThat(aggregate.calls())
                .extracting(AggregateCall::type)
                .containsExactly(SqlType.ofDecimal(38, 4), SqlType.BIGINT);
    }

    @Test
    void ordersJoinKeysAsThePrimaryKeyAndKeepsUnmatchedRows() {
        LogicalPlan plan = translateQuery(
                "SELECT label FROM events e LEFT JOIN pairs p ON e.l = p.i AND p.s = e.s AND label <> 'x'");

        assertThat(listNodeNames(plan)).isEqualTo("Scan LookupJoin Project");
        assertThat(findLast(plan, LookupJoinNode.class).keys())
                .extracting(Expression::type)
                .containsExactly(SqlType.VARCHAR, SqlType.INT);
        assertThat(((Call) plan.root().columns().getFirst().expression()).function())
                .isEqualTo(ScalarFunction.CASE);
        assertThat(plan.columns()).containsExactly(new Column("label", SqlType.VARCHAR, true));
    }

    @Test
    void namesEveryColumnUniquely() {
        assertThat(translateQuery(
                                "SELECT *, p.s, 1, 2 AS Range, 3 \"Open\", 4 `value` FROM events JOIN pairs p USING (s, i)")
                        .columns())
                .extracting(Column::name)
                .containsExactly("s", "i", "b", "l", "d", "m", "t", "label", "s0", "expr_9", "range", "Open", "value");
    }

    @Test
    void derivesNullability() {
        LogicalPlan plan = translateQuery("""
                SELECT side, COALESCE(side, '') a, MAX(price) OVER w b, COUNT(side) OVER w c, LAG(price) OVER w lag,
                  STDDEV(price) OVER w deviation, SUM(price) FILTER (WHERE quantity > 1) OVER w filtered
                FROM trades WINDOW w AS (ORDER BY trade_time)""");

        assertThat(plan.columns())
                .filteredOn(Column::nullable)
                .extracting(Column::name)
                .containsExactly("side", "lag", "deviation", "filtered");
    }

    @Test
    void buildsOneOverNodePerPartitionKey() {
        LogicalPlan plan = translateQuery("""
                SELECT ROW_NUMBER() OVER (ORDER BY trade_time), AVG(quantity) OVER (w ROWS 9 PRECEDING), SUM(price) OVER w,
                  MIN(price) OVER (w RANGE BETWEEN INTERVAL '0.0005' SECOND PRECEDING AND CURRENT ROW),
                  LAG(price, 2) OVER w, EMA(price, 0.25) OVER w, SUM(price) OVER w
                FROM trades WINDOW p AS (PARTITION BY symbol), w AS (p ORDER BY trade_time)""");

        assertThat(listNodeNames(plan)).isEqualTo("Scan Over Over Project");
        OverNode over = findLast(plan, OverNode.class);
        assertThat(over.keys()).containsExactly(SYMBOL);
        assertThat(over.calls().getLast().alpha()).isEqualTo(0.25);
        assertThat(over.calls())
                .extracting(OverCall::frame)
                .containsExactly(
                        new Frame(Frame.Unit.ROWS, 9),
                        new Frame(Frame.Unit.RANGE, Frame.UNBOUNDED),
                        new Frame(Frame.Unit.RANGE, 500_000),
                        new Frame(Frame.Unit.ROWS, 2),
                        new Frame(Frame.Unit.ROWS, Frame.UNBOUNDED));
    }

    @Test
    void stacksWindowOnWindowTime() {
        LogicalPlan plan = translateQuery(BARS + """
                SELECT window_end, COUNT(DISTINCT symbol), LAG(MAX(close)) OVER (ORDER BY window_time)
                FROM TABLE(CUMULATE(DATA => TABLE bars, TIMECOL => DESCRIPTOR(window_time), SIZE => INTERVAL '1' MINUTE,
                  STEP => INTERVAL '10' SECOND, OFFSET => INTERVAL '-5' SECOND)) GROUP BY window_start, window_end""");

        assertThat(listNodeNames(plan)).isEqualTo("Scan WindowAggregate WindowAggregate Over Project");
        WindowAggregateNode aggregate = findLast(plan, WindowAggregateNode.class);
        assertThat(aggregate.window())
                .isEqualTo(new Window(Window.Kind.CUMULATE, 60 * SECOND, 10 * SECOND, 55 * SECOND));
        assertThat(aggregate.keys()).isEmpty();
        assertThat(aggregate.calls())
                .extracting(AggregateCall::function)
                .containsExactly(AggregateFunction.COUNT_DISTINCT, AggregateFunction.MAX);
    }

    @ParameterizedTest
    @CsvSource({
        "rank <= 3, 3, Project",
        "rank < 3 AND close > 1, 2, Filter Project",
        "rank = 1, 1, Project",
        "rank = 2, 2147483647, Filter Project"
    })
    void takesTopNLimitFromRankFilter(String filter, int expectedLimit, String expectedNodes) {
        LogicalPlan plan = translateQuery(BARS
                + "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY close DESC) rank FROM bars) WHERE "
                + filter);

        assertThat(listNodeNames(plan)).isEqualTo("Scan WindowAggregate WindowTopN " + expectedNodes);
        WindowTopNNode topN = findLast(plan, WindowTopNNode.class);
        assertThat(topN.limit()).isEqualTo(expectedLimit);
        assertThat(topN.keys()).isEmpty();
        assertThat(topN.order()).singleElement().matches(key -> key.descending() && !key.nullsFirst());
    }

    @Test
    void ordersAndLimitsStoredRows() {
        BoundedQuery query = QueryTranslator.translateSelect(
                SqlText.of(
                        "SELECT s.symbol FROM symbols s ORDER BY s.symbol, 1 DESC NULLS FIRST OFFSET 2 ROWS FETCH FIRST 5 ROWS ONLY"),
                TestQueries.TABLES,
                Map.of(),
                Instant.EPOCH);

        assertThat(query.plan().findStream().name()).isEqualTo("symbols");
        assertThat(query)
                .isEqualTo(new BoundedQuery(
                        query.plan(),
                        query.plan().columns(),
                        List.of(new SortKey(SYMBOL, false, true), new SortKey(SYMBOL, true, true)),
                        2,
                        5L,
                        Map.of()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"5", "'5'"})
    void acceptsLimitAsClientsBindIt(String limit) {
        assertThat(QueryTranslator.translateSelect(
                                SqlText.of("SELECT 1 LIMIT " + limit), List.of(), Map.of(), Instant.EPOCH)
                        .limit())
                .isEqualTo(5);
    }

    private static String listNodeNames(LogicalPlan plan) {
        return plan.listNodes().stream()
                .map(node -> node.getClass().getSimpleName().replace("Node", ""))
                .collect(Collectors.joining(" "));
    }

    private static <T> T findLast(LogicalPlan plan, Class<T> type) {
        return plan.listNodes().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList()
                .getLast();
    }
}
