package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.sql.InferredParameter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of roles, grants and ceilings. {@code PermissionsTest} applies them to every interface of real processes. */
class RoleStatementsTest extends IndexFixture {
    private SqlEngine secured;

    @BeforeEach
    void createUsers() throws InterruptedException {
        execute(CREATE_SYMBOLS);
        execute("CREATE USER ann PASSWORD 'a'; CREATE USER bob PASSWORD 'b'; CREATE ROLE desk");
        secured = addEngine(256, true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM trades LIMIT 1",
                "SELECT missing FROM public.trades",
                "WITH t AS (SELECT * FROM trades) SELECT * FROM t LIMIT 1",
                "WITH trades AS (SELECT * FROM trades) SELECT * FROM trades LIMIT 1",
                "SELECT COUNT(*) FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end LIMIT 1",
                "SELECT * FROM q JOIN symbols USING (symbol)",
                "SELECT * FROM q WHERE symbol IN (SELECT symbol FROM symbols)",
                "CREATE QUERY x AS SELECT symbol FROM q WHERE EXISTS (SELECT 1 FROM symbols s WHERE s.symbol > q.symbol)",
                "CREATE QUERY x AS SELECT q.symbol FROM q JOIN symbols FOR SYSTEM_TIME AS OF ts ON q.symbol = symbols.symbol",
                "CREATE QUERY x AS SELECT symbol FROM q UNION ALL SELECT symbol FROM trades",
                "CREATE VIEW x AS SELECT * FROM (SELECT * FROM trades)",
                "COPY symbols TO STDOUT",
                "DECLARE c CURSOR FOR SELECT * FROM symbols",
                "EXPLAIN SELECT * FROM q",
                "EXPLAIN QUERY q",
                "EXPLAIN RESULT OF q WHERE bullpen_time < TIMESTAMP '2027-01-08 00:00:01'",
                "APPLY DRY RUN ('a.sql' = 'CREATE VIEW x AS SELECT missing FROM trades')",
                "APPLY DRY RUN ('a.sql' = 'CREATE TABLE symbols (symbol VARCHAR PRIMARY KEY)')"
            })
    void refusesEveryUseOfARelationWithoutAGrant(String sql) throws InterruptedException {
        execute("CREATE OR REPLACE QUERY q AS SELECT symbol, ts, %s AS n FROM trades; GRANT SELECT ON q TO ann"
                .formatted(COUNT));

        assertRefused("ann", sql, SqlState.INSUFFICIENT_PRIVILEGE, "GRANT SELECT ON");
    }

    @Test
    void infersNoParameterTypeFromAHiddenRelation() {
        try (SqlSession session = secured.openSession("ann", _ -> {})) {
            for (String sql : List.of(
                    "SELECT * FROM trades WHERE ts > $1",
                    "SUBSCRIBE q WHERE n = $1",
                    "DELETE FROM symbols WHERE lot = $1")) {
                assertThat(session.inferParameters(sql)).containsExactly(InferredParameter.TEXT);
            }
        }
    }

    @Test
    void publishesAViewWithoutItsTable() throws InterruptedException {
        execute("INSERT INTO symbols VALUES ('A', 'open', 1), ('B', 'closed', 2)");
        execute("CREATE VIEW listed AS SELECT symbol FROM symbols WHERE sector = 'open'");
        execute("CREATE ROLE floor; GRANT SELECT ON VIEW listed TO floor; GRANT floor TO desk; GRANT desk TO ann");

        assertThat(readAs("ann", "SELECT * FROM listed")).containsExactly("A");
        readAs("ann", "CREATE VIEW mine AS SELECT * FROM listed");
        assertThat(readAs("ann", "SELECT * FROM mine")).containsExactly("A");
        assertRefused(
                "ann",
                "SELECT * FROM listed JOIN symbols USING (symbol)",
                SqlState.INSUFFICIENT_PRIVILEGE,
                "table \"symbols\"");

        execute("DROP ROLE floor; CREATE ROLE floor; GRANT SELECT ON listed TO floor");
        assertRefused("ann", "SELECT * FROM mine", SqlState.INSUFFICIENT_PRIVILEGE, "which reads \"listed\"");
        assertThat(readAs("ann", "SHOW VIEWS")).containsExactly("mine");
        readAs("ann", "DROP VIEW mine");
    }

