package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.runtime.stateless.DroppedRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the shards of one task have observed about individual queries. The maps are by query ID.
 *
 * @param stateViolations for each query whose state exceeds its limit, the reason to suspend it
 * @param largestStateShares the bytes of the queries with the most state, once the task has an eighth of its limit
 * @param loads has every query, so most heartbeats omit it
 */
public record QueryDiagnostics(
        Map<Integer, StateViolation> stateViolations,
        Map<Integer, Long> largestStateShares,
        Map<Integer, List<DroppedRows>> droppedRows,
        Map<Integer, Load> loads) {
    public static final QueryDiagnostics EMPTY = new QueryDiagnostics(Map.of(), Map.of(), Map.of(), Map.of());
    private static final int MAX_SHARE_COUNT = 64;
    private static final long MIN_PINNED_LIMIT_BYTES = 4 << 20;

    /** A query's part of the task's state, and of {@link TaskGraph#computeOperatorNanos}. */
    public record Load(long stateBytes, long operatorNanos) {
        Load add(Load other) {
            return new Load(stateBytes + other.stateBytes, operatorNanos + other.operatorNanos);
        }
    }

    /** {@code maxStateBytes} is the query's own limit at the measurement, which a statement may have changed since. */
    public record StateViolation(String reason, @Nullable Long maxStateBytes) {}

    public static QueryDiagnostics inspectGraph(TaskGraph graph, Catalog catalog, TaskSettings settings) {
        Map<Integer, String> stateViolations = new TreeMap<>();
        Map<Integer, List<DroppedRows>> droppedRows = new TreeMap<>();
        Map<Integer, TaskGraph.QueryUsage> usageByQuery = graph.measureQueries();
        Map<Integer, Long> nanosByQuery = graph.computeOperatorNanos();
        Map<Integer, Load> loads = new TreeMap<>();
        usageByQuery.forEach((queryId, usage) -> {
            loads.put(queryId, new Load(usage.stateShareBytes(), nanosByQuery.getOrDefault(queryId, 0L)));
            long limitBytes = findMaxStateBytes(catalog, queryId).orElse(settings.maxStateBytes());
            if (usage.stateBytes() > limitBytes) {
                stateViolations.put(
                        queryId,
                        "its state in one task reached %d bytes, and 'max-state' is %d bytes"
                                .formatted(usage.stateBytes(), limitBytes));
            }
            if (!usage.droppedRows().isEmpty()) {
                droppedRows.put(queryId, usage.droppedRows());
            }
        });
        stateViolations.putAll(findMemoryViolation(
                usageByQuery,
                TaskGraph.QueryUsage::pinnedShareBytes,
                settings.getMaxResidentBytes(),
                "the indexes of its keys"));
        stateViolations.putAll(findMemoryViolation(
                usageByQuery,
                TaskGraph.QueryUsage::heapShareBytes,
                settings.getMaxHeapStateBytes(),
                "its values on the heap"));
        long minTotalBytes = Math.min(settings.maxStateBytes(), settings.getMaxResidentBytes()) / 8;
        Map<Integer, StateViolation> violations = new TreeMap<>();
        stateViolations.forEach((queryId, reason) -> violations.put(
                queryId,
                new StateViolation(reason, findMaxStateBytes(catalog, queryId).orElse(null))));
        return new QueryDiagnostics(violations, selectLargestShares(usageByQuery, minTotalBytes), droppedRows, loads);
    }

    private static Optional<Long> findMaxStateBytes(Catalog catalog, int queryId) {
        return Optional.ofNullable(catalog.queries().get(queryId))
                .map(entry -> catalog.getLimits(entry).maxStateBytes());
    }

    /** Returns what {@code shards} have observed together. */
    public static QueryDiagnostics combineShards(List<QueryDiagnostics> shards) {
        var combined = new QueryDiagnostics(new TreeMap<>(), new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
        for (QueryDiagnostics shard : shards) {
            shard.stateViolations.forEach(combined.stateViolations::putIfAbsent);
            shard.largestStateShares.forEach((id, bytes) -> combined.largestStateShares.merge(id, bytes, Long::sum));
            shard.droppedRows.forEach((id, rows) -> combined.droppedRows
                    .computeIfAbsent(id, _ -> new ArrayList<>())
                    .addAll(rows));
            shard.loads.forEach((id, load) -> combined.loads.merge(id, load, Load::add));
        }
        return combined;
    }

    QueryDiagnostics withoutLoads() {
        return new QueryDiagnostics(stateViolations, largestStateShares, droppedRows, Map.of());
    }

    /** Returns the IDs of the fewest queries in {@link #largestStateShares} that have more than {@code minBytes}, or of all. */
    public List<Integer> listLargestQueries(long minBytes) {
        List<Integer> queryIds = new ArrayList<>();
        long byteCount = 0;
        for (Map.Entry<Integer, Long> share : largestStateShares.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList()) {
            if (byteCount <= minBytes) {
                queryIds.add(share.getKey());
                byteCount += share.getValue();
            }
        }
        return queryIds;
    }

    /** Returns the query with the most memory that cannot move to disk, if all together have more than {@code maxBytes}. */
    private static Map<Integer, String> findMemoryViolation(
            Map<Integer, TaskGraph.QueryUsage> usageByQuery,
            ToLongFunction<TaskGraph.QueryUsage> size,
            long maxBytes,
            String subject) {
        long limitBytes = Math.max(MIN_PINNED_LIMIT_BYTES, maxBytes);
        if (usageByQuery.values().stream().mapToLong(size).sum() <= limitBytes) {
            return Map.of();
        }
        Map.Entry<Integer, TaskGraph.QueryUsage> largest =
                Collections.max(usageByQuery.entrySet(), Map.Entry.comparingByValue(Comparator.comparingLong(size)));
        return Map.of(
                largest.getKey(),
                "%s need %d bytes of memory in one shard, and all queries together may have %d bytes; add workers or heap"
                        .formatted(subject, size.applyAsLong(largest.getValue()), limitBytes));
    }

    private static Map<Integer, Long> selectLargestShares(
            Map<Integer, TaskGraph.QueryUsage> usageByQuery, long minTotalBytes) {
        if (usageByQuery.values().stream()
                        .mapToLong(TaskGraph.QueryUsage::stateShareBytes)
                        .sum()
                < minTotalBytes) {
            return Map.of();
        }
        return usageByQuery.entrySet().stream()
                .map(entry -> Map.entry(entry.getKey(), entry.getValue().stateShareBytes()))
                .filter(share -> share.getValue() > 0)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(MAX_SHARE_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }
}
