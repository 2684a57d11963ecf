package io.bullpen.dataflow.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.fixtures.RandomQuery;
import io.bullpen.plan.table.Table;
import io.bullpen.reference.execution.EventRow;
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
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/** Runs the queries of a scenario on DuckDB, over the same rows, reference table versions and lifetimes. */
final class DuckDbOracle implements AutoCloseable {
    private static final double DOUBLE_TOLERANCE = 1e-9;

    /**
     * DuckDB divides decimals as doubles, so exact quotients are computed from integers. Its rewrite of a long IN list to
     * a join can fail with an internal error, and so can pushing {@code POSITION(...) = 0} into a left join.
     */
    private static final String SETUP = """
            SET threads = 1;
            SET order_by_non_integer_literal = true;
            SET disabled_optimizers = 'in_clause,filter_pushdown';
            SET autoinstall_known_extensions = false;
            CREATE MACRO to_millionths(x) AS CAST(CAST(x AS DECIMAL(28, 6)) * 1000000 AS HUGEINT);
            CREATE MACRO to_unscaled(x) AS CAST(replace(CAST(x AS VARCHAR), '.', '') AS HUGEINT);
            CREATE MACRO to_parts(x) AS
              {'whole': CAST(trunc(x) AS HUGEINT), 'fraction': CAST(x - trunc(x) AS DECIMAL(38, 18))};
            CREATE MACRO round_quotient(a, b) AS sign(a) * sign(b) * ((2 * abs(a) + abs(b)) // (2 * abs(b)));
            CREATE MACRO divide_half_up(a, b) AS
              CAST(round_quotient(to_millionths(a) * 1000000, to_millionths(b)) AS DECIMAL(24, 0)) * 0.000001;
            CREATE MACRO exact_average(l) AS divide_half_up(list_sum(l), nullif(list_count(l), 0));
            CREATE MACRO nan_to_null(x) AS nullif(x, 'nan');
            CREATE MACRO extract_or_null(s, p, g) AS CASE WHEN regexp_matches(s, p) THEN regexp_extract(s, p, g) END;
            CREATE MACRO to_candidate(direction, v, k) AS
              CASE WHEN v IS NOT NULL AND k IS NOT NULL THEN {'key': create_sort_key(k, direction || ' NULLS LAST'), 'x': v} END;
            CREATE MACRO ema(alpha, l) AS CASE WHEN list_count(l) > 0 THEN
              list_reduce(list_filter(l, lambda x: x IS NOT NULL), lambda mean, x: alpha * x + (1 - alpha) * mean) END;
            CREATE MACRO clamp_alpha(alpha) AS least(1, greatest(0, alpha));
            CREATE MACRO smooth_pairs(l) AS CASE WHEN len(l) > 0 THEN list_reduce(l, lambda mean, pair:
              {'x': clamp_alpha(pair.alpha) * pair.x + (1 - clamp_alpha(pair.alpha)) * mean.x, 'alpha': pair.alpha}).x END;
            CREATE MACRO variable_ema(l) AS smooth_pairs(list_filter(l, lambda pair: pair.x IS NOT NULL AND pair.alpha IS NOT NULL));
            """;

    /** Reads a zone's clock every 50 ms around the data, and finds the instants at which it reaches or skips a bound. */
    private static final String WINDOW_BOUNDS = """
            CREATE TABLE clocks AS
            SELECT *, lag(millis) OVER (PARTITION BY zone ORDER BY bound) AS previous_millis FROM (
              SELECT zone, bound, epoch_ms(timezone(zone, timezone('UTC', bound))) AS millis
              FROM (SELECT make_timestamp((SELECT min(time_nanos) // 1000000000 FROM all_events) * 1000000 + i * 50000) AS bound
                    FROM range(-1200, 2400 + (SELECT (max(time_nanos) - min(time_nanos)) // 50000000 FROM all_events)) AS r(i)),
                unnest(['UTC', 'America/New_York', 'Asia/Kathmandu']) AS z(zone));
            CREATE MACRO list_bounds(period, phase, zone_name) AS TABLE
            SELECT bound FROM clocks WHERE zone = zone_name AND (millis - phase) % period < greatest(1, millis - previous_millis);
            """;

    private final Connection connection = DriverManager.getConnection("jdbc:duckdb:");
    private final Statement statement = connection.createStatement();

