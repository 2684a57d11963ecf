package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.session.rows.RowStatements;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.nio.charset.StandardCharsets;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceStatementsTest extends SessionFixture {
    private static final String COPY_CSV = "COPY symbols FROM STDIN WITH (FORMAT csv, HEADER)";
    private static final String SELECT_ALL = "SELECT * FROM symbols ORDER BY symbol";
    private static final SessionUser ADMINISTRATOR = SessionUser.ofTrusted("bullpen");

    private final CatalogEditor editor = new CatalogEditor(
            control, log, Namespace.DEFAULT, InstantSource.system(), Thread::startVirtualThread, GroupChooser.DEFAULT);

    @BeforeEach
    void createTable() throws Exception {
        execute(CREATE_SYMBOLS);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "symbol,sector,lot\nA,\"Oil, Gas\",1\nB,,2",
                "\uFEFFsymbol,sector,lot\r\nA,\"Oil, Gas\",1\r\n\r\nB,,2\r\n,,\r\n",
                "Lot, Symbol ,note,SECTOR\n1.0, A ,x, \"Oil, Gas\"\n2,B,y,\n",
                "symbol,sector,lot,,\nA,\"Oil, Gas\",1,,\nB,,2,,\n\\.\n",
                "ticker,group,size\nA,\"Oil, Gas\",1\nB,,2\n"
            })
    void loadsCsvAsPeopleSaveIt(String data) throws Exception {
        assertThat(copyData(COPY_CSV, data)).isEqualTo("COPY 2");
        assertThat(queryRows(SELECT_ALL)).containsExactly("A|Oil, Gas|1", "B|NULL|2");
    }

    @Test
    void schedulesChangesFromTheVersionAtTheirTime() throws Exception {
        execute("INSERT INTO symbols VALUES ('A', 'x', 100)");
        execute("SET effective_time = '2100-01-04 09:30:00-05'");
        copyData(COPY_CSV, "symbol,sector,lot\nB,y,10");
        execute("SET effective_time = '2100-01-05 09:30:00-05'");
        execute("UPDATE symbols SET lot = 2 * lot");
        execute("RESET effective_time");
        execute("INSERT INTO symbols VALUES ('C', 'z', 1)");

        assertThat(queryRows(SELECT_ALL)).containsExactly("A|x|100", "C|z|1");
        assertThat(control.getCatalog()
                        .references()
                        .get("symbols")
                        .getVersion(Long.MAX_VALUE)
                        .streamRows()
                        .map(row -> row.get(2)))
                .containsExactlyInAnyOrder(200L, 20L, 1L);
        assertThat(queryRows("DESCRIBE symbols"))
                .filteredOn(row -> row.contains("scheduled change"))
                .hasSize(2)
                .first()
                .asString()
                .contains("2100-01-04 14:30:00");
        assertFails("SET effective_time = 'soon'", SqlState.FEATURE_NOT_SUPPORTED, "a timestamp such as");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            symbol,sector,lot/A,"x/y",1/B,y,ten | line 4: column "lot": invalid number "ten"
            symbol,sector,lot/A,x,1//A,y,2      | line 4: primary key [A]
            symbol,sector,lot/,x,1              | line 2: column "symbol" is NOT NULL
            symbol,sector,lot/A,x,1,2           | line 2: expected 3 fields but found 4
            symbol,sector,lot/A,"x,1/B,y,2      | line 2: a quote
            ticker;sector;lot/A;x;1             | (FORMAT csv, DELIMITER ';')
            Title,,/symbol,sector,lot/A,x,1     | line 2: the line holds the column names
            sector,ticker,lot/x,A,1             | line 1: header [sector, ticker, lot] differs
            """)
    void namesLineAndCauseAndLoadsNothing(String lines, String expectedText) throws Exception {
        assertThatThrownBy(() -> copyData(COPY_CSV, lines.replace('/', '\n'))).hasMessageContaining(expectedText);
        assertThat(queryRows(SELECT_ALL)).isEmpty();
    }

    /** The values contain everything that can hide the end of a record, and the data spans many blocks and transactions. */
    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "csv, ESCAPE '\\'", "csv, DELIMITER ';'"})
    void streamsLargeData(String format) throws Exception {
        Random random = new Random(format.length());
        List<String> pieces = List.of("\"", "\\", "\n", "\r", "\r\n", ",", ";", " ", "\t", "株", "\uD83D\uDE00", "text");
        List<List<Object>> rows = LongStream.range(0, 40_000)
                .mapToObj(index -> List.<Object>of(
                        "S" + index,
                        random.ints(random.nextInt(30), 0, pieces.size())
                                .mapToObj(pieces::get)
                                .collect(Collectors.joining()),
                        index))
                .toList();
        editor.editRows("symbols", _ -> RowEdit.of(false, List.of(), rows), ADMINISTRATOR, _ -> {})
                .get();
        var lines = ((Result.CopyOut) execute("COPY symbols TO STDOUT WITH (FORMAT %s)".formatted(format))).lines();
        StringBuilder data = new StringBuilder();
        for (List<String> batch = lines.readBatch(); !batch.isEmpty(); batch = lines.readBatch()) {
            batch.forEach(data::append);
        }
        execute("TRUNCATE symbols");

        copyData("COPY symbols FROM STDIN WITH (FORMAT %s)".formatted(format), data.toString());

        assertThat(control.catalog
                        .references()
                        .get("symbols")
                        .getNewestVersion()
                        .streamRows()
                        .toList())
                .isEqualTo(rows);
    }

    @Test
    void namesALineFarIntoTheData() throws Exception {
        String lines = IntStream.range(0, 30_000)
                .mapToObj("S%d,\"x\r\ny\",1\r\n"::formatted)
                .collect(Collectors.joining());

        assertThatThrownBy(() -> copyData(COPY_CSV, "symbol,sector,lot\r\n" + lines + "S7,x,1"))
                .hasMessageContaining("line 60002: primary key [S7]");
        assertThat(queryRows(SELECT_ALL)).isEmpty();
    }

    @Test
    void refusesACopyWhoseKeyWasInsertedWhileItsDataArrived() throws Exception {
        Iterator<String> chunks = List.of("A,x,1\n", "B,x,2\n").iterator();
        var copy = (Result.CopyIn) execute("COPY symbols FROM STDIN WITH (FORMAT csv)");

        assertThatThrownBy(() -> copy.loader().loadData(() -> {
                    if (chunks.hasNext()) {
                        return chunks.next().getBytes(StandardCharsets.UTF_8);
                    }
                    execute("INSERT INTO symbols VALUES ('B', 'y', 3)");
                    return null;
                }))
                .hasMessageContaining("primary key [B] is already");
        assertThat(queryRows(SELECT_ALL)).containsExactly("B|y|3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            DO NOTHING; 1; A|x|1 B|x|5 C|y|3
            (symbol) DO UPDATE SET sector = excluded.sector; 3; A|y|1 B|y|5 C|y|3
            (symbol) DO UPDATE SET lot = symbols.lot + excluded.lot, symbol = excluded.symbol; 3; A|x|3 B|x|7 C|y|3
            DO UPDATE SET lot = excluded.lot WHERE excluded.lot > lot; 2; A|x|2 B|x|5 C|y|3
            """)
    void resolvesConflicts(String clause, int expectedCount, String expectedRows) throws Exception {
        execute("INSERT INTO symbols VALUES ('A', 'x', 1), ('B', 'x', 5)");

        Result result =
                execute("INSERT INTO symbols VALUES ('A', 'y', 2), ('B', 'y', 2), ('C', 'y', 3) ON CONFLICT " + clause);

        assertThat(result).isEqualTo(new Result.Completion("INSERT 0 " + expectedCount));
        assertThat(queryRows(SELECT_ALL)).containsExactly(expectedRows.split(" "));
    }

    @Test
    void refusesAmbiguousConflicts() throws Exception {
        execute("INSERT INTO symbols VALUES ('A', 'x', 1), ('A', 'y', 2) ON CONFLICT DO NOTHING");
        String insert = "INSERT INTO symbols VALUES ('A', 'y', 2), ('A', 'z', 3) ON CONFLICT ";

        assertFails(insert + "(lot) DO NOTHING", SqlState.INVALID_COLUMN_REFERENCE, "which is (symbol)");
        assertFails(insert + "DO UPDATE SET lot = 7", SqlState.UNIQUE_VIOLATION, "more than one row");
        assertFails(insert + "DO UPDATE SET symbol = 'B'", SqlState.FEATURE_NOT_SUPPORTED, "use UPDATE");
        assertThat(queryRows(SELECT_ALL)).containsExactly("A|x|1");
    }

    @Test
    void sharesATransactionAmongWaitingEditsThatFailOrAreCanceledAlone() throws Exception {
        CompletableFuture<Void> started = new CompletableFuture<>();
        CompletableFuture<RowEdit> slowEdit = new CompletableFuture<>();
        var first = editor.editRows(
                "symbols",
                _ -> {
                    started.complete(null);
                    return slowEdit.join();
                },
                ADMINISTRATOR,
                _ -> {});
        started.get();
        long version = control.catalog.version();
        List<CompletableFuture<RowEdit>> results = Stream.of(
                        "('A', 'x', 1)",
                        "('A', 'duplicate', 2)",
                        "('B', 'canceled', 3)",
                        "('A', 'y', 4), ('B', 'y', 5) ON CONFLICT DO UPDATE SET lot = lot + excluded.lot")
                .map(values -> (Statement.Insert)
                        StatementParser.parseStatement(SqlText.of("INSERT INTO symbols VALUES " + values)))
                .map(insert -> editor.editRows(
                        "symbols",
                        rows -> RowStatements.translateInsert(insert, rows.getTable())
                                .apply(rows),
                        ADMINISTRATOR,
                        _ -> {}))
                .toList();

        assertThat(results.get(2).cancel(false)).isTrue();
        slowEdit.complete(RowEdit.of(false, List.of(), List.of()));

        assertThat(first.get().isEmpty()).isTrue();
        assertThat(results.getLast().get().getRowCount()).isEqualTo(2);
        assertThatThrownBy(results.get(1)::get).hasMessageContaining("already in table");
        assertThat(queryRows(SELECT_ALL)).containsExactly("A|x|5", "B|y|5");
        assertThat(control.catalog.version()).isEqualTo(version + 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv"})
    void reloadsItsOwnOutput(String format) throws Exception {
        execute(
                "INSERT INTO symbols VALUES ('A', '', 1), ('B', NULL, NULL), (' C ', 'a\"b,\\\t\n', -3), ('D', '\\N', 4)");
        List<String> expectedRows = queryRows(SELECT_ALL);
        Result.CopyOut output = (Result.CopyOut) execute("COPY symbols TO STDOUT WITH (FORMAT %s)".formatted(format));

        copyData(
                "COPY symbols FROM STDIN WITH (FORMAT %s, REPLACE)".formatted(format),
                String.join("", output.lines().readBatch()));
        assertThat(queryRows(SELECT_ALL)).hasSize(4).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "csv", "csv, ESCAPE '\\'", "csv, NULL 'NA'", "text, DELIMITER '|'"})
    void reloadsBlankValuesAndValuesThatResembleMarkers(String format) throws Exception {
        execute("CREATE TABLE codes (code VARCHAR PRIMARY KEY)");
        for (String target : List.of("codes (code)", "symbols (symbol)")) {
            String table = target.substring(0, target.indexOf(' '));
            execute("INSERT INTO " + target + " VALUES ('a'), (' '), (''), ('\\.'), ('\\n|\"\\'), ('\t'), ('\r\n')");
            List<String> expectedRows = queryRows("SELECT * FROM " + table + " ORDER BY 1");
            var output = (Result.CopyOut) execute("COPY %s TO STDOUT WITH (FORMAT %s)".formatted(table, format));

            copyData(
                    "COPY %s FROM STDIN WITH (FORMAT %s, REPLACE)".formatted(table, format),
                    String.join("", output.lines().readBatch()));

            assertThat(queryRows("SELECT * FROM " + table + " ORDER BY 1"))
                    .hasSize(7)
                    .isEqualTo(expectedRows);
        }
    }

    @Test
    void decodesEveryEscapeOfTheTextFormat() throws Exception {
        copyData(
                "COPY symbols FROM STDIN",
                "A\t\\303\\251\\x41\\x9\\7\t1\r\n\r\nB\t\\b\\f\\v\\q\\xg\\\\N\\\té\\\n\t\\N\n\t\t\n\\.\n");

        assertThat(queryRows(SELECT_ALL)).containsExactly("A|éA\t\7|1", "B|\b\f\13qxg\\N\té\n|NULL");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            A,x\\/y,1/B,\\303,2 | line 3: the escapes
            A,\\0,1             | line 1: the escapes
            A,x,1/\\N,\\N,\\N   | line 2: column "symbol" is NOT NULL
            A,x,1\\             | line 1: the data ends with a backslash
            """)
    void refusesInvalidTextFormat(String lines, String expectedText) {
        assertThatThrownBy(() -> copyData("COPY symbols FROM STDIN WITH (DELIMITER ',')", lines.replace('/', '\n')))
                .hasMessageContaining(expectedText);
    }

    @Test
    void appliesCsvEscapeOnlyToQuotedQuotesAndEscapes() throws Exception {
        copyData(
                "COPY symbols FROM STDIN WITH (FORMAT csv, ESCAPE '\\')",
                "A,C:\\new\\\\5\"\\,1\nB, \"\\t\\\"\\\\\",2\n");

        assertThat(queryRows(SELECT_ALL)).containsExactly("A|C:\\new\\\\5\"\\|1", "B|\\t\"\\|2");
    }

    @Test
    void refusesUnquotedSpacesAsTheOnlyCsvValue() throws Exception {
        execute("CREATE TABLE codes (code VARCHAR PRIMARY KEY)");

        assertThatThrownBy(() -> copyData("COPY codes FROM STDIN WITH (FORMAT csv)", "a\n \n"))
                .hasMessageContaining("line 2");
    }

    @Test
    void refusesRowOfTotalsButNotKeyNamedTotal() throws InterruptedException {
        String data = "symbol,sector,lot\nA,x,10\nB,y,20\nTotal,,";
        assertThatThrownBy(() -> copyData(COPY_CSV, data + "30"))
                .hasMessageContaining("line 4: the line holds the totals");
        assertThat(copyData(COPY_CSV, data + "25")).isEqualTo("COPY 3");
    }

    @Test
    void takesTheDelimiterFromAHeaderWithTheColumnNames() throws Exception {
        copyData("COPY symbols FROM STDIN WITH (FORMAT csv, HEADER)", "\"Lot\";Symbol;Sector\r\n1;A;x, y\r\n");
        copyData("COPY symbols FROM STDIN WITH (FORMAT csv, HEADER)", "symbol\tsector\tlot\nB\t\t2\n");

        assertThat(queryRows("SELECT symbol, COALESCE(sector, '?'), lot FROM symbols"))
                .containsExactly("A|x, y|1", "B|?|2");
    }

    @Test
    void refusesToReplaceRowsWithAnEmptyFile() throws Exception {
        execute("INSERT INTO symbols VALUES ('A', 'x', 1)");
        assertThatThrownBy(() -> copyData("COPY symbols FROM STDIN WITH (FORMAT csv, REPLACE)", ""))
                .hasMessageContaining("use TRUNCATE");
        assertThat(queryRows(SELECT_ALL)).hasSize(1);
        execute("TRUNCATE symbols");
        assertThat(queryRows(SELECT_ALL)).isEmpty();
    }

    @Test
    void insertsUpdatesAndDeletes() throws Exception {
        execute("INSERT INTO symbols (lot, symbol) VALUES (1, 'A'), (2, 'B'), (3, 'C')");
        assertThat(execute("UPDATE symbols SET lot = lot * 10, sector = LOWER(symbol) WHERE lot > 1"))
                .isEqualTo(new Result.Completion("UPDATE 2"));
        assertThat(execute("DELETE FROM symbols WHERE sector = 'b'")).isEqualTo(new Result.Completion("DELETE 1"));
        assertFails("UPDATE symbols SET symbol = 'A' WHERE lot = 30", SqlState.UNIQUE_VIOLATION, "[A]");
        assertFails(
                "DELETE FROM symbols WHERE 1 / (lot - 1) = 0", SqlState.INVALID_PARAMETER_VALUE, "division by zero");

        assertThat(queryRows("SELECT * FROM symbols ORDER BY lot DESC")).containsExactly("C|c|30", "A|NULL|1");
    }

    @Test
    void changeTimeDependsOnTheReaders() throws Exception {
        execute(CREATE_TRADES + "; INSERT INTO symbols VALUES ('A', 'x', 1)");
        execute("CREATE QUERY q AS SELECT s.sector FROM trades t JOIN symbols s ON t.symbol = s.symbol");
        appendTrade(0, 6000);
        control.earliestCutsByDataflow.put(getQuery("q").dataflowId(), toNanos(5));
        execute("UPDATE symbols SET lot = 2");
        control.earliestCutsByDataflow.clear();
        execute("UPDATE symbols SET lot = 3");
        assertThat(listChangeTimes()).containsExactly(Long.MIN_VALUE, toNanos(5), toNanos(5));

        execute("DROP QUERY q; INSERT INTO symbols VALUES ('B', 'y', 4)");
        assertThat(listChangeTimes()).containsOnly(Long.MIN_VALUE);
        assertThat(queryRows(SELECT_ALL)).containsExactly("A|x|3", "B|y|4");
    }

    private List<Long> listChangeTimes() {
        return control.catalog.references().get("symbols").changes().stream()
                .map(ReferenceEntry.Change::timeNanos)
                .toList();
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '~',
            value = {"2.7, 3", "-2.5, -3", "2.4, 2", "0.29E0 * 100, 29", "'2.7', 3", "NULL, NULL"})
    void roundsANumberThatIsAssignedToAnIntegerColumn(String value, String expected) throws Exception {
        execute("INSERT INTO symbols VALUES ('A', 'x', %s), ('B', 'x', 0), ('C', 'x', CAST(2.7 AS INT))"
                .formatted(value));
        execute("UPDATE symbols SET lot = %s WHERE symbol = 'B'".formatted(value));

        assertThat(queryRows(SELECT_ALL, "lot")).containsExactly(expected, expected, "2");
    }
}
