package io.bullpen.benchmark;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * What a run measured before its verification.
 *
 * @param samples those of the measured interval, which excludes the warm-up
 */
record Measurements(
        Duration queryCreationTime,
        FeedTimeline feed,
        List<Sample> samples,
        Optional<LatencyRecorder.Summary> latency,
        long maxGeneratorDelayMillis,
        List<Sampler.CheckpointCost> checkpoints,
        long maxSnapshotMillis,
        long maxBufferedBytes,
        long generationCount,
        int planVersion,
        Map<String, Integer> workerCountsByRole,
        List<Long> workerPeakMebibytes,
        List<MemoryProbe> memoryProbes) {
    MeasuredInterval getInterval() {
        return new MeasuredInterval(samples.getFirst(), samples.getLast());
    }

    void addFigures(Report report) {
        MeasuredInterval interval = getInterval();
        addThroughput(report.addSection("throughput"), interval);
        addCost(report.addSection("cost"), interval);
        addBalance(report.addSection("balance"), interval);
        addCheckpoints(report.addSection("checkpoints"));
        addLag(report.addSection("lag"));
        latency.ifPresent(summary -> addLatency(report.addSection("latency"), summary));

        for (MemoryProbe probe : memoryProbes) {
            String suffix = "_mib_at_%d_s".formatted(probe.feedTime().toSeconds());
            report.addSection("worker_memory").addValue("live_heap" + suffix, probe.liveHeap());
            report.addSection("worker_memory").addValue("resident" + suffix, probe.resident());
        }
        Report.Section headline = report.addSection("headline");
        headline.addInteger("events_per_second", interval.computeRate(Sample::readRecordCount));
        latency.ifPresent(summary ->
                headline.addValue("worst_query_p99_ms", summary.worstQuery().getValueAtPercentile(99)));
        headline.addInteger("events_per_cpu_second", interval.computeEfficiency(Sample::readRecordCount));
    }

    private void addThroughput(Report.Section section, MeasuredInterval interval) {
        double eventCount = interval.computeIncrease(Sample::readRecordCount);
        section.addValue("query_creation_ms", queryCreationTime.toMillis());
        section.addDecimal("measured_seconds", interval.getSeconds());
        section.addInteger("measured_events", eventCount);
        section.addInteger("output_rows_per_second", interval.computeRate(sample ->
                (double) sample.counters().outputRows()));
        section.addInteger("output_bytes_per_second", interval.computeRate(sample ->
                (double) sample.counters().outputBytes()));
        section.addDecimal(
                "output_rows_per_event",
                interval.computeIncrease(sample -> (double) sample.counters().outputRows()) / eventCount);
        var secondHalf = new MeasuredInterval(samples.get(samples.size() / 2), interval.last());
        // Readers run seconds ahead of the operators, so the events read in one half are not those computed in it.
        ToDoubleFunction<Sample> committedCount = this::countCommittedEvents;
        section.addInteger("second_half_events_per_second", secondHalf.computeRate(committedCount));
        section.addInteger("second_half_efficiency", secondHalf.computeEfficiency(committedCount));
        section.addValue("dataflow_generations", generationCount);
    }

    /** Uses the highest committed time up to {@code sample}, because a recovery hides or lowers it. */
    private double countCommittedEvents(Sample sample) {
        return feed.countEventsBefore(samples.stream()
                .filter(earlier -> !earlier.time().isAfter(sample.time()))
                .map(Sample::committedTime)
                .max(Comparator.naturalOrder())
                .orElseThrow());
    }

    private void addCost(Report.Section section, MeasuredInterval interval) {
        DoubleSummaryStatistics workerCores = IntStream.range(
                        0, interval.first().cpu().workers().length)
                .mapToDouble(
                        worker -> interval.computeRate(sample -> sample.cpu().workers()[worker]))
                .summaryStatistics();
        if (workerCores.getCount() > 0) {
            section.addDecimal("worker_cores", workerCores.getSum());
            section.addDecimal("busiest_worker_over_mean", workerCores.getMax() / workerCores.getAverage());
            section.addValue("worker_peak_resident_mib", workerPeakMebibytes);
            section.addDecimal(
                    "coordinator_cores",
                    interval.computeRate(sample -> sample.cpu().coordinators()));
        }
        if (interval.last().cpu().brokers() > 0) {
            section.addDecimal(
                    "broker_cores", interval.computeRate(sample -> sample.cpu().brokers()));
        }
        section.addDecimal(
                "generator_cores",
                interval.computeRate(
                        sample -> sample.cpu().driver() - sample.cpu().consumer()));
        section.addDecimal(
                "consumer_cores", interval.computeRate(sample -> sample.cpu().consumer()));
        section.addInteger("exchange_bytes_per_second", interval.computeRate(sample ->
                (double) sample.counters().exchangeBytes()));
    }

    private void addBalance(Report.Section section, MeasuredInterval interval) {
        Set<Sample.TaskId> tasks = interval.last().computedRowsByTask().keySet();
        Map<Integer, Integer> lastGenerations =
                tasks.stream().collect(Collectors.toMap(Sample.TaskId::dataflow, Sample.TaskId::generation, Math::max));
        DoubleSummaryStatistics rates = tasks.stream()
                .filter(task -> task.generation() == lastGenerations.getOrDefault(task.dataflow(), 0))
                .mapToDouble(task -> interval.computeRate(sample ->
                        sample.computedRowsByTask().getOrDefault(task, 0L).doubleValue()))
                .summaryStatistics();
        workerCountsByRole.forEach((role, count) -> section.addValue(role + "_workers", count));
        section.addValue("tasks", rates.getCount());
        section.addValue("plan_changes", planVersion);
        section.addInteger("computed_rows_per_second", rates.getSum());
        section.addDecimal("busiest_task_rows_over_mean", rates.getMax() / rates.getAverage());
    }

    private void addCheckpoints(Report.Section section) {
        section.addValue("count", checkpoints.size());
        if (!checkpoints.isEmpty()) {
            LongSummaryStatistics durations = checkpoints.stream()
                    .mapToLong(Sampler.CheckpointCost::durationMillis)
                    .summaryStatistics();
            LongSummaryStatistics sizes = checkpoints.stream()
                    .mapToLong(Sampler.CheckpointCost::byteCount)
                    .summaryStatistics();
            section.addInteger("mean_duration_ms", durations.getAverage());
            section.addValue("max_duration_ms", durations.getMax());
            section.addInteger("mean_bytes", sizes.getAverage());
            section.addValue("max_bytes", sizes.getMax());
        }
        section.addValue("longest_task_pause_ms", maxSnapshotMillis);
    }

    private void addLag(Report.Section section) {
        section.addValue("max_buffered_mib", maxBufferedBytes >> 20);
        Map<Long, Long> lagBySecond = new TreeMap<>();
        samples.forEach(sample -> lagBySecond.merge(
                Duration.between(samples.getFirst().time(), sample.time()).toSeconds(), sample.getLag(), Math::max));
        section.addValue("records_by_second", List.copyOf(lagBySecond.values()));
        section.addValue("max_records", Collections.max(lagBySecond.values()));
        section.addValue("final_records", samples.getLast().getLag());
    }

    private void addLatency(Report.Section section, LatencyRecorder.Summary summary) {
        section.addValue("measured_queries", summary.queryCount());
        section.addValue("max_generator_delay_ms", maxGeneratorDelayMillis);
        addPercentiles(section, "commit", summary.overall());
        section.addValue("worst_query", summary.worstQueryName());
        addPercentiles(section, "worst_query", summary.worstQuery());
        addPercentiles(section, "trade_to_visible", summary.visible());
        section.addValue(
                "longest_output_gap_ms", summary.gapMillisBySecond().stream().reduce(0L, Math::max));
        section.addValue("gap_ms_by_second", summary.gapMillisBySecond());
        section.addValue("p99_ms_by_minute", summary.p99MillisByMinute());
        section.addValue("p99_ms_of_alternate_minutes", summary.p99MillisOfAlternateMinutes());
        section.addValue("max_ms_by_second", summary.maxMillisBySecond());
        section.addValue(
                "seconds_above_2000_ms",
                summary.maxMillisBySecond().stream()
                        .filter(millis -> millis > 2000)
                        .count());
        List<String> peaks = LatencyPeaks.describePeaks(summary, feed.start(), samples);
        for (int index = 0; index < peaks.size(); index++) {
            section.addValue("peak_" + (index + 1), peaks.get(index));
        }
    }

    static void addPercentiles(Report.Section section, String name, Histogram histogram) {
        section.addValue(name + "_p50_ms", histogram.getValueAtPercentile(50));
        section.addValue(name + "_p99_ms", histogram.getValueAtPercentile(99));
        section.addValue(name + "_max_ms", histogram.getMaxValue());
    }
}