    DuckDbOracle(GraphWorkload workload, GraphScenario scenario) throws SQLException {
        statement.execute(SETUP);
        List<List<Object>> events = new ArrayList<>();
        for (EventRow row : scenario.getRows()) {
            long sequence = 2L * events.size() + workload.getStreamIndex(row.offset());
            events.add(appendElements(Arrays.asList(row.values()), row.timeNanos(), sequence));
        }
        loadTable("all_events", appendColumns(workload.stream(), "time_nanos", "seq"), events);
        statement.execute(WINDOW_BOUNDS);
        statement.execute("""
                CREATE VIEW visible AS FROM all_events
                WHERE getvariable('start_nanos') <= time_nanos AND time_nanos < getvariable('end_nanos');
                CREATE VIEW events AS FROM visible WHERE seq % 2 = 0;
                CREATE VIEW others AS FROM visible WHERE seq % 2 = 1;
                """);

        List<List<Object>> labels = new ArrayList<>();
        NavigableMap<Long, List<List<Object>>> versions = scenario.getReferenceVersions();
        versions.forEach((startNanos, rows) -> {
            long endNanos = Objects.requireNonNullElse(versions.higherKey(startNanos), Long.MAX_VALUE);
            rows.forEach(row -> labels.add(appendElements(row, startNanos, endNanos)));
        });
        loadTable("labels", appendColumns(workload.reference(), "valid_from", "valid_to"), labels);
    }

    /** Asserts that {@code actual} equals DuckDB's result of {@code query} during {@code lifetime}, in event order. */
    void assertEqualRows(RandomQuery query, GraphScenario.Lifetime lifetime, List<List<Object>> actual)
            throws SQLException {
        statement.execute("SET VARIABLE start_nanos = %d; SET VARIABLE end_nanos = %d"
                .formatted(lifetime.query().startNanos(), lifetime.endNanos()));
        List<List<Object>> expected = runQuery(query);

        assertThat(actual.size()).as("row count of %s", query.sql()).isEqualTo(expected.size());
        for (int row = 0; row < actual.size(); row++) {
            for (int column = 0; column < actual.get(row).size(); column++) {
                Object actualValue = actual.get(row).get(column);
                Object expectedValue = expected.get(row).get(column);
                if (!areEqual(actualValue, expectedValue)) {
                    String name = query.plan().columns().get(column).name();
                    throw new AssertionError("row %d has %s = %s, but DuckDB has %s%n%s%n%s"
                            .formatted(row, name, actualValue, expectedValue, actual.get(row), query.sql()));
                }
            }
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private static List<Column> appendColumns(Table table, String firstName, String secondName) {
        return appendElements(
                table.columns(),
                new Column(firstName, SqlType.BIGINT, false),
                new Column(secondName, SqlType.BIGINT, false));
    }

    private static <T> List<T> appendElements(List<T> list, T first, T second) {
        return Stream.concat(list.stream(), Stream.of(first, second)).toList();
    }

    private static boolean areEqual(Object actual, Object expected) {
        if (actual instanceof Double left && expected instanceof Double right) {
            return Math.abs(left - right) <= DOUBLE_TOLERANCE * Math.max(1, Math.abs(right));
        }
        return (actual instanceof BigDecimal left && expected instanceof BigDecimal right)
                ? left.compareTo(right) == 0
                : Objects.equals(actual, expected);
    }

    private void loadTable(String name, List<Column> columns, List<List<Object>> rows) throws SQLException {
        statement.execute(columns.stream()
                .map(column -> column.name() + " "
                        + (column.type().kind() == TypeKind.TIMESTAMP ? "TIMESTAMP" : column.type()))
                .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")")));
        try (DuckDBAppender appender = connection.unwrap(DuckDBConnection.class).createAppender(name)) {
            for (List<Object> row : rows) {
                appender.beginRow();
                for (int index = 0; index < row.size(); index++) {
                    appendValue(appender, row.get(index), columns.get(index).type());
                }
                appender.endRow();
            }
        }
    }

    private static void appendValue(DuckDBAppender appender, Object value, SqlType type) throws SQLException {
        if (value == null) {
            appender.appendNull();
            return;
        }
        switch (type.kind()) {
            case BOOLEAN -> appender.append((boolean) value);
            case INT -> appender.append(Math.toIntExact((long) value));
            case BIGINT, INTERVAL -> appender.append((long) value);
            case DOUBLE -> appender.append((double) value);
            case DECIMAL -> appender.append((BigDecimal) value);
            case VARCHAR -> appender.append((String) value);
            case TIMESTAMP -> appender.appendEpochMicros(TimeUnit.NANOSECONDS.toMicros((long) value));
        }
    }

    private List<List<Object>> runQuery(RandomQuery query) {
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
