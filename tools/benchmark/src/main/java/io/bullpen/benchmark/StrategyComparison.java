package io.bullpen.benchmark;

import io.bullpen.catalog.Namespace;
import io.bullpen.data.SqlState;
import io.bullpen.generator.Generator;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.reference.store.LogRecordStore;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.QueryVersions;
import io.bullpen.reference.verification.VerificationReport;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.Statement;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Runs each query alone over one preloaded log, with {@code auto} and with every applicable strategy in turn. All runs
 * use the same processes, and the first run of a query is not timed, so compilation weighs little.
 */
final class StrategyComparison {
    private static final String AUTO = "auto";
    private static final List<String> STRATEGIES = List.of(AUTO, "key", "two-phase", "time", "single");
    private static final int ROUND_COUNT = 3;

    /** A strategy below this fraction of the rate of {@code auto} is not repeated. */
    private static final double MIN_RATIO_TO_REPEAT = 0.67;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration RUN_TIMEOUT = Duration.ofMinutes(30);

    private final BenchmarkSettings settings;
    private final KafkaLogService log;
    private final Namespace namespace;
    private final ClusterClient cluster;
    private final Sampler sampler;
    private final Consumer<String> progress;
    private final List<String> differences = new ArrayList<>();

    /** Every run has a query name of its own, so that it never waits for the deletion of the previous topic. */
    private int runCount;

    private record Run(String strategy, double eventsPerSecond, double eventsPerCpuSecond) {}

    StrategyComparison(
            Benchmark benchmark, BenchmarkSettings settings, KafkaLogService log, Consumer<String> progress) {
        this.settings = settings;
        this.log = log;
        this.progress = progress;
        namespace = benchmark.kafka().namespace();
        cluster = benchmark.cluster();
        sampler = new Sampler(
                cluster,
                benchmark.processes(),
                settings.workload().listTableNames(),
                name -> name.equals(getRunName()));
    }

    Report compareStrategies(Map<String, Object> conditions) throws SQLException, InterruptedException {
        Map<String, Map<String, List<Run>>> runsByQuery = new LinkedHashMap<>();
        try (Generator generator = Generator.start(settings.feeds(), log::openAppender)) {
            generator.getCompletion().join();
            cluster.advanceWatermarks(settings.workload().streams(), generator.getEnd());
            for (Statement.CreateQuery query : settings.workload().parseQueries()) {
                runsByQuery.put(query.name(), measureStrategies(query, generator));
            }
        }
        Report report = new Report(differences.isEmpty());
        conditions.forEach(report.addSection("conditions")::addValue);
        report.addSection("correctness").addValue("differences", differences);
        if (differences.isEmpty()) {
            runsByQuery.forEach((name, runs) -> addFigures(report.addSection(name), runs));
        }
        return report;
    }

    private Map<String, List<Run>> measureStrategies(Statement.CreateQuery query, Generator feed)
            throws SQLException, InterruptedException {
        runQuery(query, AUTO, feed);
        VerificationReport verification = OutputVerifier.verifyOutput(
                log, namespace, settings.chooseVerification().withQueries(List.of(getRunName())));
        progress.accept(verification.formatText());
        if (!verification.isSuccess()) {
            differences.add(verification.formatText());
        }
        OutputChecksum expected = computeChecksum();
        dropQuery();
        Map<String, List<Run>> runs = new LinkedHashMap<>();
        for (String strategy : STRATEGIES) {
            try {
                runs.put(strategy, new ArrayList<>(List.of(runQuery(query, strategy, feed))));
            } catch (SQLException failure) {
                if (SqlState.FEATURE_NOT_SUPPORTED.getCode().equals(failure.getSQLState())) {
                    continue;
                }
                throw failure;
            }
            OutputChecksum actual = computeChecksum();
            if (!actual.equals(expected)) {
                differences.add(
                        "%s has %s with '%s', but %s with 'auto'".formatted(query.name(), actual, strategy, expected));
            }
            dropQuery();
        }
        repeatRuns(query, feed, runs);
        return runs;
    }

