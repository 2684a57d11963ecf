package io.bullpen.faults.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.bullpen.catalog.Namespace;
import io.bullpen.faults.history.CatalogHistory;
import io.bullpen.faults.history.StatementClient;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Checks each guarantee against a history. A check that had nothing to examine fails. */
public final class PromiseAudit {
    private static final ObjectMapper JSON = new ObjectMapper();

    private static final long MAX_OVERLOAD_STALL_MILLIS = 10_000;

    private final RunHistory run;
    private final SourceSummary source;
    private final ResultTimeline results;

    /** The outcome of one check. */
    public record Finding(String promise, String evidence, List<String> violations) {
        public String formatText() {
            return "%s %s: %s".formatted(violations.isEmpty() ? "kept  " : "BROKEN", promise, evidence)
                    + violations.stream()
                            .limit(3)
                            .map(violation -> "\n         " + violation)
                            .collect(Collectors.joining());
        }
    }

    public PromiseAudit(RunHistory run) {
        this.run = run;
        SortedMap<String, SourceSummary> sources = new TreeMap<>();
        run.catalogHistory()
                .catalog()
                .streams()
                .forEach((table, stream) -> sources.put(table, new SourceSummary(run, stream)));
        source = Objects.requireNonNull(sources.get(run.getStream().table().name()));
        results = new ResultTimeline(run, sources);
    }

    public List<Finding> checkPromises(boolean ignoreLatency) {
        return List.of(
                checkExactlyOnce(),
                new Finding(
                        "2 order",
                        "order per key, one result per window, none before its watermark",
                        results.listViolations()),
                checkReferenceEquality(),
                checkSideOutputs(),
                checkLatency(ignoreLatency),
                checkSuspensions(),
                checkOverload(),
                checkStatements());
    }

    public String formatStalls() {
        return new StallReport(run, results).formatTable();
    }

    /** Returns what the run exercised besides its faults and statements. */
    public String formatCoverage() {
        CatalogHistory history = run.catalogHistory();
        return "%d faults, %d plan versions with split keys, %d watermark advances before the feed ended"
                .formatted(
                        run.intervals().size() - 1,
                        history.planVersions().stream()
                                .filter(version ->
                                        !version.choices().keySplits().isEmpty())
                                .count(),
                        history.advanceMillis().values().stream()
                                .flatMap(times -> times.values().stream())
                                .filter(timeMillis -> timeMillis < run.endMillis())
                                .count());
    }

    /** Returns the faults, the statements that changed results, and the highest latency of each second, by time. */
    public List<String> listEvents() {
        List<String> lines = new ArrayList<>();
        for (FaultInterval interval : run.intervals()) {
            lines.add(formatEvent(interval.startMillis(), "injected " + interval.kind()));
            lines.add(formatEvent(interval.repairMillis(), "repaired " + interval.kind()));
            lines.add(formatEvent(interval.endMillis(), "recovered from " + interval.kind()));
        }
        run.statements().stream()
                .filter(statement -> !statement.sql().startsWith("INSERT"))
                .forEach(statement -> lines.add(formatEvent(statement.timeMillis(), statement.sql())));
        for (ResultTimeline.Delay delay : results.listLongestDelays()) {
            lines.add(formatEvent(
                    delay.finalityMillis(),
                    "%6d ms %s %s"
                            .formatted(delay.latencyMillis(), delay.healthy() ? "healthy" : "fault", delay.topic())));
        }
        Collections.sort(lines);
        return lines;
    }

    private static String formatEvent(long timeMillis, String description) {
        return "%1$tFT%1$tT.%1$tLZ %2$s"
                .formatted(Instant.ofEpochMilli(timeMillis).atOffset(ZoneOffset.UTC), description);
    }

    private Finding checkExactlyOnce() {
        AtomicLong rowCount = new AtomicLong();
        visitTopic(RunHistory.COUNTING_TOPIC, _ -> rowCount.incrementAndGet());
        long sentCount = run.acknowledgements().getRecordCount();
        List<String> violations = new ArrayList<>();
        if (sentCount == 0 || source.getAcknowledgedCount() != sentCount) {
            violations.add(
                    "the source has only %,d of the acknowledged records".formatted(source.getAcknowledgedCount()));
        }
        if (rowCount.get() != source.getAcceptedCount()) {
            violations.add("the row count differs from the number of accepted records");
        }
        return new Finding(
                "1 exactly once",
                "%,d records acknowledged, %,d accepted, %,d rows in %s"
                        .formatted(sentCount, source.getAcceptedCount(), rowCount.get(), RunHistory.COUNTING_QUERY),
                violations);
    }

