package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TestCommandTest {
    private static final String SQL = """
            CREATE QUERY totals AS SELECT sector, window_start, SUM(notional(price, size)) AS total
            FROM TUMBLE(TABLE enriched, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY sector, window_start, window_end;
            CREATE VIEW enriched AS SELECT t.*, s.sector FROM trades t JOIN symbols s ON t.symbol = s.symbol;
            CREATE FUNCTION notional(price DECIMAL(9, 2), size INT) RETURN price * size;
            CREATE QUERY spreads AS SELECT t.symbol, t.price - q.book.bid AS spread, q.venue, 10 / size AS ratio
            FROM trades t ASOF JOIN quotes q ON t.symbol = q.symbol AND t.ts >= q.ts;
            CREATE TABLE trades (symbol VARCHAR NOT NULL, price DECIMAL(9, 2), size INT, ts TIMESTAMP(3) NOT NULL,
              WATERMARK FOR ts AS ts - INTERVAL '1' SECOND)
            WITH ('topic' = 'trades', 'format' = 'avro', 'partitioned-by' = 'symbol');
            CREATE TABLE quotes (symbol VARCHAR, book ROW<bid DECIMAL(9, 2)>, venue VARCHAR METADATA FROM 'key',
              ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 'quotes', 'format' = 'json');
            CREATE TABLE symbols (symbol VARCHAR PRIMARY KEY, sector VARCHAR);
            INSERT INTO symbols VALUES ('A', 'Energy');
            """;
    private static final String TRADES = """
            symbol,price,size,ts
            A,10.50,2,2127-01-08 10:00:01
            A,11,0,2127-01-08T10:00:30Z
            A,12,5,2127-01-08 10:01:00
            """;
    private static final String TOTALS = """
            sector,window_start,total
            Energy,2127-01-08 10:01:00,60
            Energy,2127-01-08 10:00:00,21
            """;

    @TempDir
    Path directory;

    @Test
    void comparesRowsInAnyOrderAndCountsDuplicates() throws IOException {
        assertThat(compareTotals(TRADES, TOTALS).assertSuccess()).isEqualTo("totals: passed, rows: 2\n");
        compareTotals("\uFEFF" + TRADES.replace(",", ";").replace("\n", "\r\n;;;\r\n"), TOTALS)
                .assertSuccess();

        CommandResult result = compareTotals(TRADES, TOTALS.replace("10:01:00,60", "10:00:00,21"));
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).containsSubsequence("FAILED", "missing:", "21.00", "unexpected:", "60.00");
    }

    @Test
    void reportsLateAndRejectedRecords() throws IOException {
        CommandResult late = compareTotals(TRADES + "A,1,1,2127-01-08 10:00:58\n", TOTALS);
        late.assertSuccess();
        assertThat(late.errors()).contains("trades.csv: line 5: late", "10:00:59");

        compareTotals(TRADES + "A,$1,1,2127-01-08 10:02:00\n", TOTALS)
                .assertFailure("line 5: rejected", "price", "--allow-rejected");
        compareTotals(TRADES.replace("price", "prize"), TOTALS)
                .assertFailure("unknown field \"prize\" and lacks \"price\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DATE           | 46398                    | invalid timestamp
            DATE           | 2027-01-11               | 2027-01-11
            TIMESTAMP(3)   | 46398.5                  | invalid timestamp
            TIMESTAMP(3)   | 1799418601000            | invalid timestamp
            TIMESTAMP(3)   | 2027-01-08T14:30:01.5+01 | 2027-01-08 13:30:01.5
            INT            | +007                     | 7
            INT            | 1.000                    | may separate thousands
            BIGINT         | 1.5                      | does not fit
            DECIMAL(9, 2)  | ' .125 '                 | 0.13
            DOUBLE         | 1.5E+10                  | 1.5E10
            DOUBLE         | NaN                      | invalid number
            BOOLEAN        | maybe                    | invalid BOOLEAN
            """)
    void readsAValueOfAStreamAsCopyDoes(String type, String field, String expectedText) throws IOException {
        String sql = writeFile("values.sql", """
                CREATE TABLE events (id INT, v %1$s, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 't', 'format' = 'json');
                CREATE TABLE copied (id INT PRIMARY KEY, v %1$s);
                CREATE QUERY streamed AS SELECT v FROM events;
                CREATE QUERY joined AS SELECT c.v FROM events e JOIN copied c ON e.id = c.id;
                """.formatted(type)).toString();
        String row = "id,v,ts\n1,%s,2027-01-08 14:30:01\n";
        String valueFile = writeFile("value.csv", row.formatted(field)).toString();
        String nullFile = writeFile("null.csv", row.formatted("")).toString();

        CommandResult streamed =
                runTest(sql, "--input=events=" + valueFile, "--save=streamed=" + directory.resolve("a.csv"));
        CommandResult copied = runTest(
                sql,
                "--input=events=" + nullFile,
                "--input=copied=" + valueFile,
                "--save=joined=" + directory.resolve("b.csv"));

        assertThat(streamed.exitCode()).isEqualTo(copied.exitCode());
        assertThat(List.of(streamed, copied))
                .allSatisfy(result -> assertThat(result.exitCode() == 0 ? result.output() : result.errors())
                        .contains(expectedText));
    }

    @Test
    void namesTheUnitOfANumberInADate() throws IOException {
        String sql = writeFile("dates.sql", """
                CREATE TABLE events (settle_date DATE, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 't', 'format' = 'json');
                CREATE QUERY dates AS SELECT settle_date FROM events;
                """).toString();
        Path input = writeFile("dates.jsonl", "{\"settle_date\": 1799625600000, \"ts\": 1799418601000}");

        runTest(sql, "--input=events=" + input, "--save=dates=" + directory.resolve("dates.csv"))
                .assertFailure("a number in a DATE counts days");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TIMESTAMP(3) | 2026-01-01 00:00:00.3         | EXTRACT(EPOCH FROM v)                    | 1767225600.300
            TIMESTAMP(3) | 2026-01-01 00:00:00.3         | FLOOR(DATE_PART('epoch', v) / 0.2) * 0.2 | 1767225600.2
            TIMESTAMP(9) | 2261-12-31 23:59:59.999999999 | EXTRACT(EPOCH FROM v)                    | 9214646399.999999999
            TIMESTAMP(6) | 1969-12-31 23:59:59.75        | EXTRACT(EPOCH FROM v)                    | -0.250000
            TIMESTAMP(0) | 1970-01-01 00:01:30           | EXTRACT(EPOCH FROM v) / 60               | 1.50000000000
            DATE         | 1970-01-02                    | EXTRACT(EPOCH FROM v)                    | 86400
            """)
    void keepsTheFractionOfAnEpoch(String type, String field, String expression, String expectedText)
            throws IOException {
        String sql = writeFile("epochs.sql", """
                CREATE TABLE events (v %s, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('topic' = 't', 'format' = 'json');
                CREATE QUERY epochs AS SELECT %s AS seconds FROM events;
                """.formatted(type, expression)).toString();
        Path input = writeFile("events.csv", "v,ts\n%s,2027-01-08 14:30:01\n".formatted(field));
        Path output = directory.resolve("epochs.csv");

        runTest(sql, "--input=events=" + input, "--save=epochs=" + output).assertSuccess();

        assertThat(Files.readAllLines(output)).last().isEqualTo('"' + expectedText + '"');
    }

    @Test
    void joinsStreamsAndReportsEvaluationErrors() throws IOException {
        CommandResult result = runTest(
                "--input=trades=" + writeFile("trades.csv", TRADES),
                "--input=quotes=" + writeFile("quotes.jsonl", """
                        {"symbol": "A", "book": {"bid": 10}, "venue": "X", "ts": "2127-01-08 10:00:00"}
                        {"symbol": "A", "book": {"bid": 11.75}, "ts": "2127-01-08 10:01:00"}
                        """),
                "--expected=spreads=" + writeFile("spreads.jsonl", """
                        {"symbol": "A", "spread": 0.5, "venue": "X", "ratio": 5}
                        {"symbol": "A", "spread": 0.25, "venue": null, "ratio": 2}
                        """));

        result.assertSuccess();
        assertThat(result.errors()).containsOnlyOnce("evaluation error").contains("\"offset\":3");
    }

    @Test
    void savesRowsThatItThenExpects() throws IOException {
        String trades = "--input=trades=" + writeFile("trades.csv", TRADES);
        String symbols = "--input=symbols=" + writeFile("symbols.csv", "symbol,sector\nA,\"Oil, gas\"");
        String totals = "totals=" + directory.resolve("totals.csv");

        assertThat(runTest(trades, symbols, "--save", totals).assertSuccess())
                .contains("Oil, gas | 2127-01-08 10:00:00 | 21.00");
        runTest(trades, symbols, "--expected", totals).assertSuccess();
        runTest(trades).assertFailure("add --input quotes=FILE");
        runTest(trades, trades).assertFailure("at most once");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NULLIF(size, 2) AS a",
                "NULLIF(size, 2) AS a, NULLIF(price, 10.50) AS b",
                "'' AS a, NULLIF(size, 2) AS b",
                "'a' AS a, 'b' AS b"
            })
    void expectsSavedRowsThatResemblePaddingOrTheHeader(String columns) throws IOException {
        String trades = "--input=trades=" + writeFile("trades.csv", TRADES);
        String rows = "sparse=" + directory.resolve("sparse.csv");
        String query = "CREATE QUERY sparse AS SELECT %s FROM trades".formatted(columns);
        String complete = writeFile("complete.sql", query).toString();
        String filtered = writeFile("filtered.sql", query + " WHERE size <> 2").toString();

        runTest(complete, trades, "--save", rows).assertSuccess();

        runTest(complete, trades, "--expected", rows).assertSuccess();
        assertThat(runTest(filtered, trades, "--expected", rows).output()).containsOnlyOnce("missing:");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            size & 6 | 9 # 1;                          12
            1 << size + 1;                             64
            size & 4 = 4 AND (size >> 1) & ~2 = 0;     true
            -size >> 1;                                -3
            size << 31;                                -2147483648
            size::bigint << 31;                        10737418240
            BITXOR(size, BITNOT(0));                   -6
            CAST(ts AS DATE) - DATE '2126-12-31';      8
            ROUND(ERF(size / 10E0), 12);               0.520499877813
            """)
    void computesBitsAndDateDifferences(String expression, String expected) throws IOException {
        assertValue("SELECT %s AS v FROM trades WHERE size = 5".formatted(expression), expected);
    }

    @ParameterizedTest
    @CsvSource({"~size + 1, ambiguous", "2 * ~size, ambiguous", "price & 1, BITAND", "size < < 1, syntax error"})
    void refusesInvalidBitOperations(String expression, String message) throws IOException {
        runTest(writeFile("invalid.sql", "CREATE QUERY v AS SELECT %s FROM trades".formatted(expression))
                        .toString())
                .assertFailure(message);
    }

    /** Inlined, the last column would have 3^30 terms. The trade of size 0 fails in the first step, which no result reads. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT IF(size = 0, 0, v) AS v FROM s30 WHERE size = 5 OR size = 0 AND price < 0",
                "SELECT MAX(v) OVER (PARTITION BY size ORDER BY ts ROWS 1 PRECEDING) AS v FROM s30 WHERE size = 5",
                "SELECT v + COUNT(*) - 1 AS v FROM TUMBLE(TABLE fives, DESCRIPTOR(ts), INTERVAL '1' MINUTE) GROUP BY v, window_start, window_end"
            })
    void iteratesThroughCommonTableExpressions(String select) throws IOException {
        var query = new StringBuilder("WITH s0 AS (SELECT size, price, ts, 10 / size AS v FROM trades)");
        int expected = 2;
        for (int step = 1; step <= 30; step++) {
            query.append(", s%d AS (SELECT size, price, ts, (v * v + v + size) %% 1009 AS v FROM s%d)"
                    .formatted(step, step - 1));
            expected = (expected * expected + expected + 5) % 1009;
        }

        assertValue(query + ", fives AS (SELECT * FROM s30 WHERE size = 5) " + select, Integer.toString(expected));
    }

    private void assertValue(String select, String expected) throws IOException {
        runTest(
                        writeFile("value.sql", "CREATE QUERY computed AS " + select)
                                .toString(),
                        "--input=trades=" + writeFile("trades.csv", TRADES),
                        "--expected=computed=" + writeFile("value.csv", "v\n" + expected + "\n"))
                .assertSuccess();
    }

    private CommandResult compareTotals(String trades, String expectedTotals) throws IOException {
        return runTest(
                "--input=trades=" + writeFile("trades.csv", trades),
                "--expected=totals=" + writeFile("totals.csv", expectedTotals));
    }

    private CommandResult runTest(String... options) throws IOException {
        return CommandResult.runCommand(Stream.concat(
                        Stream.of("test", writeFile("queries.sql", SQL).toString()), Stream.of(options))
                .toArray(String[]::new));
    }

    private Path writeFile(String name, String text) throws IOException {
        return Files.writeString(directory.resolve(name), text);
    }
}
