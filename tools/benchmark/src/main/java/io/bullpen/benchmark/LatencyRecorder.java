package io.bullpen.benchmark;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.HdrHistogram.Histogram;

/** Histograms of result latency in milliseconds, weighted by rows. Thread-safe. */
final class LatencyRecorder {
    private static final int SIGNIFICANT_DIGITS = 3;

    private final LongFunction<OptionalLong> sendTimes;
    private final long warmUpEndNanos;
    private final Map<String, Histogram> commitLatencies = new TreeMap<>();
    private final Histogram visibleLatency = new Histogram(SIGNIFICANT_DIGITS);
    private final Histogram recentLatency = new Histogram(SIGNIFICANT_DIGITS);

    private final List<Long> maxMillisBySecond = new ArrayList<>();
    private final List<Long> gapMillisBySecond = new ArrayList<>();
    private final SortedMap<Long, Histogram> latenciesByMinute = new TreeMap<>();
    private long lastArrivalNanos = Long.MAX_VALUE;

    /**
     * {@code visible} counts from the event time, and the others from the scheduled send time.
     *
     * @param gapMillisBySecond the longest time without a row that ended in each second after {@code start}
     * @param maxMillisBySecond by the second of arrival after {@code start}; 0 if no row arrived
     * @param p99MillisByMinute by the minute of the send time after {@code start}, for the minutes that have rows
     * @param p99MillisOfAlternateMinutes of all rows of the first, third and later such minutes, then of the others
     */
    record Summary(
            Histogram overall,
            String worstQueryName,
            Histogram worstQuery,
            Histogram visible,
            int queryCount,
            List<Long> gapMillisBySecond,
            Instant start,
            List<Long> maxMillisBySecond,
            List<Long> p99MillisByMinute,
            List<Long> p99MillisOfAlternateMinutes) {}

    /** {@code sendTimes} maps a watermark to the scheduled send time of the record that reaches it. */
    LatencyRecorder(LongFunction<OptionalLong> sendTimes, long warmUpEndNanos) {
        this.sendTimes = sendTimes;
        this.warmUpEndNanos = warmUpEndNanos;
    }

    /** Ignores rows that a statement made final, because no send time applies to them. */
    synchronized void recordRows(String query, long watermarkNanos, long arrivalNanos, int rowCount) {
        OptionalLong sendNanos = sendTimes.apply(watermarkNanos);
        if (sendNanos.isEmpty()) {
            return;
        }
        long latencyMillis = roundUpToMillis(arrivalNanos - sendNanos.getAsLong());
        recentLatency.recordValueWithCount(latencyMillis, rowCount);
        if (sendNanos.getAsLong() >= warmUpEndNanos) {
            commitLatencies
                    .computeIfAbsent(query, _ -> new Histogram(SIGNIFICANT_DIGITS))
                    .recordValueWithCount(latencyMillis, rowCount);
            latenciesByMinute
                    .computeIfAbsent(
                            TimeUnit.NANOSECONDS.toMinutes(sendNanos.getAsLong() - warmUpEndNanos),
                            _ -> new Histogram(SIGNIFICANT_DIGITS))
                    .recordValueWithCount(latencyMillis, rowCount);
            visibleLatency.recordValueWithCount(roundUpToMillis(arrivalNanos - watermarkNanos), rowCount);
            recordArrival(arrivalNanos, latencyMillis);
        }
    }

    private void recordArrival(long arrivalNanos, long latencyMillis) {
        long gapMillis = roundUpToMillis(Math.max(0, arrivalNanos - lastArrivalNanos));
        lastArrivalNanos = arrivalNanos;
        int second = (int) (roundUpToMillis(arrivalNanos - warmUpEndNanos) / 1000);
        while (maxMillisBySecond.size() <= second) {
            maxMillisBySecond.add(0L);
            gapMillisBySecond.add(0L);
        }
        gapMillisBySecond.set(second, Math.max(gapMillisBySecond.get(second), gapMillis));
        maxMillisBySecond.set(second, Math.max(maxMillisBySecond.get(second), latencyMillis));
    }

    /** Returns the 99th percentile since the previous call, during the warm-up too. */
    synchronized OptionalLong takeRecentP99Millis() {
        OptionalLong p99 = recentLatency.getTotalCount() == 0
                ? OptionalLong.empty()
                : OptionalLong.of(recentLatency.getValueAtPercentile(99));
        recentLatency.reset();
        return p99;
    }

    /** Returns empty if no row was measured. The worst query has the highest 99th percentile. */
    synchronized Optional<Summary> summarizeLatency() {
        Histogram overall = new Histogram(SIGNIFICANT_DIGITS);
        commitLatencies.values().forEach(overall::add);
        return commitLatencies.entrySet().stream()
                .max(Comparator.comparingLong(query -> query.getValue().getValueAtPercentile(99)))
                .map(worst -> new Summary(
                        overall,
                        worst.getKey(),
                        worst.getValue().copy(),
                        visibleLatency.copy(),
                        commitLatencies.size(),
                        List.copyOf(gapMillisBySecond),
                        Instant.EPOCH.plusNanos(warmUpEndNanos),
                        List.copyOf(maxMillisBySecond),
                        computeP99Millis(minute -> minute),
                        computeP99Millis(minute -> minute % 2)));
    }

    /** Returns the 99th percentile of each group of the measured minutes. */
    private List<Long> computeP99Millis(LongUnaryOperator groupOfMinute) {
        SortedMap<Long, Histogram> groups = new TreeMap<>();
        latenciesByMinute
                .headMap(countMeasuredMinutes())
                .forEach((minute, latencies) -> groups.computeIfAbsent(
                                groupOfMinute.applyAsLong(minute), _ -> new Histogram(SIGNIFICANT_DIGITS))
                        .add(latencies));
        return groups.values().stream()
                .map(latencies -> latencies.getValueAtPercentile(99))
                .toList();
    }

    /** Rounds to the nearest count, because the last records of a feed are sent around its end. */
    private long countMeasuredMinutes() {
        return Math.round(maxMillisBySecond.size() / 60.0);
    }

    private static long roundUpToMillis(long nanos) {
        return Math.max(0, Math.ceilDiv(nanos, 1_000_000));
    }
}
