package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SlotChanges;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.QueryException;
import io.bullpen.dataflow.task.TaskId;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a new generation of a dataflow when the running one has failed, or the usable workers have changed. */
final class GenerationManager {
    private static final Logger LOGGER = LoggerFactory.getLogger(GenerationManager.class);
    /** A new dataflow waits this long after its last new query, so that queries created together share one pass. */
    private static final int START_DELAY_MILLIS = 1000;

    /** It waits up to this long while more queries are being created. */
    private static final int MAX_START_DELAY_MILLIS = 30_000;

    /** The longest wait for a checkpoint before tasks are added. It exceeds the default checkpoint interval. */
    private static final int CHECKPOINT_WAIT_MILLIS = 8000;

    private final NodeEnvironment environment;
    private final Scope term;
    private final CatalogWriter writer;
    private final Membership membership;
    private final Map<Integer, Observation> observations = new HashMap<>();
    private final Map<Integer, CheckpointWait> checkpointWaits = new HashMap<>();
    private CompletableFuture<?> lastCreation = CompletableFuture.allOf();

    /** Since when a dataflow has been seen in some {@code state}. */
    private record Observation(int state, long sinceMillis) {}

    /** A dataflow gets more tasks when it has a checkpoint after {@code checkpointNanos}. */
    private record CheckpointWait(long checkpointNanos, long deadlineMillis) {}

    /** A dataflow that needs a new generation. With an {@code error}, that generation has no tasks. */
    private record Restart(DataflowEntry dataflow, @Nullable String error) {
        Restart(DataflowEntry dataflow) {
            this(dataflow, dataflow.error());
        }
    }

    GenerationManager(NodeEnvironment environment, Scope term, CatalogWriter writer, Membership membership) {
        this.environment = environment;
        this.term = term;
        this.writer = writer;
        this.membership = membership;
    }

