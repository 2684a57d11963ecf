package io.bullpen.faults.audit;

import io.bullpen.faults.history.PartitionHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Measures, for each kind of fault, the longest times for which clients received nothing. */
final class StallReport {
    private static final String ROW_FORMAT = "%-31s %5s %12s %12s %12s %12s %12s %11s";

    private final RunHistory run;
    private final ResultTimeline results;
    private final List<NavigableSet<Long>> outputArrivals;
    private final List<NavigableSet<Long>> sourceArrivals;
    private final NavigableSet<Long> statementAnswers = new TreeSet<>();

    StallReport(RunHistory run, ResultTimeline results) {
        this.run = run;
        this.results = results;
        outputArrivals = listArrivals(RunHistory.COUNTING_TOPIC);
        sourceArrivals = listArrivals(run.getStream().table().topic());
        run.statements().forEach(statement -> statementAnswers.add(statement.timeMillis()));
    }

    String formatTable() {
        StringJoiner table = new StringJoiner("\n");
        table.add(ROW_FORMAT.formatted(
                "seconds, median / maximum",
                "count",
                "output stall",
                "caught up",
                "repair stall",
                "source stall",
                "SQL outage",
                "generations"));
        run.intervals().stream()
                .collect(Collectors.groupingBy(FaultInterval::kind, TreeMap::new, Collectors.toList()))
                .forEach((kind, intervals) -> table.add(formatRow(kind, intervals)));
        return table.toString();
    }

    long measureOutputStall(FaultInterval fault) {
        return findLongestGap(outputArrivals, fault.startMillis(), fault.repairMillis());
    }

    private String formatRow(String kind, List<FaultInterval> intervals) {
        return ROW_FORMAT.formatted(
                kind,
                intervals.size(),
                formatSeconds(intervals, this::measureOutputStall),
                formatSeconds(
                        intervals, fault -> results.measureCatchUpMillis(fault.startMillis(), fault.repairMillis())),
                formatSeconds(
                        intervals, fault -> findLongestGap(outputArrivals, fault.repairMillis(), fault.endMillis())),
                formatSeconds(
                        intervals, fault -> findLongestGap(sourceArrivals, fault.startMillis(), fault.endMillis())),
                formatSeconds(
                        intervals,
                        fault -> findLongestGap(List.of(statementAnswers), fault.startMillis(), fault.endMillis())),
                intervals.stream()
                        .mapToInt(FaultInterval::generationCount)
                        .max()
                        .orElseThrow());
    }

    private List<NavigableSet<Long>> listArrivals(String topic) {
        List<NavigableSet<Long>> arrivals = new ArrayList<>();
        for (PartitionHistory partition : run.log().listPartitions(topic)) {
            arrivals.add(new TreeSet<>());
            partition.visitRecords(observation -> arrivals.getLast().add(observation.arrivalMillis()));
        }
        return arrivals;
    }

    /** Returns the longest gap that begins in the interval, among those of {@code series} that began before it. */
    private static long findLongestGap(List<NavigableSet<Long>> series, long startMillis, long endMillis) {
        long longestMillis = 0;
        for (NavigableSet<Long> times : series) {
            for (long time = startMillis; time < endMillis && times.floor(startMillis) != null; ) {
                long next = Objects.requireNonNullElse(times.higher(time), endMillis);
                longestMillis = Math.max(longestMillis, next - time);
                time = next;
            }
        }
        return longestMillis;
    }

    private static String formatSeconds(List<FaultInterval> intervals, ToLongFunction<FaultInterval> measureMillis) {
        long[] millis = intervals.stream().mapToLong(measureMillis).sorted().toArray();
        return String.format(
                Locale.ROOT, "%.1f / %.1f", millis[(millis.length - 1) / 2] / 1e3, millis[millis.length - 1] / 1e3);
    }
}
