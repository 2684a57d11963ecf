package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.sql.SqlScript;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexStatementsTest extends IndexFixture {
    @Test
    void holdsTheLastRowOfEachKey() throws Exception {
        appendResult("A", 1);
        appendResult("B", 2);
        appendResult("A", 3);
        appendValue(TOPIC, 0, "{\"n\":9}");
        execute(CREATE_INDEX);
        assertThat(queryRows("SELECT * FROM latest ORDER BY n")).containsExactly("B|2", "A|3", "NULL|9");
        changeLog(() -> topics.appendTransaction(
                new LogPartition(TOPIC, 0), ByteSlice.ofUtf8("{\"symbol\":\"D\"}"), 10, false));
        appendResult("B", Long.MIN_VALUE);
        waitForRows("SELECT n FROM latest WHERE symbol = 'B'", Long.toString(Long.MIN_VALUE));
        assertThat(queryRows("SELECT COUNT(*), MAX(n) FROM latest")).containsExactly("3|9");
        assertThat(queryRows("SELECT n * 2 FROM latest WHERE symbol IN ('A', 'B', 'C') AND n > 0"))
                .containsExactly("6");
        assertThat(queryRows("SELECT n FROM latest WHERE symbol IS NULL")).containsExactly("9");
        assertFails("SELECT LAST_VALUE(n) FROM latest", SqlState.FEATURE_NOT_SUPPORTED, "no order");
        assertThat(queryRows("SHOW INDEXES", "name", "query", "columns", "state", "rows", "rows_since"))
                .containsExactly("latest|q|symbol|current|3|NULL");
        assertThat(queryRows("DESCRIBE latest"))
                .contains("column|n|BIGINT NOT NULL", "property|key|symbol", "property|query|q");
        assertThat(queryRows(
                        "SELECT column_name FROM information_schema.columns WHERE table_name = 'latest' ORDER BY 1"))
                .containsExactly("n", "symbol");
    }

    @Test
    void joinsReferenceTablesAndOtherIndexes() throws InterruptedException {
        execute(CREATE_SYMBOLS + "; INSERT INTO symbols VALUES ('A', 'x', 10), ('C', 'y', 1)");
        appendResult("A", 1);
        appendResult("A", 2);
        appendResult("B", 5);
        appendValue(TOPIC, 0, "{\"n\":9}");
        execute(CREATE_INDEX + "; CREATE INDEX history ON q (n, symbol)");
        assertThat(queryRows("SELECT sector, n * lot FROM latest JOIN symbols USING (symbol)"))
                .containsExactly("x|20");
        assertThat(queryRows("SELECT s.symbol, n FROM symbols s LEFT JOIN latest l ON l.symbol = s.symbol ORDER BY 1"))
                .containsExactly("A|2", "C|NULL");
        assertThat(queryRows("SELECT l.symbol FROM latest l JOIN history h ON h.symbol = l.symbol AND h.n = l.n - 1"))
                .containsExactly("A");
        assertFails(
                "SELECT n FROM trades JOIN latest USING (symbol) LIMIT 1", SqlState.FEATURE_NOT_SUPPORTED, "ASOF JOIN");
        assertFails(
                "CREATE QUERY r AS SELECT n FROM trades JOIN latest USING (symbol)",
                SqlState.UNDEFINED_TABLE,
                "latest");
    }

    @Test
    void storesEveryType() throws InterruptedException {
        execute(
                "CREATE QUERY typed AS SELECT symbol, ts, TRUE AS b, 1 AS i, 1.5E0 AS d, 1::DECIMAL(38, 2) AS x, ts::DATE AS day FROM trades");
        for (String values : List.of(
                "\"symbol\":\"é\",\"ts\":\"2027-01-08T01:02:03.456Z\",\"b\":true,\"i\":-7,\"d\":-1.5e300,\"x\":-123456789012345678901234567890.12,\"day\":\"1969-12-31\"",
                "\"symbol\":\"\",\"b\":false,\"x\":0.01")) {
            appendValue("bullpen.results.typed", 0, "{" + values + "}");
        }
        execute("CREATE INDEX all_keys ON typed (x, d, day, b, i, ts, symbol); CREATE INDEX one_key ON typed (symbol)");
        List<String> expected = queryRows("SELECT * FROM typed ORDER BY symbol");
        assertThat(expected)
                .hasSize(2)
                .isEqualTo(queryRows("SELECT * FROM all_keys ORDER BY symbol"))
                .isEqualTo(queryRows("SELECT * FROM one_key ORDER BY symbol"));
    }

    /** The conjunct {@code TRUE} leaves the second statement to the binder, and {@code OR} makes the third a scan. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            *;                    symbol = 'A' AND n = 1 AND ts = TIMESTAMP '2027-01-08 00:00:00' AND b = TRUE;               1
            k.n AS m, "symbol";   k.b IN (TRUE, FALSE) AND ts = DATE '2027-01-08' AND n IN ('-1', 1, 1) AND symbol = 'A';     2
            k.*;                  symbol IN (NULL, 'a', 'A ') AND n = 1 AND ts = DATE '2027-01-08' AND b = TRUE;              0
            n;                    symbol = 'A' AND n = -1 AND ts = TIMESTAMP '2027-01-08 01:00:00+01' AND b = FALSE;          1
            n;                    symbol = 'A' AND n = 1 AND ts = TIMESTAMP '2027-01-08 00:00:00.0000001' AND b = TRUE;       0
            """)
    void answersALookupAsItsPlanDoes(String items, String condition, int expectedCount) throws InterruptedException {
        execute("CREATE QUERY r AS SELECT symbol, 1 AS n, ts, TRUE AS b FROM trades");
        for (int sign : List.of(-1, 1)) {
            appendValue(
                    "bullpen.results.r",
                    0,
                    "{\"symbol\":\"A\",\"n\":%d,\"ts\":\"2027-01-08T00:00:00Z\",\"b\":%b}".formatted(sign, sign > 0));
        }
        execute("CREATE INDEX keyed ON r (symbol, n, ts, b)");
        String sql = "SELECT %s FROM keyed k WHERE %s".formatted(items, condition);
        try (SqlSession session = engine.openSession("analyst", _ -> {})) {
            assertThat(session.prepareLookup(sql + " AND TRUE")).isNull();
            Execution lookup = session.prepareLookup(sql).bindLiterals(List.of());
            assertThat(lookup.columns())
                    .isEqualTo(session.parseCommands(sql + " AND TRUE")
                            .getFirst()
                            .prepareExecution()
                            .columns());
            assertThat(lookup.action().tryReadRows())
                    .hasSize(expectedCount)
                    .containsExactlyInAnyOrderElementsOf(readAllRows(engine, sql + " AND TRUE"))
                    .containsExactlyInAnyOrderElementsOf(readAllRows(engine, sql + " OR n * n = 0"));
        }
    }

    @Test
    void bindsParametersOfALookupAsTheBinderInfersThem() throws InterruptedException {
        appendResult("it's", 7);
        execute("CREATE INDEX history ON q (symbol, n)");
        String sql = "select n from public.history where n = $3 and symbol = $1 limit 1;";
        try (SqlSession session = engine.openSession("analyst", _ -> {})) {
            PreparedLookup lookup = session.prepareLookup(sql);
            assertThat(lookup.inferParameters()).isEqualTo(session.inferParameters(sql));
            assertThat(lookup.bindLiterals(List.of("'it''s'", "NULL", "'7'"))
                            .action()
                            .tryReadRows())
                    .containsExactly(List.of(7L));
            assertThat(lookup.bindLiterals(List.of("NULL", "NULL", "7"))
                            .action()
                            .tryReadRows())
                    .isEmpty();
            assertThat(lookup.bindLiterals(List.of("'it''s'", "NULL", "'7.0'"))).isNull();
            execute("DROP INDEX history");
            assertThat(lookup.bindLiterals(List.of("'it''s'", "NULL", "7"))).isNull();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            CREATE INDEX other ON q (n);                      do not include the result key
            CREATE INDEX other ON q (symbol, price);          no column "price"
            CREATE INDEX other ON q (symbol, symbol);         is repeated
            CREATE INDEX other ON q;                          key columns
            CREATE INDEX ON q (symbol);                       the name of the index
            CREATE INDEX other ON trades (symbol);            CREATE QUERY
            CREATE INDEX other ON missing (symbol);           does not exist
            CREATE INDEX q ON q (symbol);                     query "q" already exists
            CREATE INDEX latest ON q (symbol);                index "latest" already exists
            CREATE QUERY latest AS SELECT ts FROM trades;     index "latest" already exists
            CREATE VIEW latest AS SELECT ts FROM trades;      index "latest" already exists
            CREATE TABLE latest (id INT PRIMARY KEY);         index "latest" already exists
            DROP INDEX other;                                 SHOW INDEXES
            DROP QUERY q;                                     DROP INDEX "latest"
            SELECT x.n FROM latest WHERE symbol = 'A';        does not exist
            CREATE OR REPLACE QUERY q AS SELECT symbol, 1 AS n FROM trades;                                          names and types
            CREATE OR REPLACE QUERY q AS SELECT symbol, COUNT(*) OVER (ORDER BY ts) AS n FROM trades;                keep its result key
            """)
    void refusesStatement(String sql, String expectedMessage) throws InterruptedException {
        execute(CREATE_INDEX);
        Catalog before = control.catalog;
        assertThatThrownBy(() -> execute(sql))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining(expectedMessage);
        assertThat(control.catalog).isSameAs(before);
    }

    @Test
    void followsAReplacementThatAddsAColumn() throws Exception {
        appendResult("A", 1);
        execute(CREATE_INDEX);
        execute("CREATE OR REPLACE QUERY q AS SELECT 'x' AS added, %s AS n, symbol FROM trades".formatted(COUNT));
        appendValue(TOPIC, 0, "{\"added\":\"x\",\"n\":2,\"symbol\":\"B\"}");
        waitForRows("SELECT * FROM latest ORDER BY n", "NULL|1|A", "x|2|B");
        assertThat(queryRows("SELECT * FROM latest WHERE symbol = 'B'")).containsExactly("x|2|B");
        assertThat(readAllRows(addEngine(64, false), "SELECT * FROM latest ORDER BY n"))
                .isEqualTo(readAllRows(engine, "SELECT * FROM latest ORDER BY n"));
    }

    @Test
    void removesTheKeyOfADeletedRow() throws InterruptedException {
        execute(
                "CREATE QUERY changes WITH ('partitions' = 1) AS SELECT symbol, ts AS change_time, %s > 1 AS is_deleted FROM trades"
                        .formatted(COUNT));
        for (String change : List.of(
                "A\",\"is_deleted\":false",
                "B\",\"is_deleted\":false",
                "A\",\"is_deleted\":true",
                "C\",\"is_deleted\":true")) {
            appendValue("bullpen.results.changes", 0, "{\"symbol\":\"" + change + "}");
        }
        assertFails(
                "CREATE INDEX live ON changes (symbol, change_time)",
                SqlState.INVALID_TABLE_DEFINITION,
                "no part of that key");
        execute("CREATE INDEX live ON changes (symbol)");
        assertThat(queryRows("SELECT symbol FROM live")).containsExactly("B");
    }

    @Test
    void startsEmptyAfterADropAndANewCreation() throws InterruptedException {
        appendResult("A", 1);
        execute(
                CREATE_INDEX
                        + "; CREATE INDEX IF NOT EXISTS latest ON q (n, symbol); DROP INDEX latest; DROP INDEX IF EXISTS latest");
        assertThat(log.describeTopic("bullpen.indexes.latest").join()).isEmpty();
        changeLog(() -> topics.expireRecords(TOPIC));
        appendResult("B", 2);
        execute(CREATE_INDEX);
        assertThat(queryRows("SELECT * FROM latest")).containsExactly("B|2");
        assertThat(notices.getLast())
                .contains(
                        "have expired",
                        "committed from "
                                + queryRows("SHOW INDEXES", "rows_since").getFirst());
        assertThat(queryRows("SHOW HISTORY", "action", "kind", "detail")).contains("drop|index|ON q (symbol)");
    }

    @Test
    void letsOnlyTheOwnerOfAQueryChangeItsIndexes() throws InterruptedException {
        execute(CREATE_INDEX + "; CREATE USER ann PASSWORD 'a long password'; GRANT SELECT ON trades, latest TO ann");
        try (SqlSession ann = addEngine(64, true).openSession("ann", _ -> {})) {
            for (String sql : List.of("CREATE INDEX other ON q (symbol)", "DROP INDEX latest")) {
                assertThatThrownBy(() -> executeAs(ann, sql)).hasMessageContaining("permission denied");
            }
            executeAs(ann, "CREATE QUERY own AS SELECT symbol FROM trades");
            execute("CREATE INDEX by_administrator ON own (symbol)");
            executeAs(ann, "DROP INDEX by_administrator");
            executeAs(ann, "CREATE INDEX other ON own (symbol)");
            assertFails("DROP USER ann", SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "owns index");
            Execution lookup =
                    ann.prepareLookup("SELECT * FROM latest WHERE symbol = 'A'").bindLiterals(List.of());
            execute("ALTER USER ann PASSWORD 'another password'");
            assertThatThrownBy(lookup.action()::tryReadRows).hasMessageContaining("new password");
        }
    }

    @Test
    void appliesIndexesInTheOrderOfTheirDependencies() throws InterruptedException {
        String query = "CREATE QUERY r AS SELECT symbol, ts FROM trades";
        assertThat(applyFile("DRY RUN", "CREATE INDEX i ON r (symbol);" + query))
                .contains("create|index|i");
        assertThat(applyFile("", "CREATE INDEX i ON r (symbol);" + query))
                .containsSubsequence("create|query|r", "create|index|i");
        assertThat(applyFile("", "CREATE INDEX i ON r (symbol);" + query)).containsExactly("keep|query|q");
        assertThat(applyFile("", query)).contains("keep|index|i");
        assertThatThrownBy(() -> applyFile("", "CREATE INDEX i ON r (ts);" + query))
                .hasMessageContaining("--prune");
        assertThat(applyFile("PRUNE", "CREATE INDEX i ON r (ts);" + query))
                .containsSubsequence("drop|index|i", "create|index|i");
        assertThat(applyFile("PRUNE", "")).containsExactly("drop|index|i", "drop|query|r");
    }

    private List<String> applyFile(String modes, String sql) throws InterruptedException {
        return queryRows(
                "APPLY %s ('a.sql' = %s)".formatted(modes, SqlScript.quoteString(CREATE_TRADES + ";" + sql)),
                "action",
                "kind",
                "name");
    }
}
