package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.session.read.CommittedRows;
import io.bullpen.session.read.QueryPreview;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.binder.QueryTranslator;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadStatementsTest extends SessionFixture {
    private static final String COUNTS =
            "SELECT window_start, COUNT(*) AS n FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY window_start, window_end";

    @BeforeEach
    void createQuery() throws InterruptedException {
        execute(CREATE_TRADES);
        execute(
                "CREATE QUERY q WITH ('partitions' = '2') AS SELECT symbol, COUNT(*) OVER (PARTITION BY symbol ORDER BY ts) AS n FROM trades");
    }

    @Test
    void selectsCommittedResults() throws InterruptedException {
        appendResults(0, 3000);
        assertThat(queryRows("SELECT * FROM q")).hasSize(3000).doesNotHaveDuplicates();
        assertThat(queryRows("SELECT n + 1 FROM q WHERE n = 2999")).containsExactly("3000");
        assertThat(queryRows("SELECT n FROM q ORDER BY n DESC LIMIT ('2'::int4) OFFSET '1'"))
                .containsExactly("2998", "2997");
        assertThat(queryRows("SELECT n FROM q OFFSET 2990 ROWS FETCH FIRST '20' ROWS ONLY"))
                .hasSize(10);
        assertThat(queryRows("SELECT n FROM q LIMIT 0")).isEmpty();
    }

    @Test
    void aggregatesStoredRows() throws InterruptedException {
        assertThat(queryRows("SELECT COUNT(*), COALESCE(MAX(n), -1) FROM q")).containsExactly("0|-1");
        assertThat(queryRows("SELECT COUNT(*) FROM q GROUP BY symbol")).isEmpty();
        appendResults(0, 3000);

        assertThat(queryRows("SELECT COUNT(*), SUM(n), COUNT(DISTINCT n % 7) FROM q"))
                .containsExactly("3000|4498500|7");
        assertThat(queryRows("SELECT n % 3, MAX(n) FROM q GROUP BY 1 HAVING MIN(n) > 0 ORDER BY SUM(n) DESC"))
                .containsExactly("2|2999", "1|2998");
        assertThat(queryRows("SELECT DISTINCT n / 1000 FROM q ORDER BY n / 1000"))
                .containsExactly("0", "1", "2");
        assertThat(queryRows("SELECT MAX(c) FROM (SELECT COUNT(*) AS c FROM q GROUP BY n % 7)"))
                .containsExactly("429");
        assertThat(queryRows("SELECT 1 FROM q HAVING COUNT(*) > 1")).containsExactly("1");
        assertThat(queryRows("SELECT n, COUNT(*) OVER (ORDER BY n) FROM q ORDER BY n DESC LIMIT 1"))
                .containsExactly("2999|3000");
        assertFails("SELECT n, COUNT(*) FROM q", SqlState.GROUPING_ERROR, "\"n\" is not grouped");
        assertThatThrownBy(() -> queryRows("SELECT SUM(1 / n) FROM q")).hasMessageContaining("division by zero");
    }

    @Test
    void joinsStoredRows() throws InterruptedException {
        appendResults(0, 3000);
        execute(
                "CREATE TABLE labels (id BIGINT PRIMARY KEY, label VARCHAR); INSERT INTO labels VALUES (7, 'a'), (2500, 'b')");

        assertThat(queryRows("SELECT label FROM q JOIN labels ON n = id ORDER BY q.n DESC"))
                .containsExactly("b", "a");
        assertThat(queryRows("SELECT COUNT(*), COUNT(label) FROM q LEFT JOIN labels ON n = id"))
                .containsExactly("3000|2");
        assertFails("SELECT DISTINCT label FROM labels ORDER BY id", SqlState.UNDEFINED_COLUMN, "\"id\"");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '~', textBlock = """
            LEFT('héllo', 2), LEFT('ab', 5), RIGHT('héllo', 4), RIGHT('ab', 5); hé|ab|éllo|ab
            LPAD('7', 4, 'ab'), RPAD('7', 4, 'ab'), LPAD('hello', 2, '0'), RPAD('hello', 2, '0'); aba7|7aba|he|he
            SPLIT_PART('BRK.B', '.', 1), SPLIT_PART('BRK.B', '.', 3), SPLIT_PART('a--b--c', '--', 3); BRK||c
            SPLIT_PART('a:', '::', 1), SPLIT_PART('a:::', '::', 2), SPLIT_PART(',,,,,,,,,j', ',', 10); a:|:|j
            CONCAT_WS('--', NULL, 'a', NULL, 1), STARTS_WITH('abc', 'ab'), STRPOS('abc', 'c'); a--1|t|3
            TRUNC(-2.75), TRUNCATE(2.759, 2), TRUNC(-1299, -2), TRUNC(-2.5E0), LOG2(8), ROUND(PI(), 2); -2|2.75|-1200|-2.0|3.0|3.14
            TRUNC(1.99999999::DECIMAL(38, 8), 8), TRUNC(1.99999999::DECIMAL(38, 8), 7); 1.99999999|1.9999999
            EXTRACT(DOW FROM DATE '2027-01-10'), DAYOFWEEK(DATE '2027-01-09'); 0|7
            DATE_FORMAT(TIMESTAMP '2027-01-08 09:30:05.25', 'dd/MM/yyyy HH:mm:ss.SSS'); 08/01/2027 09:30:05.250
            """)
    void evaluatesDerivedFunctions(String expressions, String expectedRow) throws InterruptedException {
        assertThat(queryRows("SELECT " + expressions)).containsExactly(expectedRow);
    }

    @Test
    void resumesAfterEveryRowWithoutGapOrDuplicate() throws InterruptedException {
        appendResults(0, 30);
        List<Long> values = new ArrayList<>();
        String position = "earliest";
        for (int index = 0; index < 10; index++) {
            execute("CLOSE ALL; DECLARE c CURSOR FOR SUBSCRIBE q WHERE MOD(n, 3) = 0 FROM '" + position + "'");
            String[] row = queryRows("FETCH c").getFirst().split("\\|", -1);
            values.add(Long.valueOf(row[1]));
            position = row[2];
        }
        assertThat(values).containsExactlyInAnyOrder(0L, 3L, 6L, 9L, 12L, 15L, 18L, 21L, 24L, 27L);
        assertFails("SUBSCRIBE q FROM '" + position + "99'", SqlState.INVALID_PARAMETER_VALUE, "retained offsets");
        assertFails("SUBSCRIBE q FROM '00000000-0-0'", SqlState.INVALID_PARAMETER_VALUE, "another query");
        assertFails("SUBSCRIBE q FROM 'yesterday'", SqlState.INVALID_PARAMETER_VALUE, "FROM EARLIEST");
    }

    @Test
    void subscribesToNewRowsAndFetchesOnlyOnDemand() throws InterruptedException {
        appendResults(0, 4);
        execute("DECLARE c CURSOR FOR SUBSCRIBE q");
        logCalls.clear();
        appendResults(4, 6);
        assertThat(queryRows("FETCH 0 FROM c")).isEmpty();
        assertThat(logCalls).isEmpty();
        assertThat(queryRows("FETCH 2 FROM c", "n")).containsExactlyInAnyOrder("4", "5");
        appendResults(6, 7);
        assertThat(queryRows("FETCH ALL FROM c", "n")).containsExactly("6");

        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> queryRows("FETCH c")).isInstanceOf(InterruptedException.class);
        assertFails("FETCH c", SqlState.INVALID_CURSOR_NAME, "DECLARE");
    }

    @Test
    void closesCursorsWithoutHoldAtCommit() throws InterruptedException {
        execute("BEGIN; DECLARE a CURSOR FOR SELECT 1; DECLARE b CURSOR WITH HOLD FOR SELECT 2; COMMIT");
        assertFails("FETCH a", SqlState.INVALID_CURSOR_NAME, "\"a\"");
        assertFails("DECLARE b CURSOR FOR SELECT 3", SqlState.DUPLICATE_CURSOR, "\"b\"");
        assertThat(queryRows("FETCH ALL FROM b")).containsExactly("2");
    }

    @Test
    void neverDecodesAvroRowsWithOtherColumns() throws InterruptedException {
        execute(
                "CREATE QUERY a WITH ('format' = 'avro') AS SELECT 1.5 AS x FROM trades; DECLARE c CURSOR FOR SUBSCRIBE a");
        control.earliestCutsByDataflow.put(getDataflow("a").id(), toNanos(1000));
        execute("CREATE OR REPLACE QUERY a AS SELECT 1.25 AS x FROM trades");
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("replaced");
        assertFails("SELECT * FROM a", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "replaced");
    }

    @Test
    void previewsWithoutLateOrInvalidRecordsAndStoresNothing() throws InterruptedException {
        appendTrade(0, -5000);
        appendTrade(0, -3000);
        appendTrade(0, -4500);
        appendValue("trades", 1, "invalid");
        appendTrade(1, -4900);
        Catalog before = control.catalog;
        logCalls.clear();
        assertThat(queryRows(COUNTS + " LIMIT 10")).containsExactly("2027-01-07 23:59:55|2", "2027-01-07 23:59:57|1");
        assertThat(control.catalog).isSameAs(before);
        assertThat(logCalls).containsOnly("describeTopic", "listOffsets", "openReader", "fetch", "close");
        assertThat(Collections.frequency(logCalls, "close")).isEqualTo(Collections.frequency(logCalls, "openReader"));

        assertThatThrownBy(() -> queryRows("SELECT 2 / (SECOND(ts) - 55) FROM trades LIMIT 5"))
                .hasMessageContaining("division by zero");
        assertFails(COUNTS, SqlState.FEATURE_NOT_SUPPORTED, "add LIMIT");
    }

    @Test
    void previewsOnlyRecentWholeWindowsOfUnevenPartitions() throws InterruptedException {
        assertThat(queryRows(COUNTS + " LIMIT 10")).isEmpty();
        for (int millis = -40_000; millis < 0; millis++) {
            appendTrade(millis % 10 == 0 ? 0 : 1, millis);
        }
        assertThat(queryRows(COUNTS + " LIMIT 100"))
                .hasSizeBetween(2, 10)
                .allMatch(row -> row.endsWith("|1000"))
                .endsWith("2027-01-07 23:59:59|1000");
    }

    @Test
    void omitsPartialWindowsWhenPreviewReachesRecordLimit() throws InterruptedException {
        assertPreviewAtRecordLimit(/* hasMark= */ true);
    }

    @Test
    void previewsAStreamWithoutMarksAtTheRecordLimit() throws InterruptedException {
        assertPreviewAtRecordLimit(/* hasMark= */ false);
    }

    private void assertPreviewAtRecordLimit(boolean hasMark) throws InterruptedException {
        for (int millis = -5_000; millis < 0; millis++) {
            appendTrade(0, millis);
        }
        var query = QueryTranslator.translateSelect(
                new SqlText(COUNTS.replace("'1'", "'0.5'"), 0),
                CommittedRows.listRelations(control.catalog),
                Map.of(),
                Instant.EPOCH);
        var point = new SourcePoint(0, 3500, toNanos(-1701), new RecordCounts(3500, 0, 0));
        if (hasMark) {
            control.applyChanges(List.of(new CatalogChange.AddMark(
                    "trades", new ReplayMark(0, toNanos(-1500), List.of(point)), List.of(0L, 0L))));
        }
        try (var preview =
                new QueryPreview(log, control, Namespace.DEFAULT, query.plan(), 2_000, toNanos(0), notices::add)) {
            assertThat(preview.readBatch()).containsExactly(List.of(toNanos(-500), 500L));
        }
        assertThat(notices.getLast()).contains("omits windows that begin earlier");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"avro | 2.5 AS ask, 1.5 AS bid", "json | 1.25 AS bid, 2.5 AS ask", "json | 1.5 AS bid"})
    void endsSubscriptionThatWouldMisreadReplacement(String format, String selectList) throws InterruptedException {
        execute("CREATE QUERY a WITH ('format' = '%s') AS SELECT 1.5 AS bid, 2.5 AS ask FROM trades".formatted(format));
        execute("DECLARE c CURSOR FOR SUBSCRIBE a");
        control.earliestCutsByDataflow.put(getDataflow("a").id(), toNanos(1000));
        execute("CREATE OR REPLACE QUERY a AS SELECT %s FROM trades".formatted(selectList));
        appendValue("bullpen.results.a", 0, "{}");
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("replaced");
    }

    @Test
    void sendsNoRowToDroppedUser() throws InterruptedException {
        execute("CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON q TO ann");
        SqlEngine secured = new SqlEngine(control, log, Namespace.DEFAULT, InstantSource.system(), true);
        try (SqlSession session = secured.openSession("ann", notices::add)) {
            var rows = (Result.Rows) session.parseCommands("SUBSCRIBE q")
                    .getFirst()
                    .prepareExecution()
                    .action()
                    .execute();
            appendResults(0, 1);
            assertThat(rows.cursor().readBatch()).hasSize(1);
            execute("DROP USER ann");
            appendResults(1, 2);
            assertThatThrownBy(rows.cursor()::readBatch).hasMessageContaining("was dropped");
        }
    }

    @Test
    void previewsWithoutARecordThatAnAdvanceMakesLate() throws InterruptedException {
        appendTrade(0, -5000);
        execute("ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '2027-01-07 23:59:58'");
        appendTrade(0, -3000);
        assertThat(queryRows(COUNTS + " LIMIT 10")).containsExactly("2027-01-07 23:59:55|1");
    }

    @Test
    void previewsWithoutTheRecordOfAFastClock() throws InterruptedException {
        topics.useCreateTime("trades");
        long fastMillis = simulator.getEpochMillis() + 3_000_000;
        ByteSlice trade = ByteSlice.ofUtf8("{\"symbol\":\"A\",\"ts\":%d}".formatted(fastMillis));
        topics.appendRecord(new LogPartition("trades", 0), fastMillis, null, trade, Map.of());
        appendTrade(0, -5000);
        assertThat(queryRows(COUNTS + " LIMIT 10")).containsExactly("2027-01-07 23:59:55|1");
    }

    @Test
    void omitsRecordsAboveSizeLimit() throws InterruptedException {
        for (int excess = 0; excess < 2; excess++) {
            String trade = "{\"symbol\":\"S%d\",\"ts\":\"2027-01-08 00:00:00\"}".formatted(excess);
            appendValue("trades", 0, trade + " ".repeat(RecordClassifier.MAX_VALUE_BYTES + excess - trade.length()));
        }
        assertThat(queryRows("SELECT symbol FROM trades LIMIT 5")).containsExactly("S0");
    }

    @Test
    void endsSubscriptionToDroppedQuery() throws InterruptedException {
        execute("DECLARE c CURSOR FOR SUBSCRIBE q");
        appendResults(0, 1);
        execute("DROP QUERY q");
        assertThat(queryRows("FETCH c", "n")).containsExactly("0");
        assertThatThrownBy(() -> queryRows("FETCH c")).hasMessageContaining("dropped");
    }

    @Test
    void refusesCursorsBeyondBudgetUntilOneCloses() throws InterruptedException {
        ReadBudget budget = new ReadBudget(3);
        ReadBudget.CursorFactory<String> factory = () -> ResultCursor.of(List.of("row"));
        try (var _ = budget.openCursor(2, factory)) {
            assertThatThrownBy(() -> budget.openCursor(2, factory)).hasMessageContaining("leave 1 MiB");
        }
        assertThat(budget.openCursor(3, factory).readBatch()).containsExactly("row");
    }

    private void appendResults(int start, int end) {
        for (int value = start; value < end; value++) {
            appendValue("bullpen.results.q", value % 2, "{\"symbol\":\"A\",\"n\":%d}".formatted(value));
        }
    }

    @Test
    void resolvesEachNameOfASortExpressionSeparately() throws InterruptedException {
        appendResults(1, 3);

        assertThat(queryRows("SELECT -n AS n, 0 AS z FROM q ORDER BY n + z")).containsExactly("-1|0", "-2|0");
        assertThat(queryRows("SELECT -n AS n, COUNT(*) AS z FROM q GROUP BY n ORDER BY n + z"))
                .containsExactly("-1|1", "-2|1");
        assertThat(queryRows("SELECT -n AS n, -2 * n AS z FROM q ORDER BY n - z"))
                .containsExactly("-1|-2", "-2|-4");
    }

    @Test
    void prefersAnInputColumnToAnAliasWithinASortExpression() throws InterruptedException {
        appendResults(1, 3);

        assertThat(queryRows("SELECT -n AS n FROM q ORDER BY n + 0")).containsExactly("-1", "-2");
        assertThat(queryRows("SELECT -n AS n FROM q ORDER BY n")).containsExactly("-2", "-1");
        assertThat(queryRows("SELECT -n AS m FROM q ORDER BY m + 0")).containsExactly("-2", "-1");
        assertThat(queryRows("SELECT -SUM(n) AS n FROM q GROUP BY n % 2 ORDER BY n + 0"))
                .containsExactly("-2", "-1");
    }
}
