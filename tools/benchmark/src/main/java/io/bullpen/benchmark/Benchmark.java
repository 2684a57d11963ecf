package io.bullpen.benchmark;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogLog;
import io.bullpen.generator.Generator;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.reference.verification.VerificationReport;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Runs workloads on one cluster, and verifies them.
 *
 * @param conditions facts about the cluster, for the report
 */
public record Benchmark(
        KafkaTarget kafka, ClusterClient cluster, ClusterProcesses processes, Map<String, Object> conditions) {
    private static final String SOURCE_COMPRESSION = "lz4";
    private static final int MAX_LISTED_QUERY_COUNT = 12;

    /** Leaves the workload's tables, queries and topics in the cluster. {@code progress} gets a line every few seconds. */
    public Report runWorkload(BenchmarkSettings settings, Consumer<String> progress)
            throws SQLException, IOException, InterruptedException {
        try (KafkaLogService log = kafka.openLog(SOURCE_COMPRESSION)) {
            if (settings.isPrimary()) {
                createSources(log, settings);
            }
            if (settings.comparesStrategies()) {
                return new StrategyComparison(this, settings, log, progress)
                        .compareStrategies(describeConditions(settings));
            }
            BenchmarkRun run = new BenchmarkRun(settings, log, kafka, cluster, processes, progress);
            Measurements measurements = settings.getFeed().schedule().paced() ? run.runPaced() : run.runPreloaded();

            progress.accept("Comparing the output with the reference");
            Instant verificationStart = Instant.now();
            VerificationReport verification = run.awaitVerification();
            progress.accept(verification.formatText());
            progress.accept("Verification took %d s"
                    .formatted(
                            Duration.between(verificationStart, Instant.now()).toSeconds()));
            Map<String, Object> runConditions = describeConditions(settings);
            Set<String> strategies = new TreeSet<>();
            cluster.visitQueries(settings.listQueryNames()::contains, row -> strategies.add(row.getString("strategy")));
            runConditions.put("strategies", String.join(" ", strategies));
            Report report = buildReport(runConditions, verification, measurements);
            if (report.isVerified()) {
                run.addTimeFigures(report, measurements.getInterval());
            }
            return report;
        }
    }

    static Report buildReport(
            Map<String, Object> conditions, VerificationReport verification, Measurements measurements) {
        Report report = new Report(verification.isSuccess());
        conditions.forEach(report.addSection("conditions")::addValue);
        Report.Section correctness = report.addSection("correctness");
        correctness.addValue("equals_reference", verification.isSuccess());
        correctness.addValue("sampled", verification.sample() != null);
        correctness.addValue("compared_queries", verification.rowCounts().size());
        correctness.addValue("compared_result_keys", verification.keyCount());
        correctness.addValue("compared_rows", verification.rowCount());
        if (verification.rowCounts().size() <= MAX_LISTED_QUERY_COUNT) {
            correctness.addValue("compared_rows_by_query", verification.rowCounts());
        }
        correctness.addValue("compared_late_records", verification.lateCount());
        if (verification.isSuccess()) {
            measurements.addFigures(report);
        } else {
            correctness.addValue("differences", verification.differences());
        }
        return report;
    }

    /** A run writes to its topics and tables and forces their watermarks, so none of them may exist yet. */
    private void createSources(KafkaLogService log, BenchmarkSettings settings) throws SQLException, IOException {
        List<Destination> destinations =
                settings.feeds().stream().map(FeedOptions::destination).toList();
        for (Destination destination : destinations) {
            if (log.describeTopic(destination.topic()).join().isPresent()) {
                throw new BenchmarkException("topic \"%s\" already exists; use a new cluster or another --topic"
                        .formatted(destination.topic()));
            }
        }
        List<String> existingNames = listExistingTables(log, settings.workload());
        if (!existingNames.isEmpty()) {
            throw new BenchmarkException(
                    "table \"%s\" already exists; use a new cluster".formatted(existingNames.getFirst()));
        }
        destinations.forEach(destination -> Generator.createTopic(log, destination, Map.of()));
        cluster.createTables(settings.workload());
        if (listExistingTables(log, settings.workload()).isEmpty()) {
            throw new BenchmarkException("--url belongs to another cluster than --kafka %s with --prefix %s"
                    .formatted(kafka.addresses(), kafka.namespace().prefix()));
        }
    }

    private List<String> listExistingTables(KafkaLogService log, Workload workload) {
        Catalog catalog = CatalogLog.readCatalog(log, kafka.namespace()).join();
        return workload.listTableNames().stream()
                .filter(name -> catalog.streams().containsKey(name)
                        || catalog.references().containsKey(name))
                .toList();
    }

    private Map<String, Object> describeConditions(BenchmarkSettings settings) {
        FeedOptions feed = settings.getFeed();
        Map<String, Object> all = new LinkedHashMap<>();
        all.put("workload", settings.workload().name());
        all.put("queries", settings.workload().queryStatements().size());
        all.put("feed", feed.schedule().paced() ? "paced" : "preloaded");
        all.put("rate", feed.schedule().rate());
        all.put("duration_ms", feed.schedule().duration().toMillis());
        all.put("format", feed.destination().format().name().toLowerCase(Locale.ROOT));
        all.put("layout", feed.destination().layout().toString());
        all.put("source_partitions", feed.destination().partitionCount());
        all.put("source_compression", SOURCE_COMPRESSION);
        if (feed.stream().kind().hasSymbol()) {
            all.put("symbols", feed.symbols().names().size());
        }
        if (settings.hasOtherInstances()) {
            all.put(
                    "instance",
                    "%d of %d"
                            .formatted(
                                    feed.parallelism().instanceIndex(),
                                    feed.parallelism().instanceCount()));
        }
        Optional.ofNullable(settings.history()).ifPresent(history -> {
            all.put("history_ms", history.duration().toMillis());
            all.put("history_rate", history.rate());
        });
        all.put("seed", feed.seed());
        all.putAll(conditions);
        return all;
    }
}
