package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.reference.ReferenceExecutor;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Executes the examples of the SQL reference with the planner and the operators, and compares them with the reference executor. */
class DocumentedExamplesTest extends SessionFixture {
    @BeforeEach
    void createTables() throws IOException, InterruptedException {
        execute(Files.readString(Path.of("../../workloads/schema.sql")).replace("'avro'", "'json'"));
        execute("INSERT INTO symbols VALUES ('S0', 'Energy', 'Oil'), ('S1', 'Financials', 'Index funds')");
    }

    @Test
    void limitsLengthOfComputedStrings() throws InterruptedException {
        List<List<Object>> trades = appendTrades(new Random(1));
        String longest = "REPLACE('%1$s', 'a', '%1$s%1$s')".formatted("a".repeat(1024));
        for (String text : List.of(
                longest + " || SUBSTRING(venue, 1, trade_id)",
                "REPLACE(SUBSTRING('ab', 1, trade_id + 1), 'a', " + longest + ")")) {
            String query = "SELECT CHAR_LENGTH(" + text + ") FROM trades WHERE trade_id < 2";
            assertThat(queryRows(query + " LIMIT 5"))
                    .containsExactly("2097152")
                    .isEqualTo(computeExpectedRows(SqlText.of(query), trades));
            assertThat(notices.getLast()).contains("overflow");
        }
    }

    @Test
    void computesReferenceResultOfEveryExample() throws IOException, InterruptedException {
        List<List<Object>> trades = appendTrades(new Random(1));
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
                    .containsExactlyInAnyOrderElementsOf(computeExpectedRows(example, trades));
        }
    }

    private List<String> computeExpectedRows(SqlText query, List<List<Object>> trades) {
        LogicalPlan plan = QueryTranslator.translateQuery(query, CatalogLookup.listTables(control.catalog));
        return ReferenceExecutor.of(plan)
                .withReference(CatalogLookup.requireReference(control.catalog, "symbols"))
                .executeValues(trades)
                .rows()
                .stream()
                .map(row -> formatRow(plan.columns(), row))
                .toList();
    }

    private List<List<Object>> appendTrades(Random random) {
        List<List<Object>> trades = new ArrayList<>();
        for (long id = 0; id < 600; id++) {
            String symbol = "S" + random.nextInt(15);
            BigDecimal price = BigDecimal.valueOf(random.nextInt(900_000, 1_100_000), 4);
            long quantity = random.nextInt(1000);
            String venue = random.nextBoolean() ? "XNAS" : "BATS";
            String side = random.nextBoolean() ? "B" : "S";
            long timeNanos = toNanos(id / 2 * 500 - 200_000);
            trades.add(List.of(id, symbol, price, quantity, venue, side, timeNanos));
            appendValue("trades", 0, """
                    {"trade_id":%d,"symbol":"%s","price":%s,"quantity":%d,"venue":"%s","side":"%s","trade_time":%d}""".formatted(id, symbol, price, quantity, venue, side, timeNanos / 1000));
        }
        return trades;
    }
}