    private void repeatRuns(Statement.CreateQuery query, Generator feed, Map<String, List<Run>> runs)
            throws SQLException, InterruptedException {
        double minRate = MIN_RATIO_TO_REPEAT
                * findMedian(Objects.requireNonNull(runs.get(AUTO))).eventsPerSecond();
        List<Map.Entry<String, List<Run>>> order = new ArrayList<>(runs.entrySet());
        for (int round = 1; round < ROUND_COUNT; round++) {
            // No strategy always follows the same other one.
            Collections.reverse(order);
            for (Map.Entry<String, List<Run>> strategy : order) {
                if (strategy.getValue().getFirst().eventsPerSecond() >= minRate) {
                    strategy.getValue().add(runQuery(query, strategy.getKey(), feed));
                    dropQuery();
                }
            }
        }
    }

    private Run runQuery(Statement.CreateQuery query, String strategy, Generator feed)
            throws SQLException, InterruptedException {
        runCount++;
        cluster.executeStatements(List.of(Workload.formatQuery(getRunName(), query, Map.of("partitioning", strategy))));
        Sample first = sampler.takeSample(0, 0);
        while (sampler.readCommittedTime().isBefore(feed.getEnd())) {
            if (Instant.now().isAfter(first.time().plus(RUN_TIMEOUT))) {
                throw new BenchmarkException(
                        "query %s with '%s' did not finish in %s".formatted(query.name(), strategy, RUN_TIMEOUT));
            }
            Thread.sleep(POLL_INTERVAL);
        }
        MeasuredInterval interval = new MeasuredInterval(first, sampler.takeSample(0, 0));
        List<String> chosen = new ArrayList<>();
        cluster.visitQueries(getRunName()::equals, row -> chosen.add(row.getString("strategy")));
        double eventCount = (double) feed.getProgress().getTradeCount();
        progress.accept(
                String.format(Locale.ROOT, "%s with '%s' took %.1f s", query.name(), strategy, interval.getSeconds()));
        return new Run(
                chosen.getFirst(),
                eventCount / interval.getSeconds(),
                eventCount / interval.computeIncrease(sample -> sample.cpu().sumEngineSeconds()));
    }

    private OutputChecksum computeChecksum() {
        try (LogRecordStore store = new LogRecordStore(log)) {
            return OutputChecksum.computeChecksum(
                    store,
                    QueryVersions.findByName(store.readCatalog(namespace), getRunName())
                            .getNewest()
                            .topic());
        }
    }

    private String getRunName() {
        return "comparison_" + runCount;
    }

    private void dropQuery() throws SQLException {
        cluster.executeStatements(List.of("DROP QUERY %s PURGE".formatted(SqlScript.quoteIdentifier(getRunName()))));
    }

    private static void addFigures(Report.Section section, Map<String, List<Run>> runsByStrategy) {
        runsByStrategy.forEach((strategy, runs) -> {
            section.addInteger(strategy + "_events_per_second", findMedian(runs).eventsPerSecond());
            section.addInteger(
                    strategy + "_events_per_cpu_second", findMedian(runs).eventsPerCpuSecond());
            section.addValue(
                    strategy + "_runs",
                    runs.stream().map(run -> Math.round(run.eventsPerSecond())).toList());
        });
        Run auto = findMedian(Objects.requireNonNull(runsByStrategy.get(AUTO)));
        double bestRate = runsByStrategy.values().stream()
                .skip(1)
                .mapToDouble(runs -> findMedian(runs).eventsPerSecond())
                .max()
                .orElseThrow();
        section.addValue("auto_strategy", auto.strategy());
        section.addDecimal("auto_over_best", auto.eventsPerSecond() / bestRate);
    }

    private static Run findMedian(List<Run> runs) {
        return runs.stream()
                .sorted(Comparator.comparingDouble(Run::eventsPerSecond))
                .toList()
                .get(runs.size() / 2);
    }
}
