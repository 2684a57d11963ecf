package io.bullpen.benchmark;

import io.bullpen.generator.Generator;
import io.bullpen.generator.options.Destination;
import io.bullpen.generator.options.FeedOptions;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationReport;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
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
            settings.feeds().forEach(feed -> createEmptySource(log, feed.destination()));
            cluster.createTables(settings.workload());
            if (settings.comparesStrategies()) {
                return new StrategyComparison(this, settings, log, progress)
                        .compareStrategies(describeConditions(settings));
            }
            BenchmarkRun run = new BenchmarkRun(settings, log, kafka.namespace(), cluster, processes, progress);
            Measurements measurements = settings.getFeed().schedule().paced() ? run.runPaced() : run.runPreloaded();

            progress.accept("Comparing the output with the reference");
            Instant verificationStart = Instant.now();
            VerificationReport verification = OutputVerifier.verifyOutput(
                    log, kafka.namespace(), settings.chooseVerification().withQueries(run.getRetainedQueryNames()));
            progress.accept(verification.formatText());
            progress.accept("Verification took %d s"
                    .formatted(
                            Duration.between(verificationStart, Instant.now()).toSeconds()));
            Map<String, Object> runConditions = describeConditions(settings);
            Set<String> strategies = new TreeSet<>();
            cluster.visitRows("SHOW QUERIES", row -> strategies.add(row.getString("strategy")));
            runConditions.put("strategies", String.join(" ", strategies));
            return buildReport(runConditions, verification, measurements);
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

    private static void createEmptySource(KafkaLogService log, Destination destination) {
        Generator.createTopic(log, destination, Map.of());
        if (log.listOffsets(destination.topic()).join().stream().anyMatch(range -> range.end() > 0)) {
            throw new BenchmarkException("topic \"%s\" already has records; use a new cluster or another --topic"
                    .formatted(destination.topic()));
        }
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
        all.put("seed", feed.seed());
        all.putAll(conditions);
        return all;
    }
}
