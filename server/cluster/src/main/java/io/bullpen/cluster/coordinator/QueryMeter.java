package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.QueryFigures;
import io.bullpen.dataflow.protocol.QueryDiagnostics.Load;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Derives the {@link QueryFigures} of all queries from the reports of their tasks. */
final class QueryMeter {
    private static final int INTERVAL_MILLIS = 2000;
    private static final int RATE_INTERVAL_COUNT = 5;

    private final Map<TaskId, Map<Integer, Load>> loadsByTask = new HashMap<>();
    private final CounterRates<TaskId> busyRates = new CounterRates<>();
    private final CounterRates<Integer> rowRates = new CounterRates<>();
    private Map<Integer, QueryFigures> figuresByQuery = Map.of();
    private long dueMillis = Long.MIN_VALUE;

    void onReport(TaskStatus task) {
        if (!task.diagnostics().loads().isEmpty()) {
            loadsByTask.put(task.toTaskId(), task.diagnostics().loads());
        }
    }

    /** Returns the figures by query ID, which change once per interval. */
    Map<Integer, QueryFigures> updateFigures(Catalog catalog, ClusterStatus status, long nowMillis) {
        if (nowMillis >= dueMillis) {
            dueMillis = nowMillis + INTERVAL_MILLIS;
            Map<TaskId, Long> busyMillis = catalog.dataflows().values().stream()
                    .flatMap(dataflow -> status.listTasks(dataflow).stream())
                    .collect(Collectors.toMap(
                            TaskStatus::toTaskId,
                            task -> task.metrics().getOrDefault(TaskMetric.BUSY_MILLIS, 0L),
                            Math::max));
            loadsByTask.keySet().retainAll(busyMillis.keySet());
            figuresByQuery = computeFigures(
                    catalog,
                    busyRates.addReading(nowMillis, busyMillis),
                    rowRates.addReading(nowMillis, countRows(catalog, status)));
        }
        return figuresByQuery;
    }

    /** A task's busy time, which includes decoding, is divided in proportion to the time of the queries' operators. */
    private Map<Integer, QueryFigures> computeFigures(
            Catalog catalog, Map<TaskId, Double> busyRatesByTask, Map<Integer, Double> rowsPerSecond) {
        double totalBusyRate =
                busyRatesByTask.values().stream().mapToDouble(rate -> rate).sum();
        Map<Integer, Double> cpuPercents = new HashMap<>();
        Map<Integer, Long> stateBytes = new HashMap<>();
        loadsByTask.forEach((task, loads) -> {
            long taskNanos =
                    loads.values().stream().mapToLong(Load::operatorNanos).sum();
            loads.forEach((id, load) -> stateBytes.merge(id, load.stateBytes(), Long::sum));
            if (taskNanos > 0 && totalBusyRate > 0) {
                double taskPercent = 100 * busyRatesByTask.getOrDefault(task, 0.0) / totalBusyRate;
                loads.forEach((id, load) ->
                        cpuPercents.merge(id, taskPercent * load.operatorNanos() / taskNanos, Double::sum));
            }
        });
        return catalog.queries().keySet().stream()
                .collect(Collectors.toMap(
                        id -> id,
                        id -> new QueryFigures(cpuPercents.get(id), stateBytes.get(id), rowsPerSecond.get(id))));
    }

    /** Omits the queries of a dataflow whose tasks have never all reported to this leader. */
    private static Map<Integer, Long> countRows(Catalog catalog, ClusterStatus status) {
        Map<Integer, Long> rowCounts = new HashMap<>();
        status.lastCompleteCounts().forEach((dataflowId, parts) -> {
            if (!parts.isEmpty()) {
                catalog.listQueries(dataflowId)
                        .forEach(entry -> rowCounts.putIfAbsent(entry.query().id(), 0L));
                parts.forEach(part -> part.results().forEach((id, count) -> rowCounts.merge(id, count, Long::sum)));
            }
        });
        return rowCounts;
    }

    /** The last readings of a set of counters. */
    private static final class CounterRates<K> {
        private final Deque<Reading<K>> readings = new ArrayDeque<>();

        private record Reading<K>(long timeMillis, Map<K, Long> counts) {}

        /** Returns the increase per second of each of {@code counts} that an earlier reading has too. */
        Map<K, Double> addReading(long nowMillis, Map<K, Long> counts) {
            Map<K, Double> rates = new HashMap<>();
            counts.forEach((key, count) -> {
                for (Reading<K> earlier : readings) {
                    Long earlierCount = earlier.counts().get(key);
                    if (earlierCount != null && earlierCount <= count) {
                        rates.put(key, (count - earlierCount) * 1e3 / (nowMillis - earlier.timeMillis()));
                        break;
                    }
                }
            });
            readings.addLast(new Reading<>(nowMillis, counts));
            if (readings.size() > RATE_INTERVAL_COUNT) {
                readings.removeFirst();
            }
            return rates;
        }
    }
}
