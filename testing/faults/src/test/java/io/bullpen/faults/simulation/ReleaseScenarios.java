package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.PlanEntry;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.plan.physical.Strategy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Records the fixtures of {@link UpgradeTest} that the directory {@code arguments[0]} lacks. See docs/testing.md. */
final class ReleaseScenarios {
    private ReleaseScenarios() {}

    public static void main(String[] arguments) throws IOException {
        Path outputDirectory = Files.createDirectories(Path.of(arguments[0]));
        Map<String, Supplier<ReleaseFixture>> scenarios = new TreeMap<>(Map.of(
                "aggregates",
                ReleaseScenarios::recordAggregates,
                "sharing",
                ReleaseScenarios::recordSharing,
                "input-rules",
                ReleaseScenarios::recordInputRules,
                "partitioned",
                ReleaseScenarios::recordPartitionedSources,
                "plan-changes",
                ReleaseScenarios::recordPlanChanges,
                "joins",
                () -> startJoins().recordFixture(4000),
                "archive",
                ReleaseScenarios::recordArchive,
                "window-kinds",
                ReleaseScenarios::recordWindowKinds,
                "complete-merge",
                () -> recordLifecycle(/* mergePending= */ false),
                "pending-merge",
                () -> recordLifecycle(/* mergePending= */ true)));
        scenarios.put("changes", ReleaseScenarios::recordChanges);
        for (var scenario : scenarios.entrySet()) {
            Path file = outputDirectory.resolve(scenario.getKey() + ".json.gz");
            if (!Files.exists(file)) {
                scenario.getValue().get().writeFile(file);
            }
        }
    }

    private static ReleaseFixture recordAggregates() {
        ReleaseRecorder recorder = new ReleaseRecorder(4, 60);
        ReleaseQueries queries = createEvents(recorder);
        queries.createFrames("name", "key");
        queries.createSequentialFrames();
        queries.createFrames("", "time");
        queries.createFrames("flag", "single");
        queries.createWindows("name", "key");
        queries.createWindows("venue", "two-phase");
        queries.createWindows("flag", "single");
        recorder.takeCatalogSnapshot(/* deleteHistory= */ true);
        recorder.runFeed(9500);
        return recorder.recordFixture(4000);
    }

    private static ReleaseFixture recordWindowKinds() {
        ReleaseRecorder recorder = new ReleaseRecorder(3, 60);
        ReleaseQueries queries = createEvents(recorder);
        queries.createStatistics("name", "key");
        queries.createStatistics("venue", "two-phase");
        queries.createKeyedWindows();
        recorder.runFeed(9500);
        return recorder.recordFixture(4000);
    }

    /** Has the operators that format 4 has added. */
    private static ReleaseFixture recordChanges() {
        ReleaseRecorder recorder = new ReleaseRecorder(3, 60);
        createEvents(recorder);
        String changes = " EMIT CHANGES EVERY INTERVAL '1' SECOND";
        String totals =
                "COUNT(*) AS n, SUM(wide) AS total, MAX(price) AS high, LAST_VALUE(note) AS note, MEDIAN(small) AS median";
        String hop = "HOP(TABLE events, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '8' SECOND)";
        SortedMap<String, String> queries = new TreeMap<>();
        queries.put("totals", "SELECT name, %s FROM events GROUP BY name".formatted(totals) + changes);
        queries.put("grand_total", "SELECT %s FROM events WHERE small > 50".formatted(totals) + changes);
        queries.put(
                "latest",
                "SELECT name, %s FROM LATEST(TABLE events, DESCRIPTOR(name, venue)) WHERE flag GROUP BY name"
                                .formatted(totals)
                        + changes);
        queries.put("revised_bars", """
                SELECT FLOOR(ts TO SECOND) AS bar_time, %s
                FROM LATEST(TABLE events, DESCRIPTOR(big), DESCRIPTOR(ts), INTERVAL '3' SECOND) GROUP BY FLOOR(ts TO SECOND)""".formatted(totals) + changes);
        queries.put(
                "sectors",
                "SELECT n.sector, SUM(e.price * n.lot) AS total FROM LATEST(TABLE events, DESCRIPTOR(name)) e JOIN names n ON e.name = n.name GROUP BY n.sector"
                        + changes);
        queries.put("range_join", "SELECT e.ts, e.small, n.name FROM events e JOIN names n ON n.lot >= e.small");
        queries.put(
                "listed",
                "SELECT ts, name, CAST(ts AS TIME(3)) AS time_of_day FROM events WHERE name IN (SELECT name FROM names WHERE lot > 5)");
        queries.put(
                "sketches",
                "SELECT name, window_end, APPROX_COUNT_DISTINCT(note) AS notes, APPROX_PERCENTILE(price, 0.9) AS high FROM %s GROUP BY name, window_start, window_end"
                        .formatted(hop));
        queries.put(
                "subtotals",
                "SELECT window_end, venue, flag, SUM(big) AS total FROM %s GROUP BY window_start, window_end, ROLLUP (venue, flag)"
                        .formatted(hop));
        queries.put("frame_ends", """
                SELECT name, ts, SUM(small) OVER (PARTITION BY name ORDER BY ts ROWS BETWEEN 9 PRECEDING AND 2 PRECEDING) AS earlier,
                  MAX(price) OVER (PARTITION BY name ORDER BY ts RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND INTERVAL '2' SECOND FOLLOWING) AS high
                FROM events""");
        queries.forEach((name, sql) -> recorder.execute("CREATE QUERY " + name + " AS " + sql));
        recorder.runFeed(6000);
        changeNames(recorder);
        recorder.runFeed(3500);
        return recorder.recordFixture(4000);
    }