    @Test
    void letsNoOwnerPassAFeedOn() throws InterruptedException {
        execute("GRANT SELECT ON trades TO ann");
        readAs("ann", "CREATE QUERY ticks AS SELECT symbol FROM trades");
        readAs("ann", "GRANT SELECT ON QUERY ticks TO bob");

        assertThat(notices).anyMatch(notice -> notice.contains("\"bob\" can read \"ticks\" only with"));
        assertRefused("bob", "SELECT * FROM ticks", SqlState.INSUFFICIENT_PRIVILEGE, "which reads \"trades\"");
        assertRefused("ann", "GRANT SELECT ON trades TO bob", SqlState.INSUFFICIENT_PRIVILEGE, "administrator");
        assertRefused("bob", "GRANT SELECT ON ticks TO PUBLIC", SqlState.INSUFFICIENT_PRIVILEGE, "administrator");
        execute("GRANT SELECT ON trades TO bob");
        assertThat(readAs("bob", "SELECT * FROM ticks")).isEmpty();

        execute("REVOKE SELECT ON trades FROM ann, bob; GRANT SELECT ON ticks TO bob");
        readAs("ann", "REVOKE SELECT ON ticks FROM bob");
        assertThat(readAs("bob", "SELECT * FROM ticks")).isEmpty();
        assertRefused("ann", "SUBSCRIBE ticks", SqlState.INSUFFICIENT_PRIVILEGE, "which reads \"trades\"");
    }

    @Test
    void requiresTheInputsOfReplacedDefinitions() throws InterruptedException {
        execute("CREATE VIEW listed AS SELECT symbol, ts FROM trades WHERE symbol = 'A'");
        execute("GRANT SELECT ON trades TO ann; GRANT SELECT ON listed TO ann, bob");
        readAs("ann", "CREATE VIEW own AS SELECT symbol, ts FROM trades");
        for (String input : List.of("trades", "own", "listed")) {
            readAs("ann", "CREATE QUERY of_%1$s AS SELECT symbol FROM %1$s".formatted(input));
            control.earliestCutsByDataflow.merge(
                    getDataflow("of_" + input).id(), toNanos(1000), (cutNanos, _) -> cutNanos + 1_000_000_000);
            readAs(
                    "ann",
                    "CREATE OR REPLACE QUERY of_%s AS SELECT UPPER(symbol) AS symbol FROM listed".formatted(input));
            readAs("ann", "GRANT SELECT ON of_%s TO bob".formatted(input));
        }
        readAs("ann", "CREATE OR REPLACE VIEW own AS SELECT symbol, ts FROM listed; GRANT SELECT ON own TO bob");
        assertThat(readAs("ann", "SELECT * FROM of_trades")).isEmpty();
        execute("REVOKE SELECT ON trades FROM ann");

        for (String user : List.of("ann", "bob")) {
            assertThat(readAs(user, "SELECT * FROM of_listed")).isEmpty();
            for (String sql : List.of("SELECT * FROM of_trades", "SUBSCRIBE of_own")) {
                assertRefused(user, sql, SqlState.INSUFFICIENT_PRIVILEGE, "which reads \"trades\"");
            }
        }
    }

    @Test
    void keepsGrantsExactlyAsLongAsTheRelation() throws InterruptedException {
        execute("CREATE VIEW v AS SELECT 1 AS x; GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann");
        execute(
                "CREATE OR REPLACE VIEW v AS SELECT 2 AS x; CREATE OR REPLACE QUERY q AS SELECT symbol, 1 + %s AS n FROM trades"
                        .formatted(COUNT));
        failAndResumeAfterGap("q");
        assertThat(queryRows("SHOW GRANTS", "relation")).containsExactly("q", "symbols", "trades", "v");

        execute("DROP VIEW v; DROP QUERY q; DROP TABLE symbols; CREATE VIEW v AS SELECT 3 AS x");
        assertThat(queryRows("SHOW GRANTS")).containsExactly("trades|ann|administrator");
    }

