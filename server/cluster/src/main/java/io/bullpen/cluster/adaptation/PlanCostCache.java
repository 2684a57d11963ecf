package io.bullpen.cluster.adaptation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.skew.PlanCosts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link PlanCosts} of each dataflow for the coordinator's thread, and computes them on the planning thread. */
public final class PlanCostCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlanCostCache.class);
    /** Limits the planning time while queries are created one after another. */
    private static final int MIN_AGE_MILLIS = 2000;

    private static final int MAX_AGE_MILLIS = 60_000;

    private final ClusterControl control;
    private final Scope term;
    private final Executor planningThread;
    private final Map<Integer, Entry> entriesByDataflow = new HashMap<>();

    private static final class Entry {
        List<StandingQuery> queries = List.of();

        @Nullable
        PlanCosts costs;

        boolean sampled;
        long earliestRefreshMillis = Long.MIN_VALUE;
        long latestRefreshMillis = Long.MIN_VALUE;
    }

    private record Estimate(PlanCosts costs, boolean sampled) {}

    public PlanCostCache(ClusterControl control, Scope term, Executor planningThread) {
        this.control = control;
        this.term = term;
        this.planningThread = planningThread;
    }

    /** Returns the last known costs of {@code dataflow}, and starts to refresh them if they are outdated. */
    Optional<PlanCosts> findCosts(Catalog catalog, DataflowEntry dataflow) {
        entriesByDataflow.keySet().retainAll(catalog.dataflows().keySet());
        Entry entry = entriesByDataflow.computeIfAbsent(dataflow.id(), _ -> new Entry());
        List<StandingQuery> queries = catalog.listQueries(dataflow.id()).stream()
                .filter(QueryEntry::isCurrent)
                .map(QueryEntry::query)
                .map(catalog.getPlan(dataflow.id()).getLatest().choices()::applyTo)
                .toList();
        boolean current = queries.equals(entry.queries) && !missesSample(catalog, dataflow, entry);
        if (term.getElapsedMillis() >= (current ? entry.latestRefreshMillis : entry.earliestRefreshMillis)) {
            entry.queries = queries;
            entry.earliestRefreshMillis = Long.MAX_VALUE;
            entry.latestRefreshMillis = Long.MAX_VALUE;
            term.whenDone(
                    CompletableFuture.supplyAsync(() -> estimateCosts(catalog, dataflow, queries), planningThread),
                    estimate -> {
                        entry.costs = estimate.costs();
                        entry.sampled = estimate.sampled();
                        scheduleRefresh(entry);
                    },
                    failure -> {
                        LOGGER.warn(
                                "The costs of dataflow {} were not estimated: {}", dataflow.id(), failure.toString());
                        scheduleRefresh(entry);
                    });
        }
        return Optional.ofNullable(entry.costs);
    }

    /** Is {@link #findCosts}, but returns no costs from assumed statistics once there is a sample. */
    Optional<PlanCosts> findInformedCosts(Catalog catalog, DataflowEntry dataflow) {
        return findCosts(catalog, dataflow)
                .filter(_ ->
                        !missesSample(catalog, dataflow, Objects.requireNonNull(entriesByDataflow.get(dataflow.id()))));
    }

    private boolean missesSample(Catalog catalog, DataflowEntry dataflow, Entry entry) {
        return !entry.sampled && hasSample(catalog, dataflow);
    }

    private boolean hasSample(Catalog catalog, DataflowEntry dataflow) {
        StreamEntry stream = control.getStatistics().findBusiestStream(catalog, dataflow);
        return control.getStatistics().findSample(stream, Long.MIN_VALUE).isPresent();
    }

    private void scheduleRefresh(Entry entry) {
        entry.earliestRefreshMillis = term.getElapsedMillis() + MIN_AGE_MILLIS;
        entry.latestRefreshMillis = term.getElapsedMillis() + MAX_AGE_MILLIS;
    }

    private Estimate estimateCosts(Catalog catalog, DataflowEntry dataflow, List<StandingQuery> queries) {
        boolean sampled = hasSample(catalog, dataflow);
        StreamTable table =
                control.getStatistics().findBusiestStream(catalog, dataflow).table();
        StreamStatistics statistics = control.getStatistics().analyzeStream(catalog, table.name(), control.getStatus());
        var context = new PlanningContext(table, queries, PlanChoices.NONE, statistics);
        return new Estimate(PlanCosts.estimateCosts(context), sampled);
    }
}
