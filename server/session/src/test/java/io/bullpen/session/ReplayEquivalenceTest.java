package io.bullpen.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.reference.ReferenceExecutor;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.ValueText;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares replays with the reference executor. Each record has its own bit as its quantity, so the {@code total} of a result, as the
 * reference computes it, names the records from which that result derives.
 */
class ReplayEquivalenceTest extends SessionFixture {
    private static final String BARS =
            "SELECT symbol, window_time AS t, SUM(bits) AS total FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND) GROUP BY symbol, window_start, window_end, window_time";
    private static final String FALLIBLE_SUM = "SUM(bits / SIGN(bits % 7 - 1))";
    private static final String UNION = "SELECT * FROM trades UNION ALL SELECT * FROM quotes";
    private static final String PAIRS =
            "SELECT l.symbol, l.ts AS t, l.bits + COALESCE(r.bits, 0) AS total FROM trades l %s JOIN quotes r ON l.symbol = r.symbol AND %s";
    private static final String NEARBY = "r.ts BETWEEN l.ts - INTERVAL '0.5' SECOND AND l.ts + INTERVAL '1' SECOND";
    private static final String FRAME = "SELECT symbol, ts AS t, SUM(bits) OVER (%s) AS total FROM %s";
    private static final String GROUPS =
            "SELECT symbol, %s AS t, %s AS total FROM %s GROUP BY symbol, window_start, window_end";

    private record SourceRecord(String stream, EventRow row, long bit, boolean late) {}

    private final List<SourceRecord> records = new ArrayList<>();