    private static ReleaseFixture recordSharing() {
        ReleaseRecorder recorder = new ReleaseRecorder(3, 80);
        ReleaseQueries queries = createEvents(recorder);
        queries.createFilters();
        queries.createKeyTypes();
        queries.createCompositions();
        recorder.runFeed(7000);
        // These queries are planned with statistics, and enter operators that already have state.
        ReleaseQueries laterQueries = new ReleaseQueries(recorder, "events", "later");
        laterQueries.createFilters();
        laterQueries.createCompoundKeys();
        recorder.runFeed(3000);
        changeNames(recorder);
        recorder.runFeed(2500);
        return recorder.recordFixture(4000);
    }

    /** Stops after committing results of records that later releases read differently, and before a checkpoint has them. */
    private static ReleaseFixture recordInputRules() {
        ReleaseRecorder recorder = new ReleaseRecorder(2, 20);
        recorder.createStream("events", ", 'checkpoint-interval' = '1 h'");
        recorder.execute("""
        CREATE QUERY totals AS SELECT COUNT(*) OVER w AS n, SUM(small) OVER w AS total, MAX(seen) OVER w AS latest
        FROM events WINDOW w AS (PARTITION BY name ORDER BY ts ROWS UNBOUNDED PRECEDING)""");
        recorder.runFeed(4000);
        for (String fields : List.of(
                "'seen':'2026-02-19T21:20:00+0000'",
                "'seen':'2026-02-19 21:20:00 UTC'",
                "'seen':1780000000.25",
                "'small':1,'SMALL':1000",
                "'Small':2,'SMALL':2000")) {
            long nowMillis = recorder.simulator.getEpochMillis();
            String value =
                    "{'name':'hot',%s,'ts':%d}".formatted(fields, nowMillis).replace('\'', '"');
            new ReleaseFixture.InputRecord("events", 0, nowMillis, value).appendTo(recorder.log);
        }
        recorder.runFeed(2000);
        return recorder.recordFixture(2000);
    }

    private static ReleaseFixture recordPartitionedSources() {
        ReleaseRecorder recorder = new ReleaseRecorder(2, 80);
        createNames(recorder);
        for (String partitioner : List.of("murmur2", "crc32")) {
            recorder.createStream(partitioner, ", 'partitioned-by' = 'name', 'partitioner' = '" + partitioner + "'");
            new ReleaseQueries(recorder, partitioner, partitioner).createCompositions();
        }
        new ReleaseQueries(recorder, "murmur2", "murmur2").createFilters();
        new ReleaseQueries(recorder, "crc32", "crc32").createWindows("name", "key");
        recorder.runFeed(8500);
        return recorder.recordFixture(3000);
    }