    @Test
    void showsNoHistoryOfAnEarlierRelationWithTheSameName() throws InterruptedException {
        execute("CREATE VIEW v AS SELECT 'secret' AS x; DROP VIEW v");
        readAs("ann", "CREATE VIEW v AS SELECT 1 AS x");

        assertThat(readAs("ann", "SELECT name || ' ' || detail FROM bullpen_history"))
                .containsExactly("v SELECT 1 AS x", "ann analyst");
    }

    @Test
    void endsOpenReadsAfterARevocation() throws Exception {
        execute(CREATE_INDEX + "; GRANT SELECT ON q, latest TO desk; GRANT desk TO ann");
        appendResult("A", 1);
        appendResult("A", 2);
        waitForRows("SELECT n FROM latest", "2");
        try (SqlSession session = secured.openSession("ann", _ -> {})) {
            executeAs(session, "DECLARE c CURSOR FOR SELECT * FROM q");
            assertThat(((Result.Rows) executeAs(session, "FETCH 1 FROM c"))
                            .cursor()
                            .readBatch())
                    .hasSize(1);
            Execution prepared =
                    session.parseCommands("SELECT * FROM q").getFirst().prepareExecution();
            PreparedLookup lookup = session.prepareLookup("SELECT n FROM latest WHERE symbol = $1");
            var subscription = ((Result.Rows) executeAs(session, "SUBSCRIBE q")).cursor();
            FutureTask<?> waiting = new FutureTask<>(subscription::readBatch);
            Thread.startVirtualThread(waiting);

            execute("REVOKE desk FROM ann");
            waitUntil(() -> {
                session.checkAuthorization();
                return waiting.isDone();
            });
            subscription.close();

            assertThatThrownBy(waiting::get).hasMessageContaining("permission denied for query");
            assertThatThrownBy(((Result.Rows) executeAs(session, "FETCH 1 FROM c")).cursor()::readBatch)
                    .hasMessageContaining("permission denied");
            assertThatThrownBy(prepared.action()::execute).hasMessageContaining("permission denied");
            assertThatThrownBy(lookup.bindLiterals(List.of("'A'")).action()::tryReadRows)
                    .hasMessageContaining("permission denied for index");
        }
    }

    @Test
    void appliesTheNearestAndLowestCeiling() throws InterruptedException {
        execute("""
                ALTER ROLE PUBLIC SET ('max-queries' = 1, 'max-state' = '1 MB', 'max-output-rate' = '7');
                ALTER ROLE desk SET ('max-queries' = 3, 'max-state' = '1 GB');
                CREATE ROLE interns WITH ('max-queries' = '2') CONNECTION LIMIT 5;
                GRANT desk, interns TO ann; GRANT SELECT ON trades TO PUBLIC;
                ALTER USER ann CONNECTION LIMIT -1""");

        assertThat(queryRows("SELECT ceilings FROM bullpen_roles WHERE name = 'ann'"))
                .containsExactly(
                        "'max-connections' = 'unlimited', 'max-output-rate' = '7', 'max-queries' = '2', 'max-state' = '1 GB'");
        String create = "CREATE QUERY %s AS SELECT symbol FROM trades;";
        assertRefused(
                "ann",
                create.formatted("a") + create.formatted("b") + create.formatted("c"),
                SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                "'max-queries' = '2'");
        assertThat(readAs("ann", "SHOW QUERIES")).containsExactly("a", "b");
        assertThat(control.catalog.getLimits(getQuery("a"))).isEqualTo(new QueryLimits(1L << 30, 7L));
        assertThat(control.catalog.getLimits(getQuery("q"))).isEqualTo(QueryLimits.DEFAULT);
        for (String option : List.of("'max-state' = '2 GB'", "'max-state' = 'unlimited'", "'max-output-rate' = '8'")) {
            for (String sql : List.of(
                    "CREATE QUERY d WITH (%s) AS SELECT symbol FROM trades",
                    "CREATE OR REPLACE QUERY a WITH (%s) AS SELECT symbol FROM trades",
                    "ALTER QUERY a RESUME WITH (%s)")) {
                assertRefused("ann", sql.formatted(option), SqlState.CONFIGURATION_LIMIT_EXCEEDED, "above the ceiling");
            }
        }

        execute("ALTER ROLE interns RESET ('max-queries')");
        readAs("ann", create.formatted("c"));
    }

