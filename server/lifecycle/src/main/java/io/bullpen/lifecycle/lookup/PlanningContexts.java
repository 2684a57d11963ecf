package io.bullpen.lifecycle.lookup;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.cost.StreamStatistics;
import java.util.List;

/** Gathers what the planner needs to know about a stream. */
public final class PlanningContexts {
    private PlanningContexts() {}

    /** Returns the context of a query that will end up in the primary dataflow of {@code group}. */
    public static PlanningContext forNewQuery(
            ClusterControl control, Catalog catalog, LogicalPlan plan, QueryGroup group) {
        PlanChoices choices = CatalogLookup.findPrimary(catalog, group)
                .map(dataflow -> catalog.getPlan(dataflow.id()).getLatest().choices())
                .orElse(PlanChoices.NONE);
        return new PlanningContext(
                plan.findStream(),
                CatalogLookup.listQueries(catalog, group),
                choices,
                analyzeStream(control, catalog, plan));
    }

    public static PlanningContext forRecordedQuery(ClusterControl control, Catalog catalog, QueryEntry entry) {
        LogicalPlan plan = entry.query().plan();
        List<StandingQuery> running = CatalogLookup.listCurrentQueries(catalog).stream()
                .filter(other -> other.dataflowId() == entry.dataflowId())
                .map(QueryEntry::query)
                .toList();
        return new PlanningContext(
                plan.findStream(),
                running,
                catalog.getPlan(entry.dataflowId()).getLatest().choices(),
                analyzeStream(control, catalog, plan));
    }

    private static StreamStatistics analyzeStream(ClusterControl control, Catalog catalog, LogicalPlan plan) {
        return control.getStatistics().analyzeStream(catalog, plan.findStream().name(), control.getStatus());
    }
}