    /** Runs every kind of stream join and a union over a JSON stream and an Avro stream, and queries on each alone. */
    private static ReleaseRecorder startJoins() {
        ReleaseRecorder recorder = new ReleaseRecorder(3, 40);
        ReleaseQueries events = createEvents(recorder);
        recorder.createAvroStream();
        String pairs =
                "SELECT e.name, e.ts, e.big, q.ts AS quote_time, q.price, q.small FROM events e %s JOIN quotes q ON e.name = q.name AND %s";
        String interval = "q.ts BETWEEN e.ts - INTERVAL '3' SECOND AND e.ts + INTERVAL '3' SECOND AND q.small > 80";
        String windows = """
                (SELECT name, window_start, window_end, COUNT(*) AS row_count, SUM(price) AS total
                FROM %s GROUP BY name, window_start, window_end)""";
        String tumble = windows.formatted("TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '7' SECOND)");
        SortedMap<String, String> queries = new TreeMap<>();
        queries.put("event_totals", events.formatRunningTotals());
        queries.put("quote_totals", new ReleaseQueries(recorder, "quotes", "quotes").formatRunningTotals());
        queries.put(
                "quote_sessions",
                "SELECT * FROM "
                        + windows.formatted(
                                "SESSION(TABLE quotes PARTITION BY name, DESCRIPTOR(ts), INTERVAL '1' SECOND)"));
        queries.put("asof_unbounded", pairs.formatted("ASOF", "e.ts >= q.ts AND q.small > 90"));
        queries.put(
                "asof_tolerance",
                pairs.formatted("ASOF LEFT", "e.ts - INTERVAL '3' SECOND >= q.ts TOLERANCE INTERVAL '1' SECOND"));
        queries.put("asof_delayed", pairs.formatted("ASOF LEFT", "e.ts + INTERVAL '4' SECOND >= q.ts"));
        queries.put("interval_inner", pairs.formatted("", interval));
        queries.put("interval_left", pairs.formatted("LEFT", interval));
        queries.put(
                "window_join",
                "SELECT e.*, q.total AS quoted FROM %s e JOIN %s q USING (name, window_start, window_end)"
                        .formatted(tumble.formatted("events"), tumble.formatted("quotes")));
        queries.put("union_totals", """
                SELECT name, ts, SUM(price) OVER (PARTITION BY name ORDER BY ts ROWS UNBOUNDED PRECEDING) AS total
                FROM (SELECT name, ts, price FROM events UNION ALL SELECT name, ts, price FROM quotes)""");
        queries.forEach((name, sql) -> recorder.execute("CREATE QUERY " + name + " AS " + sql));
        recorder.runFeed(9500);
        return recorder;
    }

    /** A silent partition holds the joins, and the records that wait for it remain only in the archives. */
    private static ReleaseFixture recordArchive() {
        ReleaseRecorder recorder = startJoins();
        recorder.runFeedWithout(new LogPartition("quotes", 0), 8000);
        recorder.simulator.runFor(20_000);
        return recorder.recordFixture(4000).expireRecords(List.of("events", "quotes"));
    }

    /** The frequent keys are split by time, and the HOP windows have switched their strategy. */
    private static ReleaseFixture recordPlanChanges() {
        ReleaseRecorder recorder = new ReleaseRecorder(6, 600);
        ReleaseQueries queries = createEvents(recorder);
        queries.createSplittableFrames();
        queries.createWindows("name", "key");
        recorder.runFeedUntil(() -> recorder.getCatalog().plans().values().stream()
                .anyMatch(plan -> !plan.getLatest().choices().keySplits().isEmpty()));
        recorder.runFeed(2000);
        recorder.simulator.awaitResult(
                recorder.cluster.findLeader().orElseThrow().recordAtCut(_ -> true, ReleaseScenarios::switchStrategies));
        recorder.runFeed(2500);
        return recorder.recordFixture(1000);
    }

    /** Stops during a merge, with another catch-up dataflow running. The catalog has every type of change. */
    private static ReleaseFixture recordLifecycle(boolean mergePending) {
        ReleaseRecorder recorder = new ReleaseRecorder(2, 40);
        ReleaseQueries queries = createEvents(recorder);
        String totals = queries.formatRunningTotals();
        String windows = queries.formatSlidingTotals();
        queries.createCompositions();
        changeOtherObjects(recorder);
        recorder.createStream("orders", "");
        ReleaseQueries orders = new ReleaseQueries(recorder, "orders", "orders");
        recorder.execute("CREATE QUERY unlimited AS " + orders.formatRunningTotals());
        recorder.execute(
                "CREATE QUERY suspended_frame WITH ('max-output-rate' = '2') AS " + orders.formatRunningTotals());
        recorder.execute("CREATE QUERY suspended_window WITH ('max-state' = '1 B') AS " + orders.formatSlidingTotals());
        recorder.execute("CREATE QUERY resumed WITH ('max-state' = '1 B') AS " + totals);
        List.of("dropped", "replaced_frame")
                .forEach(name -> recorder.execute("CREATE QUERY " + name + " AS " + totals));
        List.of("replaced_window", "replacing")
                .forEach(name -> recorder.execute("CREATE QUERY " + name + " AS " + windows));
        recorder.execute("ALTER TABLE events ADVANCE WATERMARK TO TIMESTAMP '2027-01-08 00:00:01'");
        recorder.runFeed(6000);
        recorder.log.ensureTopic("events", 4);
        recorder.execute("DROP QUERY dropped");
        recorder.execute("CREATE OR REPLACE QUERY replaced_frame AS " + totals.replace("MAX", "MIN"));
        recorder.execute("CREATE OR REPLACE QUERY replaced_window AS " + windows.replace("MAX", "MIN"));
        recorder.execute("ALTER QUERY resumed RESUME WITH ('max-state' = 'unlimited')");
        recorder.runFeed(4000);
        createCatchUpQueries(queries, "merged");
        recorder.runFeed(8000);
        recorder.runFeedUntil(() -> recorder.getCatalog().dataflows().values().stream()
                .allMatch(dataflow -> dataflow.primary() && dataflow.merges().isEmpty()));
        changeNames(recorder);
        // Slow commits defer the merges until both catch-up dataflows have checkpoints.
        recorder.cluster.getProcess("worker").delayCommits("bullpen.output", 600);
        for (String name : List.of("merging", "catching_up")) {
            recorder.runFeed(4000);
            createCatchUpQueries(queries, name);
        }
        recorder.runFeed(4000);
        recorder.cluster.getProcess("worker").delayCommits("bullpen.output", 0);
        recorder.runFeed(1000);
        recorder.execute("CREATE OR REPLACE QUERY replacing AS " + windows.replace("MAX", "COUNT"));
        recorder.takeCatalogSnapshot(/* deleteHistory= */ mergePending);
        recorder.runFeedUntil(() -> recorder.getCatalog().dataflows().values().stream()
                .flatMap(dataflow -> dataflow.merges().stream())
                .anyMatch(merge -> merge.isPending() == mergePending));
        return recorder.recordFixture(
                6000,
                "ALTER QUERY suspended_frame RESUME WITH ('max-output-rate' = 'unlimited')",
                "ALTER QUERY suspended_window RESUME WITH ('max-state' = 'unlimited')");
    }

