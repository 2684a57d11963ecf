package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlState;
import io.bullpen.simulation.Simulator;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares SQL over time ranges, committed results and reference tables with DuckDB on the same random rows. */
class OrdinarySqlTest extends SessionFixture {
    private static final int ROW_COUNT = 1500;
    private static final String RANGE = "BETWEEN TIMESTAMP '2027-01-07 23:59:51' AND TIMESTAMP '2027-01-07 23:59:58'";
    private static final String COLUMNS = "id BIGINT, symbol VARCHAR, price DECIMAL(9, 2), size INT, ts TIMESTAMP(3)";

    @AutoClose
    private final Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");

    OrdinarySqlTest() throws SQLException {}

    /** Stream {@code ticks} and query {@code fills} have different rows with NULLs and ties. */
    @BeforeEach
    void loadRows() throws Exception {
        topics.ensureTopic("ticks", 2);
        String sectors = CREATE_SYMBOLS
                + "; INSERT INTO symbols VALUES ('S0', 'x', 1), ('S1', 'x', 10), ('S2', 'y', 100), ('S9', NULL, 5)";
        execute("CREATE TABLE ticks (%s, WATERMARK FOR ts AS ts) WITH ('topic' = 'ticks', 'format' = 'json'); %s"
                .formatted(COLUMNS, sectors));
        execute("CREATE QUERY fills WITH ('partitions' = 1) AS SELECT * FROM ticks");
        StringBuilder script = new StringBuilder(
                "SET default_null_order = 'NULLS_FIRST_ON_ASC_LAST_ON_DESC'; CREATE TABLE ticks (%1$s); CREATE TABLE fills (%1$s); %2$s;"
                        .formatted(COLUMNS, sectors));
        Random random = new Random(1);
        for (String table : List.of("ticks", "fills")) {
            StringJoiner values = new StringJoiner(",", "INSERT INTO " + table + " VALUES ", ";");
            for (int id = 0; id < ROW_COUNT; id++) {
                String symbol =
                        random.nextInt(20) == 0 ? null : "\"S" + random.nextInt(table.equals("ticks") ? 5 : 7) + '"';
                Object price = random.nextInt(10) == 0 ? null : BigDecimal.valueOf(random.nextInt(400), 2);
                Object size = random.nextInt(10) == 0 ? null : random.nextInt(50);
                long millis = Simulator.START_EPOCH_MILLIS - 10_000 + (table.equals("ticks") ? id / 2 * 13 : id * 6);
                appendValue(
                        table.equals("ticks") ? table : "bullpen.results.fills",
                        table.equals("ticks") ? id % 2 : 0,
                        "{\"id\":%d,\"symbol\":%s,\"price\":%s,\"size\":%s,\"ts\":\"%s\"}"
                                .formatted(id, symbol, price, size, Instant.ofEpochMilli(millis)));
                values.add("(%d,%s,%s,%s,epoch_ms(%d))"
                        .formatted(id, symbol, price, size, millis)
                        .replace('"', '\''));
            }
            script.append(values);
        }
        try (var statement = duckDb.createStatement()) {
            statement.execute(script.toString());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id, ROW_NUMBER() OVER (PARTITION BY symbol ORDER BY price DESC, id), RANK() OVER (ORDER BY size), DENSE_RANK() OVER (PARTITION BY size % 3 ORDER BY symbol DESC NULLS FIRST)",
                "id, NTILE(7) OVER (PARTITION BY symbol ORDER BY price, id), PERCENT_RANK() OVER (ORDER BY size), CUME_DIST() OVER (PARTITION BY symbol ORDER BY size DESC)",
                "id, SUM(price) OVER (), COUNT(size) OVER (PARTITION BY symbol), MAX(symbol) OVER (ORDER BY size), COUNT(DISTINCT size) OVER (PARTITION BY symbol)",
                "id, SUM(size) OVER w, MIN(price) OVER w, COUNT(*) OVER w, FIRST_VALUE(symbol) OVER w, LAST_VALUE(price) OVER w, ARG_MAX(id, id) OVER w",
                "id, SUM(size) OVER (ORDER BY id ROWS BETWEEN 2 FOLLOWING AND UNBOUNDED FOLLOWING), MAX(size) OVER (ORDER BY id ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING)",
                "id, COUNT(*) OVER (ORDER BY size RANGE BETWEEN 3 PRECEDING AND 1 FOLLOWING), SUM(price) OVER (ORDER BY size DESC RANGE BETWEEN 1 FOLLOWING AND 4 FOLLOWING)",
                "id, SUM(size) OVER (PARTITION BY symbol ORDER BY ts RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND INTERVAL '1' SECOND FOLLOWING)",
                "id, LAG(price, 2) OVER (ORDER BY size, id), LEAD(symbol) OVER (ORDER BY id), LEAD(size, 3, -1) OVER (PARTITION BY symbol ORDER BY id), LAG(size, 0) OVER (ORDER BY price, id)",
                "id, LAG(price IGNORE NULLS) OVER (ORDER BY id), LEAD(size IGNORE NULLS) OVER (ORDER BY id), FIRST_VALUE(size IGNORE NULLS) OVER w, LAST_VALUE(size IGNORE NULLS) OVER w",
                "id, SUM(size) FILTER (WHERE price > 2) OVER (PARTITION BY symbol), SUM(size) OVER (PARTITION BY symbol ORDER BY ts)"
            })
    void computesAnyFrame(String items) throws Exception {
        for (String table : List.of("ticks", "fills")) {
            assertSameRows(
                    "SELECT %s FROM %s WHERE ts %%s WINDOW w AS (PARTITION BY symbol ORDER BY id DESC ROWS BETWEEN 3 PRECEDING AND 2 FOLLOWING)"
                            .formatted(items, table));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT symbol, SUM(size), RANK() OVER (ORDER BY SUM(size) DESC), SUM(SUM(size)) OVER () FROM ticks WHERE ts %s GROUP BY symbol",
                "SELECT id FROM ticks WHERE ts %s QUALIFY ROW_NUMBER() OVER (PARTITION BY symbol ORDER BY price DESC, id) <= 2",
                "SELECT size, COUNT(*), COUNT(DISTINCT symbol), MIN(symbol), MAX(price), SUM(price * size), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY id) FROM ticks WHERE ts %s AND id % 3 > 0 GROUP BY size",
                "SELECT sector, COUNT(*), SUM(lot * size) FROM ticks LEFT JOIN symbols USING (symbol) WHERE ts %s GROUP BY sector",
                "SELECT t.id, f.id FROM ticks t JOIN fills f ON t.symbol = f.symbol AND t.size = f.size AND t.price > f.price WHERE t.ts %s",
                "SELECT t.id, f.id FROM fills f, ticks t WHERE t.size = f.price AND t.ts %s",
                "SELECT f.id, t.id FROM fills f LEFT JOIN ticks t ON t.price = f.price AND t.size < f.size AND t.ts %s AND f.id % 2 = 0",
                "SELECT f.id FROM fills f LEFT JOIN ticks t ON t.price = f.price AND t.ts %s WHERE t.size IS NULL",
                "SELECT f.id, t.id FROM fills f RIGHT JOIN ticks t ON t.price = f.price AND t.size > 9 AND f.size > 40 WHERE t.ts %s",
                "SELECT price, a.price, a.id, b.id FROM (SELECT * FROM fills WHERE id < 300) a FULL JOIN (SELECT * FROM ticks WHERE ts %s AND size = 7) b USING (price)",
                "SELECT a.id, b.id FROM (SELECT * FROM ticks WHERE ts %s) a LEFT JOIN (SELECT * FROM ticks WHERE ts %s) b ON a.price = b.price AND a.size = b.size + 1",
                "SELECT s.symbol, COUNT(f.id) FROM symbols s LEFT JOIN fills f ON f.size BETWEEN s.lot AND s.lot + 3 GROUP BY s.symbol",
                "SELECT f.id, s.symbol, n FROM fills f JOIN symbols s ON f.size = s.lot JOIN (SELECT symbol, COUNT(*) AS n FROM ticks WHERE ts %s GROUP BY symbol) c ON c.symbol = f.symbol",
                "SELECT COUNT(*) FROM symbols a CROSS JOIN fills",
                "SELECT t.id, f.id FROM ticks t ASOF LEFT JOIN fills f ON t.symbol = f.symbol AND t.ts >= f.ts WHERE t.ts %s",
                "SELECT a.id, b.id FROM fills a ASOF JOIN fills b ON a.size = b.size AND a.ts > b.ts WHERE b.price > 1",
                "SELECT id, price FROM fills WHERE size = 1 UNION ALL SELECT -id, size FROM ticks WHERE ts %s",
                "SELECT COUNT(*), MAX(id) FROM (SELECT id, ts FROM fills UNION ALL SELECT id, ts FROM ticks) WHERE ts %s",
                "WITH largest AS (SELECT id FROM ticks WHERE ts %s ORDER BY price * size DESC, id LIMIT 20) SELECT * FROM largest a JOIN largest b ON a.id < b.id",
                "SELECT * FROM fills WHERE price = (SELECT MAX(price) FROM fills) AND size > (SELECT MIN(lot) FROM symbols)",
                "SELECT id FROM ticks WHERE ts %s AND (size = (SELECT lot FROM symbols WHERE sector = 'z') OR id = (SELECT id FROM fills ORDER BY price DESC, id LIMIT 1) OR size = 3)"
            })
    void computesJoinsUnionsAndSubqueries(String sql) throws Exception {
        assertSameRows(sql);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT RANK() OVER (ORDER BY price) FROM ticks LIMIT 5 | FEATURE_NOT_SUPPORTED | bound the event time
            SELECT * FROM fills f JOIN ticks t ON f.id = t.id LIMIT 5 | FEATURE_NOT_SUPPORTED | bound the event time
            SELECT * FROM (SELECT * FROM ticks LIMIT 5) | FEATURE_NOT_SUPPORTED | bound its event time
            SELECT FIRST_VALUE(a.id) FROM fills a JOIN fills b ON a.id = b.id | FEATURE_NOT_SUPPORTED | depends on their order
            SELECT COUNT(*) OVER (ORDER BY price RANGE 1 PRECEDING) FROM fills | FEATURE_NOT_SUPPORTED | one timestamp or integer
            SELECT * FROM fills a ASOF JOIN fills b ON a.id = b.id | FEATURE_NOT_SUPPORTED | l.time >= r.time
            COPY (SUBSCRIBE fills) TO STDOUT WITH (FORMAT parquet) | FEATURE_NOT_SUPPORTED | needs an end
            COPY fills TO STDOUT WITH (FORMAT parquet, HEADER) | FEATURE_NOT_SUPPORTED | HEADER
            SELECT * FROM fills WHERE id = (SELECT id FROM fills) | CARDINALITY_VIOLATION | 1500 rows
            """)
    void refusesStatement(String sql, SqlState expectedState, String expectedText) {
        assertFails(sql, expectedState, expectedText);
    }

    /** The cross join fills several row groups. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT *, size > 9 AS flag, CAST(ts AS DATE) AS day, CAST(price AS DOUBLE) AS d, CAST(-price AS DECIMAL(38, 30)) AS wide FROM fills",
                "SELECT a.id * 1000003 * b.id AS x, a.id * 999983 + b.id * 10000000019 AS y FROM fills a, fills b",
                "SELECT * FROM fills WHERE id < 0"
            })
    void writesParquetThatDuckDbReads(String sql, @TempDir Path directory) throws Exception {
        Path file = directory.resolve("rows.parquet");
        var copy = (Result.CopyFile) execute("COPY (%s) TO STDOUT WITH (FORMAT parquet)".formatted(sql));
        try (var parts = copy.parts();
                OutputStream output = Files.newOutputStream(file)) {
            for (List<byte[]> batch = parts.readBatch(); !batch.isEmpty(); batch = parts.readBatch()) {
                for (byte[] part : batch) {
                    output.write(part);
                }
            }
        }

        String stored = "SELECT * FROM '%s'".formatted(file);
        assertThat(queryDuckDb("SELECT COUNT(*) FROM (%s)".formatted(sql)))
                .containsExactly(Long.toString(copy.rowCount().getAsLong()));
        assertThat(queryDuckDb(
                        "(%1$s EXCEPT ALL %2$s) UNION ALL (%2$s EXCEPT ALL %1$s) LIMIT 5".formatted(stored, sql)))
                .isEmpty();
    }

    private void assertSameRows(String template) throws Exception {
        String sql = template.replace("%s", RANGE);
        List<String> actual = queryRows(sql).stream()
                .map(OrdinarySqlTest::normalizeRow)
                .sorted()
                .toList();
        assertThat(actual).as(sql).isNotEmpty().isEqualTo(queryDuckDb(sql));
    }

    private List<String> queryDuckDb(String sql) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (var statement = duckDb.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                StringJoiner line = new StringJoiner("|");
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    line.add(Objects.requireNonNullElse(rows.getString(column), "NULL"));
                }
                lines.add(normalizeRow(line.toString()));
            }
        }
        return lines.stream().sorted().toList();
    }

    /** Removes the trailing zeros of fractions. */
    private static String normalizeRow(String row) {
        return row.replaceAll("(\\.\\d*?)0+\\b", "$1").replaceAll("\\.(?!\\d)", "");
    }
}
