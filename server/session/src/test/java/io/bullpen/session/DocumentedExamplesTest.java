package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.Column;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.reference.ReferenceExecutor;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.ValueText;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Executes the examples of the SQL reference with the planner and the operators, and compares them with the reference executor. */
class DocumentedExamplesTest extends SessionFixture {
    private final Map<String, List<EventRow>> rowsByStream = new HashMap<>();

    @BeforeEach
    void createTables() throws IOException, InterruptedException {
        execute(Files.readString(Path.of("../../workloads/schema.sql")).replace("'avro'", "'json'"));
        createStream("quotes", "symbol VARCHAR, bid DECIMAL(12, 4), ask DECIMAL(12, 4)", "quote_time");
        createStream("cancels", "trade_id BIGINT", "cancel_time");
        execute("INSERT INTO symbols VALUES ('S0', 'Energy', 'Oil'), ('S1', 'Financials', 'Index funds')");
    }

    @Test
    void limitsLengthOfComputedStrings() throws InterruptedException {
        appendTrades(new Random(1));
        String longest = "REPLACE('%1$s', 'a', '%1$s%1$s')".formatted("a".repeat(1024));
        for (String text : List.of(
                longest + " || SUBSTRING(venue, 1, trade_id)",
                "REPLACE(SUBSTRING('ab', 1, trade_id + 1), 'a', " + longest + ")")) {
            String query = "SELECT CHAR_LENGTH(" + text + ") FROM trades WHERE trade_id < 2";
            assertThat(queryRows(query + " AND trade_id < 1 LIMIT 5"))
                    .containsExactly("2097152")
                    .isEqualTo(computeExpectedRows(SqlText.of(query)));
            assertThatThrownBy(() -> queryRows(query + " LIMIT 5")).hasMessageContaining("overflow");
        }
    }

    @Test
    void computesReferenceResultOfEveryExample() throws IOException, InterruptedException {
        appendTrades(new Random(1));
        List<SqlText> examples = Pattern.compile("(?s)```sql\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/sql.md")))
                .results()
                .flatMap(block -> SqlScript.splitStatements(block.group(1)).stream())
                .toList();
        assertThat(examples).hasSizeGreaterThan(5);
        for (SqlText example : examples) {
            execute("CREATE QUERY example_%d AS %s".formatted(examples.indexOf(example), example.text()));
            assertThat(queryRows(example.text() + " LIMIT 1000000"))
                    .as(example.text())
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(computeExpectedRows(example));
        }
    }

    @Test
    void filtersByTimeOfDayInAStandingQueryOrWithinATimeRange() throws InterruptedException {
        appendTrades(new Random(1));
        String query = """
                SELECT SPLIT_PART(symbol, '.', 1) AS issuer, trade_time, TRUNC(price, 2) AS price FROM trades
                WHERE DATE_FORMAT(trade_time, 'HH:mm') NOT BETWEEN '14:30' AND '20:59'
                """;
        execute("CREATE QUERY extended_hours AS " + query);

        assertThatThrownBy(() -> queryRows(query + "LIMIT 1000000")).hasMessageContaining("no time range");
        assertThat(queryRows(query + "AND trade_time > '1970-01-01' LIMIT 1000000"))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(computeExpectedRows(SqlText.of(query)));
    }

    private List<String> computeExpectedRows(SqlText query) {
        LogicalPlan plan = QueryTranslator.translateQuery(query, CatalogLookup.listTables(control.catalog));
        // Filled windows end with the minute of the newest record.
        long watermarkNanos = plan.listNodes(GapFillNode.class).isEmpty() ? Long.MAX_VALUE : toNanos(0);
        // A trade whose join delay ends after the newest record of the right stream has no result yet.
        Map<String, List<EventRow>> decidedRows = new HashMap<>(rowsByStream);
        List<EventRow> trades = rowsByStream.get("trades");
        long lastNanos = plan.listNodes(StreamJoinNode.class).stream()
                .filter(join -> join.outer() || join.range().asOf())
                .mapToLong(join -> rowsByStream
                                .get(join.right().findStream().name())
                                .getLast()
                                .timeNanos()
                        - join.range().upperNanos())
                .min()
                .orElse(Long.MAX_VALUE);
        decidedRows.put(
                "trades",
                trades.stream().filter(row -> row.timeNanos() <= lastNanos).toList());
        return ReferenceExecutor.of(plan)
                .withWatermark(watermarkNanos)
                .withReference(CatalogLookup.requireReference(control.catalog, "symbols"))
                .executeRows(decidedRows)
                .rows()
                .stream()
                .map(row -> formatRow(plan.columns(), row))
                .toList();
    }

    private void createStream(String name, String columns, String timeColumn) throws InterruptedException {
        topics.ensureTopic(name, 2);
        execute("""
                CREATE TABLE %1$s (%2$s, %3$s TIMESTAMP(6), WATERMARK FOR %3$s AS %3$s - INTERVAL '0.2' SECOND)
                WITH ('connector' = 'kafka', 'topic' = '%1$s', 'format' = 'json')
                """.formatted(name, columns, timeColumn));
    }

    private void appendTrades(Random random) {
        for (long id = 0; id < 600; id++) {
            String symbol = "S" + random.nextInt(15);
            BigDecimal price = BigDecimal.valueOf(random.nextInt(900_000, 1_100_000), 4);
            long quantity = random.nextInt(1000);
            String venue = random.nextBoolean() ? "XNAS" : "BATS";
            String side = random.nextBoolean() ? "B" : "S";
            long timeNanos = toNanos(id / 2 * 500 - 200_000);
            appendRow("trades", id, symbol, price, quantity, venue, side, timeNanos);
            appendRow("quotes", symbol, price.subtract(BigDecimal.ONE), price.add(BigDecimal.TWO), timeNanos);
            if (id % 10 == 0) {
                appendRow("cancels", id, timeNanos);
            }
        }
        // The heartbeats make the time of the newest record final.
        for (String stream : List.of("trades", "quotes", "cancels")) {
            long watermarkNanos = rowsByStream.get(stream).getLast().timeNanos() + 1;
            appendHeartbeat(stream, 0, watermarkNanos);
            appendHeartbeat(stream, 1, watermarkNanos);
        }
    }

    /** The last of {@code values} is the event time. */
    private void appendRow(String stream, Object... values) {
        List<Column> columns =
                CatalogLookup.requireStream(control.catalog, stream).table().columns();
        appendValue(
                stream,
                0,
                IntStream.range(0, values.length)
                        .mapToObj(index -> "\"%s\":\"%s\""
                                .formatted(
                                        columns.get(index).name(),
                                        ValueText.formatValue(
                                                values[index],
                                                columns.get(index).type())))
                        .collect(Collectors.joining(",", "{", "}")));
        List<EventRow> rows = rowsByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
        rows.add(EventRow.ofSource((Long) values[values.length - 1], 0, rows.size(), values));
    }
}
