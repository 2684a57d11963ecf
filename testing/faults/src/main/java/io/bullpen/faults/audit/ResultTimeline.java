package io.bullpen.faults.audit;

import io.bullpen.benchmark.ResultTimeReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.faults.history.PartitionHistory;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.reference.store.CommittedRecord;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.HdrHistogram.Histogram;

/** Relates the arrival of each result to its key's previous result, and to the moment at which it became final. */
public final class ResultTimeline {
    public static final long LATENCY_LIMIT_MILLIS = 2000;

    private final RunHistory run;
    private final Map<String, SourceSummary> sourcesByTable;
    private final NavigableMap<Long, FaultInterval> intervalsByEnd = new TreeMap<>();
    private final Histogram healthyLatencyMillis = new Histogram(3);
    private final NavigableSet<Long> delayedArrivalMillis = new TreeSet<>();
    private final Map<String, String> violationsByTopic = new TreeMap<>();
    private final Map<Map.Entry<Long, Boolean>, Delay> longestDelaysBySecond = new HashMap<>();

    /** A result of {@code topic} arrived {@code latencyMillis} after it became final. */
    record Delay(String topic, long finalityMillis, long latencyMillis, boolean healthy) {}

    ResultTimeline(RunHistory run, Map<String, SourceSummary> sourcesByTable) {
        this.run = run;
        this.sourcesByTable = sourcesByTable;
        run.intervals().forEach(interval -> intervalsByEnd.put(interval.endMillis(), interval));
        Map<String, StandingQuery> queriesByTopic = new TreeMap<>();
        run.catalogHistory()
                .catalog()
                .queries()
                .values()
                .forEach(entry -> queriesByTopic.put(entry.topic(), entry.query()));
        queriesByTopic.forEach(this::readResults);
    }

    /** Returns, for each topic that has one, the first result that is misordered, repeated or committed too early. */
    List<String> listViolations() {
        return List.copyOf(violationsByTopic.values());
    }

    /** Returns the latencies of the results that no fault could have delayed. */
    Histogram getHealthyLatencyMillis() {
        return healthyLatencyMillis;
    }

    /** Returns the slowest of the results that became final in each second, apart for those between faults. */
    Collection<Delay> listLongestDelays() {
        return longestDelaysBySecond.values();
    }

    /** Returns the time from {@code startMillis} to the interval's last result that exceeded the latency limit. */
    long measureCatchUpMillis(long startMillis, long endMillis) {
        return Math.max(
                0, Objects.requireNonNullElse(delayedArrivalMillis.floor(endMillis), startMillis) - startMillis);
    }

    private void readResults(String topic, StandingQuery query) {
        if (run.log().listPartitions(topic).isEmpty()) {
            // No consumer followed this temporary query, whose table may have been dropped.
            return;
        }
        ResultTimeReader reader = Objects.requireNonNull(
                ResultTimeReader.tryCreate(query.plan(), query.format()), topic + " has no time column");
        boolean windowed = query.plan().listNodes().stream().anyMatch(WindowAggregateNode.class::isInstance);
        List<SourceSummary> sources = query.plan().getStreams().stream()
                .map(table -> Objects.requireNonNull(sourcesByTable.get(table.name())))
                .toList();
        boolean initial = run.initialQueries().contains(query.name());
        Map<ByteBuffer, Long> lastNanosByKey = new HashMap<>();
        for (PartitionHistory partition : run.log().listPartitions(topic)) {
            partition.visitRecords(observation -> {
                CommittedRecord record = observation.record();
                long timeNanos = reader.readWatermarkNanos(ByteSlice.of(Objects.requireNonNull(record.value())));
                Long lastNanos = lastNanosByKey.put(
                        ByteBuffer.wrap(Objects.requireNonNullElse(record.key(), new byte[0])), timeNanos);
                long finalityMillis = sources.stream()
                        .mapToLong(source -> source.findFinalityMillis(timeNanos))
                        .max()
                        .orElseThrow();
                if (lastNanos != null && (timeNanos < lastNanos || (windowed && timeNanos == lastNanos))) {
                    reportViolation(topic, record, "does not follow the previous result of its key");
                } else if (observation.arrivalMillis() < finalityMillis) {
                    reportViolation(topic, record, "arrived before the watermark passed it");
                } else if (initial && finalityMillis < run.endMillis()) {
                    recordLatency(topic, finalityMillis, observation.arrivalMillis());
                }
            });
        }
    }

    private void recordLatency(String topic, long finalityMillis, long arrivalMillis) {
        if (arrivalMillis - finalityMillis > LATENCY_LIMIT_MILLIS) {
            delayedArrivalMillis.add(arrivalMillis);
        }
        Map.Entry<Long, FaultInterval> next = intervalsByEnd.ceilingEntry(finalityMillis);
        boolean healthy = next == null || next.getValue().startMillis() > arrivalMillis;
        if (healthy) {
            healthyLatencyMillis.recordValue(arrivalMillis - finalityMillis);
        }
        longestDelaysBySecond.merge(
                Map.entry(finalityMillis / 1000, healthy),
                new Delay(topic, finalityMillis, arrivalMillis - finalityMillis, healthy),
                (first, second) -> second.latencyMillis() > first.latencyMillis() ? second : first);
    }

    private void reportViolation(String topic, CommittedRecord record, String problem) {
        violationsByTopic.putIfAbsent(
                topic, "the result at offset %d of %s %s".formatted(record.offset(), topic, problem));
    }
}
