package io.bullpen.lifecycle.access;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.Ceilings;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.planner.Planner;
import io.bullpen.planner.cost.ResourceEstimate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares what a query is expected to need with what the cluster and the limits of its {@code owner} allow. */
public record QueryAdmission(ClusterControl control, Catalog catalog, String owner) {
    /** An estimate may be too high by this factor, so a smaller excess only causes a warning. */
    private static final int TOLERANCE = 2;

    /** If a query costs less than this multiple of decoding its input, then that input is too fast for the cluster, as in a replay. */
    private static final int MIN_REFUSED_SCAN_MULTIPLE = 10;

    /** {@code ratio} is the lowest estimate divided by {@code limit}, and {@code refusable} is false if it only causes a warning. */
    private record Excess(double ratio, String limit, boolean refusable) {}

    /** Returns the figures of {@code plan} and the limit that they exceed, unless the rate of one of its streams is unknown. */
    public Optional<String> describeQuery(LogicalPlan plan, QueryLimits limits) {
        return estimateResources(plan).map(estimate -> formatText(estimate, listExcesses(estimate, limits)));
    }

    /** Sends the figures of the query {@code name} to {@code notices}, or throws them if it cannot fit and is not {@code forced}. */
    public void checkQuery(
            String name, LogicalPlan plan, QueryLimits limits, boolean forced, Consumer<String> notices) {
        estimateResources(plan).ifPresent(estimate -> {
            List<Excess> excesses = listExcesses(estimate, limits);
            String text = "query \"%s\" is expected to need %s".formatted(name, formatText(estimate, excesses));
            if (!forced && excesses.stream().anyMatch(excess -> excess.refusable() && excess.ratio() > TOLERANCE)) {
                throw new QueryException(
                        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                        text
                                + "; shorten its frames, add keys or filters, or create it anyway WITH ('admission' = 'force')");
            }
            notices.accept(text);
        });
    }

    private Optional<ResourceEstimate> estimateResources(LogicalPlan plan) {
        return Planner.estimateResources(
                plan, table -> control.getStatistics().analyzeStream(catalog, table.name(), control.getStatus()));
    }

    private static String formatText(ResourceEstimate estimate, List<Excess> excesses) {
        return estimate.formatText()
                + (excesses.isEmpty()
                        ? ""
                        : excesses.stream()
                                .map(Excess::limit)
                                .collect(Collectors.joining(" and ", ", which exceeds ", "")));
    }

    /** A query with its own {@code limits} is not refused for them, because its owner expects a suspension there. */
    private List<Excess> listExcesses(ResourceEstimate estimate, QueryLimits limits) {
        ClusterStatus status = control.getStatus();
        int threadCount = status.countActiveThreads();
        if (threadCount == 0) {
            return List.of();
        }

        QueryCeilings ceilings = new QueryCeilings(catalog, owner);
        double maxStateBytes = Math.min(
                computeStateCapacity(status),
                (double) threadCount
                        * Objects.requireNonNullElse(limits.maxStateBytes(), ceilings.getCeiling(Ceilings.STATE)));
        double maxOutputRate = (double) Objects.requireNonNullElse(
                limits.maxOutputRate(),
                Math.min(QueryLimits.DEFAULT_MAX_OUTPUT_RATE, ceilings.getCeiling(Ceilings.OUTPUT_RATE)));
        ResourceEstimate.Figures low = estimate.low();
        return Stream.of(
                        new Excess(
                                low.cores() / threadCount,
                                "the %d threads of the workers".formatted(threadCount),
                                low.cores() > MIN_REFUSED_SCAN_MULTIPLE * estimate.scanCores()),
                        new Excess(
                                low.stateBytes() / maxStateBytes,
                                "the %s that 'max-state' and the workers' disks allow"
                                        .formatted(ResourceEstimate.formatBytes(maxStateBytes)),
                                limits.maxStateBytes() == null),
                        new Excess(
                                low.rowsPerSecond() / maxOutputRate,
                                "the 'max-output-rate' of " + ResourceEstimate.formatCount(maxOutputRate),
                                limits.maxOutputRate() == null))
                .filter(excess -> excess.ratio() > 1)
                .toList();
    }

    /** Only a running task reports what its worker can hold, so the capacity of an idle cluster is unknown. */
    private static double computeStateCapacity(ClusterStatus status) {
        return status.countActiveThreads()
                * status.workers().stream()
                        .flatMap(worker -> worker.listActiveTasks().stream())
                        .mapToDouble(task ->
                                (double) task.metrics().getOrDefault(TaskMetric.STATE_LIMIT_BYTES, Long.MAX_VALUE)
                                        / task.getThreadCount())
                        .max()
                        .orElse(Double.POSITIVE_INFINITY);
    }
}