    /**
     * Starts the reassignments that are due, or returns null if there is none. They run together, because an open
     * transaction of any failed dataflow blocks the position topic until its writer is fenced.
     */
    @Nullable
    CompletableFuture<Catalog> startNextReassignment() {
        Catalog catalog = writer.getCatalog();
        observations.keySet().retainAll(catalog.dataflows().keySet());
        checkpointWaits.keySet().retainAll(catalog.dataflows().keySet());
        List<Restart> due = new ArrayList<>();
        List<DataflowEntry> others = new ArrayList<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            Optional.ofNullable(inspectDataflow(catalog, dataflow))
                    .ifPresentOrElse(due::add, () -> others.add(dataflow));
        }
        if (due.isEmpty()) {
            return null;
        }
        others.stream()
                .filter(dataflow -> !findFailures(dataflow).isEmpty())
                .map(this::applyFailures)
                .forEach(due::add);
        return startGenerations(due, membership::listUsableSlots);
    }

    void deferNewDataflows(CompletableFuture<?> creation) {
        lastCreation = creation;
    }

    /** Fences the writers of a dataflow by a generation without tasks, then removes it. */
    CompletableFuture<Catalog> removeDataflow(int dataflowId) {
        DataflowEntry dataflow = writer.getCatalog().dataflows().get(dataflowId);
        if (dataflow == null) {
            return CompletableFuture.completedFuture(writer.getCatalog());
        }
        return startGenerations(List.of(new Restart(dataflow)), List::of)
                .thenComposeAsync(
                        catalog -> {
                            DataflowEntry stopped =
                                    Objects.requireNonNull(catalog.dataflows().get(dataflowId));
                            StreamEntry stream =
                                    catalog.getStream(dataflow.table()).withSideOutputsOf(stopped);
                            return writer.appendChanges(List.of(stream, new CatalogChange.RemoveDataflow(dataflowId)));
                        },
                        term)
                .thenCompose(catalog -> environment
                        .log()
                        .deleteTopic(environment.namespace().getCheckpointTopic(dataflowId))
                        .thenApply(_ -> catalog));
    }

    /** Returns null if the dataflow needs no new generation now. */
    private @Nullable Restart inspectDataflow(Catalog catalog, DataflowEntry dataflow) {
        Generation generation = dataflow.generation();
        if (generation == null) {
            int delayMillis = lastCreation.isDone() ? START_DELAY_MILLIS : MAX_START_DELAY_MILLIS;
            boolean complete =
                    hasLasted(dataflow, -catalog.listQueries(dataflow.id()).size(), delayMillis);
            return complete && membership.isSettled() ? new Restart(dataflow) : null;
        }
        if (generation.tasks().stream().anyMatch(membership::isAwaited)) {
            return null;
        }
        List<String> lostWorkers = generation.tasks().stream()
                .filter(membership::isLost)
                .map(Generation.TaskSlot::workerId)
                .distinct()
                .toList();
        if (!generation.active() || !lostWorkers.isEmpty()) {
            LOGGER.warn("Restarting dataflow {}; lost workers: {}", dataflow.id(), lostWorkers);
            lostWorkers.forEach(membership::countFailure);
            return new Restart(dataflow);
        }
        if (!findFailures(dataflow).isEmpty()) {
            // The wait collects the reports of the other workers, and shows whether an unreachable one is alive.
            return hasLasted(dataflow, generation.number(), membership.getConfirmationMillis())
                    ? applyFailures(dataflow)
                    : null;
        }
        Set<Generation.TaskSlot> expected =
                new HashSet<>(dataflow.error() == null ? membership.listUsableSlots() : List.of());
        boolean keepsAll = expected.containsAll(generation.tasks());
        if (!membership.isSettled()
                || (keepsAll && expected.size() == generation.tasks().size())) {
            checkpointWaits.remove(dataflow.id());
            return null;
        }
        boolean onlyAdds = !generation.tasks().isEmpty() && keepsAll;
        return onlyAdds && isAwaitingCheckpoint(dataflow, generation) ? null : new Restart(dataflow);
    }

    /** Output stalls while a new generation replays from the last checkpoint, which is least right after one. */
    private boolean isAwaitingCheckpoint(DataflowEntry dataflow, Generation generation) {
        ClusterStatus status = membership.sampleStatus();
        long checkpointNanos = status.findCheckpoint(dataflow).timeNanos();
        CheckpointWait wait = checkpointWaits.computeIfAbsent(dataflow.id(), id -> {
            environment.sendMessage(
                    generation.tasks().getFirst().address(),
                    new NodeMessage.CheckpointRequest(new TaskId(id, generation.number(), 0)));
            return new CheckpointWait(checkpointNanos, term.getElapsedMillis() + CHECKPOINT_WAIT_MILLIS);
        });
        return checkpointNanos == wait.checkpointNanos()
                && status.findCommittedNanos(dataflow) > checkpointNanos
                && term.getElapsedMillis() < wait.deadlineMillis();
    }

    private SortedMap<String, NodeMessage.GenerationFailure> findFailures(DataflowEntry dataflow) {
        Generation generation = dataflow.generation();
        return generation == null ? new TreeMap<>() : membership.findFailures(dataflow.id(), generation.number());
    }

    private Restart applyFailures(DataflowEntry dataflow) {
        SortedMap<String, NodeMessage.GenerationFailure> failures = findFailures(dataflow);
        LOGGER.warn("Dataflow {} failed: {}", dataflow.id(), failures);
        for (NodeMessage.GenerationFailure failure : failures.values()) {
            if (failure.permanent()) {
                return new Restart(dataflow, failure.message());
            }
        }
        String workerId = membership.findMostInvolved(failures);
        if (membership.hasBrokenLink(failures)) {
            membership.countLinkFailure(workerId);
        } else {
            membership.countFailure(workerId);
        }
        return new Restart(dataflow);
    }

    private boolean hasLasted(DataflowEntry dataflow, int state, int durationMillis) {
        Observation observation = observations.merge(
                dataflow.id(),
                new Observation(state, term.getElapsedMillis()),
                (old, current) -> old.state() == state ? old : current);
        return term.getElapsedMillis() - observation.sinceMillis() > durationMillis;
    }

    /** Performs the four steps of a generation change. A new leader that finds an inactive generation repeats all. */
    private CompletableFuture<Catalog> startGenerations(
            List<Restart> restarts, Supplier<List<Generation.TaskSlot>> slots) {
        List<CatalogChange> proposals = new ArrayList<>();
        for (Restart restart : restarts) {
            int dataflowId = restart.dataflow().id();
            proposals.add(new DataflowChange.ProposeGeneration().forDataflow(dataflowId));
            if (restart.error() != null) {
                proposals.add(new DataflowChange.SetError(restart.error()).forDataflow(dataflowId));
            }
        }
        return writer.appendChanges(proposals)
                .thenCompose(_ -> CompletableFuture.allOf(restarts.stream()
                        .map(Restart::dataflow)
                        .map(this::fencePredecessor)
                        .toArray(CompletableFuture<?>[]::new)))
                .thenCompose(_ -> Futures.collectAll(restarts.stream()
                        .map(restart ->
                                prepareActivation(restart.dataflow(), restart.error() == null ? slots : List::of))
                        .toList()))
                .thenComposeAsync(
                        changes -> writer.appendChanges(
                                changes.stream().flatMap(List::stream).toList()),
                        term);
    }

    private CompletableFuture<Void> fencePredecessor(DataflowEntry dataflow) {
        Generation next = dataflow.proposeGeneration();
        LogService log = environment.log();
        return next.tasks().isEmpty()
                ? SystemTopics.createCheckpointTopic(log, environment.namespace(), dataflow.id())
                : new GenerationWriters(log, environment.namespace()).fenceWriters(writer.getCatalog(), dataflow);
    }

    private CompletableFuture<List<CatalogChange>> prepareActivation(
            DataflowEntry dataflow, Supplier<List<Generation.TaskSlot>> slots) {
        Generation next = dataflow.proposeGeneration();
        List<QueryEntry> queries = writer.getCatalog().listQueries(dataflow.id());
        return PositionLog.readRecovery(environment.log(), environment.namespace(), dataflow.id(), next, queries)
                .thenApplyAsync(
                        recovery -> {
                            List<Generation.TaskSlot> tasks = slots.get();
                            LOGGER.info(
                                    "Activating generation {} of dataflow {} with {} tasks",
                                    next.number(),
                                    dataflow.id(),
                                    tasks.size());
                            SlotChanges changes = SlotChanges.computeChanges(
                                    writer.getCatalog().listAssignedSlots(), tasks);
                            return List.of(new DataflowChange.ActivateGeneration(changes, recovery)
                                    .forDataflow(dataflow.id()));
                        },
                        term)
                .exceptionallyCompose(failure -> stopIfUnreadable(dataflow, next, Scope.unwrapFailure(failure)));
    }

    /** A position record that cannot be read stops its dataflow, because every leader would fail on it again. */
    private static CompletableFuture<List<CatalogChange>> stopIfUnreadable(
            DataflowEntry dataflow, Generation next, Throwable failure) {
        if (!(failure instanceof QueryException)) {
            return CompletableFuture.failedFuture(failure);
        }
        LOGGER.error("Stopping dataflow {}: {}", dataflow.id(), failure.getMessage());
        return CompletableFuture.completedFuture(List.of(
                new DataflowChange.ActivateGeneration(SlotChanges.NO_TASKS, next.recovery()).forDataflow(dataflow.id()),
                new DataflowChange.SetError(String.valueOf(failure.getMessage())).forDataflow(dataflow.id())));
    }
}
