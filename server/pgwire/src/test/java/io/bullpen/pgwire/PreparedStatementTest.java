package io.bullpen.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.data.SqlType;
import io.bullpen.expectation.ExpectedFailure;
import io.bullpen.session.value.WireType;
import io.bullpen.sql.InferredParameter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.JDBCType;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.Calendar;
import java.util.TimeZone;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The types of parameters, and the columns that a driver caches. Results are binary from the second execution. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PreparedStatementTest {
    @AutoClose
    private final TestCoordinator leader = new TestCoordinator();

    @AutoClose
    private Connection connection;

    @BeforeEach
    void createTable() throws SQLException {
        connection = leader.connect("prepareThreshold=1");
        execute("CREATE TABLE t (i INT PRIMARY KEY, n DECIMAL(9, 2), ts TIMESTAMP(3))");
        execute("INSERT INTO t VALUES (7, 100.10, '2020-01-01 10:20:30')");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            SELECT i / ? FROM t                           | NUMERIC | 2          | 3.5
            SELECT i / ? FROM t                           | NUMERIC | -2         | -3.5
            SELECT i * ? FROM t                           | BIGINT  | 1000000000 | 7000000000
            SELECT COALESCE(?, i) / 2 FROM t              | DOUBLE  |            | 3.5
            SELECT COALESCE(?, i) / 2 FROM t              | NUMERIC |            | 3.5
            SELECT COALESCE(?, i) * 1000000000 FROM t     | BIGINT  |            | 7000000000
            SELECT i FROM t WHERE 3.5 = ? / 2             | NUMERIC | 7          | 7
            SELECT ?::text                                | INTEGER | -5         | -5
            SELECT ?::text                                | NUMERIC | -5.5       | -5.5
            SELECT ?::FLOAT(53) / 2                       | INTEGER | 7          | 3.5
            SELECT ROUND(n, ?) FROM t                     | BIGINT  | 0          | 100
            SELECT i FROM t LIMIT ?                       | BIGINT  | 1          | 7
            SELECT EXTRACT(SECOND FROM ts + INTERVAL ? SECOND) FROM t | BIGINT | 5 | 35
            SELECT COUNT(*) FROM pg_type WHERE oid IN (?) | BIGINT  | 23         | 1
            """)
    void keepsTheDeclaredType(String sql, JDBCType type, BigDecimal value, BigDecimal expected) throws SQLException {
        PreparedStatement select = connection.prepareStatement(sql);
        for (int execution = 0; execution < 3; execution++) {
            select.setObject(1, value, type.getVendorTypeNumber());
            assertThat(new BigDecimal(readValue(select.executeQuery()))).isEqualByComparingTo(expected);
        }
    }

    @Test
    void keepsTheDeclaredTypeInAnUpdate() throws SQLException {
        PreparedStatement update = connection.prepareStatement("UPDATE t SET n = i / ? WHERE i = ?");
        update.setBigDecimal(1, BigDecimal.TWO);
        update.setLong(2, 7);
        update.execute();

        assertThat(readValue(connection.createStatement().executeQuery("SELECT n FROM t")))
                .isEqualTo("3.50");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT ABS(?) / 2           | 7                                                 | 3.5
            SELECT i FROM t WHERE n > ? | 100.099999999999994315658113919198513031005859375 | 7
            """)
    void keepsTheInferredType(String sql, String value, BigDecimal expected) throws SQLException {
        PreparedStatement select = connection.prepareStatement(sql);
        select.setObject(1, value, Types.OTHER);

        assertThat(new BigDecimal(readValue(select.executeQuery()))).isEqualByComparingTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b BIGINT PRIMARY KEY, a BIGINT", "a DOUBLE, b BIGINT PRIMARY KEY"})
    void makesTheDriverPrepareAgainAfterTheColumnsHaveChanged(String columns) throws SQLException {
        execute("CREATE TABLE u (a BIGINT, b BIGINT PRIMARY KEY)");
        PreparedStatement select = connection.prepareStatement("SELECT * FROM u");
        select.executeQuery().close();
        select.executeQuery().close();

        try (Connection other = leader.connect("")) {
            other.createStatement()
                    .execute("DROP TABLE u; CREATE TABLE u (" + columns + "); INSERT INTO u (a, b) VALUES (1, 2)");
        }

        ResultSet rows = select.executeQuery();
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong("a")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FROM_UTC_TIMESTAMP(ts, ?)  | Asia/Tokyo | 2020-01-01 19:20:30
            ts - INTERVAL ?            | 2 days     | 2019-12-30 10:20:30
            ts - INTERVAL ? HOUR       | 2          | 2020-01-01 08:20:30
            DATE_TRUNC(?::VARCHAR, ts) | minute     | 2020-01-01 10:20:00
            """)
    void describesAStatementWhoseParameterNeedsACertainForm(String expression, String value, String expected)
            throws SQLException {
        PreparedStatement select = connection.prepareStatement("SELECT " + expression + " FROM t");
        assertThat(select.getMetaData()).isNotNull();
        select.setString(1, value);

        assertThat(readValue(select.executeQuery())).startsWith(expected);
    }

    @Test
    void reportsTheErrorOfAQueryThatCannotBeDescribed() throws SQLException {
        assertThatThrownBy(connection.prepareStatement("SELECT ?, missing FROM t")::getMetaData)
                .hasMessageContaining("missing");
    }

    @ParameterizedTest
    @CsvSource({"1, 8", "2, 9"})
    void continuesACursorAfterAFetchWithARowLimit(int rowCount, String expected) throws SQLException {
        execute("INSERT INTO t (i) VALUES (8), (9)");
        execute("DECLARE c CURSOR WITH HOLD FOR SELECT i FROM t ORDER BY i");
        Statement fetch = connection.createStatement();
        fetch.setMaxRows(1);

        assertThat(readValue(fetch.executeQuery("FETCH " + rowCount + " FROM c")))
                .isEqualTo("7");
        assertThat(readValue(fetch.executeQuery("FETCH 1 FROM c"))).isEqualTo(expected);
    }

    @Test
    @ExpectedFailure(bug = "K16", message = "instant in Tokyo")
    void returnsTheSameInstantToAClientOutsideUtc() throws SQLException {
        ResultSet rows = connection.createStatement().executeQuery("SELECT ts FROM t");
        assertThat(rows.next()).isTrue();

        assertThat(rows.getTimestamp(1, Calendar.getInstance(TimeZone.getTimeZone("Asia/Tokyo")))
                        .toInstant())
                .as("instant in Tokyo")
                .isEqualTo("2020-01-01T10:20:30Z");
    }

    @Test
    void comparesWithASmallFloatThatIsSentAsNumeric() throws SQLException {
        keepsTheInferredType(
                "SELECT i FROM t WHERE n > ?",
                "0.001000000000000000020816681711721685132943093776702880859375",
                BigDecimal.valueOf(7));
    }

    @Test
    void computesTheLogarithmOfALargePowerExactly() throws SQLException {
        keepsTheInferredType("SELECT LOG(10, ?)", "1e29", BigDecimal.valueOf(29));
    }

    @ParameterizedTest
    @ValueSource(strings = {"?", "i * 0, ?", "i * 0, ? ASC LIMIT 5", "(?)", "i * 0, ((?)) ASC"})
    void sortsByThePositionInABigintParameter(String terms) throws SQLException {
        execute("INSERT INTO t (i) VALUES (8)");
        PreparedStatement select = connection.prepareStatement("SELECT -i FROM t ORDER BY " + terms);
        select.setLong(1, 1);

        assertThat(readValue(select.executeQuery())).isEqualTo("-8");
    }

    private void execute(String sql) throws SQLException {
        connection.createStatement().execute(sql);
    }

    private static String readValue(ResultSet rows) throws SQLException {
        assertThat(rows.next()).isTrue();
        return rows.getString(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.1, 0.001, -0.3, 1e-9, 100.1, 98765.4321})
    void multipliesByAFloatThatIsSentAsNumeric(double factor) throws SQLException {
        PreparedStatement select = connection.prepareStatement("SELECT ROUND(n * ?, 8) FROM t");
        select.setBigDecimal(1, new BigDecimal(factor));
        assertThat(new BigDecimal(readValue(select.executeQuery())))
                .isEqualByComparingTo(new BigDecimal("100.10")
                        .multiply(new BigDecimal(factor))
                        .setScale(8, RoundingMode.HALF_UP));
    }

    @Test
    void computesTheLogarithmOfEveryPowerOfTenExactly() throws SQLException {
        for (int exponent = -300; exponent <= 300; exponent++) {
            assertThat(readValue(connection.createStatement().executeQuery("SELECT LOG(10, 1e%d)".formatted(exponent))))
                    .asDouble()
                    .isEqualTo(exponent);
        }
    }

    @Test
    void exchangesInstantsWithAClientThatNamesItsTimeZone() throws SQLException {
        TimeZone defaultZone = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        Timestamp expected = Timestamp.from(Instant.parse("2020-01-01T10:20:30Z"));
        LocalDateTime utcTime = LocalDateTime.parse("2020-01-01T10:20:30");
        try (Connection zoned = leader.connect("prepareThreshold=1");
                Connection utc = leader.connect("options=-c%20TimeZone=UTC")) {
            for (Object parameter : new Object[] {expected, utcTime}) {
                PreparedStatement select =
                        zoned.prepareStatement("SELECT ts, CAST(ts AS TIMESTAMP(9)) FROM t WHERE ts = ?");
                for (int execution = 0; execution < 3; execution++) {
                    select.setObject(1, parameter);
                    ResultSet rows = select.executeQuery();
                    assertThat(rows.next()).as("%s", parameter).isTrue();
                    assertThat(rows.getTimestamp(1)).isEqualTo(expected);
                    assertThat(rows.getTimestamp(2)).isEqualTo(expected);
                }
            }
            ResultSet rows = utc.createStatement().executeQuery("SELECT ts FROM t");
            assertThat(rows.next()).isTrue();
            assertThat(rows.getObject(1, LocalDateTime.class)).isEqualTo(utcTime);
        } finally {
            TimeZone.setDefault(defaultZone);
        }
    }

    @Test
    void runsNoStatementOfAFailedTransactionBlock() throws SQLException {
        execute("BEGIN; SAVEPOINT s");
        assertThatThrownBy(() -> execute("SELECT missing")).hasMessageContaining("missing");
        assertThatThrownBy(() -> execute("DELETE FROM t")).hasFieldOrPropertyWithValue("SQLState", "25P02");
        execute("ROLLBACK TO s");
        execute("INSERT INTO t (i) VALUES (8)");
        assertThatThrownBy(() -> execute("SELECT missing")).hasMessageContaining("missing");
        assertThatThrownBy(() -> execute("COMMIT")).hasMessageContaining("cannot undo");
        assertThat(readValue(connection.createStatement().executeQuery("SELECT COUNT(*) FROM t")))
                .isEqualTo("2");
    }

    @Test
    void selectsDistinctRowsByThePositionInABigintParameter() throws SQLException {
        execute("INSERT INTO t (i) VALUES (8)");
        PreparedStatement select =
                connection.prepareStatement("SELECT COUNT(*) FROM (SELECT DISTINCT ON (?) i FROM t)");
        select.setLong(1, 1);
        assertThat(readValue(select.executeQuery())).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-12-25T00:00:00.000+01:00", "2027-12-25 23:00:00-05", "2027-12-25 +01"})
    void takesTheWrittenDayOfADateParameter(String text) throws SQLException {
        execute("CREATE TABLE days (d DATE PRIMARY KEY); INSERT INTO days VALUES ('2027-12-25')");
        PreparedStatement select = connection.prepareStatement("SELECT COUNT(*) FROM days WHERE d = ?");
        select.setObject(1, text, Types.OTHER);
        assertThat(readValue(select.executeQuery())).isEqualTo("1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GREATEST(0, n, ?)                                   | numeric
            CASE WHEN i = 0 THEN 0 WHEN i = 1 THEN ? ELSE n END | numeric
            i IN (1.5, ?)                                       | numeric
            COALESCE(?, CAST(ts AS DATE), ts)                   | timestamp
            """)
    void infersTheCommonTypeOfTheOtherOperands(String expression, String expectedType) throws SQLException {
        assertThat(connection
                        .prepareStatement("SELECT " + expression + " FROM t")
                        .getParameterMetaData()
                        .getParameterTypeName(1))
                .isEqualTo(expectedType);
    }

    /** The value is what {@code setDate} sends in Tokyo. */
    @Test
    void appliesTheOffsetOfADateInAZonedTimestampParameter() throws SQLException {
        keepsTheInferredType("SELECT EXTRACT(HOUR FROM ?::timestamptz)", "2020-01-02 +09", BigDecimal.valueOf(15));
        keepsTheInferredType("SELECT EXTRACT(MINUTE FROM ?::timestamptz)", "2020-01-02 +05:30", BigDecimal.valueOf(30));
    }

    @Test
    void restoresTheSettingsOfABlockThatIsRolledBack() throws SQLException {
        execute("BEGIN; SET default_transaction_read_only = on; COMMIT");
        execute("BEGIN; SET default_transaction_read_only = off");
        assertThatThrownBy(() -> execute("TRUNCATE t")).hasMessageContaining("read-only");

        execute("ROLLBACK");
        assertThatThrownBy(() -> execute("TRUNCATE t")).hasMessageContaining("read-only");
    }

    /** The value is what {@code setDate} sends in New York. */
    @Test
    void comparesADateWithMidnightUtcWithoutACast() {
        assertThat(convertZonedClientText("2020-01-02 -05")).startsWith("TIMESTAMP '2020-01-02 00:00:00");
    }

    @Test
    @ExpectedFailure(bug = "N89", message = "local midnight")
    void comparesADateWithLocalMidnightWithoutACast() {
        assertThat(convertZonedClientText("2020-01-02 +09"))
                .as("local midnight")
                .startsWith("TIMESTAMP '2020-01-01 15:00:00");
    }

    private static String convertZonedClientText(String text) {
        var parameter = BoundParameter.of(
                WireType.UNKNOWN, InferredParameter.of(SqlType.ofTimestamp(6)), /* usesTimestamptz= */ true);
        return ParameterLiterals.convertText(parameter.textType(), text);
    }

    @Test
    void givesNullIfTheInferredTypeOfItsParameter() throws SQLException {
        keepsTheInferredType("SELECT 6 / NULLIF(?, 0)", "2", BigDecimal.valueOf(3));
    }

    @Test
    void comparesAParameterExactlyBesideADoubleCandidate() throws SQLException {
        keepsTheInferredType("SELECT IF(9007199254740993 IN (?, 1E0), 1, 0)", "9007199254740992", BigDecimal.ZERO);
        keepsTheInferredType("SELECT IF(9007199254740993 IN (?, 1E0), 1, 0)", "9007199254740993", BigDecimal.ONE);
    }

    /** As in PostgreSQL 15, an undeclared parameter is a text constant there, and not a column index. */
    @Test
    void selectsOneDistinctRowByAnUndeclaredParameter() throws SQLException {
        execute("INSERT INTO t (i) VALUES (8)");
        String sql = "SELECT COUNT(*) FROM (SELECT DISTINCT ON (?) i FROM t)";

        assertThat(connection.prepareStatement(sql).getParameterMetaData().getParameterTypeName(1))
                .isEqualTo("text");
        keepsTheInferredType(sql, "1", BigDecimal.ONE);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            EXTRACT(EPOCH FROM ts) >= ?                       | numeric
            ? < DATE_PART('second', ts)                       | numeric
            EXTRACT(EPOCH FROM ts) - i BETWEEN ? AND 20000000 | numeric
            EXTRACT(HOUR FROM ts) = ?                         | int8
            EXTRACT(EPOCH FROM ts) / ? > 0                    | numeric
            EXTRACT(SECOND FROM ts) / ? > 0                   | int8
            """)
    void describesABoundOnExtractedSecondsAsNumeric(String condition, String expectedType) throws SQLException {
        infersTheCommonTypeOfTheOtherOperands(condition, expectedType);
    }

    @ParameterizedTest
    @CsvSource({"1577874030, 1", "1577874030.5, 0", "1577874029.5, 1"})
    void comparesAnEpochWithAFractionalBound(String bound, BigDecimal expectedCount) throws SQLException {
        keepsTheInferredType("SELECT COUNT(*) FROM t WHERE EXTRACT(EPOCH FROM ts) >= ?", bound, expectedCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ts - ? * INTERVAL '1 hour'", "ts + INTERVAL '1' DAY * ?", "n * (?)::numeric"})
    void describesAFactorAsNumeric(String expression) throws SQLException {
        infersTheCommonTypeOfTheOtherOperands(expression, "numeric");
    }

    @Test
    void multipliesAnIntervalOnlyByAWholeNumber() throws SQLException {
        String sql = "SELECT HOUR(ts - ? * INTERVAL '1 hour') FROM t";

        keepsTheInferredType(sql, "2", BigDecimal.valueOf(8));
        keepsTheInferredType(sql, "2.0", BigDecimal.valueOf(8));
        assertThatThrownBy(() -> keepsTheInferredType(sql, "0.5", BigDecimal.ZERO))
                .hasMessageContaining("count of intervals");
    }
}
