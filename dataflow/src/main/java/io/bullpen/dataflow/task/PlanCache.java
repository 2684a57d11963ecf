package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.Planner;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Lets the tasks of a worker share the immutable results of planning. It keeps the most recently used few. */
public final class PlanCache {
    private static final int CAPACITY = 16;

    private final LinkedHashMap<PlanInputs, PhysicalPlan> plans = new LinkedHashMap<>();
    private final LinkedHashMap<ReferenceEntry, ReferenceRows> versions = new LinkedHashMap<>();

    private record PlanInputs(StreamTable table, List<StandingQuery> queries, PlanChoices choices) {}

    synchronized PhysicalPlan getPlan(StreamTable table, List<StandingQuery> queries, PlanChoices choices) {
        return computeIfAbsent(
                plans, new PlanInputs(table, queries, choices), _ -> Planner.buildPlan(table, queries, choices));
    }

    /** Returns the versions, at {@code timeNanos}, of the reference tables that {@code queries} join. */
    synchronized Map<String, ReferenceRows> getReferenceRows(
            Catalog catalog, List<StandingQuery> queries, long timeNanos) {
        Map<String, ReferenceRows> rowsByTable = new TreeMap<>();
        for (ReferenceEntry entry : catalog.listJoinedTables(queries)) {
            List<ReferenceEntry.Change> applied = entry.changes().stream()
                    .filter(change -> change.timeNanos() <= timeNanos)
                    .toList();
            ReferenceEntry version = new ReferenceEntry(entry.table(), applied);
            rowsByTable.put(
                    entry.table().name(), computeIfAbsent(versions, version, _ -> entry.computeRows(timeNanos)));
        }
        return rowsByTable;
    }

    private static <K, V> V computeIfAbsent(SequencedMap<K, V> cache, K key, Function<K, V> compute) {
        V value = cache.computeIfAbsent(key, compute);
        cache.putLast(key, value);
        if (cache.size() > CAPACITY) {
            cache.pollFirstEntry();
        }
        return value;
    }
}
