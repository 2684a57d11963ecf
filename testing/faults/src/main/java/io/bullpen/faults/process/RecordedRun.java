package io.bullpen.faults.process;

import io.bullpen.benchmark.ClusterClient;
import io.bullpen.benchmark.Workload;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cli.client.SqlConnections;
import io.bullpen.cli.common.Installation;
import io.bullpen.environment.log.LogService;
import io.bullpen.faults.audit.FaultInterval;
import io.bullpen.faults.audit.RunHistory;
import io.bullpen.faults.history.CatalogHistory;
import io.bullpen.faults.history.CatalogMirror;
import io.bullpen.faults.history.KafkaClients;
import io.bullpen.faults.history.LogHistory;
import io.bullpen.faults.history.RecordedFeed;
import io.bullpen.faults.history.StatementClient;
import io.bullpen.generator.Generator;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.Disorder;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.generator.options.Layout;
import io.bullpen.generator.options.Schedule;
import io.bullpen.generator.options.Sharding;
import io.bullpen.generator.options.SymbolMix;
import io.bullpen.generator.options.TradeModel;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.plan.table.DataFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Runs the workload on a started cluster while faults occur, and records the history. */
final class RecordedRun {
    private static final double LATE_SHARE = 0.002;

    /** A symbol with this share is split even among three tasks, and each move of it changes the plan. */
    private static final double HOT_SHARE = 0.5;

    private static final Duration HOT_INTERVAL = Duration.ofSeconds(20);
    /** A single copy uses every thread, including those of added workers. */
    private static final int MAX_PARALLELISM = 9999;

    /** Exceeds the longest window of the workloads, so that every trade reaches every result. */
    private static final Duration FINAL_WATERMARK_LEAD = Duration.ofMinutes(10);

    /** A stream with a quarter of the rate and no idle timeout, which only joins and unions read. */
    private static final Destination SECOND_STREAM =
            Destination.of("venue_trades", 3, Layout.SCATTERED, DataFormat.AVRO);

    private final FaultTestOptions options;
    private final TestCluster cluster;
    private final Sandbox sandbox;
    private final Workload workload;
    private final List<String> symbols;
    private final Destination destination;
    private final SplittableRandom random;
    private final List<StatementClient> clients = new ArrayList<>();

    RecordedRun(FaultTestOptions options, TestCluster cluster, Sandbox sandbox) throws IOException {
        this.options = options;
        this.cluster = cluster;
        this.sandbox = sandbox;
        Path directory = Installation.getWorkloadDirectory();
        workload = Workload.readDirectory(
                directory, options.queryFile, _ -> buildStreamOptions(options), Map.of("start", "latest"));
        symbols = SymbolMix.resizeNames(SymbolMix.readNames(directory.resolve("symbols.csv")), options.symbolCount);
        destination = Destination.of(
                workload.streams().getFirst().topic(), options.partitionCount, Layout.SCATTERED, DataFormat.AVRO);
        random = new SplittableRandom(options.seed);
    }

    static void printProgress(String message) {
        System.out.println(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + message);
    }

    RunHistory recordHistory(Path historyDirectory) throws IOException, InterruptedException, SQLException {
        LogHistory history = new LogHistory(Files.createDirectories(historyDirectory));
        try (LogService log = new KafkaLogService(cluster.getBootstrapServers(), Map.of());
                ClusterObserver observer = new ClusterObserver(
                        cluster,
                        options,
                        Set.of(
                                destination.topic(),
                                SECOND_STREAM.topic(),
                                Namespace.DEFAULT.getCatalogPartition().topic()),
                        history)) {
            Generator.createTopic(log, destination, Map.of());
            Generator.createTopic(log, SECOND_STREAM, Map.of());
            observer.awaitCondition("a leader", cluster::hasLeader);
            Set<String> queries = createQueries();
            observer.awaitHealthyBrokers();
            observer.awaitAssignment();
            printProgress("running %d queries at %,d trades/s".formatted(queries.size(), options.rate));

            long startMillis = System.currentTimeMillis();
            RecordedFeed feed = new RecordedFeed(new KafkaClients(cluster.getBootstrapServers()), destination);
            List<FaultInterval> intervals = runUnderLoad(feed, observer, startMillis);
            Instant end = Instant.ofEpochMilli(System.currentTimeMillis());
            printProgress("the feed has ended, with %d aborted transactions".formatted(feed.getAbortedCount()));

            try (Connection connection = openConnection()) {
                for (StreamEntry stream : CatalogLog.readCatalog(log, Namespace.DEFAULT)
                        .join()
                        .streams()
                        .values()) {
                    new ClusterClient(() -> connection)
                            .advanceWatermarks(List.of(stream.table()), end.plus(FINAL_WATERMARK_LEAD));
                }
            }
            observer.awaitCommittedTime(end.plus(FINAL_WATERMARK_LEAD));
            observer.awaitHealthyBrokers();
            observer.awaitConsumers();
            return new RunHistory(
                    history,
                    feed.getAcknowledgements(),
                    clients.stream()
                            .flatMap(client -> client.listAcknowledged().stream())
                            .toList(),
                    CatalogHistory.readHistory(
                            log,
                            CatalogMirror.writeMirror(history, log, new KafkaClients(cluster.getBootstrapServers()))),
                    queries,
                    intervals,
                    startMillis,
                    end.toEpochMilli());
        }
    }

