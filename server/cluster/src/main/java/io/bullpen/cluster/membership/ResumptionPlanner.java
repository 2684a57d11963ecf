package io.bullpen.cluster.membership;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Resumption;
import io.bullpen.catalog.ShardPlacement;
import io.bullpen.catalog.SlotChanges;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.StepJournal;
import io.bullpen.dataflow.protocol.SuspensionReport;
import io.bullpen.dataflow.protocol.SuspensionReport.SuspendedShard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides which shards of a stopped generation its successor resumes, from the reports of their workers. */
final class ResumptionPlanner {
    private final Generation.Recovery recovery;
    private final Map<Generation.TaskSlot, List<SuspensionReport>> reportsByWorker;

    /** The slots of the next generation, the owner of each shard, and where they continue. */
    record Plan(List<Generation.TaskSlot> tasks, ShardPlacement placement, Resumption resumption) {}

    /** The keys of {@code reportsByWorker} have no shards. {@code recovery} is what the stopped generation has committed. */
    ResumptionPlanner(Generation.Recovery recovery, Map<Generation.TaskSlot, List<SuspensionReport>> reportsByWorker) {
        this.recovery = recovery;
        this.reportsByWorker = reportsByWorker;
    }

    /**
     * Returns nothing if all shards must be restored.
     *
     * @param workers by shard, the worker that is to own it
     * @param previousTasks the order that the tasks keep as far as possible
     * @param cutTimes the event times at which the plan changes
     */
    Optional<Plan> planResumption(
            List<Generation.TaskSlot> workers, List<Generation.TaskSlot> previousTasks, NavigableSet<Long> cutTimes) {
        Position checkpoint = recovery.checkpoint().position();
        // Each journal is a prefix of the longest, apart from the steps before the checkpoint.
        Optional<StepJournal> longest = streamReports()
                .map(SuspensionReport::journal)
                .filter(journal -> journal.findCheckpointStep(checkpoint).isPresent())
                .max(Comparator.comparingLong(StepJournal::getLastStep));
        if (longest.isEmpty()) {
            return Optional.empty();
        }
        StepJournal journal = longest.get();
        long checkpointStep = journal.findCheckpointStep(checkpoint).orElseThrow();
        List<Resumption.StepEnd> steps = journal.listStepsFrom(checkpointStep);
        Position end = steps.getLast().end();
        // A restored shard would enter a plan, or save the state of a query, on its own.
        if (!end.isAbove(checkpoint)
                || !cutTimes.subSet(checkpoint.timeNanos(), true, end.timeNanos(), true)
                        .isEmpty()
                || streamReports().anyMatch(report -> report.journal().getLastStep() > journal.getLastStep())) {
            return Optional.empty();
        }
        List<Optional<SuspendedShard>> resumed = IntStream.range(0, workers.size())
                .mapToObj(shard ->
                        findShard(workers.get(shard), shard).filter(found -> found.consumedStep() >= checkpointStep))
                .toList();
        List<Long> consumedSteps = resumed.stream()
                .map(shard -> shard.map(SuspendedShard::consumedStep).orElse(Resumption.RESTORED))
                .toList();
        long startStep = Math.max(checkpointStep, Math.min(Collections.min(consumedSteps), findCommittedStep(journal)));
        boolean suppliesAll = IntStream.range(0, workers.size())
                .allMatch(sender -> resumed.get(sender)
                        .map(shard -> shard.loggedStep() <= startStep
                                && shard.sharedSteps().entrySet().stream()
                                        .allMatch(shared -> shared.getValue()
                                                        <= Math.max(startStep, consumedSteps.get(shared.getKey()))
                                                || (resumed.get(shared.getKey()).isPresent()
                                                        && workers.get(shared.getKey())
                                                                .equals(workers.get(sender)))))
                        .orElse(true));
        if (!suppliesAll || resumed.stream().allMatch(Optional::isEmpty)) {
            return Optional.empty();
        }
        List<Generation.TaskSlot> tasks = orderTasks(workers, previousTasks);
        Map<Generation.TaskSlot, Integer> indexes = new HashMap<>();
        tasks.forEach(task -> indexes.put(task.withShardCount(0), indexes.size()));
        return Optional.of(new Plan(
                tasks,
                new ShardPlacement(workers.stream().map(indexes::get).toList()),
                new Resumption(checkpointStep, steps, startStep, consumedSteps)));
    }

    private Optional<SuspendedShard> findShard(Generation.TaskSlot worker, int shard) {
        return reportsByWorker.getOrDefault(worker, List.of()).stream()
                .flatMap(report -> report.shards().stream())
                .filter(suspended -> suspended.shard() == shard)
                .findFirst();
    }

    private Stream<SuspensionReport> streamReports() {
        return reportsByWorker.values().stream().flatMap(List::stream);
    }

    private long findCommittedStep(StepJournal journal) {
        return journal.findLastStepUpTo(
                streamReports().map(SuspensionReport::committed).reduce(Position.BEGINNING, Position::max));
    }

    /** Task 0 has shard 0. The other workers keep their task indexes if they can, and so their links. */
    private static List<Generation.TaskSlot> orderTasks(
            List<Generation.TaskSlot> workers, List<Generation.TaskSlot> previousTasks) {
        Map<Generation.TaskSlot, Integer> counts = new LinkedHashMap<>();
        workers.forEach(worker -> counts.merge(worker, 1, Integer::sum));
        List<Generation.TaskSlot> previous =
                previousTasks.stream().map(slot -> slot.withShardCount(0)).toList();
        List<Generation.TaskSlot> ordered =
                new ArrayList<>(SlotChanges.computeChanges(previous, List.copyOf(counts.keySet()))
                        .applyTo(previous));
        Collections.swap(ordered, 0, ordered.indexOf(workers.getFirst()));
        return ordered.stream()
                .map(worker -> worker.withShardCount(Objects.requireNonNull(counts.get(worker))))
                .toList();
    }
}
