package io.bullpen.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.PathStep;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.sql.Statement.OnExisting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementParserTest {
    private static final String STREAM =
            "CREATE TABLE x (k VARCHAR, t TIMESTAMP, WATERMARK FOR t AS t) WITH ('topic' = 'x', ";

    @Test
    void parsesStreamWithAllOptions() {
        Statement.CreateTable statement = (Statement.CreateTable) parseStatement("""
                create table if not exists Quotes (Symbol STRING NOT NULL, "Bid" NUMERIC(9, 2), `at` TIMESTAMP_LTZ(3),
                  WATERMARK FOR at AS at - INTERVAL '1:00.25' MINUTE TO SECOND)
                WITH ('connector' = 'kafka', 'topic' = 'q.v1', 'format' = 'JSON', 'partitioned-by' = 'SYMBOL',
                  'partitioner' = 'crc32', 'max-future-skew' = 'off', 'timestamp-unit' = 'us', 'idle-timeout' = '5 s');
                """);
        StreamTable table = (StreamTable) statement.table();

        List<Column> columns = List.of(
                new Column("symbol", SqlType.VARCHAR, false),
                new Column("Bid", SqlType.ofDecimal(9, 2), true),
                new Column("at", SqlType.ofTimestamp(3), true));
        SourcePartitioning partitioning = new SourcePartitioning(0, SourcePartitioning.Partitioner.CRC32, 0);
        assertThat(statement.ifNotExists()).isTrue();
        assertThat(table)
                .isEqualTo(new StreamTable(
                        "quotes",
                        columns,
                        2,
                        60_250_000_000L,
                        "q.v1",
                        DataFormat.JSON,
                        null,
                        1_000L,
                        partitioning,
                        table.options(),
                        Stream.of(
                                        new PathStep.Member("Symbol", false),
                                        new PathStep.Member("Bid", true),
                                        new PathStep.Member("at", true))
                                .<ColumnSource>map(member -> new ColumnSource.Field(List.of(member)))
                                .toList()));
        assertThat(table.options()).hasSize(8).containsEntry("idle-timeout", "5 s");
    }

    @Test
    void appliesTableDefaults() {
        assertThat(((StreamTable) TestQueries.TABLES.getFirst()).maxFutureSkewNanos())
                .isEqualTo(60_000_000_000L);
        assertThat(TestQueries.TABLES.getLast().columns()).noneMatch(Column::nullable);
    }

    @Test
    void parsesQueryOptions() {
        String sql = "CREATE OR REPLACE QUERY q WITH ('start' = '1970-01-01T01:00:01+01:00', 'format' = 'avro',"
                + " 'partitioning' = 'two-phase', 'partitions' = '8', 'retention' = '2 h') AS SELECT 1";
        Statement.CreateQuery statement = (Statement.CreateQuery) parseStatement(sql);

        QueryOptions options = new QueryOptions(
                DataFormat.AVRO,
                1_000_000_000L,
                Strategy.TWO_PHASE,
                8,
                7_200_000L,
                QueryLimits.DEFAULT,
                statement.options().written());
        assertThat(statement)
                .isEqualTo(new Statement.CreateQuery(
                        "q", options, new SqlText("SELECT 1", sql.indexOf("SELECT")), OnExisting.REPLACE));
    }

    @Test
    void parsesCopyInBothOptionForms() {
        Statement expected = new Statement.CopyIn(
                "symbols", List.of("a", "b"), new CopyOptions(true, true, '\t', '"', '"', "", false));
        assertParsed("COPY  symbols ( a, b ) FROM STDIN WITH (FORMAT csv, HEADER true, DELIMITER E'\\t')", expected);
        assertParsed("copy public.symbols (a, b) from stdin delimiter as '\t' csv header", expected);
        assertParsed(
                "COPY (SUBSCRIBE q WHERE a IS DISTINCT FROM (1) FROM '0:5') TO STDOUT",
                new Statement.CopyOut(
                        new Statement.Subscribe("q", new SqlText("a IS DISTINCT FROM (1)", 24), "0:5"),
                        new CopyOptions(false, false, '\t', '"', '"', "\\N", false)));
    }

    @Test
    void delimitsExpressionsOfRowChanges() {
        assertParsed(
                "INSERT INTO s VALUES (f(1, 2)), (',')",
                new Statement.Insert(
                        "s",
                        List.of(),
                        List.of(List.of(new SqlText("f(1, 2)", 22)), List.of(new SqlText("','", 33))),
                        null));
        assertParsed(
                "UPDATE s SET a = b = 1 WHERE c",
                new Statement.Update("s", Map.of("a", new SqlText("b = 1", 17)), new SqlText("c", 29)));
        assertParsed("DELETE FROM s", new Statement.Delete("s", null));
        assertParsed("TRUNCATE TABLE s", new Statement.Truncate("s"));
    }

    @Test
    void parsesAdministrativeStatements() {
        assertParsed(
                "ALTER TABLE t ADVANCE WATERMARK TO TIMESTAMP '1970-01-01 00:00:00.000000007' PARTITION 3 FORCE",
                new Statement.AdvanceWatermark("t", 7, 3, true));
        assertParsed("DROP QUERY IF EXISTS Q", new Statement.Drop(Statement.ObjectKind.QUERY, "q", true));
        assertParsed("DESCRIBE query", new Statement.Describe(null, "query"));
        assertParsed("EXPLAIN ANALYZE QUERY q", new Statement.ExplainQuery("q", true));
        assertParsed("EXPLAIN SELECT 1", new Statement.Explain(QueryOptions.DEFAULT, new SqlText("SELECT 1", 8)));
        assertParsed("ALTER QUERY q RESUME", new Statement.ResumeQuery("q", QueryOptions.DEFAULT));
        assertParsed("ANALYZE", new Statement.Analyze(null));
        var unchanged = new Statement.CeilingChanges(Ceilings.NONE, Set.of());
        assertParsed(
                "CREATE USER ann WITH PASSWORD 'a''b' SUPERUSER",
                new Statement.CreateUser("ann", "a'b", true, unchanged));
        assertParsed("ALTER USER ann NOSUPERUSER", new Statement.AlterUser("ann", null, false, unchanged));
    }

    @Test
    void parsesSessionStatements() {
        assertParsed("SHOW TRANSACTION ISOLATION LEVEL", new Statement.Show("transaction isolation level"));
        assertParsed("SET DateStyle TO ISO, MDY", new Statement.SetParameter("datestyle", "iso, mdy", false));
        assertParsed("SET TIME ZONE 'UTC'", new Statement.SetParameter("timezone", "UTC", false));
        assertParsed(
                "BEGIN ISOLATION LEVEL READ COMMITTED",
                new Statement.Begin(
                        List.of(new Statement.SetParameter("transaction_isolation", "read committed", true))));
        assertParsed(
                "DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE q",
                new Statement.DeclareCursor("c", new Statement.Subscribe("q", null, null), true));
        assertParsed("FETCH FORWARD 10 FROM \"C\"", new Statement.Fetch("C", 10));
        assertParsed("CLOSE ALL", new Statement.CloseCursor(null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SHOW TABLES; ^SELEC 1 | 42601 | expected SELECT, CREATE
            SELECT ^'abc | 42601 | not terminated
            DROP TABLE a ^b | 42601 | the end of the statement
            CREATE TABLE ^x (a INT) | 42P16 | PRIMARY KEY
            CREATE TABLE x (a INT, ^A INT) | 42701 | repeated
            CREATE TABLE x (a ^REAL) | 0A000 | DOUBLE
            CREATE TABLE x (a DECIMAL(^39, 2)) | 22023 | from 1 to 38
            CREATE TABLE x (a INT, WATERMARK FOR ^a AS a) WITH ('topic' = 'x', 'format' = 'json') | 42804 | TIMESTAMP
            CREATE TABLE x (t TIMESTAMP, WATERMARK FOR t AS t - INTERVAL ^'1' MONTH) | 22007 | WEEK
            STREAM 'format' = ^'csv') | 22023 | 'json', 'avro'
            STREAM ^'formats' = 'json') | 22023 | 'format'
            STREAM 'format' = 'json', 'partitioned-by' = ^'t') | 22023 | VARCHAR, INT or BIGINT
            STREAM 'format' = 'json', 'idle-timeout' = ^'0 s') | 22023 | positive
            CREATE QUERY ^"a b" AS SELECT 1 | 42601 | topic name
            CREATE QUERY q WITH ('start' = ^'2027-02-30') AS SELECT 1 | 22023 | 'earliest'
            ALTER TABLE t ^RENAME TO u | 42601 | ADVANCE WATERMARK or SET
            CREATE USER ann PASSWORD ^secret | 42601 | single quotes
            COPY s ^FROM 's.csv' | 42601 | copy for a file
            COPY s FROM STDIN (FORMAT ^binary) | 0A000 | csv or text
            COPY s FROM STDIN (^QUOTE 'x') | 0A000 | requires FORMAT csv
            COPY s FROM STDIN (FORMAT csv, ^FORMAT text) | 42601 | repeated
            COPY s TO STDOUT (^REPLACE) | 0A000 | requires COPY FROM
            ALTER USER ann NOSUPERUSER ^SUPERUSER | 42601 | one role
            CREATE TABLE t (ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH ('properties.group.id' = ^'g') | 22023 | would have no effect
            """)
    void reportsErrorWithCodePositionAndCorrection(String markedSql, String code, String correction) {
        TestQueries.assertError(markedSql.replace("STREAM", STREAM), code, correction, TestQueries::parseScript);
    }

    @Test
    void refusesColumnNameAboveTheLengthLimit() {
        TestQueries.assertError(
                "CREATE TABLE x (^%s INT)".formatted("a".repeat(129)),
                "54000",
                "128 characters",
                TestQueries::parseScript);
    }

    private static void assertParsed(String sql, Statement expected) {
        assertThat(parseStatement(sql)).as(sql).isEqualTo(expected);
    }

    private static Statement parseStatement(String sql) {
        return StatementParser.parseStatement(SqlText.of(sql));
    }
}
