package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.fixtures.RandomQuery;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/**
 * Compares the engine and the reference with DuckDB on decimals from 1e-18 to 1e37. The first two share their result
 * types, so DuckDB computes each exact value without them. Where that value overflows, the row must be absent.
 */
class DecimalRangeTest {
    private static final int ROW_COUNT = 150;
    private static final int MAX_EXACT_PRODUCT_SCALE = 18;
    private static final StreamTable STREAM = (StreamTable) parseTable("""
            CREATE TABLE events (t TIMESTAMP(3), price DECIMAL(18, 8), total DECIMAL(38, 8), supply DECIMAL(38, 0),
              rate DECIMAL(38, 18), fee DECIMAL(10, 2), WATERMARK FOR t AS t) WITH ('topic' = 'events', 'format' = 'json')
            """);
    private static final ReferenceTable LABELS = (ReferenceTable)
            parseTable("CREATE TABLE labels (amount DECIMAL(38, 8), label VARCHAR, PRIMARY KEY (amount))");
    private static final List<Column> DECIMALS =
            STREAM.columns().subList(1, STREAM.columns().size());

    private final Random random = new Random(Integer.getInteger("firstSeed", 0));
    private final Map<String, SqlText> queriesByName = new LinkedHashMap<>();
    private final Map<String, String> duckDbQueriesByName = new LinkedHashMap<>();

    @Test
    void addsAndSelectsWithoutRounding() throws SQLException {
        forEachPair((left, right) -> {
            String type = "::"
                    + SqlType.ofDecimal(
                            38, Math.max(left.type().scale(), right.type().scale()));
            for (String form : List.of("%s + %s", "%s - %s", "COALESCE(%s, %s)", "IF(fee > 0, %s, %s)")) {
                addExpression(
                        form.formatted(left.name(), right.name()),
                        form.formatted(left.name() + type, right.name() + type));
            }
            addExpression(
                    "LEAST(%s, %s)".formatted(left.name(), right.name()),
                    "IF(to_parts(%1$s) < to_parts(%2$s), %1$s%3$s, %2$s%3$s)"
                            .formatted(left.name(), right.name(), type));
        });

        assertEqualResults();
    }

    @Test
    void multipliesAndDivides() throws SQLException {
        forEachPair((left, right) -> {
            if (left.type().scale() + right.type().scale() <= MAX_EXACT_PRODUCT_SCALE) {
                addExpression(
                        left.name() + " * " + right.name(),
                        "%s::DECIMAL(38, %d) * %s"
                                .formatted(left.name(), left.type().scale(), right.name()));
                if (left.type().precision() == 38) {
                    addQuotient(left, right);
                }
            }
        });

        assertEqualResults();
    }

    @Test
    void comparesAndJoinsWithoutRounding() throws SQLException {
        forEachPair((left, right) -> {
            for (String form : List.of("%1$s < %2$s", "%1$s IN (%2$s, %3$s)", "%1$s BETWEEN %3$s AND %2$s")) {
                addExpression(
                        form.formatted(left.name(), right.name(), "0.000000002"),
                        form.replaceAll("%.\\$s", "to_parts($0)").formatted(left.name(), right.name(), "0.000000002"));
            }
        });
        for (Column column : DECIMALS) {
            addQuery("SELECT label FROM events LEFT JOIN labels ON amount = " + column.name(), """
                    SELECT label FROM events LEFT JOIN labels
                    ON to_parts(amount) = to_parts(%s) AND valid_from <= time_nanos AND time_nanos < valid_to
                    """.formatted(
                            column.name()));
        }

        assertEqualResults();
    }

    @Test
    void keepsDigitsOfConstantsAndAggregates() throws SQLException {
        addExpression("CAST(0.000041 AS DECIMAL(38,8)) * 0.005", "0.000000205");
        addExpression("CAST(0.00004104 AS DECIMAL(18,8)) - CAST(0.000041 AS DECIMAL(38,8))", "0.00000004");
        addExpression("COALESCE(CAST(1.25 AS DECIMAL(10,2)), CAST(1 AS DECIMAL(38,0)))", "1.25");
        addExpression("CAST(price AS DECIMAL)", "price");
        for (String expression : List.of("ROUND(rate, 17)", "TRUNC(rate, 17)", "NULLIF(rate, 0)", "total % price")) {
            addExpression(expression, expression);
        }
        String query = "SELECT %s AS result FROM events WINDOW w AS (ORDER BY t ROWS 2 PRECEDING)";
        for (String expression : List.of("SUM(price) OVER w * 1.005", "price - SUM(price) OVER w")) {
            addQuery(query.formatted(expression), query.formatted(expression));
        }
        addQuery(
                query.formatted("AVG(price) OVER w * 0.005"),
                query.formatted(
                        "round_quotient(SUM(to_unscaled(price)) OVER w, COUNT(*) OVER w)::DECIMAL(38, 0) * 0.00000000005"));

        assertEqualResults();
    }

