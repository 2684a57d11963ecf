package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.environment.Scheduler;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects what the workers of one dataflow have kept of its last active generation, and offers that to the proposed one. */
final class SuspendedGeneration {
    /** A worker reports when its running stages have ended. That is worth a wait, because the alternative restores all state. */
    private static final int REPORT_TIMEOUT_MILLIS = 2000;

    private final Scheduler clock;
    private final Membership membership;
    private final Map<Generation.TaskSlot, Set<SuspensionReport>> reportsByWorker = new LinkedHashMap<>();

    private @Nullable ShardMove move;
    /** The shards that leave their workers even if no follower is ready. */
    private Map<Integer, Generation.TaskSlot> destinations = Map.of();

    private int proposedNumber;
    private long proposalMillis;
    private List<?> proposalInputs = List.of();

    SuspendedGeneration(Scheduler clock, Membership membership) {
        this.clock = clock;
        this.membership = membership;
    }

    void onReport(NodeMessage.WorkerIdentity worker, SuspensionReport report) {
        reportsByWorker
                .computeIfAbsent(
                        new Generation.TaskSlot(worker.id(), worker.incarnation(), worker.address(), 0),
                        _ -> new LinkedHashSet<>())
                .add(report);
    }

    /** Lets the next generation of {@code dataflow} resume shards, because only its workers change. No other proposal does. */
    void allowResumption(Catalog catalog, DataflowEntry dataflow, Optional<ShardMove> prepared, boolean planned) {
        destinations =
                prepared.map(ShardMove::destinations).filter(_ -> planned).orElse(Map.of());
        move = prepared.filter(found -> found.checkpoint() != null).orElse(null);
        proposedNumber = dataflow.proposeGeneration().number();
        proposalMillis = clock.getElapsedMillis();
        proposalInputs = describeInputs(catalog, dataflow);
    }

    /** Returns true while a worker that can keep its shards for {@code proposed} has yet to report. */
    boolean isAwaited(Generation proposed) {
        return proposed.number() == proposedNumber
                && clock.getElapsedMillis() < proposalMillis + REPORT_TIMEOUT_MILLIS
                && countExpectedReports(proposed).entrySet().stream()
                        .anyMatch(expected -> !membership.isLost(expected.getKey())
                                && !membership.isSlow(expected.getKey())
                                && !membership.isDraining(expected.getKey())
                                && listReports(proposed, expected.getKey()).size() < expected.getValue());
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
        Map<Generation.TaskSlot, List<SuspensionReport>> reports = new LinkedHashMap<>();
        countExpectedReports(proposed).keySet().forEach(worker -> reports.put(worker, listReports(proposed, worker)));
        Set<Generation.TaskSlot> workers =
                slots.stream().map(slot -> slot.withShardCount(0)).collect(Collectors.toSet());
        // A shard goes to its follower, or else stays.
        Map<Integer, Generation.TaskSlot> holders = new TreeMap<>();
        reports.forEach((worker, ofWorker) ->
                ofWorker.forEach(report -> report.shards().forEach(shard -> {
                    if (workers.contains(worker)
                            && (report.copyNumber() >= ShardMove.MIN_NUMBER || !holders.containsKey(shard.shard()))) {
                        holders.put(shard.shard(), worker);
                    }
                })));
        holders.putAll(destinations);
        return new ResumptionPlanner(recovery, reports)
                .planResumption(
                        ShardAssigner.assignShards(proposed.countShards(), holders, slots),
                        proposed.tasks(),
                        catalog.listCutTimes(dataflow.id()));
    }

    /** Follows an activation, at which the workers free what it has not taken. */
    void clearReports() {
        reportsByWorker.clear();
    }

    /** Counts the task and the followers of each worker. */
    private Map<Generation.TaskSlot, Integer> countExpectedReports(Generation proposed) {
        Map<Generation.TaskSlot, Integer> counts = new LinkedHashMap<>();
        Stream.concat(
                        proposed.tasks().stream(),
                        Stream.ofNullable(move).flatMap(prepared -> prepared.destinations().values().stream()))
                .forEach(slot -> counts.merge(slot.withShardCount(0), 1, Integer::sum));
        return counts;
    }

    /** Omits replicas, which log nothing, and the followers of earlier moves, whose files may have been deleted. */
    private List<SuspensionReport> listReports(Generation proposed, Generation.TaskSlot worker) {
        Set<Integer> numbers = new HashSet<>();
        IntStream.range(0, proposed.tasks().size())
                .filter(task -> proposed.tasks().get(task).withShardCount(0).equals(worker))
                .forEach(task -> numbers.add(proposed.getWriterNumber(task)));
        Optional.ofNullable(move).ifPresent(prepared -> numbers.add(prepared.number()));
        return reportsByWorker.getOrDefault(worker, Set.of()).stream()
                .filter(report -> report.generation() == proposed.recovery().generationNumber()
                        && numbers.contains(report.copyNumber()))
                .toList();
    }

    private static List<?> describeInputs(Catalog catalog, DataflowEntry dataflow) {
        return catalog.listStreams(dataflow).stream()
                .map(stream -> Map.entry(stream.table(), stream.partitionCount()))
                .toList();
    }
}