    private static Map<String, String> buildStreamOptions(FaultTestOptions options) {
        if (options.automatic) {
            return Map.of("idle-timeout", "3s");
        }
        int parallelism = options.replicaCount == 1
                ? MAX_PARALLELISM
                : options.workerCount / options.replicaCount * options.threadCount;
        return Map.of(
                "idle-timeout",
                "3s",
                "parallelism",
                Integer.toString(parallelism),
                "replicas",
                Integer.toString(options.replicaCount));
    }

    private Set<String> createQueries() throws IOException, SQLException {
        try (Connection connection = openConnection()) {
            ClusterClient client = new ClusterClient(() -> connection);
            client.createTables(workload);
            client.executeStatements(List.of(
                    StatementClient.CREATE_PROBE_TABLE,
                    """
                    CREATE QUERY %s WITH ('partitions' = '%d') AS
                    SELECT trade_time, COUNT(*) OVER (PARTITION BY symbol ORDER BY trade_time ROWS UNBOUNDED PRECEDING) AS n
                    FROM trades""".formatted(RunHistory.COUNTING_QUERY, options.workerCount * options.threadCount),
                    """
                    CREATE QUERY division_errors AS
                    SELECT trade_time, 1000 / (quantity - 7) AS quotient FROM trades WHERE quantity < 10"""));
            client.executeStatements(workload.queryStatements());
            client.executeStatements(List.of(
                    workload.tableStatements().getFirst().replace("trades", SECOND_STREAM.topic()),
                    "ALTER TABLE venue_trades SET ('idle-timeout' = 'off')",
                    """
                    CREATE QUERY price_differences AS
                    SELECT t.trade_time, t.price - v.price AS difference FROM trades t ASOF LEFT JOIN venue_trades v
                    ON t.symbol = v.symbol AND t.trade_time >= v.trade_time""",
                    """
                    CREATE QUERY combined_volumes AS
                    WITH combined AS (SELECT * FROM trades UNION ALL SELECT * FROM venue_trades)
                    SELECT symbol, window_end, SUM(quantity) AS volume, LAST_VALUE(price) AS last_price
                    FROM TABLE(TUMBLE(TABLE combined, DESCRIPTOR(trade_time), INTERVAL '1' SECOND))
                    GROUP BY symbol, window_start, window_end"""));
            if (options.intervalJoin) {
                client.executeStatements(List.of(
                        "CREATE VIEW odd_lots AS SELECT symbol, trade_time, price FROM venue_trades WHERE quantity < 100",
                        """
                        CREATE QUERY nearby_odd_lots AS
                        SELECT t.trade_time, t.price - v.price AS difference FROM trades t LEFT JOIN odd_lots v
                        ON t.symbol = v.symbol
                        AND v.trade_time BETWEEN t.trade_time - INTERVAL '0.02' SECOND AND t.trade_time + INTERVAL '0.02' SECOND"""));
            }
            Set<String> names = new TreeSet<>();
            client.visitRows("SHOW QUERIES", row -> names.add(row.getString("name")));
            return names;
        }
    }

    private List<FaultInterval> runUnderLoad(RecordedFeed feed, ClusterObserver observer, long startMillis)
            throws IOException, InterruptedException {
        RecordedFeed secondFeed = new RecordedFeed(new KafkaClients(cluster.getBootstrapServers()), SECOND_STREAM);
        List<Generator> generators = List.of(
                Generator.start(
                        buildFeedOptions(options.seed, options.rate, destination),
                        () -> CompletableFuture.completedFuture(feed)),
                Generator.start(
                        buildFeedOptions(~options.seed, Math.ceilDiv(options.rate, 4), SECOND_STREAM),
                        () -> CompletableFuture.completedFuture(secondFeed)));
        for (String url : cluster.listSqlUrls()) {
            clients.add(new StatementClient(url, "client" + clients.size(), symbols, random.split()));
        }
        FaultInjector injector =
                new FaultInjector(cluster, sandbox, feed, secondFeed, random, RecordedRun::printProgress);
        List<FaultInterval> intervals = new FaultSchedule(options, injector, observer, clients).runFaults(startMillis);
        clients.forEach(StatementClient::close);
        generators.forEach(Generator::close);
        generators.forEach(generator -> generator.getCompletion().join());
        return intervals;
    }

    private FeedOptions buildFeedOptions(long seed, long rate, Destination target) {
        Disorder usual = Disorder.DEFAULT;
        return new FeedOptions(
                seed,
                Schedule.ofPaced(rate, Duration.ofDays(1)),
                new SymbolMix(symbols, SymbolMix.DEFAULT_ZIPF_EXPONENT, HOT_SHARE, HOT_INTERVAL),
                TradeModel.DEFAULT,
                new Disorder(
                        usual.meanDelay(),
                        usual.maxDelay(),
                        LATE_SHARE,
                        usual.minLateDelay(),
                        usual.maxLateDelay(),
                        usual.allowedLateness()),
                target,
                Sharding.ofThreads(1));
    }

    private Connection openConnection() {
        return SqlConnections.openConnection(cluster.listSqlUrls().getFirst());
    }
}
