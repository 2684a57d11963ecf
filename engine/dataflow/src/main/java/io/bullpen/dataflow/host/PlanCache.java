package io.bullpen.dataflow.host;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.Planner;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Lets the tasks of a worker share the immutable results of planning. It keeps the most recently used plans. */
public final class PlanCache {
    private static final int CAPACITY = 16;

    private final LinkedHashMap<PlanInputs, PhysicalPlan> plans = new LinkedHashMap<>();

    private final Supplier<Catalog> latestCatalog;

    private record PlanInputs(List<StreamTable> tables, List<StandingQuery> queries, PlanChoices choices) {}

    /** {@code latestCatalog} is called on any thread, and returns a version that is no older than that of any task. */
    public PlanCache(Supplier<Catalog> latestCatalog) {
        this.latestCatalog = latestCatalog;
    }

    public synchronized PhysicalPlan getPlan(
            Catalog catalog, DataflowEntry dataflow, List<StandingQuery> queries, long timeNanos) {
        List<StreamTable> tables =
                catalog.listStreams(dataflow).stream().map(StreamEntry::table).toList();
        PlanChoices choices = catalog.getPlan(dataflow.id()).getChoices(timeNanos);
        PlanInputs inputs = new PlanInputs(tables, queries, choices);
        PhysicalPlan plan = plans.computeIfAbsent(inputs, _ -> Planner.buildPlan(tables, queries, choices));
        plans.putLast(inputs, plan);
        if (plans.size() > CAPACITY) {
            plans.pollFirstEntry();
        }
        return plan;
    }

    /**
     * Returns the reference tables that {@code queries} join, by name. They follow the latest catalog, in which no change
     * precedes the end of a step that has been announced.
     */
    public Map<String, ReferenceRows> bindReferenceRows(List<StandingQuery> queries) {
        Map<String, ReferenceRows> rowsByTable = new TreeMap<>();
        for (StandingQuery query : queries) {
            for (ReferenceTable table : query.plan().listReferenceTables()) {
                rowsByTable.put(table.name(), new LatestReference(latestCatalog, table));
            }
        }
        return rowsByTable;
    }

    private record LatestReference(Supplier<Catalog> catalog, ReferenceTable table) implements ReferenceRows {
        @Override
        public ReferenceVersion getVersion(long timeNanos) {
            return catalog.get().getReference(table).getVersion(timeNanos);
        }

        @Override
        public long findLastChangeNanos(long timeNanos) {
            return catalog.get().getReference(table).findLastChangeNanos(timeNanos);
        }
    }
}
