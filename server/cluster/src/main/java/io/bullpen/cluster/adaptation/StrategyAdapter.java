package io.bullpen.cluster.adaptation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Scope;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.Planner;
import io.bullpen.planner.PlanningContext;
import io.bullpen.planner.StrategyReviser;
import io.bullpen.planner.cost.StreamStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records a new plan version when the statistics favor another strategy for windows whose owners forced none. */
public record StrategyAdapter(ClusterControl control, Scope term, Executor planningThread) {
    private static final Logger LOGGER = LoggerFactory.getLogger(StrategyAdapter.class);
    private static final int REVISION_INTERVAL_MILLIS = 15_000;

    public void start() {
        term.repeatWithDelay(
                REVISION_INTERVAL_MILLIS,
                () -> CompletableFuture.completedFuture(control.getCatalog())
                        .thenComposeAsync(this::reviseNextDataflow, planningThread)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                LOGGER.warn("The strategies were not revised: {}", failure.toString());
                            }
                        }));
    }

    private CompletableFuture<Catalog> reviseNextDataflow(Catalog catalog) {
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            PlanChoices revised =
                    dataflow.error() == null ? reviseChoices(catalog, dataflow).orElse(null) : null;
            if (revised != null) {
                LOGGER.info("Dataflow {} switches to the strategies {}", dataflow.id(), revised.strategies());
                return PlanAdapter.recordVersion(
                        control, dataflow.id(), choices -> choices.withStrategies(revised.strategies()));
            }
        }
        return CompletableFuture.completedFuture(catalog);
    }

    private Optional<PlanChoices> reviseChoices(Catalog catalog, DataflowEntry dataflow) {
        StreamTable table =
                control.getStatistics().findBusiestStream(catalog, dataflow).table();
        StreamStatistics statistics = control.getStatistics().analyzeStream(catalog, table.name(), control.getStatus());
        if (statistics.sampledRowCount() == 0) {
            return Optional.empty();
        }
        List<QueryEntry> entries = catalog.listQueries(dataflow.id()).stream()
                .filter(QueryEntry::isCurrent)
                .toList();
        Set<Integer> revisableIds = entries.stream()
                .filter(entry -> Planner.parseStrategy(entry.options().getOrDefault("partitioning", "auto")) == null)
                .map(entry -> entry.query().id())
                .collect(Collectors.toSet());
        PlanningContext context = new PlanningContext(
                table,
                entries.stream().map(QueryEntry::query).toList(),
                catalog.getPlan(dataflow.id()).getLatest().choices(),
                statistics);
        return StrategyReviser.reviseStrategies(context, revisableIds);
    }
}
