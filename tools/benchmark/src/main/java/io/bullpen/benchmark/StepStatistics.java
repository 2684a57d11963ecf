package io.bullpen.benchmark;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the rows of {@code SHOW STEPS}, and reports where the time of a step goes. */
final class StepStatistics {
    private final List<Phase> phases = new ArrayList<>();
    private final Set<List<Object>> phaseKeys = new HashSet<>();

    /** One row. The durations count from {@code announcedTime}. */
    record Phase(
            List<Long> stepId,
            Instant endTime,
            Instant announcedTime,
            String name,
            long startMillis,
            long p50Millis,
            long p90Millis,
            long lastMillis,
            double meanBusyMillis,
            double maxBusyMillis,
            String lastWorker,
            String cause) {

        static Phase readRow(ResultSet row) throws SQLException {
            return new Phase(
                    List.of(row.getLong("dataflow"), row.getLong("generation"), row.getLong("step")),
                    readTime(row, "end_time"),
                    readTime(row, "announced_time"),
                    row.getString("phase"),
                    row.getLong("start_millis"),
                    row.getLong("p50_end_millis"),
                    row.getLong("p90_end_millis"),
                    row.getLong("last_end_millis"),
                    row.getDouble("mean_busy_millis"),
                    row.getDouble("max_busy_millis"),
                    row.getString("last_worker"),
                    row.getString("last_cause"));
        }

        private static Instant readTime(ResultSet row, String column) throws SQLException {
            return Objects.requireNonNullElse(row.getObject(column, LocalDateTime.class), LocalDateTime.MIN)
                    .toInstant(ZoneOffset.UTC);
        }
    }

    /** The phases of one step, of which the last two are the output and the commit. */
    private record Step(List<Phase> phases) {
        Phase getOutput() {
            return phases.get(phases.size() - 2);
        }

        Phase getCommit() {
            return phases.getLast();
        }

        double sumBusyMillis() {
            return phases.stream().mapToDouble(Phase::meanBusyMillis).sum();
        }
    }

    /** Ignores a phase that an earlier poll has returned. */
    void addPhase(Phase phase) {
        if (phaseKeys.add(List.of(phase.stepId(), phase.name()))) {
            phases.add(phase);
        }
    }

    /**
     * Reports the steps that were announced within {@code interval}.
     *
     * @param lateness the time after its end at which a step is due, or null if the feed is not paced
     * @param floorMillis the median latency of Kafka's own clients, or NaN
     */
    void addFigures(Report report, MeasuredInterval interval, @Nullable Duration lateness, double floorMillis) {
        List<Phase> measured = phases.stream()
                .filter(phase -> phase.announcedTime().isAfter(interval.first().time())
                        && phase.announcedTime().isBefore(interval.last().time()))
                .toList();
        if (measured.isEmpty()) {
            return;
        }
        List<Step> steps = groupPhases(measured, Phase::stepId).values().stream()
                .map(Step::new)
                .toList();
        Report.Section section = report.addSection("steps");
        section.addValue("sampled", steps.size());
        if (lateness != null) {
            addPercentiles(section, "due_to_announced", steps, step -> (double) Duration.between(
                            step.getCommit().endTime().plus(lateness),
                            step.getCommit().announcedTime())
                    .toMillis());
        }
        addPercentiles(section, "announced_to_committed", steps, step ->
                (double) step.getCommit().lastMillis());
        section.addInteger("limit_ms", findQuantile(steps, Step::sumBusyMillis, 0.5) + floorMillis);
        addShares(section, steps);
        groupPhases(measured, Phase::name)
                .forEach((name, rows) -> report.addSection("phases_ms").addValue(name, describePhase(rows)));
        addTails(report.addSection("last_tasks"), measured);
    }

    /** Divides the time until 90% of the tasks have committed. */
    private static void addShares(Report.Section section, List<Step> steps) {
        double totalMillis = sumValues(steps, step -> (double) step.getCommit().p90Millis());
        double busyMillis = sumValues(steps, Step::sumBusyMillis);
        double outputMillis = sumValues(steps, step -> (double) step.getOutput().p90Millis());
        section.addInteger("computing_percent", 100 * busyMillis / totalMillis);
        section.addInteger("waiting_for_tasks_percent", 100 * (outputMillis - busyMillis) / totalMillis);
        section.addInteger("waiting_for_commit_percent", 100 * (totalMillis - outputMillis) / totalMillis);
    }

    private static Map<String, Long> describePhase(List<Phase> rows) {
        Map<String, Long> medians = new LinkedHashMap<>();
        List<Map.Entry<String, ToDoubleFunction<Phase>>> columns = List.of(
                Map.entry("start", phase -> (double) phase.startMillis()),
                Map.entry("half", phase -> (double) phase.p50Millis()),
                Map.entry("p90", phase -> (double) phase.p90Millis()),
                Map.entry("last", phase -> (double) phase.lastMillis()),
                Map.entry("mean_busy", Phase::meanBusyMillis),
                Map.entry("max_busy", Phase::maxBusyMillis));
        columns.forEach(column -> medians.put(column.getKey(), Math.round(findQuantile(rows, column.getValue(), 0.5))));
        return medians;
    }

    /** Weights each phase by the time from its median task to its last one. */
    private static void addTails(Report.Section section, List<Phase> rows) {
        ToDoubleFunction<Phase> tailMillis = phase -> (double) (phase.lastMillis() - phase.p50Millis());
        double totalMillis = sumValues(rows, tailMillis);
        section.addInteger(
                "mean_tails_per_step_ms",
                totalMillis / rows.stream().map(Phase::stepId).distinct().count());
        new TreeMap<>(groupPhases(rows, Phase::cause))
                .forEach((cause, caused) -> section.addInteger(
                        cause.replace('-', '_') + "_percent", 100 * sumValues(caused, tailMillis) / totalMillis));
        Map.Entry<String, Double> worst = Collections.max(
                rows.stream()
                        .collect(Collectors.groupingBy(
                                Phase::lastWorker, TreeMap::new, Collectors.summingDouble(tailMillis)))
                        .entrySet(),
                Map.Entry.comparingByValue());
        section.addValue("worst_worker", worst.getKey());
        section.addInteger("worst_worker_percent", 100 * worst.getValue() / totalMillis);
    }

    private static void addPercentiles(
            Report.Section section, String name, List<Step> steps, ToDoubleFunction<Step> measure) {
        section.addInteger(name + "_p50_ms", findQuantile(steps, measure, 0.5));
        section.addInteger(name + "_p99_ms", findQuantile(steps, measure, 0.99));
    }

    private static <K> Map<K, List<Phase>> groupPhases(List<Phase> rows, Function<Phase, K> key) {
        return rows.stream().collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    }

    private static <T> double sumValues(List<T> elements, ToDoubleFunction<T> measure) {
        return elements.stream().mapToDouble(measure).sum();
    }

    private static <T> double findQuantile(List<T> elements, ToDoubleFunction<T> measure, double fraction) {
        return elements.stream().mapToDouble(measure).sorted().toArray()[(int) (fraction * elements.size())];
    }
}