    /** The filter keeps the scaled dividend within DuckDB's 128-bit integers. */
    private void addQuotient(Column dividend, Column divisor) {
        int scale = Math.max(6, dividend.type().scale());
        String query = "SELECT %s AS result FROM events WHERE ABS(" + dividend.name() + ") < 1000000000";
        String exact = "round_quotient(to_unscaled(%s) * %s, to_unscaled(%s))::DECIMAL(38, 0) * %s"
                .formatted(
                        dividend.name(),
                        BigInteger.TEN.pow(
                                scale - dividend.type().scale() + divisor.type().scale()),
                        divisor.name(),
                        BigDecimal.ONE.movePointLeft(scale).toPlainString());
        addQuery(query.formatted(dividend.name() + " / " + divisor.name()), query.formatted(exact));
    }

    private void addExpression(String expression, String duckDbExpression) {
        addQuery(
                "SELECT %s AS result FROM events".formatted(expression),
                "SELECT TRY(%s) AS result FROM events WHERE result IS NOT NULL".formatted(duckDbExpression));
    }

    private void addQuery(String sql, String duckDbSql) {
        String name = "query_" + queriesByName.size();
        queriesByName.put(name, SqlText.of(sql));
        duckDbQueriesByName.put(name, duckDbSql + " ORDER BY seq");
    }

    private void assertEqualResults() throws SQLException {
        List<List<Object>> labels = new ArrayList<>();
        for (int digit = 0; digit < 10; digit++) {
            labels.add(List.of(BigDecimal.valueOf(digit, 8), "fraction " + digit));
            labels.add(List.of(BigDecimal.valueOf(100_000_000L * (digit + 1), 8), "integer " + digit));
        }
        GraphWorkload workload =
                new GraphWorkload(List.of(STREAM), LABELS, queriesByName, generateRows(), () -> labels);
        GraphScenario scenario = new GraphScenario(workload, random);

        List<List<List<Object>>> rowsByQueryId = scenario.checkEngineOutput();

        try (DuckDbOracle oracle = new DuckDbOracle(workload, scenario)) {
            for (GraphScenario.Lifetime lifetime : scenario.getLifetimes()) {
                StandingQuery query = lifetime.query();
                oracle.assertEqualRows(
                        new RandomQuery(
                                queriesByName.get(query.name()).text(),
                                duckDbQueriesByName.get(query.name()),
                                query.plan()),
                        lifetime,
                        rowsByQueryId.get(query.id()));
            }
        }
        assertThat(rowsByQueryId).anyMatch(rows -> !rows.isEmpty());
    }

    private List<List<Object>> generateRows() {
        List<List<Object>> rows = new ArrayList<>();
        for (int index = 0; index < ROW_COUNT; index++) {
            List<Object> row = new ArrayList<>(List.of(index * 100_000_000L));
            DECIMALS.forEach(column -> row.add(drawDecimal(column.type())));
            rows.add(row);
        }
        return rows;
    }

    /**
     * Draws every digit count equally often. DuckDB rescales an operand before it adds, so the first digit is at least 2:
     * then no sum fits 38 digits if a rescaled operand does not.
     */
    private BigDecimal drawDecimal(SqlType type) {
        StringBuilder digits = new StringBuilder(random.nextBoolean() ? "-" : "").append(random.nextInt(2, 10));
        random.ints(random.nextInt(type.precision()), 0, 10).forEach(digits::append);
        return new BigDecimal(new BigInteger(digits.toString()), type.scale());
    }

    private static void forEachPair(BiConsumer<Column, Column> action) {
        DECIMALS.forEach(left -> DECIMALS.forEach(right -> action.accept(left, right)));
    }

    private static Table parseTable(String sql) {
        return ((Statement.CreateTable) StatementParser.parseStatement(SqlText.of(sql))).table();
    }
}
