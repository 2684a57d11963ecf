package io.bullpen.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.fixtures.RandomQuery;
import io.bullpen.fixtures.RandomWorkload;
import io.bullpen.fixtures.WorkloadProfile;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the reference with DuckDB on random schemas, rows and queries. {@code -Dseeds=N} runs more of them. */
class DuckDbComparisonTest {
    private static final int ROW_COUNT = 200;
    private static final int QUERY_COUNT = 20;
    private static final double DOUBLE_TOLERANCE = 1e-9;

    /** DuckDB divides decimals as doubles, so exact quotients are computed from integers. */
    private static final String SETUP = """
            SET threads = 1;
            SET autoinstall_known_extensions = false;
            CREATE MACRO to_millionths(x) AS CAST(CAST(x AS DECIMAL(28, 6)) * 1000000 AS HUGEINT);
            CREATE MACRO round_quotient(a, b) AS sign(a) * sign(b) * ((2 * abs(a) + abs(b)) // (2 * abs(b)));
            CREATE MACRO divide_half_up(a, b) AS
              CAST(round_quotient(to_millionths(a) * 1000000, to_millionths(b)) AS DECIMAL(24, 0)) * 0.000001;
            CREATE MACRO exact_average(l) AS divide_half_up(list_sum(l), nullif(list_count(l), 0));
            CREATE MACRO ema(alpha, l) AS CASE WHEN list_count(l) > 0 THEN
              list_reduce(list_filter(l, lambda x: x IS NOT NULL), lambda mean, x: alpha * x + (1 - alpha) * mean) END;
            """;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsDuckDb(long seed) throws SQLException {
        RandomWorkload workload = new RandomWorkload(seed, WorkloadProfile.PORTABLE);
        List<List<Object>> rows = workload.generateRows(ROW_COUNT);
        List<List<Object>> referenceRows = workload.generateReferenceRows();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(SETUP);
            loadTable(statement, "arrivals", workload.getStream().columns(), rows);
            loadTable(statement, "labels", workload.getReference().columns(), referenceRows);
            statement.execute(
                    "CREATE TABLE events AS SELECT *, row_number() OVER (ORDER BY ts, rowid) AS seq FROM arrivals");
            int comparedCount = 0;
            for (int index = 0; index < QUERY_COUNT; index++) {
                RandomQuery query = index % 4 == 0 ? workload.generateExpressionQuery(3) : workload.generateQuery();
                ReferenceExecutor.Result result = ReferenceExecutor.of(query.plan())
                        .withReference(workload.getReference(), referenceRows)
                        .executeValues(rows);
                assertThat(result.errors()).as("%s", query.sql()).isEmpty();
                assertEqualRows(query, result.rows(), runQuery(statement, query));
                comparedCount += result.rows().size();
            }
            assertThat(comparedCount).isGreaterThan(ROW_COUNT * QUERY_COUNT / 4);
        }
    }

    private static void assertEqualRows(RandomQuery query, List<List<Object>> actual, List<List<Object>> expected) {
        assertThat(actual.size()).as("row count of %s", query.sql()).isEqualTo(expected.size());
        for (int row = 0; row < actual.size(); row++) {
            for (int column = 0; column < actual.get(row).size(); column++) {
                Object actualValue = actual.get(row).get(column);
                Object expectedValue = expected.get(row).get(column);
                if (!areEqual(actualValue, expectedValue)) {
                    throw new AssertionError("row %d has %s = %s, but DuckDB has %s%n%s%n%s"
                            .formatted(
                                    row,
                                    query.plan().columns().get(column).name(),
                                    actualValue,
                                    expectedValue,
                                    actual.get(row),
                                    query.sql()));
                }
            }
        }
    }

    private static boolean areEqual(Object actual, Object expected) {
        if (actual instanceof Double left && expected instanceof Double right) {
            return Math.abs(left - right) <= DOUBLE_TOLERANCE * Math.max(1, Math.abs(right));
        }
        return (actual instanceof BigDecimal left && expected instanceof BigDecimal right)
                ? left.compareTo(right) == 0
                : Objects.equals(actual, expected);
    }

    private static void loadTable(Statement statement, String name, List<Column> columns, List<List<Object>> rows)
            throws SQLException {
        statement.execute(columns.stream()
                .map(column -> column.name() + " "
                        + (column.type().kind() == TypeKind.TIMESTAMP ? "TIMESTAMP" : column.type()))
                .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")")));
        if (!rows.isEmpty()) {
            statement.execute(rows.stream()
                    .map(row -> IntStream.range(0, row.size())
                            .mapToObj(index -> formatLiteral(
                                    row.get(index), columns.get(index).type()))
                            .collect(Collectors.joining(", ", "(", ")")))
                    .collect(Collectors.joining(", ", "INSERT INTO " + name + " VALUES ", "")));
        }
    }

    private static String formatLiteral(Object value, SqlType type) {
        if (value == null) {
            return "NULL";
        }
        return "'" + (type.kind() == TypeKind.TIMESTAMP ? Instant.EPOCH.plusNanos((Long) value) : value) + "'";
    }

    private static List<List<Object>> runQuery(Statement statement, RandomQuery query) {
        List<List<Object>> rows = new ArrayList<>();
        try (ResultSet results = statement.executeQuery(query.duckDbSql())) {
            while (results.next()) {
                List<Object> row = new ArrayList<>();
                for (Column column : query.plan().columns()) {
                    row.add(results.getObject(column.name()) == null ? null : readValue(results, column));
                }
                rows.add(row);
            }
        } catch (SQLException failure) {
            throw new AssertionError(failure.getMessage() + "\n" + query.duckDbSql(), failure);
        }
        return rows;
    }

    private static Object readValue(ResultSet results, Column column) throws SQLException {
        String name = column.name();
        return switch (column.type().kind()) {
            case BOOLEAN, VARCHAR -> results.getObject(name);
            case INT, BIGINT, INTERVAL -> new BigDecimal(results.getString(name)).longValueExact();
            case DOUBLE -> results.getDouble(name);
            case DECIMAL -> results.getBigDecimal(name);
            case TIMESTAMP ->
                Instant.EPOCH
                        .until(results.getObject(name, LocalDateTime.class).toInstant(ZoneOffset.UTC))
                        .toNanos();
        };
    }
}
