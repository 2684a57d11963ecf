package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.SqlState;
import io.bullpen.expectation.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DefinitionStatementsTest extends SessionFixture {
    private static final String BARS = """
            SELECT symbol, window_time, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND)
            GROUP BY symbol, window_start, window_end, window_time""";
    private static final String PAIRS =
            "SELECT a.symbol, a.ts, b.ts AS previous FROM trades a ASOF JOIN trades b ON a.symbol = b.symbol AND a.ts > b.ts";

    @BeforeEach
    void createTables() throws InterruptedException {
        execute(CREATE_TRADES);
        execute(CREATE_SYMBOLS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"VIEW", "QUERY"})
    void hasThePlanOfTheSameSqlAsASubquery(String kind) throws InterruptedException {
        execute("CREATE %1$s bars AS %2$s; CREATE %1$s pairs AS %3$s".formatted(kind, BARS, PAIRS));
        List<String> queries = List.of(
                "SELECT symbol, SUM(n) OVER (PARTITION BY symbol ORDER BY window_time ROWS 4 PRECEDING) FROM bars b",
                "SELECT t.ts, n FROM trades t ASOF JOIN bars b ON t.symbol = b.symbol AND t.ts > b.window_time",
                "SELECT symbol, ts FROM pairs p UNION ALL SELECT symbol, ts FROM pairs p JOIN symbols USING (symbol)",
                "SELECT MAX(previous) FROM TUMBLE((SELECT * FROM pairs p), DESCRIPTOR(ts), INTERVAL '1' HOUR) GROUP BY window_end");
        for (int index = 0; index < queries.size(); index++) {
            String expanded =
                    queries.get(index).replace("bars", "(" + BARS + ")").replace("pairs", "(" + PAIRS + ")");
            execute("CREATE QUERY actual%1$d AS %2$s; CREATE QUERY expected%1$d AS %3$s"
                    .formatted(index, queries.get(index), expanded));

            assertThat(getQuery("actual" + index).query().plan())
                    .isEqualTo(getQuery("expected" + index).query().plan());
        }
    }

    @Test
    void keepsTheColumnsAndTheScopeOfAView() throws InterruptedException {
        execute("""
                CREATE VIEW labeled (s, t, label) AS SELECT *, LOWER(symbol) AS symbol FROM trades;
                CREATE VIEW unnamed AS SELECT *, LOWER(symbol), 7 FROM trades;
                ALTER TABLE trades ADD COLUMN size INT
                """);
        appendTrade(0, 0);

        assertThat(queryRows("WITH trades AS (SELECT 1) SELECT * FROM public.labeled LIMIT 1"))
                .containsExactly("A|2027-01-08 00:00:00|a");
        assertThat(queryRows("SELECT expr_2, expr_3 FROM unnamed LIMIT 1")).containsExactly("a|7");
    }

    @Test
    void hidesAnAddedColumnFromAViewOverAQuery() throws InterruptedException {
        execute("""
                CREATE QUERY clean AS SELECT * FROM trades;
                CREATE QUERY named AS SELECT symbol FROM trades;
                CREATE VIEW mirrored (ts, symbol) AS SELECT * FROM clean;
                CREATE VIEW renamed (s) AS SELECT * FROM named;
                ALTER TABLE trades ADD COLUMN size INT;
                CREATE OR REPLACE QUERY named AS SELECT symbol FROM trades WHERE size IS NULL
                """);
        appendTrade(0, 0);

        assertThat(queryRows("SELECT ts FROM mirrored LIMIT 1")).containsExactly("A");
        assertThat(queryRows("SELECT s FROM renamed LIMIT 1")).containsExactly("A");
        assertRefused("CREATE OR REPLACE QUERY clean AS SELECT * FROM trades WHERE size > 0", "view \"mirrored\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT *, LENGTH(symbol) AS lot FROM trades",
                "SELECT symbol, ROW_NUMBER() OVER (PARTITION BY symbol ORDER BY ts) AS lot FROM trades QUALIFY lot = 1",
                "SELECT symbol, lot FROM trades JOIN symbols USING (symbol)"
            })
    void keepsTheMeaningOfAQueryWhoseNameAnAddedColumnHas(String sql) throws InterruptedException {
        execute("""
                ALTER TABLE trades ADD COLUMN note VARCHAR;
                CREATE QUERY upstream AS %s;
                CREATE VIEW wrapped AS SELECT symbol, lot FROM upstream;
                CREATE QUERY earlier AS SELECT symbol, lot FROM upstream;
                ALTER TABLE trades ADD COLUMN lot INT;
                CREATE QUERY later AS SELECT symbol, lot FROM upstream;
                CREATE QUERY indirect AS SELECT * FROM wrapped
                """.formatted(sql));

        assertThat(getQuery("earlier").query().plan())
                .isEqualTo(getQuery("later").query().plan())
                .isEqualTo(getQuery("indirect").query().plan());
    }

    @Test
    void protectsTheDependenciesOfAQueryThatAnAddedColumnMakesAmbiguous() throws InterruptedException {
        String query = "QUERY fees AS SELECT fee(%s) AS fee FROM trades t JOIN symbols s ON t.symbol = s.symbol";
        execute("CREATE FUNCTION fee(x BIGINT) RETURN x * 2; CREATE " + query.formatted("lot"));
        execute("CREATE QUERY reader AS SELECT * FROM fees; ALTER TABLE trades ADD COLUMN lot INT");

        assertRefused("CREATE OR REPLACE FUNCTION fee(x BIGINT) RETURN x * 3", "query \"fees\"");
        assertRefused("DROP FUNCTION fee", "query \"fees\"");
        execute("CREATE OR REPLACE " + query.formatted("s.lot"));
    }

    @Test
    void convertsTheArgumentsAndTheResultOfAFunction() throws InterruptedException {
        execute("""
                CREATE FUNCTION mid(bid DECIMAL(9, 2), ask DECIMAL(9, 2)) RETURNS DECIMAL(9, 3) LANGUAGE SQL IMMUTABLE RETURN (bid + ask) / 2;
                CREATE FUNCTION alpha(n INT) RETURN 1 / mid(n, 1);
                INSERT INTO symbols VALUES ('A', 'x', 3);
                CREATE QUERY smoothed AS SELECT EMA(LENGTH(symbol), alpha(12)) OVER (ORDER BY ts) FROM trades
                """);

        assertThat(queryRows("SELECT mid(1, '2.255'), mid(NULL, 1), mid(MAX(lot), 0) FROM symbols"))
                .containsExactly("1.630|NULL|1.500");
        assertFails("SELECT mid(1)", SqlState.UNDEFINED_FUNCTION, "pass 2");
        assertFails("SELECT alpha(1.5)", SqlState.DATATYPE_MISMATCH, "argument 1 of alpha must be INT");
        assertFails("CREATE FUNCTION f() RETURN lot", SqlState.UNDEFINED_COLUMN, "lot");
        assertFails("CREATE FUNCTION f(x INT) RETURN SUM(x)", SqlState.GROUPING_ERROR, "aggregate");
        assertFails("DROP FUNCTION mid", SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "function \"alpha\"");
        assertFails(
                "CREATE OR REPLACE FUNCTION mid(a INT, b INT) RETURN 2",
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "query \"smoothed\"");
    }

    @ParameterizedTest
    @ValueSource(strings = {"abs", "median", "pi", "now", "case", "lag", "try_cast"})
    void refusesTheNameOfABuiltInFunction(String name) {
        assertFails("CREATE FUNCTION " + name + "() RETURN 1", SqlState.DUPLICATE_OBJECT, "choose another name");
    }

    @Test
    void refusesChangesThatAffectADependent() throws InterruptedException {
        execute("""
                CREATE VIEW listed AS SELECT symbol, ts FROM trades JOIN symbols USING (symbol);
                CREATE VIEW names AS SELECT symbol FROM listed;
                CREATE OR REPLACE VIEW listed AS SELECT symbol, ts FROM trades JOIN symbols USING (symbol) WHERE lot > 1
                """);
        assertRefused("DROP TABLE symbols", "view \"listed\"");
        assertRefused("DROP VIEW listed", "view \"names\"");
        assertRefused("CREATE OR REPLACE VIEW listed AS SELECT 1 AS symbol FROM trades", "view \"names\"");

        execute("CREATE QUERY upstream AS SELECT * FROM names; CREATE QUERY downstream AS SELECT symbol FROM upstream");
        assertRefused("CREATE OR REPLACE VIEW listed AS SELECT symbol FROM trades", "query \"upstream\"");
        assertRefused("CREATE OR REPLACE QUERY upstream AS SELECT symbol FROM trades", "query \"downstream\"");
        assertRefused("DROP QUERY upstream", "query \"downstream\"");

        execute("""
                CREATE OR REPLACE QUERY upstream AS SELECT *, 1 AS revision FROM names;
                CREATE OR REPLACE QUERY downstream AS WITH upstream AS (SELECT * FROM trades) SELECT symbol FROM upstream;
                DROP QUERY upstream; DROP VIEW names; DROP VIEW listed; DROP VIEW IF EXISTS listed
                """);
        assertThat(control.catalog.definitions()).isEmpty();
        assertFails("CREATE QUERY late AS SELECT * FROM upstream", SqlState.UNDEFINED_TABLE, "upstream");
    }

    @Test
    void refusesRecursionAndExponentialExpansion() throws InterruptedException {
        execute(
                "CREATE QUERY q AS SELECT * FROM trades; CREATE VIEW v AS SELECT * FROM q; CREATE FUNCTION f0(x INT) RETURN 1");
        assertFails(
                "CREATE OR REPLACE QUERY q AS SELECT * FROM v", SqlState.FEATURE_NOT_SUPPORTED, "depends on itself");
        assertFails(
                "CREATE OR REPLACE FUNCTION f0(x INT) RETURN f0(x)",
                SqlState.FEATURE_NOT_SUPPORTED,
                "depends on itself");

        String template = "CREATE FUNCTION f%d(x INT) RETURN f%2$d(f%2$d(x))";
        for (int level = 1; level <= 12; level++) {
            execute(template.formatted(level, level - 1));
        }
        assertFails(template.formatted(13, 12), SqlState.PROGRAM_LIMIT_EXCEEDED, "10000 uses");
    }

    @Test
    void comparesTheSessionsOfEachBranchInAReplacement() throws InterruptedException {
        String sessions = """
                SELECT symbol, COUNT(*) AS n FROM SESSION((SELECT * FROM trades %s) PARTITION BY symbol, DESCRIPTOR(ts), INTERVAL '%d' SECOND)
                GROUP BY symbol, window_start, window_end""";
        String statement = "CREATE OR REPLACE QUERY %s AS " + sessions + " UNION ALL " + sessions;
        String filter = "WHERE SECOND(ts) > 0";
        execute(statement.formatted("plain", "", 5, "", 10));
        execute(statement.formatted("filtered", filter, 5, "", 10));

        for (String replacement : List.of(
                statement.formatted("plain", filter, 5, "", 10),
                statement.formatted("filtered", "", 5, "", 10),
                statement.formatted("filtered", "", 5, filter, 10))) {
            assertFails(replacement, SqlState.FEATURE_NOT_SUPPORTED, "of its sessions");
        }
        execute((statement + " UNION ALL " + sessions).formatted("plain", "", 5, filter, 7, "", 10));
        execute(statement.formatted("plain", filter, 7, "", 10));
        assertFails(
                "CREATE OR REPLACE QUERY filtered AS "
                        + sessions.formatted("", 10).replace("COUNT(*)", "COUNT(*) + 1"),
                SqlState.FEATURE_NOT_SUPPORTED,
                "add or remove a branch and change another");
        execute(statement.formatted("filtered", filter, 5, "", 10).replace("COUNT(*)", "COUNT(*) + 1"));
    }

    @Test
    void refusesADelayChangeThatResemblesAnAddedOrRemovedBranch() throws InterruptedException {
        execute("CREATE QUERY q AS " + formatMarkouts("x5 y20"));

        for (String branches : List.of("x20", "x20 z5 y20")) {
            assertFails(
                    "CREATE OR REPLACE QUERY q AS " + formatMarkouts(branches),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "add or remove a branch and change another");
            assertFails(
                    "CREATE OR REPLACE QUERY q WITH ('state' = 'empty') AS " + formatMarkouts(branches),
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "would be repeated");
        }
        for (String branches : List.of("z10 x5 y20", "y20", "x5 y20")) {
            execute("CREATE OR REPLACE QUERY q AS " + formatMarkouts(branches));
        }
    }

    @Test
    void refusesToMoveRowsBetweenBranchesWithDifferentTiming() throws InterruptedException {
        String markouts = """
                SELECT %s AS branch, b.ts FROM (SELECT * FROM trades WHERE %s) a
                ASOF LEFT JOIN trades b ON a.symbol = b.symbol AND a.ts + INTERVAL '%d' SECOND >= b.ts""";
        String sessions = """
                SELECT %s AS branch, COUNT(*) AS n
                FROM SESSION((SELECT * FROM trades WHERE %s) PARTITION BY symbol, DESCRIPTOR(ts), INTERVAL '%d' SECOND)
                GROUP BY symbol, window_start, window_end""";
        String joins = "CREATE OR REPLACE QUERY markouts AS " + markouts + " UNION ALL " + markouts;
        String gaps = "CREATE OR REPLACE QUERY gaps AS " + sessions + " UNION ALL " + sessions;
        String low = "SECOND(ts) < 30";
        String high = "SECOND(ts) >= 30";
        execute(joins.formatted("'x'", low, 5, "'x'", high, 20));
        execute(gaps.formatted("'x'", low, 5, "'y'", low, 20));

        for (String replacement : List.of(
                joins.formatted("'x'", high, 5, "'x'", low, 20),
                joins.formatted("'x'", low, 5, "'x'", high, 20).replace("30", "40"),
                gaps.formatted("'y'", low, 5, "'x'", low, 20),
                gaps.formatted("'z'", low, 5, "'x'", low, 20))) {
            assertFails(replacement, SqlState.FEATURE_NOT_SUPPORTED, "cannot change several branches");
        }
        execute(joins.formatted("'x'", low, 5, "'y'", low, 20));
        execute(gaps.formatted("'x'", low, 5, "'z'", low, 20));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            %s; MAX(y)
            SUM(%s) OVER (PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING); MAX(y)
            MIN(%s) OVER (PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING); MAX(y)
            COUNT(*) OVER (PARTITION BY %s ORDER BY ts ROWS 1 PRECEDING); MAX(y)
            1; SUM(%s)
            1; COUNT(*) FILTER (WHERE %s > 1)
            """)
    void refusesToChangeAnErrorThatRemovesRowsFromSessions(String column, String aggregate)
            throws InterruptedException {
        String statement = """
                CREATE OR REPLACE QUERY q AS WITH f AS (SELECT *, %s AS y FROM trades)
                SELECT symbol, %s AS n FROM SESSION(TABLE f PARTITION BY symbol, DESCRIPTOR(ts), INTERVAL '5' SECOND)
                GROUP BY symbol, window_start, window_end""".formatted(column, aggregate);
        String original = statement.formatted("100 / SECOND(ts)");
        execute(original);

        for (String argument : List.of("100 / NULLIF(SECOND(ts), 0)", "SECOND(ts)")) {
            assertFails(statement.formatted(argument), SqlState.FEATURE_NOT_SUPPORTED, "of its sessions");
        }
        execute(original.replace(" AS n", " + 1 AS n, MAX(ts) AS last_time"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            1 AS x, 1 AS y; 2, 1; 2 AS x, 1 AS y; 2, 2
            1 AS x, 2 AS y; 2, 1; 1 AS y, 2 AS x; 2, 1
            1 AS x; 2; 2 AS x, 1 AS y; 1, 2
            1 AS x, 1 AS y; 2, 1; 2 AS p, 1 AS q; 2, 2
            1 AS x, 1 AS y; 2, 1; 2 AS x, 1 AS q; 2, 2
            1 AS x; 2; 2 AS p, 1 AS q; 1, 2
            """)
    void refusesToMoveABranchWhoseLabelsRecurInAnotherColumn(
            String oldFirst, String oldSecond, String newFirst, String newSecond) throws InterruptedException {
        String statement =
                "CREATE OR REPLACE QUERY q AS " + formatMarkouts("x5 y20").replaceAll("'.' AS branch", "%s");
        execute(statement.formatted(oldFirst, oldSecond));

        assertFails(
                statement.formatted(newFirst, newSecond),
                SqlState.FEATURE_NOT_SUPPORTED,
                "cannot change several branches");
        execute(statement.formatted(oldFirst.replace("AS x", "AS renamed"), oldSecond));
    }

    @Test
    void replacesASharedColumnOfBranchesAtAnotherIndex() throws InterruptedException {
        String statement = "CREATE OR REPLACE QUERY q AS " + formatMarkouts("x5 y20");
        execute(statement.replace("a.symbol, b.ts", "b.ts, a.symbol"));

        execute(statement.replace("a.symbol, b.ts", "b.ts").replace("SELECT ", "SELECT 1 AS added, "));
    }

    /** Each of {@code branches} is a letter and a join delay in seconds. */
    private static String formatMarkouts(String branches) {
        return branches.replace(" ", " UNION ALL ").replaceAll("([a-z])(\\d+)", """
                SELECT '$1' AS branch, a.symbol, b.ts FROM trades a
                ASOF LEFT JOIN trades b ON a.symbol = b.symbol AND a.ts + INTERVAL '$2' SECOND >= b.ts""");
    }

    @Test
    void reportsAStoredPlanThatDiffersFromItsSql() throws InterruptedException {
        storeOutdatedPlan();
        assertThat(queryRows("SHOW QUERIES")).singleElement().asString().contains("runs an outdated plan");

        execute("CREATE OR REPLACE QUERY outdated AS " + getQuery("outdated").sql());
        execute("CREATE QUERY wide AS SELECT * FROM trades; ALTER TABLE trades ADD COLUMN size INT");
        assertThat(queryRows("SHOW QUERIES")).noneMatch(row -> row.contains("outdated plan"));
    }

    /** {@code stored} has the translation that an earlier release gave {@code corrected}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            NOT (LOWER(s) LIKE 'a%') | NOT (s ILIKE 'A%')
            LN(n) / LN(2) + 1        | LOG2(n) + 1
            LN(8) / LN(n)            | LOG(n, 8)
            """)
    void reportsAComputedColumnOfAnEarlierRelease(String stored, String corrected) throws InterruptedException {
        execute("""
                CREATE TABLE stored (s VARCHAR, n BIGINT, x AS %s, y AS x IS NULL, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
                WITH ('topic' = 'trades', 'format' = 'json');
                ALTER TABLE stored ADD COLUMN z AS %s;
                CREATE QUERY direct AS SELECT x FROM stored;
                CREATE QUERY indirect AS SELECT s FROM stored WHERE y;
                CREATE QUERY corrected AS SELECT a.z AS x FROM stored a ASOF JOIN stored b ON a.s = b.s AND a.ts > b.ts""".formatted(stored, corrected));
        assertThat(queryRows("SHOW QUERIES")).noneMatch(row -> row.contains("computed column"));

        StreamEntry stream = control.catalog.getStream("stored");
        control.applyChanges(
                List.of(stream.withSchemaHistory(stream.schemaHistory().withLenientEnd(null))));

        assertThat(queryRows("SHOW QUERIES", "name", "detail"))
                .filteredOn(row -> row.contains("computed column stored.x"))
                .map(row -> row.substring(0, row.indexOf('|')))
                .containsExactlyInAnyOrder("direct", "indirect");
    }

    @Test
    @ExpectedFailure(bug = "K12", message = "the stored plan")
    void correctsThePlanOfAnEarlierReleaseWithoutAStatement() throws InterruptedException {
        storeOutdatedPlan();

        execute("CREATE QUERY fresh AS " + getQuery("outdated").sql());

        assertThat(getQuery("outdated").query().plan())
                .as("the stored plan")
                .isEqualTo(getQuery("fresh").query().plan());
    }

    @Test
    void exposesAnAddedColumnThroughAQueryWithAnOutdatedPlan() throws InterruptedException {
        String sql = "SELECT * FROM trades WHERE symbol ILIKE 'a%'";
        createReadersOfAddedColumn("SELECT * FROM trades WHERE LOWER(symbol) LIKE 'a%'");
        QueryEntry entry = getQuery("star");
        control.applyChanges(List.of(entry.withDefinition(sql, entry.options(), entry.limits())));

        assertReadersKeepColumns(3);
        execute("CREATE OR REPLACE QUERY star AS " + sql);
    }

    @Test
    void exposesTheAddedColumnsThatPrecedeOneWithTheNameOfAnAlias() throws InterruptedException {
        createReadersOfAddedColumn("SELECT *, LENGTH(symbol) AS lot FROM trades");
        execute("ALTER TABLE trades ADD COLUMN note VARCHAR; ALTER TABLE trades ADD COLUMN lot INT");

        assertReadersKeepColumns(4);
        execute("CREATE QUERY notes AS SELECT note, lot FROM star");
        execute("CREATE QUERY expected AS SELECT note, lot FROM (SELECT note, LENGTH(symbol) AS lot FROM trades)");
        assertThat(getQuery("notes")
                        .query()
                        .plan()
                        .isEquivalentTo(getQuery("expected").query().plan()))
                .isTrue();
    }

    @Test
    void exposesAnAddedColumnThroughAQueryWithAnUnnamedColumn() throws InterruptedException {
        createReadersOfAddedColumn("SELECT *, LOWER(symbol), UPPER(symbol) FROM trades");
        execute("ALTER TABLE trades ADD COLUMN note VARCHAR");
        appendTrade(0, 0);

        assertReadersKeepColumns(5);
        execute("CREATE VIEW cases AS SELECT expr_2, expr_3 FROM star WHERE note IS NULL");
        assertThat(queryRows("SELECT * FROM cases LIMIT 1")).containsExactly("a|A");
        assertThat(queryRows("SHOW QUERIES")).noneMatch(row -> row.contains("outdated plan"));
    }

    @Test
    void refusesAReplacementWhoseFilterAnAddedColumnChanges() throws InterruptedException {
        String sql = "SELECT *, COUNT(*) OVER (ORDER BY ts ROWS 5 PRECEDING) AS lot FROM trades QUALIFY %s > 2";
        createReadersOfAddedColumn(sql.formatted("lot"));
        execute("ALTER TABLE trades ADD COLUMN lot BIGINT");
        execute("CREATE QUERY fresh AS %s; CREATE QUERY qualified AS %s"
                .formatted(sql.formatted("lot"), sql.formatted("trades.lot")));

        assertThat(getQuery("fresh").query().plan())
                .isEqualTo(getQuery("qualified").query().plan());
        assertRefused("CREATE OR REPLACE QUERY star AS " + sql.formatted("lot"), "query \"venues\"");
    }

    private void createReadersOfAddedColumn(String sql) throws InterruptedException {
        execute("""
                CREATE QUERY star AS %s;
                ALTER TABLE trades ADD COLUMN venue VARCHAR;
                CREATE QUERY venues AS SELECT venue FROM star;
                CREATE VIEW over_star AS SELECT * FROM star
                """.formatted(sql));
    }

    private void assertReadersKeepColumns(int columnCount) throws InterruptedException {
        execute("CREATE OR REPLACE QUERY venues AS SELECT venue FROM star");
        execute("CREATE QUERY reader AS SELECT * FROM over_star");
        assertThat(getQuery("reader").query().plan().columns()).hasSize(columnCount);
    }

    /** Stores the plan that release 0.2.0 made of ILIKE. */
    private void storeOutdatedPlan() throws InterruptedException {
        execute("CREATE QUERY outdated AS SELECT symbol FROM trades WHERE LOWER(symbol) LIKE 'a%'");
        QueryEntry entry = getQuery("outdated");
        control.applyChanges(List.of(entry.withDefinition(
                "SELECT symbol FROM trades WHERE symbol ILIKE 'a%'", entry.options(), entry.limits())));
    }

    @Test
    void listsAndDescribesDefinitions() throws InterruptedException {
        execute("CREATE VIEW v (s) AS SELECT symbol FROM trades; CREATE FUNCTION twice(x BIGINT) RETURN 2 * x");
        execute("CREATE VIEW IF NOT EXISTS v AS SELECT 1");

        assertThat(queryRows("SHOW VIEWS")).containsExactly("v|analyst|SELECT symbol FROM trades");
        assertThat(queryRows("SHOW FUNCTIONS")).containsExactly("twice|x BIGINT|BIGINT|analyst|2 * x");
        assertThat(queryRows("DESCRIBE v")).startsWith("column|s|VARCHAR NOT NULL");
        assertThat(queryRows("DESCRIBE FUNCTION twice")).startsWith("parameter|x|BIGINT", "property|returns|BIGINT");
        assertThat(queryRows("SELECT table_name, view_definition FROM information_schema.views"))
                .containsExactly("v|SELECT symbol FROM trades");
        assertThat(queryRows("SELECT routine_name, data_type FROM information_schema.routines"))
                .containsExactly("twice|bigint");
        assertThat(queryRows("SELECT pg_get_function_arguments(oid) FROM pg_proc"))
                .containsExactly("x bigint");
        assertFails("CREATE OR REPLACE VIEW twice AS SELECT 1", SqlState.DUPLICATE_OBJECT, "function \"twice\"");
        assertFails("CREATE QUERY v AS SELECT * FROM trades", SqlState.DUPLICATE_OBJECT, "view \"v\"");
        assertFails("DROP FUNCTION v", SqlState.UNDEFINED_FUNCTION, "SHOW FUNCTIONS");
    }

    private void assertRefused(String sql, String dependent) {
        assertFails(sql, SqlState.DEPENDENT_OBJECTS_STILL_EXIST, dependent);
    }
}
