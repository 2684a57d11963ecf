package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.environment.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Collects what the workers of one dataflow have kept of its last active generation, and offers that to the proposed one. */
final class SuspendedGeneration {
    /** A worker reports when its running stages have ended. That is worth a wait, because the alternative restores all state. */
    private static final int REPORT_TIMEOUT_MILLIS = 2000;

    private final Scheduler clock;
    private final Membership membership;
    private final Map<Generation.TaskSlot, SuspensionReport> reportsByWorker = new LinkedHashMap<>();

    private int proposedNumber;
    private long proposalMillis;
    private List<?> proposalInputs = List.of();

    SuspendedGeneration(Scheduler clock, Membership membership) {
        this.clock = clock;
        this.membership = membership;
    }

    void onReport(NodeMessage.WorkerIdentity worker, SuspensionReport report) {
        reportsByWorker.merge(
                new Generation.TaskSlot(worker.id(), worker.incarnation(), worker.address(), 0),
                report,
                (earlier, later) -> later.generation() >= earlier.generation() ? later : earlier);
    }

    /** Lets the next generation of {@code dataflow} resume shards, because only its workers change. No other proposal does. */
    void allowResumption(Catalog catalog, DataflowEntry dataflow) {
        proposedNumber = dataflow.proposeGeneration().number();
        proposalMillis = clock.getElapsedMillis();
        proposalInputs = describeInputs(catalog, dataflow);
    }

    /** Returns true while a running worker of the predecessor of {@code proposed} has yet to report. */
    boolean isAwaited(Generation proposed) {
        return proposed.number() == proposedNumber
                && clock.getElapsedMillis() < proposalMillis + REPORT_TIMEOUT_MILLIS
                && proposed.tasks().stream()
                        .anyMatch(slot -> !membership.isLost(slot)
                                && !selectReports(proposed).containsKey(slot.withShardCount(0)));
    }

    /** Returns how the proposed generation of {@code dataflow} continues on {@code slots}, or nothing if it restores all shards. */
    Optional<ResumptionPlanner.Plan> planResumption(
            Catalog catalog, DataflowEntry dataflow, Generation.Recovery recovery, List<Generation.TaskSlot> slots) {
        Generation proposed = Objects.requireNonNull(dataflow.generation());
        if (proposed.number() != proposedNumber
                || slots.isEmpty()
                || !proposed.writers().failures().isEmpty()
                || !proposalInputs.equals(describeInputs(catalog, dataflow))) {
            return Optional.empty();
        }
        var planner = new ResumptionPlanner(recovery, selectReports(proposed));
        return planner.planResumption(
                planner.assignShards(proposed.countShards(), slots),
                proposed.tasks(),
                catalog.listCutTimes(dataflow.id()));
    }

    /** Follows an activation, at which the workers free what it has not taken. */
    void clearReports() {
        reportsByWorker.clear();
    }

    private Map<Generation.TaskSlot, SuspensionReport> selectReports(Generation proposed) {
        Map<Generation.TaskSlot, Integer> numbersByWorker = new HashMap<>();
        proposed.listOwners()
                .forEach(owner ->
                        numbersByWorker.put(owner.slot().withShardCount(0), proposed.getWriterNumber(owner.task())));
        Map<Generation.TaskSlot, SuspensionReport> selected = new LinkedHashMap<>(reportsByWorker);
        selected.entrySet()
                .removeIf(report -> numbersByWorker.getOrDefault(report.getKey(), 0)
                        != report.getValue().generation());
        return selected;
    }

    private static List<?> describeInputs(Catalog catalog, DataflowEntry dataflow) {
        return catalog.listStreams(dataflow).stream()
                .map(stream -> Map.entry(stream.table(), stream.partitionCount()))
                .toList();
    }
}