    @Test
    void countsOnlyAdmittedSessions() throws InterruptedException {
        execute("ALTER ROLE ann CONNECTION LIMIT 1");
        try (SqlSession second = secured.openSession("ann", _ -> {})) {
            try (SqlSession first = secured.openSession("ann", _ -> {})) {
                first.applyStartupParameters(Map.of());
                assertThatThrownBy(() -> second.applyStartupParameters(Map.of()))
                        .hasMessageContaining("'max-connections' = '1'");
            }
            second.applyStartupParameters(Map.of());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE ROLE r",
                "DROP ROLE desk",
                "ALTER ROLE desk CONNECTION LIMIT 9",
                "ALTER USER ann SET ('max-queries' = 'unlimited')",
                "ALTER USER ann RESET ('max-state')",
                "GRANT desk TO ann",
                "GRANT read_all_data TO ann",
                "REVOKE desk FROM ann",
                "GRANT SELECT ON q TO ann",
                "GRANT SELECT ON ALL TABLES IN SCHEMA public TO ann"
            })
    void letsNoAnalystRaiseTheirRights(String sql) {
        assertRefused("ann", sql, SqlState.INSUFFICIENT_PRIVILEGE, "only an administrator");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE ROLE ann | DUPLICATE_OBJECT | user "ann" already exists
            CREATE USER desk PASSWORD 'x' | DUPLICATE_OBJECT | role "desk" already exists
            CREATE USER public PASSWORD 'x' | INVALID_PARAMETER_VALUE | built in
            CREATE ROLE r LOGIN | SYNTAX_ERROR | CREATE USER
            CREATE ROLE r WITH ('max-cpu' = '1') | INVALID_PARAMETER_VALUE | is unknown
            ALTER ROLE desk SET ('max-queries' = '-1') | INVALID_PARAMETER_VALUE | a count
            DROP ROLE read_all_data | INVALID_PARAMETER_VALUE | built in
            DROP ROLE IF EXISTS ann | UNDEFINED_OBJECT | is a user
            GRANT INSERT ON symbols TO ann | FEATURE_NOT_SUPPORTED | only privilege
            GRANT SELECT (symbol) ON symbols TO ann | FEATURE_NOT_SUPPORTED | view
            GRANT SELECT ON missing TO ann | UNDEFINED_TABLE | missing
            GRANT SELECT ON q TO nobody | UNDEFINED_OBJECT | nobody
            GRANT ann TO bob | UNDEFINED_OBJECT | is a user
            CREATE ROLE r; GRANT r TO desk; GRANT desk TO r | INVALID_GRANT_OPERATION | member of itself
            """)
    void refusesInvalidStatement(String sql, SqlState expectedState, String expectedText) {
        assertFails(sql, expectedState, expectedText);
    }

    /** Returns the first column of the rows of the last statement. */
    private List<String> readAs(String user, String sql) throws InterruptedException {
        List<String> values = new ArrayList<>();
        try (SqlSession session = secured.openSession(user, notices::add)) {
            for (Command command : session.parseCommands(sql)) {
                if (command.prepareExecution().action().execute() instanceof Result.Rows rows) {
                    try (var cursor = rows.cursor()) {
                        for (var batch = cursor.readBatch(); !batch.isEmpty(); batch = cursor.readBatch()) {
                            batch.forEach(row -> values.add(String.valueOf(row.getFirst())));
                        }
                    }
                }
            }
        }
        return values;
    }

    private void assertRefused(String user, String sql, SqlState expectedState, String expectedText) {
        assertThatThrownBy(() -> readAs(user, sql))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        QueryException.class,
                        error -> assertThat(error.getState()).isEqualTo(expectedState));
    }
}
