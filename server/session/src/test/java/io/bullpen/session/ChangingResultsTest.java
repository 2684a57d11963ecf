package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The statements that meet a query with EMIT CHANGES. */
class ChangingResultsTest extends LiveFixture {
    private static final String EMIT = " EMIT CHANGES EVERY INTERVAL '10' SECOND";
    private static final String BEST =
            "SELECT symbol, MAX(bid) AS bid FROM LATEST(TABLE quotes, DESCRIPTOR(symbol, venue)) WHERE bid > 0 GROUP BY symbol"
                    + EMIT;
    private static final String COUNTS = "SELECT symbol, COUNT(*) AS n FROM quotes GROUP BY symbol" + EMIT;

    @BeforeEach
    void createQuotes() throws InterruptedException {
        topics.ensureTopic("quotes", 1);
        execute("""
                CREATE TABLE quotes (symbol VARCHAR, venue VARCHAR, bid BIGINT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
                WITH ('topic' = 'quotes', 'format' = 'json')""");
        appendQuote("A", "X", 5, 1);
        appendQuote("A", "Y", 7, 2);
        appendQuote("B", "X", 3, 3);
        appendQuote("A", "Y", 4, 11);
        appendQuote("B", "X", 3, 12);
        appendQuote("B", "X", 0, 21);
        appendQuote("A", "Y", 2, 45);
    }

    @Test
    void previewsAndOrdersTheChanges() throws InterruptedException {
        assertThat(queryRows(BEST + " ORDER BY change_time, symbol LIMIT 10"))
                .containsExactly(
                        "A|7|2027-01-07 00:00:10|f",
                        "B|3|2027-01-07 00:00:10|f",
                        "A|5|2027-01-07 00:00:20|f",
                        "B|NULL|2027-01-07 00:00:30|t");
        assertFails(BEST + " ORDER BY MIN(bid) LIMIT 10", SqlState.FEATURE_NOT_SUPPORTED, "select this value");
    }

    @Test
    void computesTheChangesOfATimeRange() throws InterruptedException {
        assertThat(queryRows(
                        COUNTS.replace(
                                "GROUP", "WHERE ts BETWEEN '2027-01-07 00:00:02' AND '2027-01-07 00:00:11' GROUP"),
                        "symbol",
                        "n"))
                .containsExactlyInAnyOrder("A|1", "B|1", "A|2");
    }

    @Test
    void hasOneRowWithoutKeysFromTheFirstSourceRow() throws InterruptedException {
        for (String source : List.of("quotes", "LATEST(TABLE quotes, DESCRIPTOR(symbol, venue))")) {
            assertThat(queryRows("SELECT COUNT(*), MAX(bid) FROM " + source + " WHERE bid = 4" + EMIT + " LIMIT 2"))
                    .containsExactly("0|NULL|2027-01-07 00:00:10|f", "1|4|2027-01-07 00:00:20|f");
        }
        assertThat(queryRows("SELECT COUNT(*) FROM quotes WHERE bid = 4 HAVING COUNT(*) = 0" + EMIT
                        + " ORDER BY change_time LIMIT 10"))
                .containsExactly("0|2027-01-07 00:00:10|f", "NULL|2027-01-07 00:00:20|t");
        assertThat(queryRows("SELECT COUNT(*) FROM quotes WHERE symbol = 'C'" + EMIT + " LIMIT 1"))
                .containsExactly("0|2027-01-07 00:00:10|f");
    }

    @Test
    void explainsAResultByTheEarlierRowsOfItsGroup() throws InterruptedException {
        execute("CREATE QUERY counts WITH ('start' = 'earliest') AS " + COUNTS);
        execute("CREATE QUERY best WITH ('start' = 'earliest') AS " + BEST);
        String condition = " WHERE symbol = 'A' AND change_time = '2027-01-07 00:00:20'";

        assertThat(queryRows("EXPLAIN RESULT OF counts" + condition, "offset")).containsExactly("0", "1", "3");
        assertThatThrownBy(() -> queryRows("EXPLAIN RESULT OF best" + condition))
                .hasMessageContaining("does not follow the rows of LATEST");
    }

