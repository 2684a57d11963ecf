package io.bullpen.cluster.adaptation;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Merge;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates the latency of each dataflow from heartbeats, so that a cut that no statement waits for can be deferred while
 * it would raise that latency above the target. It belongs to the coordinator's thread.
 */
public final class LatencyMonitor {
    private static final int SAMPLE_INTERVAL_MILLIS = 100;

    private final ClusterControl control;
    private final Scope term;
    private final Map<Integer, LatencyEstimate> estimatesByDataflow = new HashMap<>();

    public LatencyMonitor(ClusterControl control, Scope term) {
        this.control = control;
        this.term = term;
    }

    public void start() {
        term.schedulePeriodically(SAMPLE_INTERVAL_MILLIS, () -> {
            Map<Integer, DataflowEntry> dataflows = control.getCatalog().dataflows();
            estimatesByDataflow.keySet().retainAll(dataflows.keySet());
            dataflows.values().forEach(this::sampleDataflow);
        });
    }

    public LatencyEstimate getEstimate(DataflowEntry dataflow) {
        return estimatesByDataflow.computeIfAbsent(dataflow.id(), _ -> new LatencyEstimate(term.getElapsedMillis()));
    }

    private void sampleDataflow(DataflowEntry dataflow) {
        ClusterStatus status = control.getStatus();
        if (!status.isRunning(dataflow)) {
            getEstimate(dataflow).recordOutage(term.getElapsedMillis());
            return;
        }
        if (dataflow.merges().stream().anyMatch(Merge::isPending)) {
            getEstimate(dataflow).recordCut();
        }
        List<TaskStatus.PartitionStatus> partitions = status.listTasks(dataflow).stream()
                .flatMap(task -> task.partitions().stream())
                .toList();
        var available = new LatencyEstimate.Progress(
                partitions.stream()
                        .mapToLong(TaskStatus.PartitionStatus::endOffset)
                        .sum(),
                partitions.stream()
                        .mapToLong(TaskStatus.PartitionStatus::watermarkNanos)
                        .min()
                        .orElse(Long.MIN_VALUE));
        var processed = new LatencyEstimate.Progress(
                partitions.stream()
                        .mapToLong(TaskStatus.PartitionStatus::nextOffset)
                        .sum(),
                status.findCommittedNanos(dataflow));
        getEstimate(dataflow)
                .setCommitInterval(status.listTasks(dataflow).stream()
                        .mapToLong(task -> task.metrics().getOrDefault(TaskMetric.COMMIT_INTERVAL_MILLIS, 0L))
                        .max()
                        .orElse(0));
        getEstimate(dataflow).addSample(term.getElapsedMillis(), available, processed);
    }
}
