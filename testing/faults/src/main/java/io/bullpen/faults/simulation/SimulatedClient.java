package io.bullpen.faults.simulation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.adaptation.PlanAdapter;
import io.bullpen.data.QueryException;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.simulation.Simulator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.StatementParser;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Issues random statements, and remembers what the cluster has acknowledged. */
final class SimulatedClient {
    private static final int MAX_REPLACEMENT_DELAY_MILLIS = 6000;
    private static final String TUMBLE = "TABLE(TUMBLE(TABLE events, DESCRIPTOR(event_time), INTERVAL '2' SECOND))";
    private static final String HOP =
            "TABLE(HOP(TABLE events, DESCRIPTOR(event_time), INTERVAL '1' SECOND, INTERVAL '3' SECOND))";
    private static final String SUMS = "(SELECT name, window_start, window_end, window_time, SUM(amount) AS s FROM "
            + TUMBLE + " GROUP BY name, window_start, window_end, window_time)";
    private static final List<String> QUERIES = List.of(
            "SELECT name, event_time, AVG(amount) OVER (PARTITION BY name ORDER BY event_time ROWS 3 PRECEDING) AS v FROM events",
            "SELECT name, event_time, MAX(amount) OVER (PARTITION BY name ORDER BY event_time ROWS 40 PRECEDING) AS v FROM events WHERE amount < 8",
            "SELECT event_time, SUM(100 / amount) OVER (ORDER BY event_time ROWS 5 PRECEDING) AS v FROM events",
            "SELECT name, LAG(amount, 2) OVER (PARTITION BY name ORDER BY event_time) AS v FROM events",
            "SELECT name, SUM(amount / 7e0) OVER (PARTITION BY name ORDER BY event_time RANGE INTERVAL '2' SECOND PRECEDING) AS v FROM events",
            "SELECT name, COUNT(amount) OVER (PARTITION BY name ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS v FROM events",
            "SELECT name, window_end, LAST_VALUE(amount) AS l, AVG(amount / 7e0) AS a, MIN(amount) AS m FROM " + HOP
                    + " GROUP BY name, window_start, window_end",
            "SELECT e.name, event_time, category FROM events e JOIN names n ON e.name = n.name WHERE amount > 4",
            "SELECT name, window_end, FIRST_VALUE(amount) AS f, COUNT(*) AS c FROM " + TUMBLE
                    + " GROUP BY name, window_start, window_end",
            "SELECT category, window_end, SUM(amount) AS s FROM " + HOP
                    + " e JOIN names n ON e.name = n.name GROUP BY category, window_start, window_end",
            "SELECT name, SUM(amount) OVER (PARTITION BY name, FLOOR(event_time TO SECOND) ORDER BY event_time) AS v FROM events",
            "SELECT name, EMA(amount, 0.1) OVER (PARTITION BY name ORDER BY event_time) AS v FROM events",
            "SELECT window_end, COUNT(DISTINCT name) AS c, SUM(amount) AS s FROM " + HOP.replace("HOP", "CUMULATE")
                    + " GROUP BY window_start, window_end",
            "SELECT name, MAX(s) OVER (PARTITION BY name ORDER BY window_time ROWS 2 PRECEDING) AS v FROM " + SUMS,
            "SELECT name, window_end, s FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY s DESC) AS r FROM "
                    + SUMS + ") WHERE r <= 2",
            "SELECT name, SUM(twice(amount)) OVER (PARTITION BY name ORDER BY event_time ROWS 3 PRECEDING) AS v FROM small_amounts AS events",
            "SELECT * FROM permanent AS events",
            "SELECT l.name, l.amount - r.amount AS v FROM events l ASOF JOIN events r ON l.name = r.name AND l.event_time > r.event_time",
            "SELECT name, window_end, LAST_VALUE(amount) AS v FROM TUMBLE((SELECT l.* FROM events l LEFT JOIN events r ON l.name = r.name AND 10 / r.amount = l.amount + 1"
                    + " AND r.event_time BETWEEN l.event_time AND l.event_time + INTERVAL '1.5' SECOND WHERE r.name IS NULL),"
                    + " DESCRIPTOR(event_time), INTERVAL '1' SECOND) GROUP BY name, window_start, window_end",
            "SELECT l.name, l.event_time FROM " + HOP + " l JOIN (SELECT window_end, MAX(amount) AS amount FROM " + HOP
                    + " GROUP BY window_start, window_end) r USING (amount, window_end)",
            "SELECT name, MEDIAN(amount) OVER w AS m, ARG_MAX(event_time, amount) OVER w AS a, CORR(amount, SECOND(event_time)) OVER w AS c,"
                    + " LAG(NULLIF(amount, 3), 1 + 1) IGNORE NULLS OVER w AS l, RANK() OVER w AS r FROM events WINDOW w AS (PARTITION BY name ORDER BY event_time ROWS 9 PRECEDING) QUALIFY m > 2",
            "SELECT name, window_end, MEDIAN(amount) AS m, ARG_MIN(REGEXP_EXTRACT(name, '[0-9]+'), amount) AS a, REGR_SLOPE(amount, SECOND(event_time)) AS s FROM "
                    + HOP
                    + " GROUP BY name, window_start, window_end QUALIFY RANK() OVER (PARTITION BY window_start, window_end ORDER BY m) <= 2",
            "SELECT name, window_end, event_time FROM " + HOP
                    + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, name ORDER BY amount DESC) <= 2",
            "SELECT * FROM " + TUMBLE
                    + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY 10 / amount) <= 3",
            "SELECT name, window_start, window_end, COUNT(DISTINCT amount) AS c, LAST_VALUE(amount) AS l"
                    + " FROM SESSION(TABLE events PARTITION BY name, DESCRIPTOR(event_time), INTERVAL '0.5' SECOND) GROUP BY name, window_start, window_end",
            "SELECT name, SUM(amount) OVER (PARTITION BY name, SESSION(event_time, INTERVAL '0.5' SECOND) ORDER BY event_time ROWS UNBOUNDED PRECEDING) AS v FROM events",
            "SELECT name, window_end, COUNT(*) AS c, LOCF(LAST_VALUE(amount)) AS l FROM TUMBLE(TABLE events, DESCRIPTOR(event_time),"
                    + " INTERVAL '0.5' SECOND, GAP_FILL => INTERVAL '2' SECOND) GROUP BY name, window_start, window_end",
            "SELECT name, amount, event_time FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY name, amount ORDER BY event_time RANGE INTERVAL '1' SECOND PRECEDING) = 1",
            "SELECT name, window_end, SUM(amount) AS s FROM CUMULATE(TABLE events, DESCRIPTOR(event_time), INTERVAL '0.7' SECOND,"
                    + " INTERVAL '2.1' SECOND, 'Asia/Kathmandu') GROUP BY name, window_start, window_end");

    /** These have changing results. */
    private static final List<String> CHANGING_QUERIES = Stream.of(
                    "SELECT name, SUM(amount) AS s, FIRST_VALUE(amount) AS f, MEDIAN(amount) AS m FROM events GROUP BY name",
                    "SELECT name, FLOOR(event_time TO SECOND) AS t, LAST_VALUE(amount) AS l, 10 / MIN(amount) AS q FROM events"
                            + " GROUP BY name, FLOOR(event_time TO SECOND) HAVING COUNT(*) <> 3",
                    "SELECT category, COUNT(DISTINCT amount) AS c FROM events e JOIN names n ON e.name = n.name GROUP BY category",
                    "SELECT amount, COUNT(*) AS c, MAX(name) AS m, LAST_VALUE(name) AS l FROM LATEST(TABLE events, DESCRIPTOR(name)) GROUP BY amount",
                    "SELECT name, MEDIAN(amount) AS m, STDDEV(amount) AS s FROM LATEST(TABLE events, DESCRIPTOR(name, amount)) WHERE SECOND(event_time) % 3 > 0 GROUP BY name",
                    "SELECT SUM(10 / amount) AS s, COUNT(*) AS c FROM LATEST(TABLE events, DESCRIPTOR(name)) e JOIN names n ON e.name = n.name WHERE category <> 'c1'",
                    "SELECT n.name, SUM(amount) AS s, FIRST_VALUE(e.name) AS f FROM LATEST(TABLE events, DESCRIPTOR(name)) e"
                            + " JOIN names n ON category = 'c' || CAST(amount % 3 AS VARCHAR) GROUP BY n.name",
                    "SELECT category, t, MAX(amount) AS m, SUM(amount) AS s FROM LATEST((SELECT *, FLOOR(event_time TO SECOND) AS t FROM events),"
                            + " DESCRIPTOR(name), DESCRIPTOR(t), INTERVAL '0.9' SECOND) e LEFT JOIN names n ON e.name = n.name GROUP BY category, t")
            .flatMap(query -> Stream.of("0.3", "4")
                    .map(seconds -> query + " EMIT CHANGES EVERY INTERVAL '" + seconds + "' SECOND"))
            .toList();

    private static final String FRAME_BY_NAME = "OVER (PARTITION BY name ORDER BY event_time ";

    /** These are rewritten to joins and unions, or have the type TIME. */
    private static final List<String> ANALYTIC_QUERIES = List.of(
            "SELECT name, event_time, SUM(amount) " + FRAME_BY_NAME
                    + "RANGE BETWEEN CURRENT ROW AND INTERVAL '1.5' SECOND FOLLOWING) AS v FROM events",
            "SELECT name, event_time, LAST_VALUE(10 / amount) " + FRAME_BY_NAME
                    + "RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND INTERVAL '0.4' SECOND FOLLOWING) AS v FROM events",
            "SELECT name, event_time, MAX(amount) " + FRAME_BY_NAME
                    + "RANGE BETWEEN INTERVAL '3' SECOND PRECEDING AND INTERVAL '0.7' SECOND PRECEDING) AS v FROM events",
            "SELECT name, window_end, SUM(amount) AS s FROM TUMBLE((SELECT name, event_time, COUNT(amount) "
                    + FRAME_BY_NAME
                    + "RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL '0.5' SECOND FOLLOWING) AS amount FROM events),"
                    + " DESCRIPTOR(event_time), INTERVAL '1' SECOND) GROUP BY name, window_start, window_end",
            "SELECT name, AVG(amount) " + FRAME_BY_NAME
                    + "ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING) AS v, EMA(amount, amount / 9e0) " + FRAME_BY_NAME
                    + ") AS e FROM events",
            "SELECT name, window_end, SUM(s) OVER (PARTITION BY window_end) AS total, NTILE(3) OVER (PARTITION BY window_end ORDER BY s) AS n FROM "
                    + SUMS,
            "SELECT window_end, l.name, r.name AS other FROM " + SUMS
                    + " l FULL JOIN (SELECT name, window_end, s + 1 AS s FROM " + SUMS + ") r USING (window_end, s)",
            "SELECT name, window_end, APPROX_COUNT_DISTINCT(amount) AS c, APPROX_PERCENTILE(amount, 0.5) AS p FROM "
                    + HOP + " GROUP BY window_start, window_end, ROLLUP (name)",
            "SELECT e.name, n.name AS other, event_time FROM events e JOIN names n ON category = 'c' || CAST(amount % 3 AS VARCHAR) AND n.name > e.name",
            "SELECT name, event_time FROM events e WHERE EXISTS (SELECT 1 FROM names WHERE category = 'c' || CAST(e.amount AS VARCHAR))",
            "SELECT name, event_time::TIME(2) AS t, MIN(event_time::TIME) " + FRAME_BY_NAME
                    + "ROWS 3 PRECEDING) AS v FROM events",
            "SELECT event_time::TIME(0) AS t, SUM(amount) AS s FROM events GROUP BY event_time::TIME(0) EMIT CHANGES EVERY INTERVAL '0.3' SECOND",
            "SELECT COUNT(*) AS c, SUM(amount) AS s FROM events WHERE amount = 9 AND name = 'k3' EMIT CHANGES EVERY INTERVAL '0.3' SECOND");

    /** Each can stand for the table {@code events} in a query. {@code $1}, {@code $2} and {@code $3} are streams. */
    private static final List<String> COMBINATIONS = List.of(
            "SELECT * FROM $1 UNION ALL SELECT * FROM $2",
            "SELECT * FROM $1 UNION ALL SELECT * FROM $2 WHERE amount > 2 UNION ALL SELECT * FROM $3",
            "SELECT l.name, l.amount + r.amount AS amount, l.event_time FROM $1 l ASOF JOIN $2 r ON l.name = r.name AND l.event_time >= r.event_time",
            "SELECT l.name, r.amount, l.event_time FROM $1 l ASOF LEFT JOIN $2 r ON l.name = r.name AND l.event_time > r.event_time TOLERANCE INTERVAL '1' SECOND");

    private static final String INTERVAL_JOIN =
            "SELECT l.name, l.amount, r.event_time FROM $1 l INNER JOIN $2 r ON l.name = r.name AND l.amount = r.amount AND r.event_time BETWEEN l.event_time - INTERVAL '1' SECOND AND l.event_time + INTERVAL '2' SECOND";

    /** The kind of two thirds of the queries. */
    enum QueryMix {
        BASIC,
        CHANGING,
        ANALYTIC;

        static QueryMix ofSeed(long seed) {
            long remainder = Math.abs(seed) % 300;
            return remainder < 200 ? BASIC : remainder < 250 ? CHANGING : ANALYTIC;
        }
    }

    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final List<String> streams;
    private final QueryMix mix;
    private final RandomGenerator random;
    private final Map<String, String> droppableQueries = new LinkedHashMap<>();
    private final Set<String> droppedQueries = new TreeSet<>();

    /** For each dropped query whose topic remains, the catalog that recorded the drop. */
    private final Map<String, Catalog> dropsByName = new TreeMap<>();

    private boolean stopped;
    private int queryCount;
    private int optionChangeCount;
    private int acknowledgementCount;

    /** The options of the last {@code ALTER TABLE ... SET}. It is empty unless that statement was acknowledged. */
    private Map<String, String> expectedOptions = Map.of();

    SimulatedClient(Simulator simulator, SimulatedCluster cluster, List<String> streams) {
        this(simulator, cluster, streams, QueryMix.BASIC);
    }

    SimulatedClient(Simulator simulator, SimulatedCluster cluster, List<String> streams, QueryMix mix) {
        this.mix = mix;
        this.simulator = simulator;
        this.cluster = cluster;
        this.streams = streams;
        random = simulator.getRandom();
    }

    /** Creates the tables and one query that is never dropped. Requires a leader and no faults. */
    void createSchema() {
        for (String stream : streams) {
            simulator.awaitResult(cluster.executeStatement("""
                CREATE TABLE %s (name VARCHAR NOT NULL, amount BIGINT, event_time TIMESTAMP(3) NOT NULL,
                  WATERMARK FOR event_time AS event_time - INTERVAL '%s' SECOND)
                WITH ('connector' = 'kafka', 'topic' = '%1$s', 'format' = 'json', 'idle-timeout' = '%s')
                """.formatted(
                            stream, random.nextInt(4) == 0 ? "4" : "0.5", random.nextInt(3) == 0 ? "1 s" : "off")));
        }
        simulator.awaitResult(
                cluster.executeStatement("CREATE TABLE names (name VARCHAR PRIMARY KEY, category VARCHAR)"));
        simulator.awaitResult(reloadReferenceTable());
        simulator.awaitResult(cluster.executeStatement("CREATE FUNCTION twice(x BIGINT) RETURN 2 * x"));
        simulator.awaitResult(
                cluster.executeStatement("CREATE VIEW small_amounts AS SELECT * FROM events WHERE twice(amount) < 16"));
        simulator.awaitResult(cluster.executeStatement(drawCreation("permanent", drawPermanentQuery(), drawStart())));
    }

    /** Returns the queries on one stream. A scenario ignores the refusal of a statement, so a test checks that each can be created. */
    static List<String> listQueries() {
        return Stream.of(QUERIES, CHANGING_QUERIES, ANALYTIC_QUERIES)
                .flatMap(List::stream)
                .toList();
    }

    /** Other queries read it, so it has no changing result. */
    private String drawPermanentQuery() {
        String query = drawQuery();
        return query.contains("EMIT") ? drawPermanentQuery() : query.replace("FROM permanent", "FROM events");
    }

    /** The reference reads expired records too, so no query may start after they are gone. */
    void stopStatements() {
        stopped = true;
    }

    void issueStatement() {
        if (stopped) {
            return;
        }
        int choice = random.nextInt(13);
        if (choice < 2) {
            expectAnswer(reloadReferenceTable(), () -> {});
        } else if (choice == 2) {
            expectAnswer(advanceWatermark(drawStream(), -random.nextInt(500)), () -> {});
        } else if (choice == 3 && !droppableQueries.isEmpty()) {
            dropQuery(droppableQueries.keySet().iterator().next());
        } else if (choice == 4 && !droppableQueries.isEmpty()) {
            replaceQuery(droppableQueries.keySet().iterator().next());
        } else if (choice == 5 && !droppedQueries.isEmpty()) {
            String name = droppedQueries.iterator().next();
            droppedQueries.remove(name);
            dropsByName.remove(name);
            expectAnswer(cluster.executeStatement("DROP QUERY " + name + " PURGE"), () -> createQuery(name));
        } else if (choice == 6) {
            createBatch();
        } else if (choice > 10) {
            resumeQueries();
        } else {
            createQuery("query_" + queryCount++);
        }
    }

    /** Creates a query, and then replaces and resumes it several times in quick succession. */
    void createAndReplaceQuery() {
        String name = "query_" + queryCount++;
        createQuery(name);
        for (int count = random.nextInt(2, 8); count > 0; count--) {
            simulator.schedule(
                    random.nextInt(MAX_REPLACEMENT_DELAY_MILLIS),
                    random.nextInt(3) == 0 ? this::resumeQueries : () -> replaceQuery(name));
        }
    }

    /** Drops a query soon after its start, when it is usually the only one of a catch-up dataflow. */
    void createQueries(int count) {
        for (int index = 0; index < count; index++) {
            createQuery("query_" + queryCount++);
        }
    }

    void createAndDropQuery() {
        String name = "query_" + queryCount++;
        expectAnswer(
                cluster.executeStatement(drawCreation(name, drawQuery(), "earliest")),
                () -> simulator.schedule(random.nextInt(1000, 2500), () -> dropQuery(name)));
    }

    Map<String, Catalog> getDropsByName() {
        return dropsByName;
    }

    /** The new plan is equal to the first one, or needs the same state, other state or other operators. */
    private void replaceQuery(String name) {
        String first = droppableQueries.get(name);
        if (first == null) {
            return;
        }
        String query = switch (random.nextInt(4)) {
            case 0 -> first;
            case 1 -> first.replaceFirst("SELECT", "SELECT %d AS revision,".formatted(random.nextInt(100)));
            case 2 -> first.replace("(amount)", "(amount + 1)");
            default -> drawQuery(streams.stream().filter(first::contains).toList());
        };
        String options = List.of(
                        "'max-state' = '1 GB'",
                        "'max-state' = '1 GB'",
                        "'max-state' = '1 B'",
                        "'partitioning' = 'key'",
                        "'state' = 'empty'")
                .get(random.nextInt(5));
        expectAnswer(
                cluster.executeStatement("CREATE OR REPLACE QUERY %s WITH (%s) AS %s".formatted(name, options, query)),
                () -> {});
    }

    private void dropQuery(String name) {
        droppableQueries.remove(name);
        CompletableFuture<?> drop = cluster.executeStatement("DROP QUERY " + name);
        expectAnswer(drop, () -> {
            droppedQueries.add(name);
            dropsByName.put(name, (Catalog) drop.join());
        });
    }

    private void createQuery(String name) {
        String query = drawQuery();
        expectAnswer(
                cluster.executeStatement(drawCreation(name, query, drawStart())),
                () -> droppableQueries.put(name, query));
    }

    /** Sends consecutive statements with one start, of which the leader acknowledges a prefix. */
    private void createBatch() {
        String start = drawStart();
        List<Statement.CreateQuery> statements = Stream.generate(
                        () -> drawCreation("query_" + queryCount++, drawQuery(), start))
                .limit(random.nextInt(2, 5))
                .map(sql -> (Statement.CreateQuery) StatementParser.parseStatement(SqlText.of(sql)))
                .toList();
        CompletableFuture<Integer> createdCount = cluster.createQueries(statements);
        expectAnswer(
                createdCount,
                () -> statements
                        .subList(0, createdCount.join())
                        .forEach(statement -> droppableQueries.put(
                                statement.name(), statement.query().text())));
    }

    void resumeQuery(String name) {
        if (!stopped) {
            expectAnswer(cluster.executeStatement("ALTER QUERY " + name + " RESUME"), () -> {});
        }
    }

    private void resumeQueries() {
        String options = List.of("", " WITH ('max-state' = 'unlimited')", " WITH ('start' = 'latest')")
                .get(random.nextInt(3));
        cluster.findLeader().stream()
                .flatMap(leader -> leader.getCatalog().queries().values().stream())
                .filter(entry -> entry.isSuspended())
                .forEach(entry -> expectAnswer(
                        cluster.executeStatement("ALTER QUERY " + entry.query().name() + " RESUME" + options),
                        () -> {}));
    }

    CompletableFuture<?> advanceWatermark(long offsetMillis) {
        return CompletableFuture.allOf(streams.stream()
                .map(stream -> advanceWatermark(stream, offsetMillis))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<?> advanceWatermark(String stream, long offsetMillis) {
        String time = formatTime(offsetMillis);
        return cluster.executeStatement(
                "ALTER TABLE " + stream + " ADVANCE WATERMARK TO TIMESTAMP '" + time + "' FORCE");
    }

    void changeTableOptions() {
        String idleTimeout = random.nextInt(3) == 0 ? "1 s" : "off";
        String checkpointInterval = List.of("50 ms", "2 s", "1 h").get(random.nextInt(3));
        String statement = "ALTER TABLE events SET ('idle-timeout' = '%s', 'checkpoint-interval' = '%s')"
                .formatted(idleTimeout, checkpointInterval);
        int changeNumber = ++optionChangeCount;
        expectedOptions = Map.of();
        expectAnswer(cluster.executeStatement(statement), () -> {
            if (changeNumber == optionChangeCount) {
                expectedOptions = Map.of("idle-timeout", idleTimeout, "checkpoint-interval", checkpointInterval);
            }
        });
    }

    /** Splits random keys and switches strategies. The feed has too few rows for the coordinator to decide that. */
    void changePlans() {
        List<KeySplit.SplitKey> keys = IntStream.range(0, SimulatedFeed.KEY_COUNT)
                .filter(key -> random.nextInt(key + 2) == 0)
                .mapToObj(key -> new KeySplit.SplitKey("k" + key, random.nextDouble(0.01, 0.5)))
                .toList();
        List<KeySplit> splits = switch (keys.size()) {
            case 0 -> List.of();
            case 2 -> List.of(new KeySplit("name", keys), KeySplit.SOURCE);
            default -> List.of(new KeySplit("name", keys));
        };
        cluster.findLeader().ifPresent(leader -> {
            for (int dataflowId : leader.getCatalog().dataflows().keySet()) {
                SortedMap<Integer, Strategy> strategies =
                        drawStrategies(leader.getCatalog().listQueries(dataflowId));
                expectAnswer(
                        PlanAdapter.recordVersion(
                                leader,
                                dataflowId,
                                choices -> choices.withKeySplits(splits).withStrategies(strategies)),
                        () -> {});
            }
        });
    }

    private SortedMap<Integer, Strategy> drawStrategies(List<QueryEntry> queries) {
        SortedMap<Integer, Strategy> strategies = new TreeMap<>();
        for (QueryEntry entry : queries) {
            if (entry.sql().matches(".*GROUP BY (name|category).*")
                    && entry.query().strategy() != Strategy.SINGLE) {
                strategies.put(entry.query().id(), random.nextBoolean() ? Strategy.KEY : Strategy.TWO_PHASE);
            }
        }
        return strategies;
    }

    /** Returns the catalog that it checked. A read is repeated if a statement was acknowledged after it began. */
    Catalog checkAcknowledgedStatements(Supplier<Catalog> catalogReader) {
        int countBeforeRead = acknowledgementCount;
        Catalog catalog = catalogReader.get();
        if (acknowledgementCount > countBeforeRead) {
            return checkAcknowledgedStatements(catalogReader);
        }
        Set<String> current = catalog.queries().values().stream()
                .filter(QueryEntry::isCurrent)
                .map(entry -> entry.query().name())
                .collect(Collectors.toSet());
        if (!current.containsAll(droppableQueries.keySet()) || !Collections.disjoint(current, droppedQueries)) {
            throw new AssertionError("the catalog has queries %s, but %s were created and %s dropped"
                    .formatted(current, droppableQueries.keySet(), droppedQueries));
        }
        Map<String, String> options = catalog.getStream("events").timing().written();
        if (!options.entrySet().containsAll(expectedOptions.entrySet())) {
            throw new AssertionError(
                    "the table has the options %s, but %s were set".formatted(options, expectedOptions));
        }
        return catalog;
    }

    private String drawStream() {
        return streams.get(streams.size() == 1 ? 0 : random.nextInt(streams.size()));
    }

    private String drawQuery() {
        return drawQuery(streams);
    }

    /** Returns a query on some of the {@code candidates}. */
    private String drawQuery(List<String> candidates) {
        List<String> queries = mix == QueryMix.BASIC || random.nextInt(3) == 0
                ? QUERIES
                : mix == QueryMix.CHANGING ? CHANGING_QUERIES : ANALYTIC_QUERIES;
        String query = queries.get(random.nextInt(queries.size()));
        if (streams.size() == 1) {
            return query;
        }
        String combination = COMBINATIONS.get(random.nextInt(COMBINATIONS.size()));
        String template = switch (random.nextInt(6)) {
            case 0, 1 -> query.replace("events", "$1");
            case 2 -> combination;
            case 3 -> random.nextBoolean() ? INTERVAL_JOIN.replace("INNER", "LEFT") : INTERVAL_JOIN;
            default -> "WITH combined AS (%s) %s".formatted(combination, query.replace("events", "combined"));
        };
        int firstIndex = random.nextInt(2);
        for (int number = 1; number <= 3; number++) {
            template = template.replace("$" + number, candidates.get((firstIndex + number) % candidates.size()));
        }
        return template;
    }

    private String formatTime(long offsetMillis) {
        return Instant.ofEpochMilli(simulator.getEpochMillis() + offsetMillis)
                .toString()
                .replace('T', ' ')
                .replace("Z", "");
    }

    private String drawStart() {
        return switch (random.nextInt(4)) {
            case 0 -> "earliest";
            case 1 -> formatTime(random.nextInt(-8000, 2000));
            default -> "latest";
        };
    }

    private String drawCreation(String name, String query, String start) {
        boolean supportsTimeSlices = Stream.of("DESCRIPTOR(", "SESSION(", "EMA(", "ASOF", "EMIT", "permanent")
                        .noneMatch(query::contains)
                && !ANALYTIC_QUERIES.contains(query)
                && streams.size() == 1;
        String partitioning = supportsTimeSlices && random.nextInt(3) == 0 ? "time" : "auto";
        String maxState = random.nextInt(5) == 0 ? "1 B" : "1 GB";
        return "CREATE QUERY %s WITH ('start' = '%s', 'partitions' = '%d', 'partitioning' = '%s', 'max-state' = '%s') AS %s"
                .formatted(name, start, random.nextInt(1, 4), partitioning, maxState, query);
    }

    CompletableFuture<?> reloadReferenceTable() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        for (int key = 0; key < SimulatedFeed.KEY_COUNT - 1; key++) {
            rows.add(List.of("k" + key, "c" + random.nextInt(3)));
        }
        // The rows decide, so that the other choices of a seed do not depend on the kind of change.
        RowEdit edit = rows.getFirst().contains("c0")
                ? RowEdit.of(false, rows.subList(0, 1), rows.subList(2, rows.size()))
                : RowEdit.of(true, List.of(), rows);
        return cluster.editCatalog(editor -> editor.editRows("names", _ -> edit, SimulatedCluster.USER, _ -> {}));
    }

    /** A fault may make a statement fail, but only with an error that is meant for users. */
    private void expectAnswer(CompletableFuture<?> statement, Runnable onAcknowledged) {
        var _ = statement.whenComplete((_, failure) -> {
            Throwable cause = failure == null ? null : Scope.unwrapFailure(failure);
            if (cause == null) {
                acknowledgementCount++;
                onAcknowledged.run();
            } else if (!(cause instanceof QueryException || cause instanceof LogException)) {
                simulator.schedule(0, () -> {
                    throw new AssertionError("a statement failed with an internal error", cause);
                });
            }
        });
    }
}