    static Stream<String> listQueries() {
        return Stream.of(
                "SELECT symbol, ts + INTERVAL '1' SECOND AS t, bits AS total FROM trades WHERE bits % 3 = 1",
                "SELECT symbol, FLOOR(ts TO SECOND) AS t, bits AS total FROM (" + UNION + ")",
                BARS,
                BARS.replace("SUM(bits)", FALLIBLE_SUM),
                BARS + " UNION ALL SELECT symbol, ts, bits FROM quotes",
                GROUPS.formatted(
                        "window_start",
                        "SUM(bits)",
                        "HOP(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND)"),
                GROUPS.formatted(
                        "window_start",
                        "SUM(bits)",
                        "CUMULATE(TABLE trades, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND)"),
                GROUPS.formatted(
                        "window_end",
                        "SUM(bits)",
                        "SESSION(TABLE trades PARTITION BY symbol, DESCRIPTOR(ts), INTERVAL '1' SECOND)"),
                GROUPS.formatted(
                        "window_start",
                        "LOCF(SUM(bits))",
                        "TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '0.5' SECOND, GAP_FILL => INTERVAL '1' SECOND)"),
                "WITH bars AS (" + BARS + ") "
                        + GROUPS.formatted(
                                "window_end", "SUM(total)", "TUMBLE(TABLE bars, DESCRIPTOR(t), INTERVAL '4' SECOND)"),
                "SELECT symbol, t, SUM(total) OVER (ORDER BY t ROWS 2 PRECEDING) AS total FROM (" + BARS + ")",
                BARS + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY COUNT(*) DESC) = 1",
                "SELECT symbol, ts AS t, bits AS total FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '2' SECOND) QUALIFY ROW_NUMBER() OVER (PARTITION BY symbol, window_start, window_end ORDER BY bits % 7) <= 2",
                FRAME.formatted("PARTITION BY symbol ORDER BY ts ROWS 2 PRECEDING", "trades"),
                FRAME.formatted("PARTITION BY symbol ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING", "trades"),
                FRAME.formatted("PARTITION BY symbol, SESSION(ts, INTERVAL '1' SECOND) ORDER BY ts", "trades"),
                FRAME.formatted("PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING", "(" + UNION + ")"),
                "SELECT sector AS symbol, window_start AS t, SUM(bits) AS total FROM TUMBLE(TABLE trades, DESCRIPTOR(ts), INTERVAL '2' SECOND) JOIN symbols USING (symbol) GROUP BY sector, window_start, window_end",
                "SELECT sector AS symbol, t, total FROM (" + BARS + ") JOIN symbols USING (symbol)",
                "SELECT s.symbol, t, total FROM (" + BARS + ") b JOIN symbols s ON s.symbol >= b.symbol",
                FRAME.formatted(
                        "PARTITION BY symbol ORDER BY ts ROWS 1 PRECEDING",
                        "trades WHERE EXISTS (SELECT 1 FROM symbols s WHERE s.symbol < trades.symbol)"),
                PAIRS.formatted("ASOF", "l.ts >= r.ts"),
                PAIRS.formatted("ASOF LEFT", "l.ts > r.ts TOLERANCE INTERVAL '0.5' SECOND"),
                PAIRS.formatted("ASOF", "l.ts + INTERVAL '1' SECOND >= r.ts"),
                PAIRS.formatted("", NEARBY),
                PAIRS.formatted("LEFT", NEARBY + " AND l.bits > r.bits"),
                "SELECT l.symbol, l.t, l.total + r.total AS total FROM (%s) l JOIN (%s) r ON l.symbol = r.symbol AND l.t = r.t"
                        .formatted(BARS, BARS.replace("trades", "quotes")));
    }

    @ParameterizedTest
    @MethodSource("listQueries")
    void selectsAndExplainsTheResultsOfTheReference(String sql) throws InterruptedException {
        Random random = new Random(sql.hashCode() + Long.getLong("firstSeed", 0));
        createInput(random);
        execute("CREATE QUERY q WITH ('start' = 'earliest') AS " + sql);
        List<List<Object>> results = computeResults(sql, false);
        assertThat(results).isNotEmpty();

        for (String bounds : List.of(
                "t BETWEEN %s AND %s",
                "t > %s AND %s > t", "t IN (%s, %s)", "NOT (t <= %s OR t > %s)", "t >= %s", "t < %s")) {
            Object[] times = random.ints(2, 0, results.size())
                    .mapToObj(index -> formatTime(results.get(index)))
                    .sorted()
                    .toArray();
            String bounded = "SELECT * FROM (" + sql + ") WHERE " + bounds.formatted(times);
            if (sql.contains(FALLIBLE_SUM)
                    && readsFailingRow(
                            bounds.replace("IN (%s, %s)", "BETWEEN %s AND %s").formatted(times))) {
                assertThatThrownBy(() -> queryRows(bounded)).as(bounded).hasMessageContaining("division by zero");
                continue;
            }
            assertReferenceResults(bounded);
        }
        Collections.shuffle(results, random);
        for (List<Object> result :
                results.stream().limit(Integer.getInteger("resultCount", 4)).toList()) {
            String keyAndTime = " WHERE symbol = '%s' AND t = %s".formatted(result.getFirst(), formatTime(result));
            String selected = "SELECT * FROM (" + sql + ")" + keyAndTime;
            if (sql.contains(FALLIBLE_SUM) && readsFailingRow(keyAndTime.replace(" WHERE ", ""))) {
                assertThatThrownBy(() -> queryRows(selected)).as(selected).hasMessageContaining("division by zero");
            } else {
                assertReferenceResults(selected);
            }
            String condition = keyAndTime + (random.nextBoolean() ? "" : " AND total = " + result.getLast());
            assertThat(queryRows("EXPLAIN RESULT OF q" + condition, "outcome", "stream", "partition", "offset"))
                    .as(condition)
                    .containsExactlyInAnyOrderElementsOf(listSourceRecords("SELECT * FROM (" + sql + ")" + condition));
        }
        assertThat(queryRows("COMPARE QUERY q WITH (" + sql + ") WHERE t < '2027-01-07 23:59:30'"))
                .isEmpty();
        assertThat(notices.getLast()).isEqualTo("results that are equal: " + results.size());
    }

    private void assertReferenceResults(String sql) throws InterruptedException {
        assertThat(queryRows(sql, "symbol", "total"))
                .as(sql)
                .containsExactlyInAnyOrderElementsOf(computeResults(sql, false).stream()
                        .map(row -> row.getFirst() + "|" + row.getLast())
                        .toList());
    }

    /** Returns true if a row on which {@link #FALLIBLE_SUM} fails lies in a window that satisfies {@code condition}. */
    private boolean readsFailingRow(String condition) {
        String failingBars = BARS.replace("GROUP BY", "WHERE bits % 7 = 1 GROUP BY");
        return !computeResults("SELECT * FROM (" + failingBars + ") WHERE " + condition, false)
                .isEmpty();
    }

    private List<String> listSourceRecords(String sql) {
        long usedBits = combineTotals(computeResults(sql, false));
        long bitsWithLate = combineTotals(computeResults(sql, true));
        return records.stream()
                .filter(record -> (record.bit & (record.late ? bitsWithLate : usedBits)) != 0)
                .map(record -> "%s|%s|%d|%d"
                        .formatted(
                                record.late ? "late" : "used",
                                record.stream,
                                record.row.partition(),
                                record.row.offset()))
                .toList();
    }

    private static long combineTotals(List<List<Object>> results) {
        return results.stream().mapToLong(row -> (Long) row.getLast()).reduce(0, (left, right) -> left | right);
    }

    private static String formatTime(List<Object> result) {
        return "TIMESTAMP '" + ValueText.formatTimestamp((Long) result.get(1)) + "'";
    }

    private List<List<Object>> computeResults(String sql, boolean acceptsLate) {
        LogicalPlan plan = QueryTranslator.translateQuery(SqlText.of(sql), CatalogLookup.listTables(control.catalog));
        return ReferenceExecutor.of(plan)
                .withReference(control.catalog.references().get("symbols"))
                .executeRows(records.stream()
                        .filter(record -> plan.readsTable(record.stream) && (acceptsLate || !record.late))
                        .collect(Collectors.groupingBy(
                                SourceRecord::stream, Collectors.mapping(SourceRecord::row, Collectors.toList()))))
                .rows();
    }

    private void createInput(Random random) throws InterruptedException {
        topics.ensureTopic("quotes", 2);
        for (String stream : List.of("trades", "quotes")) {
            topics.useCreateTime(stream);
            execute(CREATE_TRADES
                    .replace("WITH (", "WITH ('max-future-skew' = '1 ms', ")
                    .replace("WATERMARK", "bits BIGINT, WATERMARK")
                    .replace("trades", stream));
            for (int partition = 0; partition < 2; partition++) {
                long maxMillis = -60_000;
                for (int offset = 0; offset < 15; offset++) {
                    long millis = maxMillis + 500L * random.nextInt(offset == 0 ? 0 : -1, 3);
                    long bit = 1L << records.size();
                    String symbol = random.nextBoolean() ? "A" : "B";
                    long epochMillis = Simulator.START_EPOCH_MILLIS + millis;
                    String value = "{\"symbol\":\"%s\",\"ts\":%d,\"bits\":%d}".formatted(symbol, epochMillis, bit);
                    topics.appendRecord(
                            new LogPartition(stream, partition), epochMillis, null, ByteSlice.ofUtf8(value), Map.of());
                    var row = EventRow.ofSource(
                            toNanos(millis), partition, offset, new Object[] {symbol, toNanos(millis), bit});
                    records.add(new SourceRecord(stream, row, bit, millis < maxMillis));
                    if (millis < maxMillis) {
                        commitLateRecord(stream, partition, offset, millis);
                    }
                    maxMillis = Math.max(maxMillis, millis);
                }
            }
            execute("ALTER TABLE " + stream + " ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:00'");
        }
        execute(CREATE_SYMBOLS + "; INSERT INTO symbols VALUES ('A', 'x', 1), ('B', 'y', 1)");
        var change = new ReferenceEntry.Change(toNanos(-56_500), false, List.of(), List.of(List.of("B", "x", "1")));
        control.applyChanges(List.of(new CatalogChange.ChangeReference("symbols", change)));
    }
}
