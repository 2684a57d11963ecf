package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Namespace;
import io.bullpen.data.QueryException;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ReadBudget;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.SqlText;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that reads fails once its rows exceed a number of bytes, however few they are. */
class ReadMemoryTest extends SessionFixture {
    @BeforeEach
    void createTable() throws InterruptedException {
        execute(CREATE_TRADES);
    }

    /** The join has 360,000 rows of 1 kB. */
    @ParameterizedTest
    @ValueSource(strings = {"", "WHERE a.ts > '2027-01-01'"})
    void limitsTheOutputOfOneStep(String condition) {
        for (int index = 0; index < 600; index++) {
            appendValue("trades", 0, "{\"symbol\":\"%s\",\"ts\":\"2027-01-07\"}".formatted("A".repeat(1000)));
        }
        assertThatThrownBy(() ->
                        queryRows("SELECT a.symbol FROM trades a JOIN trades b ON a.symbol = b.symbol AND a.ts = b.ts "
                                + condition + " LIMIT 10"))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("more than 96 MiB");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM q ORDER BY id", "SELECT DISTINCT ON (id) * FROM q"})
    void limitsTheBytesOfRetainedRows(String select) throws InterruptedException {
        appendResults(1100, "A".repeat(100_000));
        execute("DECLARE c CURSOR FOR " + select);
        assertThatThrownBy(() -> queryRows("FETCH c", "id")).hasMessageContaining("more than 96 MiB");
        assertThat(queryRows("SELECT * FROM q ORDER BY id DESC LIMIT 2", "id")).containsExactly("1099", "1098");
    }

    @Test
    void sortsASmallReferenceTableWhileOtherReadersHoldTheBudget() throws InterruptedException {
        loadSymbols(24);

        try (var cursor = openCursor("SELECT * FROM symbols ORDER BY symbol", new ReadBudget(0))) {
            assertThat(cursor.readBatch()).hasSize(24);
        }
    }

    @Test
    void reservesAMebibyteForAReferenceCursorThatRetainsLess() throws InterruptedException {
        loadSymbols(1000);
        ReadBudget budget = new ReadBudget(1);

        try (var cursor = openCursor("SELECT * FROM symbols", budget)) {
            assertThat(cursor.readBatch()).hasSize(1000);
            assertThatThrownBy(() -> openCursor("SELECT * FROM symbols", budget).readBatch())
                    .hasMessageContaining("another 1 MiB");
        }
    }

    /** The table has 3 MiB. */
    @Test
    void reservesEachReferenceStorageOnce() throws InterruptedException {
        loadSymbols(70_000);
        ReadBudget budget = new ReadBudget(4);

        try (var _ = openCursor("SELECT * FROM symbols", budget)) {
            openCursor("SELECT * FROM symbols", budget).close();
            execute("DROP TABLE symbols");
            loadSymbols(70_000);
            assertThatThrownBy(() -> openCursor("SELECT * FROM symbols", budget))
                    .hasMessageContaining("leave 1 MiB");
        }
        openCursor("SELECT * FROM symbols", budget).close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"trades", "q"})
    void reservesTheReferenceRowsThatAReaderJoins(String source) throws InterruptedException {
        loadSymbols(70_000);
        appendResults(1, "A");
        String sql = "SELECT lot FROM %s t JOIN symbols s ON t.symbol = s.symbol LIMIT 1".formatted(source);

        assertThatThrownBy(() -> openCursor(sql, new ReadBudget(96))).hasMessageContaining("close some");
        openCursor(sql, new ReadBudget(100)).close();
    }

    /** Each result counts as 20 MB. */
    @Test
    void limitsOpenCursorsOfSystemTables() throws InterruptedException {
        String select = "SELECT '%s' FROM pg_type a, pg_type b LIMIT 100".formatted("x".repeat(100_000));

        assertThatThrownBy(() -> {
                    for (int index = 0; index < 40; index++) {
                        execute("DECLARE c%d CURSOR WITH HOLD FOR %s".formatted(index, select));
                    }
                })
                .hasMessageContaining("close some");
        assertThat(queryRows("SELECT typname FROM pg_type")).isNotEmpty();
        execute("CLOSE ALL");
        assertThat(queryRows(select)).hasSize(100);
    }

    private void loadSymbols(int rowCount) throws InterruptedException {
        execute(CREATE_SYMBOLS);
        copyData(
                "COPY symbols FROM STDIN WITH (FORMAT csv)",
                IntStream.range(0, rowCount).mapToObj("S%d,x,1\n"::formatted).collect(Collectors.joining()));
    }

    private ResultCursor<?> openCursor(String sql, ReadBudget budget) throws InterruptedException {
        var commands = new SelectCommands(
                control, log, Namespace.DEFAULT, () -> Instant.EPOCH, budget, createIndexes(), notices::add);
        return ((Result.Rows) commands.prepareSelect(SqlText.of(sql), ReadAccess.ofAdministrator(control.catalog))
                        .action()
                        .execute())
                .cursor();
    }

    private void appendResults(int rowCount, String symbol) throws InterruptedException {
        execute("CREATE QUERY q WITH ('partitions' = 1) AS SELECT 1 AS id, symbol FROM trades");
        for (int id = 0; id < rowCount; id++) {
            appendValue("bullpen.results.q", 0, "{\"id\":%d,\"symbol\":\"%s\"}".formatted(id, symbol));
        }
    }

    /** Each of the 100 computed strings has 2 MB. */
    @ParameterizedTest
    @ValueSource(strings = {"q", "(SELECT symbol, ts AS id FROM trades)"})
    void limitsTheComputedStringsOfOneBatch(String source) throws InterruptedException {
        String symbol = "A".repeat(1000);
        appendResults(100, symbol);
        for (int index = 0; index < 100; index++) {
            appendValue(
                    "trades", 0, "{\"symbol\":\"%s\",\"ts\":\"2027-01-07 00:00:00.%03d\"}".formatted(symbol, index));
        }
        assertThatThrownBy(() -> queryRows(
                        "SELECT CHAR_LENGTH(id::VARCHAR || REPLACE(symbol, 'A', symbol || symbol)) FROM %s LIMIT 2"
                                .formatted(source)))
                .isInstanceOf(QueryException.class)
                .hasMessageContaining("MiB");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM symbols", "SUBSCRIBE wide FROM EARLIEST"})
    void keepsABatchWithinTheReservationOfItsReader(String sql) throws InterruptedException {
        loadSymbols(20_000);
        String columns = IntStream.range(0, 200).mapToObj("1 AS c%d"::formatted).collect(Collectors.joining(", "));
        execute("CREATE QUERY wide WITH ('format' = 'avro', 'partitions' = 1) AS SELECT %s FROM trades"
                .formatted(columns));
        for (int row = 0; row < 1100; row++) {
            appendValue("bullpen.results.wide", 0, "\2".repeat(200));
        }

        try (var cursor = ((Result.Rows) execute(sql)).cursor()) {
            assertThat(cursor.readBatch().stream()
                            .mapToLong(MemoryCharge::estimateBytes)
                            .sum())
                    .isBetween(1L, 2L << 20);
        }
    }
}
