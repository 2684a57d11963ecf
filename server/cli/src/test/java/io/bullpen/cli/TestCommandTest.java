package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
