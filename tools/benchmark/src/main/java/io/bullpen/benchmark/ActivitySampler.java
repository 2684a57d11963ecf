package io.bullpen.benchmark;

import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Polls the workers' own records of their steps and threads, which a remote cluster has too. */
final class ActivitySampler {
    /** A task keeps 32 steps, which is 8 s by default. */
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(4);

    /** Threads that use less are summed. */
    private static final double MIN_LISTED_CORES = 0.02;

    private final ClusterClient cluster;
    private final StepStatistics steps = new StepStatistics();

    /** By the time of each poll, the increases since the previous one. */
    private final NavigableMap<Instant, Map<String, ThreadTime>> increasesByTime = new TreeMap<>();

    private final Map<WorkerThreads, ThreadTime> totals = new HashMap<>();

    private record WorkerThreads(String worker, String name) {}

    /** {@code blockedMillis} is the time in which a thread had work, and did not run. */
    private record ThreadTime(long cpuMillis, long blockedMillis) {
        ThreadTime add(ThreadTime other) {
            return new ThreadTime(cpuMillis + other.cpuMillis, blockedMillis + other.blockedMillis);
        }
    }

    ActivitySampler(ClusterClient cluster) {
        this.cluster = cluster;
    }

    StepStatistics getSteps() {
        return steps;
    }

    void pollIfDue() throws SQLException {
        if (increasesByTime.isEmpty()
                || Instant.now().isAfter(increasesByTime.lastKey().plus(POLL_INTERVAL))) {
            pollWorkers();
        }
    }

    void pollWorkers() throws SQLException {
        Map<String, ThreadTime> increases = new HashMap<>();
        increasesByTime.put(Instant.now(), increases);
        cluster.visitRows("SHOW THREADS", row -> {
            long cpuMillis = row.getLong("cpu_millis");
            var total = new ThreadTime(
                    cpuMillis, row.getObject("busy_millis") == null ? 0 : row.getLong("busy_millis") - cpuMillis);
            ThreadTime previous = totals.put(new WorkerThreads(row.getString("worker"), row.getString("name")), total);
            // The totals of a restarted worker are lower.
            if (previous != null && previous.cpuMillis() <= cpuMillis) {
                increases.merge(
                        row.getString("name"),
                        new ThreadTime(
                                cpuMillis - previous.cpuMillis(), total.blockedMillis() - previous.blockedMillis()),
                        ThreadTime::add);
            }
        });
        cluster.visitRows("SHOW STEPS", row -> steps.addPhase(StepStatistics.Phase.readRow(row)));
    }

    /** Reports the cores that each kind of thread has used on all workers, between the polls within {@code interval}. */
    void addThreadFigures(Report report, MeasuredInterval interval) {
        NavigableMap<Instant, Map<String, ThreadTime>> polls = increasesByTime.subMap(
                interval.first().time(), true, interval.last().time(), true);
        if (polls.size() < 2) {
            return;
        }
        double elapsedMillis =
                (double) Duration.between(polls.firstKey(), polls.lastKey()).toMillis();
        Map<String, ThreadTime> sums = new TreeMap<>();
        polls.tailMap(polls.firstKey(), false)
                .values()
                .forEach(increases -> increases.forEach((name, time) -> sums.merge(name, time, ThreadTime::add)));
        Report.Section section = report.addSection("worker_thread_cores");
        double otherCores = 0;
        double blockedCores = 0;
        for (Map.Entry<String, ThreadTime> entry : sums.entrySet()) {
            double cores = entry.getValue().cpuMillis() / elapsedMillis;
            blockedCores += entry.getValue().blockedMillis() / elapsedMillis;
            if (cores < MIN_LISTED_CORES) {
                otherCores += cores;
            } else {
                section.addDecimal(entry.getKey(), cores);
            }
        }
        section.addDecimal("other", otherCores);
        section.addDecimal("tasks_blocked", Math.max(0, blockedCores));
    }
}
