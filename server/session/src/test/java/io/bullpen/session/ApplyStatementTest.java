package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Namespace;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.sql.SqlScript;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplyStatementTest extends SessionFixture {
    private final Map<String, String> files = new TreeMap<>(Map.of(
            "a.sql", "CREATE QUERY doubled AS SELECT symbol, twice(total) AS total FROM totals",
            "b.sql", """
            CREATE QUERY totals WITH ('max-state' = '1 GB') AS
            SELECT symbol, COUNT(*) OVER (PARTITION BY symbol ORDER BY ts ROWS UNBOUNDED PRECEDING) AS total FROM listed""",
            "c.sql", """
            CREATE VIEW listed AS SELECT t.* FROM trades t JOIN symbols s ON t.symbol = s.symbol WHERE lot > 0;
            CREATE FUNCTION twice(x BIGINT) RETURN x * 2;""",
            "d/symbols.sql", "\\copy symbols FROM 'symbols.csv' CSV HEADER\n" + CREATE_SYMBOLS,
            "d/symbols.csv", "symbol,sector,lot\nA,Energy,1\nB,Utilities,10\n",
            "e.sql", CREATE_TRADES));

    @BeforeEach
    void appendFirstTrade() {
        appendTrade(0, -60_000);
    }

    @Test
    void createsInOrderOfDependenciesWhatDryRunAnnounces() throws Exception {
        List<String> predicted = applyFiles("DRY RUN");
        assertThat(control.catalog).isEqualTo(Catalog.EMPTY);
        assertThat(logCalls).doesNotContain("createTopic", "deleteTopic");

        assertThat(applyFiles(""))
                .isEqualTo(predicted)
                .map(row -> row.split("\\|", -1)[2])
                .containsExactly("symbols", "symbols", "trades", "listed", "twice", "totals", "doubled");
        assertThat(queryRows("SELECT symbol FROM symbols")).containsExactly("A", "B");
    }

    @Test
    void appliesFilesThatExceedTheLimitOfOneStatement() throws Exception {
        files.put(
                "d/symbols.csv",
                IntStream.range(0, 2_000)
                        .mapToObj(index -> "S%d,%s,1\n".formatted(index, "x".repeat(1_000)))
                        .collect(Collectors.joining("", "symbol,sector,lot\n", "")));

        applyFiles("");

        assertThat(queryRows("SELECT symbol FROM symbols")).hasSize(2_000);
    }

    @Test
    void refusesFilesThatDoNotFitInMemory() {
        files.put("f.sql", "SELECT 1;".repeat(2_000_000));

        assertThatThrownBy(() -> applyFiles("DRY RUN")).hasMessageContaining("larger heap");
    }

    @Test
    void ignoresLayoutCommentsAndOptionsOfOneStatement() throws Exception {
        editFiles("'1 GB'", "'1 GB', 'state' = 'empty', 'start' = 'earliest'");
        applyFiles("");
        Catalog applied = control.catalog;

        editFiles(" FROM t", " -- a comment\r\n from /* another */ T");
        editFiles("x * 2", "X*2");
        editFiles("COUNT(*)", "count( * )");
        assertThat(applyFiles("PRUNE")).isEmpty();
        assertThat(control.catalog).isEqualTo(applied);
    }

    @Test
    void replacesTheQueriesThatUseAChangedDefinition() throws Exception {
        applyFiles("");
        control.earliestCutsByDataflow.put(getDataflow("totals").id(), toNanos(1_000));

        editFiles("x * 2", "x + x");
        assertThat(applyFiles(""))
                .containsExactly(
                        "replace|function|twice|SQL|at once|",
                        "replace|query|doubled|a dependency|from 2027-01-08 00:00:01|kept");
        editFiles("lot > 0", "lot > 1");
        assertThat(applyFiles(""))
                .containsExactly(
                        "replace|view|listed|SQL|at once|",
                        "replace|query|totals|a dependency|after the rebuild|rebuilt from 2027-01-07 23:59:01",
                        "replace|query|doubled|a dependency|after the rebuild|rebuilt from 2027-01-07 23:59:01");
        assertThat(applyFiles("")).isEmpty();
    }

    @Test
    void altersColumnsRowsAndOptions() throws Exception {
        editFiles("'json'", "'json', 'idle-timeout' = '30 s'");
        applyFiles("");

        editFiles("'idle-timeout' = '30 s'", "'replicas' = '1'");
        editFiles("WATERMARK", "venue VARCHAR, code AS LOWER(venue), WATERMARK");
        editFiles("'max-state' = '1 GB'", "'max-output-rate' = '5'");
        editFiles("Energy", "Oil");
        applyFiles("");

        assertThat(queryRows("DESCRIBE trades"))
                .contains("column|venue|VARCHAR", "option|replicas|1")
                .noneMatch(row -> row.contains("idle-timeout"));
        assertThat(getQuery("totals").limits()).isEqualTo(new QueryLimits(null, 5L));
        assertThat(queryRows("SELECT sector FROM symbols ORDER BY symbol")).containsExactly("Oil", "Utilities");
        assertThat(applyFiles("")).isEmpty();
    }

    @Test
    void keepsJoinsUnionsAndRankingsWhenTheirStreamGainsAnUnusedColumn() throws Exception {
        String queries = """
                CREATE QUERY joined WITH ('state' = 'empty') AS SELECT COUNT(*) OVER (PARTITION BY a.symbol ORDER BY a.ts)
                FROM trades a ASOF JOIN trades b ON a.symbol = b.symbol AND a.ts > b.ts;
                CREATE QUERY united AS SELECT symbol FROM (SELECT * FROM trades UNION ALL SELECT * FROM listed);
                CREATE QUERY ranked AS SELECT symbol FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND)
                QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start ORDER BY ts) = 1""";
        files.put("f.sql", queries);
        applyFiles("");
        int nextId = control.catalog.nextId();

        editFiles("WATERMARK", "note VARCHAR, WATERMARK");
        assertThat(applyFiles("")).noneMatch(row -> row.contains("|query|"));
        execute(queries.replace("CREATE", "CREATE OR REPLACE").replace("WITH ('state' = 'empty')", ""));
        assertThat(control.catalog.nextId()).isEqualTo(nextId);

        editFiles("PARTITION BY a.symbol", "PARTITION BY b.symbol");
        applyFiles("");
        assertThat(getQuery("joined").query().id()).isGreaterThanOrEqualTo(nextId);
    }

    @Test
    void comparesTableWithDerivedColumnsAndRegistersNoSchemaInDryRun() throws Exception {
        topics.ensureTopic("quotes", 1);
        files.put("f.sql", """
                CREATE TABLE quotes (WATERMARK FOR ts AS ts) WITH ('topic' = 'quotes', 'format' = 'avro',
                  'schema-registry-url' = 'http://registry', 'avro-schema' = '{"type": "record", "name": "quote",
                    "fields": [{"name": "ts", "type": {"type": "long", "logicalType": "timestamp-millis"}}]}');
                CREATE QUERY times WITH ('format' = 'avro-confluent') AS SELECT ts AS first_name FROM quotes""");
        applyFiles("DRY RUN");
        editFiles("first_name", "second_name");
        applyFiles("");

        assertThat(getQuery("times").query().schemaId()).isEqualTo(1);
        assertThat(applyFiles("")).isEmpty();
    }

    @Test
    void dropsOnlyWithPrune() throws Exception {
        applyFiles("");
        files.keySet().removeIf(path -> !path.startsWith("d/"));
        editFiles("A,Energy,1\n", "");
        Catalog applied = control.catalog;

        assertThat(applyFiles("")).hasSize(6).allMatch(row -> row.startsWith("keep"));
        assertThat(applyFiles("DRY RUN PRUNE")).hasSize(6).noneMatch(row -> row.startsWith("keep"));
        assertThat(control.catalog).isEqualTo(applied);
        applyFiles("PRUNE");
        assertThat(CatalogLookup.collectDefinitions(control.catalog)).isEmpty();
        assertThat(queryRows("SHOW TABLES", "name")).containsExactly("symbols");
        assertThat(queryRows("SELECT symbol FROM symbols")).containsExactly("B");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lot > 0                | lots > 0                  | c.sql: line 1: column "lots"
            x * 2                  | y * 2                     | c.sql: line 2: column "y"
            FROM listed            | FROM doubled              | form a cycle
            QUERY doubled          | QUERY totals              | also created in a.sql
            QUERY doubled          | QUERY earlier             | still holds the records
            x * 2;                 | x * 2; DROP TABLE trades  | can contain only CREATE
            x * 2                  | x * 3                     | query "manual" depends on "twice"
            Utilities,10           | Utilities,ten             | line 3: column "lot"
            Utilities,10           | Utilities,1.000           | may separate thousands
            lot INT                | lot BIGINT                | cannot change its columns
            TIMESTAMP(3)           | TIMESTAMP(6)              | column "ts"
            '0.2'                  | '1'                       | cannot change its watermark
            'json'                 | 'avro'                    | cannot change the options [format]
            WATERMARK              | n INT NOT NULL, WATERMARK | cannot be NOT NULL
            '1 GB'                 | '1 GB', 'format' = 'avro' | b.sql: line 1: a replacement cannot change
            """)
    void changesNothingAfterMistake(String text, String mistake, String expectedMessage) throws Exception {
        applyFiles("");
        execute("CREATE QUERY manual AS SELECT twice(CHAR_LENGTH(symbol)) AS n FROM trades");
        topics.ensureTopic("bullpen.results.earlier", 1);
        appendValue("bullpen.results.earlier", 0, "{}");
        Catalog applied = control.catalog;

        editFiles("Energy", "Oil");
        editFiles(text, mistake);
        assertThatThrownBy(() -> applyFiles("")).hasMessageContainingAll(expectedMessage, "completed changes: 0");
        assertThat(control.catalog).isEqualTo(applied);
    }

    @Test
    void refusesToPruneToAnEmptyFile() throws Exception {
        applyFiles("");
        files.put("d/symbols.csv", "");
        assertThatThrownBy(() -> applyFiles("PRUNE")).hasMessageContaining("has no rows");
        files.replaceAll((_, _) -> "");
        assertThatThrownBy(() -> applyFiles("PRUNE")).hasMessageContaining("no *.sql file has a CREATE");
    }

    @Test
    void turnsAViewIntoAQueryOfTheSameName() throws Exception {
        files.put("f.sql", "CREATE VIEW selected AS SELECT symbol FROM trades");
        applyFiles("");

        editFiles("CREATE VIEW selected", "CREATE QUERY selected");

        assertThat(applyFiles("PRUNE")).anyMatch(row -> row.startsWith("create|query|selected"));
    }

    @Test
    void changesTheKindOfAnObjectThatOthersRead() throws Exception {
        files.put("f.sql", "CREATE VIEW selected AS SELECT symbol FROM trades");
        files.put("g.sql", "CREATE VIEW copied AS SELECT * FROM selected; CREATE QUERY reader AS SELECT * FROM copied");
        applyFiles("");

        editFiles("CREATE VIEW selected", "CREATE QUERY selected");
        assertThatThrownBy(() -> applyFiles("")).hasMessageContaining("already exists");
        assertThat(applyFiles("PRUNE")).hasSize(2);
        editFiles("CREATE QUERY selected", "CREATE VIEW selected");
        assertThat(applyFiles("PRUNE")).hasSize(2);
        files.remove("g.sql");
        files.put("f.sql", "CREATE TABLE selected (symbol VARCHAR PRIMARY KEY)");
        assertThat(applyFiles("PRUNE")).anyMatch(row -> row.startsWith("create|table|selected"));

        assertThat(applyFiles("PRUNE")).isEmpty();
    }

    /** {@code stored} has the translation that an earlier release gave {@code declared}. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            x AS NOT (LOWER(s) LIKE 'a%') | x AS NOT (s ILIKE 'A%') | x AS NOT (s ILIKE 'B%')
            x AS LN(n) / LN(2) + 1        | x AS LOG2(n) + 1        | x AS LOG(3, n) + 1
            x AS LN(8) / LN(n)            | x AS LOG(n, 8)          | x AS LOG(8, n)
            x INT                         | "x" INT                 | "x" BIGINT
            """)
    void acceptsAColumnAsAnEarlierReleaseStoredIt(String stored, String declared, String changed) throws Exception {
        String table = """
                CREATE TABLE trades (s VARCHAR, n BIGINT, %s, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
                WITH ('topic' = 'trades', 'format' = 'json')""";
        execute(table.formatted(stored));
        files.clear();

        files.put("a.sql", table.formatted(declared));
        assertThat(applyFiles("")).isEmpty();

        files.put("a.sql", table.formatted(changed));
        assertThatThrownBy(() -> applyFiles("")).hasMessageContaining("cannot change the definition");
    }

    @Test
    void limitsAnalystToOwnObjects() throws Exception {
        applyFiles("");
        execute("CREATE USER ann PASSWORD 'a long password'; GRANT SELECT ON listed TO ann");
        try (SqlSession ann = new SqlEngine(control, log, Namespace.DEFAULT, InstantSource.system(), true)
                .openSession("ann", _ -> {})) {
            for (String name : List.of("first_view", "second_view")) {
                applyAs(ann, "CREATE VIEW %s AS SELECT * FROM listed".formatted(name));
            }
            assertThatThrownBy(() -> applyAs(ann, "CREATE FUNCTION twice(x BIGINT) RETURN x"))
                    .hasMessageContaining("permission denied");
        }
        assertThat(CatalogLookup.collectDefinitions(control.catalog))
                .containsOnlyKeys("doubled", "totals", "listed", "twice", "second_view");
    }

    private static void applyAs(SqlSession session, String sql) throws InterruptedException {
        session.parseCommands("APPLY PRUNE ('a.sql' = '" + sql + "')")
                .getFirst()
                .prepareExecution()
                .action()
                .execute();
    }

    private void editFiles(String text, String replacement) {
        assertThat(files.values()).anyMatch(file -> file.contains(text));
        files.replaceAll((_, file) -> file.replace(text, replacement));
    }

    private List<String> applyFiles(String modes) throws InterruptedException {
        return queryRows(files.entrySet().stream()
                .map(file -> "'%s' = %s".formatted(file.getKey(), SqlScript.quoteString(file.getValue())))
                .collect(Collectors.joining(", ", "APPLY " + modes + " (", ")")));
    }
}