    /** Leaves a user, an Avro table with changed options, and a dataflow that has failed because its topic was deleted. */
    private static void changeOtherObjects(ReleaseRecorder recorder) {
        recorder.execute("CREATE USER analyst PASSWORD 'fixture-password'");
        recorder.execute("CREATE USER removed PASSWORD 'fixture-password'");
        recorder.execute("DROP USER removed");
        for (String table : List.of("removed", "failed")) {
            recorder.createTable(table, "'format' = 'avro', 'max-future-skew' = 'off'");
            recorder.execute("CREATE QUERY %1$s_names AS SELECT name FROM %1$s".formatted(table));
        }
        recorder.simulator.runFor(3000);
        recorder.execute("DROP QUERY removed_names");
        recorder.execute("DROP TABLE removed");
        recorder.execute("ALTER TABLE failed SET ('idle-timeout' = '1 h', 'checkpoint-interval' = '10 s')");
        recorder.log.deleteTopic("failed");
    }

    private static void createCatchUpQueries(ReleaseQueries queries, String prefix) {
        String statement = "CREATE QUERY " + prefix + "_%s WITH ('start' = 'earliest') AS %s";
        queries.recorder().execute(statement.formatted("frame", queries.formatRunningTotals()));
        queries.recorder().execute(statement.formatted("window", queries.formatSlidingTotals()));
    }

    private static ReleaseQueries createEvents(ReleaseRecorder recorder) {
        createNames(recorder);
        recorder.createStream("events", "");
        return new ReleaseQueries(recorder, "events", "events");
    }

    private static void createNames(ReleaseRecorder recorder) {
        recorder.execute("CREATE TABLE names (name VARCHAR PRIMARY KEY, sector VARCHAR, lot INT)");
        recorder.editRows(
                "names",
                RowEdit.of(
                        true,
                        List.of(),
                        List.of(
                                List.of("hot", "energy", 100L),
                                List.of("k1", "energy", 10L),
                                List.of("k2", "santé", 1L),
                                List.of("k3", "santé", 5L),
                                Arrays.asList("k4", null, null))));
    }

    private static void changeNames(ReleaseRecorder recorder) {
        recorder.editRows(
                "names",
                RowEdit.of(
                        false,
                        List.of(List.of("k2", "santé", 1L)),
                        List.of(List.of("hot", "santé", 50L), List.of("k5", "mining", 2L))));
    }

    /** Returns the plan version that the coordinator records when two phases become cheaper for the HOP windows. */
    private static List<CatalogChange> switchStrategies(Catalog catalog, long cutNanos) {
        PlanEntry plan = catalog.plans().firstEntry().getValue();
        SortedMap<Integer, Strategy> strategies = new TreeMap<>();
        catalog.queries().values().stream()
                .filter(entry -> entry.sql().contains("HOP("))
                .forEach(entry -> strategies.put(entry.query().id(), Strategy.TWO_PHASE));
        return List.of(
                plan.withVersion(cutNanos, plan.getLatest().choices().withStrategies(strategies), Long.MIN_VALUE));
    }
}