    @Test
    void comparesTheChangesOfTwoDefinitions() throws InterruptedException {
        execute("CREATE QUERY best WITH ('start' = 'earliest') AS " + BEST);
        String comparison = "COMPARE QUERY best WITH (%s) WHERE change_time <= '2027-01-07 00:00:30'"
                .formatted(BEST.replace("MAX", "MIN"));

        assertThat(queryRows(comparison, "difference", "changed_columns"))
                .containsExactly("changed|bid", "changed|bid");
        assertThat(notices).contains("results that are equal: 2");
        assertThat(queryRows(comparison + " AND symbol = 'B'")).isEmpty();
    }

    @Test
    void refusesReplacementsThatWouldLeaveOldRows() throws InterruptedException {
        execute("CREATE QUERY best AS " + BEST);
        execute("CREATE QUERY plain AS SELECT symbol FROM quotes");
        Catalog before = control.catalog;

        for (String replacement : List.of(
                "best AS " + COUNTS,
                "best AS SELECT symbol FROM quotes",
                "plain AS " + BEST,
                "best WITH ('state' = 'empty') AS " + BEST)) {
            assertFails("CREATE OR REPLACE QUERY " + replacement, SqlState.FEATURE_NOT_SUPPORTED, "under another name");
        }
        assertThat(control.catalog).isEqualTo(before);
        execute("CREATE OR REPLACE QUERY best WITH ('max-state' = '1 GB') AS " + BEST.toLowerCase(Locale.ROOT));
        assertThat(getQuery("best").options()).containsEntry("max-state", "1 GB");
    }

    @Test
    void dependsOnViewsButIsNoInputOfOtherQueries() throws InterruptedException {
        execute("CREATE VIEW book AS SELECT * FROM LATEST(TABLE quotes, DESCRIPTOR(symbol, venue))");
        execute("CREATE QUERY best AS SELECT symbol, MAX(bid) AS bid FROM book GROUP BY symbol" + EMIT);

        assertFails("DROP VIEW book", SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "best");
        execute(
                "CREATE OR REPLACE VIEW book AS SELECT * FROM LATEST(TABLE quotes, DESCRIPTOR(symbol, venue)) AS last_quotes");
        assertFails("CREATE QUERY reader AS SELECT * FROM best", SqlState.FEATURE_NOT_SUPPORTED, "create an index");
        assertFails("CREATE VIEW changing AS " + BEST, SqlState.FEATURE_NOT_SUPPORTED, "outermost");
        assertFails("SELECT COUNT(*) FROM book", SqlState.FEATURE_NOT_SUPPORTED, "EMIT CHANGES");
    }

    @Test
    void keepsTheCurrentGroupsInAnIndex() throws Exception {
        execute("CREATE QUERY best WITH ('partitions' = '1') AS " + BEST);
        for (String row : List.of("A\",\"bid\":7", "B\",\"bid\":3", "A\",\"bid\":5", "B\",\"bid\":null")) {
            appendValue(
                    "bullpen.results.best",
                    0,
                    "{\"symbol\":\"%s,\"change_time\":\"2027-01-07T00:00:10Z\",\"is_deleted\":%s}"
                            .formatted(row, row.endsWith("null")));
        }

        assertFails("CREATE INDEX wide ON best (symbol, bid)", SqlState.INVALID_TABLE_DEFINITION, "omit it");
        execute("CREATE INDEX current_best ON best (symbol)");
        waitForRows("SELECT symbol, bid FROM current_best", "A|5");
    }

    @Test
    void acceptsEveryExampleOfTheManual() throws IOException, InterruptedException {
        execute("DROP TABLE quotes");
        topics.ensureTopic("other_quotes", 1);
        execute(Files.readString(Path.of("../../workloads/quotes/schema.sql")).replace("'quotes'", "'other_quotes'"));
        List<String> examples = Pattern.compile("(?s)```sql\n(.*?)```")
                .matcher(Files.readString(Path.of("../../docs/changing-results.md")))
                .results()
                .map(block -> block.group(1))
                .toList();

        assertThat(examples).hasSize(3);
        for (String example : examples) {
            assertThat(String.join("\n", queryRows("EXPLAIN " + example)).contains("freed="))
                    .as(example)
                    .isEqualTo(example.contains("trade_time"));
        }
    }

    private void appendQuote(String symbol, String venue, int bid, int second) {
        appendValue(
                "quotes",
                0,
                "{\"symbol\":\"%s\",\"venue\":\"%s\",\"bid\":%d,\"ts\":\"2027-01-07 00:00:%02d\"}"
                        .formatted(symbol, venue, bid, second));
    }
}
