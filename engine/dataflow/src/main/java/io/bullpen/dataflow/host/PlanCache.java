package io.bullpen.dataflow.host;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.Planner;
import java.lang.ref.WeakReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** Lets the tasks of a worker share the immutable results of planning. It keeps the most recently used plans. */
public final class PlanCache {
    private static final int CAPACITY = 16;

    private final LinkedHashMap<PlanInputs, PhysicalPlan> plans = new LinkedHashMap<>();

    /** Each version is a copy of its table, so it stays only while a graph uses it. */
    private final LinkedHashMap<ReferenceEntry, WeakReference<ReferenceRows>> versions = new LinkedHashMap<>();

    private record PlanInputs(List<StreamTable> tables, List<StandingQuery> queries, PlanChoices choices) {}

    public synchronized PhysicalPlan getPlan(
            Catalog catalog, DataflowEntry dataflow, List<StandingQuery> queries, long timeNanos) {
        List<StreamTable> tables =
                catalog.listStreams(dataflow).stream().map(StreamEntry::table).toList();
        PlanChoices choices = catalog.getPlan(dataflow.id()).getChoices(timeNanos);
        return computeIfAbsent(
                plans, new PlanInputs(tables, queries, choices), _ -> Planner.buildPlan(tables, queries, choices));
    }

    /** Returns the versions, at {@code timeNanos}, of the reference tables that {@code queries} join. */
    public synchronized Map<String, ReferenceRows> getReferenceRows(
            Catalog catalog, List<StandingQuery> queries, long timeNanos) {
        versions.values().removeIf(rows -> rows.refersTo(null));
        Map<String, ReferenceRows> rowsByTable = new TreeMap<>();
        for (ReferenceEntry entry : catalog.listJoinedTables(queries)) {
            List<ReferenceEntry.Change> applied = entry.changes().stream()
                    .filter(change -> change.timeNanos() <= timeNanos)
                    .toList();
            ReferenceEntry version = new ReferenceEntry(entry.table(), applied);
            rowsByTable.put(entry.table().name(), getRows(version));
        }
        return rowsByTable;
    }

    private ReferenceRows getRows(ReferenceEntry version) {
        ReferenceRows rows = Optional.ofNullable(versions.get(version))
                .map(WeakReference::get)
                .orElseGet(() -> computeRows(version));
        putNewest(versions, version, new WeakReference<>(rows));
        return rows;
    }

    /** Continues from a cached version if there is one, because output waits while a whole table is parsed. */
    private ReferenceRows computeRows(ReferenceEntry version) {
        List<ReferenceEntry.Change> changes = version.changes();
        for (Map.Entry<ReferenceEntry, WeakReference<ReferenceRows>> cached :
                versions.reversed().entrySet()) {
            int count = cached.getKey().changes().size();
            ReferenceRows base = cached.getValue().get();
            if (base != null
                    && count < changes.size()
                    && cached.getKey().equals(new ReferenceEntry(version.table(), changes.subList(0, count)))) {
                return version.applyChanges(base, changes.subList(count, changes.size()));
            }
        }
        return version.computeRows(Long.MAX_VALUE);
    }

    private static <K, V> V computeIfAbsent(SequencedMap<K, V> cache, K key, Function<K, V> compute) {
        V value = cache.computeIfAbsent(key, compute);
        putNewest(cache, key, value);
        return value;
    }

    private static <K, V> void putNewest(SequencedMap<K, V> cache, K key, V value) {
        cache.putLast(key, value);
        if (cache.size() > CAPACITY) {
            cache.pollFirstEntry();
        }
    }
}