    private Finding checkReferenceEquality() {
        VerificationReport report = OutputVerifier.verifyRecords(
                run.log(), run.catalogHistory().catalog(), Namespace.DEFAULT, VerificationOptions.of(Duration.ZERO));
        return new Finding(
                "3 equality",
                "%,d rows of %d queries and %,d error records compared"
                        .formatted(report.rowCount(), report.rowCounts().size(), report.errorCount()),
                report.isSuccess() ? List.of() : List.of(report.formatText()));
    }

    private Finding checkSideOutputs() {
        String table = run.getStream().table().name();
        return new Finding(
                "4 side outputs",
                "%,d late and %,d rejected records"
                        .formatted(
                                source.listLateRecords().size(),
                                source.listRejectedRecords().size()),
                Stream.concat(
                                compareSideOutput(
                                        Namespace.DEFAULT
                                                .getLatePartition(table)
                                                .topic(),
                                        source.listLateRecords()),
                                compareSideOutput(
                                        Namespace.DEFAULT
                                                .getRejectedPartition(table)
                                                .topic(),
                                        source.listRejectedRecords()))
                        .toList());
    }

    private Stream<String> compareSideOutput(String topic, List<String> expectedIds) {
        if (expectedIds.isEmpty()) {
            return Stream.of("the feed had no record for " + topic);
        }
        Map<String, Integer> surplusById = new TreeMap<>();
        expectedIds.forEach(id -> surplusById.put(id, -1));
        visitTopic(topic, record -> surplusById.merge(parseRecordId(record), 1, Integer::sum));
        return surplusById.entrySet().stream()
                .filter(entry -> entry.getValue() != 0)
                .map(entry -> "%s %s %s"
                        .formatted(topic, entry.getValue() < 0 ? "lacks" : "has a surplus record for", entry.getKey()));
    }

    private Finding checkLatency(boolean ignoreLatency) {
        Histogram latency = results.getHealthyLatencyMillis();
        boolean kept = latency.getTotalCount() > 0 && latency.getMaxValue() <= ResultTimeline.LATENCY_LIMIT_MILLIS;
        return new Finding(
                ignoreLatency ? "5 latency (not checked)" : "5 latency",
                "p50 %d ms, p99 %d ms, maximum %d ms over %,d rows between faults"
                        .formatted(
                                latency.getValueAtPercentile(50),
                                latency.getValueAtPercentile(99),
                                latency.getMaxValue(),
                                latency.getTotalCount()),
                kept || ignoreLatency
                        ? List.of()
                        : List.of(
                                "the limit is %d ms; see timeline.txt".formatted(ResultTimeline.LATENCY_LIMIT_MILLIS)));
    }

    /** The reference ends a query where the catalog does, so a failed or suspended query passes the other checks. */
    private Finding checkSuspensions() {
        return new Finding(
                "5 recovery",
                "no query has failed or is suspended",
                run.catalogHistory().catalog().queries().values().stream()
                        .filter(entry -> entry.isSuspended())
                        .map(entry -> entry.query().name() + ": " + entry.suspension())
                        .toList());
    }

    private Finding checkOverload() {
        StallReport stalls = new StallReport(run, results);
        return new Finding(
                "5 overload",
                "no restart, and a commit every %d ms".formatted(MAX_OVERLOAD_STALL_MILLIS),
                run.intervals().stream()
                        .filter(FaultInterval::overload)
                        .filter(fault -> fault.generationCount() > 0
                                || stalls.measureOutputStall(fault) > MAX_OVERLOAD_STALL_MILLIS)
                        .map(fault -> "%s caused %d generations and a stall of %d ms"
                                .formatted(fault.kind(), fault.generationCount(), stalls.measureOutputStall(fault)))
                        .toList());
    }

    private Finding checkStatements() {
        Map<String, Long> counts = run.statements().stream()
                .collect(Collectors.groupingBy(
                        statement -> statement.sql().replaceFirst(" [a-z].*", ""),
                        TreeMap::new,
                        Collectors.counting()));
        return new Finding(
                "acknowledged statements",
                counts.toString(),
                Stream.concat(
                                run.initialQueries().stream()
                                        .filter(name -> !run.catalogHistory().hasCurrentQuery(name)),
                                run.statements().stream()
                                        .filter(statement -> !statement.effect().test(run.catalogHistory()))
                                        .map(StatementClient.Acknowledged::sql))
                        .map(lost -> "the catalog lacks: " + lost)
                        .toList());
    }

    private void visitTopic(String topic, Consumer<CommittedRecord> visitor) {
        run.log()
                .listPartitions(topic)
                .forEach(partition -> partition.visitRecords(observation -> visitor.accept(observation.record())));
    }

    private static String parseRecordId(CommittedRecord record) {
        try {
            JsonNode fields = JSON.readTree(record.value());
            return SourceSummary.formatRecordId(
                    fields.required("partition").asInt(),
                    fields.required("offset").asLong());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
