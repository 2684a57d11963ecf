package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.QueryException;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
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

    private final NodeEnvironment environment;
    private final Scope term;
    private final CatalogWriter writer;
    private final Membership membership;
    private final Map<Integer, Observation> observations = new HashMap<>();

    /** Since when a dataflow has been seen in some {@code state}. */
    private record Observation(int state, long sinceMillis) {}

    GenerationManager(NodeEnvironment environment, Scope term, CatalogWriter writer, Membership membership) {
        this.environment = environment;
        this.term = term;
        this.writer = writer;
        this.membership = membership;
    }

    /** Starts the first reassignment that is due, or returns null if there is none. */
    @Nullable
    CompletableFuture<Catalog> startNextReassignment() {
        Catalog catalog = writer.getCatalog();
        observations.keySet().retainAll(catalog.dataflows().keySet());
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            DataflowEntry due = inspectDataflow(catalog, dataflow);
            if (due != null) {
                return startGeneration(due, due.error() == null ? membership::listUsableSlots : List::of);
            }
        }
        return null;
    }

    /** Fences the writers of a dataflow by a generation without tasks, then removes it. */
    CompletableFuture<Catalog> removeDataflow(int dataflowId) {
        DataflowEntry dataflow = writer.getCatalog().dataflows().get(dataflowId);
        if (dataflow == null) {
            return CompletableFuture.completedFuture(writer.getCatalog());
        }
        return startGeneration(dataflow, List::of)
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

    /** Returns the entry with which the next generation starts, or null if the dataflow needs none now. */
    private @Nullable DataflowEntry inspectDataflow(Catalog catalog, DataflowEntry dataflow) {
        Generation generation = dataflow.generation();
        if (generation == null) {
            boolean complete =
                    hasLasted(dataflow, -catalog.listQueries(dataflow.id()).size(), START_DELAY_MILLIS);
            return complete && membership.isSettled() ? dataflow : null;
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
            return dataflow;
        }
        SortedMap<String, NodeMessage.GenerationFailure> failures =
                membership.findFailures(dataflow.id(), generation.number());
        if (!failures.isEmpty()) {
            // The wait collects the reports of the other workers, and shows whether an unreachable one is alive.
            return hasLasted(dataflow, generation.number(), Membership.CONFIRMATION_MILLIS)
                    ? applyFailures(dataflow, failures)
                    : null;
        }
        List<Generation.TaskSlot> expected = dataflow.error() == null ? membership.listUsableSlots() : List.of();
        return membership.isSettled() && !expected.equals(generation.tasks()) ? dataflow : null;
    }

    private DataflowEntry applyFailures(
            DataflowEntry dataflow, SortedMap<String, NodeMessage.GenerationFailure> failures) {
        LOGGER.warn("Dataflow {} failed: {}", dataflow.id(), failures);
        for (NodeMessage.GenerationFailure failure : failures.values()) {
            if (failure.permanent()) {
                return dataflow.withError(failure.message());
            }
        }
        membership.countFailure(membership.findMostInvolved(failures));
        return dataflow;
    }

    private boolean hasLasted(DataflowEntry dataflow, int state, int durationMillis) {
        Observation observation = observations.merge(
                dataflow.id(),
                new Observation(state, term.getElapsedMillis()),
                (old, current) -> old.state() == state ? old : current);
        return term.getElapsedMillis() - observation.sinceMillis() > durationMillis;
    }

    /** Performs the four steps of a generation change. A new leader that finds an inactive generation repeats all. */
    private CompletableFuture<Catalog> startGeneration(
            DataflowEntry dataflow, Supplier<List<Generation.TaskSlot>> slots) {
        Generation next = dataflow.proposeGeneration();
        LogService log = environment.log();
        Namespace namespace = environment.namespace();
        List<QueryEntry> queries = writer.getCatalog().listQueries(dataflow.id());
        return writer.appendChanges(List.of(dataflow.withGeneration(next)))
                .thenCompose(_ -> next.tasks().isEmpty()
                        ? SystemTopics.createCheckpointTopic(log, namespace, dataflow.id())
                        : log.fenceWriters(listWriterIds(dataflow.id(), next)))
                .thenCompose(_ -> PositionLog.readRecovery(log, namespace, dataflow.id(), next, queries))
                .thenComposeAsync(
                        recovery -> {
                            Generation active = new Generation(next.number(), true, slots.get(), recovery);
                            LOGGER.info(
                                    "Activating generation {} of dataflow {} with {} tasks",
                                    active.number(),
                                    dataflow.id(),
                                    active.tasks().size());
                            return writer.appendChanges(List.of(dataflow.withGeneration(active)));
                        },
                        term)
                .exceptionallyComposeAsync(
                        failure -> stopIfUnreadable(dataflow, next, Scope.unwrapFailure(failure)), term);
    }

    /** A position record that cannot be read stops its dataflow, because every leader would fail on it again. */
    private CompletableFuture<Catalog> stopIfUnreadable(DataflowEntry dataflow, Generation next, Throwable failure) {
        if (!(failure instanceof QueryException)) {
            return CompletableFuture.failedFuture(failure);
        }
        LOGGER.error("Stopping dataflow {}: {}", dataflow.id(), failure.getMessage());
        Generation stopped = new Generation(next.number(), true, List.of(), next.recovery());
        return writer.appendChanges(
                List.of(dataflow.withGeneration(stopped).withError(String.valueOf(failure.getMessage()))));
    }

    private List<String> listWriterIds(int dataflowId, Generation next) {
        int lastActive = next.recovery().generationNumber();
        List<String> ids = new ArrayList<>();
        for (int task = 0; task < next.tasks().size(); task++) {
            ids.add(environment.namespace().getOutputWriterId(dataflowId, lastActive, task));
            ids.add(environment.namespace().getStateWriterId(dataflowId, lastActive, task));
        }
        return ids;
    }
}
