package io.bullpen.cluster.adaptation;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.TaskDemand;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.WorkerPerformance;
import io.bullpen.environment.Scope;
import io.bullpen.planner.skew.PlanCosts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the {@link TaskDemand} of each dataflow, also while a number overrides it, so that no peak is missed. */
public final class ParallelismAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ParallelismAdapter.class);
    private static final int POLL_MILLIS = 250;

    private final ClusterControl control;
    private final PlanCostCache costCache;
    private final Scope term;
    private final Map<Integer, DemandEstimator> estimatorsByDataflow = new HashMap<>();

    public ParallelismAdapter(ClusterControl control, PlanCostCache costCache, Scope term) {
        this.control = control;
        this.costCache = costCache;
        this.term = term;
    }

    public void start() {
        term.repeatWithDelay(POLL_MILLIS, this::recordDemands);
    }

    private CompletableFuture<?> recordDemands() {
        Catalog catalog = control.getCatalog();
        estimatorsByDataflow.keySet().retainAll(catalog.dataflows().keySet());
        SortedMap<Integer, TaskDemand> changed = new TreeMap<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            if (!dataflow.isSideOutputPass()) {
                costCache
                        .findCosts(catalog, dataflow)
                        .map(costs -> reviseDemand(catalog, dataflow, costs))
                        .filter(demand ->
                                !demand.equals(catalog.getPlan(dataflow.id()).demand()))
                        .ifPresent(demand -> changed.put(dataflow.id(), demand));
            }
        }
        if (changed.isEmpty()) {
            return CompletableFuture.allOf();
        }
        LOGGER.info("The task demand by dataflow changes to {}", changed);
        return control.recordChanges(latest -> changed.entrySet().stream()
                .filter(entry -> latest.dataflows().containsKey(entry.getKey()))
                .<CatalogChange>map(entry -> latest.getPlan(entry.getKey()).withDemand(entry.getValue()))
                .toList());
    }

    /**
     * A query that is suspended for lack of room needs more threads than it had, and a copy may get only half of the
     * demand. The catch-up dataflow in which a query resumes needs those threads before its first sample.
     */
    private static int computeSavedStateDemand(Catalog catalog, DataflowEntry dataflow) {
        Stream<DataflowEntry> group = catalog.dataflows().values().stream()
                .filter(other -> other.getGroup().equals(dataflow.getGroup()));
        if (dataflow.primary()) {
            return group.flatMap(other -> catalog.listQueries(other.id()).stream())
                    .filter(QueryEntry::isCurrent)
                    .mapToInt(entry -> 2 * entry.insufficientThreadCount() + 1)
                    .reduce(0, Math::max);
        }
        boolean restoresState = catalog.listQueries(dataflow.id()).stream()
                .anyMatch(entry -> entry.transfer().source() != null);
        return group.filter(other -> restoresState && other.primary())
                .mapToInt(catalog::getAutomaticTaskDemand)
                .reduce(0, Math::max);
    }

    private TaskDemand reviseDemand(Catalog catalog, DataflowEntry dataflow, PlanCosts costs) {
        DemandEstimator estimator = estimatorsByDataflow.computeIfAbsent(dataflow.id(), _ -> new DemandEstimator(term));
        ClusterStatus status = control.getStatus();
        if (status.isRunning(dataflow)) {
            List<WorkerPerformance> workers = status.listWorkers(dataflow).stream()
                    .map(ClusterStatus.WorkerStatus::performance)
                    .toList();
            LoadSample sample = LoadSample.sumTasks(
                    term.getElapsedMillis(),
                    status.listTasks(dataflow),
                    status.findCommittedNanos(dataflow),
                    workers.stream()
                            .mapToDouble(WorkerPerformance::utilization)
                            .max()
                            .orElse(0));
            if (workers.stream().anyMatch(worker -> worker.slowness() != null)) {
                estimator.skipSample(sample);
            } else {
                estimator.addSample(sample);
            }
        }
        estimator.setMinTaskCount(computeSavedStateDemand(catalog, dataflow));
        estimator.setResultRows(costs.resultRows());
        return estimator.reviseDemand(
                Objects.requireNonNullElseGet(
                        catalog.getPlan(dataflow.id()).demand(),
                        () -> estimator.createInitial(catalog.getAutomaticTaskDemand(dataflow))),
                costs.sumNanos(),
                status.summarizeActiveThreads(),
                dataflow.generation() != null);
    }
}
