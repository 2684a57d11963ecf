package io.bullpen.cluster.membership;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.WriteFailure;
import io.bullpen.catalog.WriterEpochs;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails the queries of one generation whose topics refuse writes or lack replicas, while its other queries keep running.
 *
 * <ol>
 *   <li>{@link DataflowChange.RetireWriters} makes all tasks omit those topics, under new transactional IDs.
 *   <li>When all tasks report the new epoch, the retired writers are fenced, and their positions and the last checkpoint are read.
 *   <li>{@link DataflowChange.CompleteIsolation} and the failures of the queries at that checkpoint are one transaction.
 * </ol>
 *
 * <p>A query that the tasks have stopped needs only the last step, because their writers omit it by themselves.
 *
 * <p>The tasks have passed that checkpoint, so this changes the catalog below their position. Where that could change more than
 * which queries the next graph has, the dataflow restarts instead.
 */
final class TopicIsolation {
    private static final Logger LOGGER = LoggerFactory.getLogger(TopicIsolation.class);
    /** The topics are looked up while a commit takes longer than this, and at most this often. */
    private static final int SLOW_COMMIT_MILLIS = 1000;
    /** The time in which the tasks must pass the last cut. */
    private static final int CUT_TIMEOUT_MILLIS = 3000;

    private final Scope term;
    private final GenerationPreparer preparer;
    private final Runnable preparationListener;

    private CompletableFuture<List<String>> lookup = CompletableFuture.completedFuture(List.of());
    private long lookupMillis = Long.MIN_VALUE;

    /** The epoch or the stops for which the last preparation was started. */
    private @Nullable Object preparedSubject;

    private long preparedMillis;
    private GenerationPreparer.@Nullable Preparation preparation;

    /** The next step of an isolation. */
    sealed interface Decision {
        record Append(List<CatalogChange> changes) implements Decision {}

        /** The queries can fail only in a new generation. */
        record Restart(List<NodeMessage.GenerationFailure> refusals) implements Decision {}
    }

    /** {@code preparationListener} runs when {@link #pollDecision} may have a result. */
    TopicIsolation(Scope term, GenerationPreparer preparer, Runnable preparationListener) {
        this.term = term;
        this.preparer = preparer;
        this.preparationListener = preparationListener;
    }

    /** Returns the reports of a generation that {@code failures} would have stopped, without the topics that only lack replicas. */
    static List<NodeMessage.GenerationFailure> describeRefusals(DataflowEntry dataflow, List<WriteFailure> failures) {
        int generation = dataflow.proposeGeneration().recovery().generationNumber();
        return failures.stream()
                .filter(failure -> failure.refusal() != null)
                .map(failure -> new NodeMessage.GenerationFailure(
                        dataflow.id(),
                        generation,
                        String.valueOf(failure.refusal()),
                        /* permanent= */ false,
                        List.of(),
                        failure.topic(),
                        List.of(),
                        /* memoryExhausted= */ false))
                .toList();
    }

    Optional<Decision> pollDecision(Catalog catalog, DataflowEntry dataflow, Generation active, ClusterStatus status) {
        WriterEpochs epochs = active.writers();
        List<TaskStatus> currentTasks = status.listTasks(dataflow).stream()
                .filter(task -> task.writer().epoch() == epochs.current())
                .toList();
        Map<String, WriteFailure> refusals = new TreeMap<>();
        currentTasks.forEach(
                task -> task.writer().refusals().forEach(refusal -> refusals.putIfAbsent(refusal.topic(), refusal)));
        if (!refusals.isEmpty()) {
            List<WriteFailure> added = List.copyOf(refusals.values());
            return retireWriters(catalog, dataflow, epochs, added).or(() -> restartDataflow(dataflow, epochs, added));
        }
        Optional<Decision> blocked =
                retireWriters(catalog, dataflow, epochs, pollBlockedTopics(catalog, dataflow, epochs, currentTasks));
        if (blocked.isPresent()
                || currentTasks.isEmpty()
                || currentTasks.size() < active.tasks().size()) {
            return blocked;
        }
        List<WriteFailure> stops = epochs.failures().isEmpty() ? listCommonStops(catalog, currentTasks) : List.of();
        if (!epochs.failures().isEmpty()) {
            prepareOnce(dataflow, epochs.current(), () -> preparer.prepareIsolation(catalog, dataflow));
        } else if (!stops.isEmpty()) {
            prepareOnce(
                    dataflow, stops, () -> preparer.prepareStops(catalog, dataflow, describeRefusals(dataflow, stops)));
        } else {
            preparedSubject = null;
            return Optional.empty();
        }
        return preparation == null
                ? Optional.empty()
                : completeIsolation(catalog, dataflow, epochs, stops, preparation, currentTasks);
    }

    /** Returns the topics of the stopped queries that all {@code tasks} omit, with the reasons. */
    private static List<WriteFailure> listCommonStops(Catalog catalog, List<TaskStatus> tasks) {
        return tasks.getFirst().writer().stops().stream()
                .filter(stop -> !stop.isRecordedIn(catalog)
                        && tasks.stream()
                                .allMatch(task -> task.writer().stops().stream()
                                        .anyMatch(other -> other.queryId() == stop.queryId())))
                .map(stop -> new WriteFailure(stop.topic(), stop.reason()))
                .toList();
    }

    /** Returns nothing while most result topics lack replicas, because their outage is then that of the log. */
    private List<WriteFailure> pollBlockedTopics(
            Catalog catalog, DataflowEntry dataflow, WriterEpochs epochs, List<TaskStatus> tasks) {
        if (!lookup.isDone()) {
            return List.of();
        }
        List<String> unwritable = lookup.state() == Future.State.SUCCESS ? lookup.resultNow() : List.of();
        lookup = CompletableFuture.completedFuture(List.of());
        if (term.getElapsedMillis() >= lookupMillis + SLOW_COMMIT_MILLIS
                && tasks.stream()
                        .anyMatch(task ->
                                task.metrics().getOrDefault(TaskMetric.COMMIT_WAIT_MILLIS, 0L) > SLOW_COMMIT_MILLIS)) {
            lookupMillis = term.getElapsedMillis();
            lookup = preparer.listUnwritableTopics(catalog, dataflow);
        }
        if (unwritable.isEmpty()) {
            return List.of();
        }
        Set<String> resultTopics = catalog.listQueries(dataflow.id()).stream()
                .map(QueryEntry::topic)
                .collect(Collectors.toSet());
        if (!resultTopics.containsAll(unwritable) || 2 * unwritable.size() > resultTopics.size()) {
            return List.of();
        }
        Set<String> runningTopics = listRunningTopics(catalog, dataflow);
        runningTopics.removeAll(epochs.listOmittedTopics());
        return unwritable.stream()
                .filter(runningTopics::contains)
                .map(topic -> new WriteFailure(topic, null))
                .toList();
    }

    /** Returns nothing unless the queries of the {@code added} topics have no pending change, and others remain. */
    private static Optional<Decision> retireWriters(
            Catalog catalog, DataflowEntry dataflow, WriterEpochs epochs, List<WriteFailure> added) {
        if (added.isEmpty() || !dataflow.primary()) {
            return Optional.empty();
        }
        Set<String> topics = added.stream().map(WriteFailure::topic).collect(Collectors.toSet());
        Set<String> remainingTopics = listRunningTopics(catalog, dataflow);
        remainingTopics.removeAll(epochs.listOmittedTopics());
        if (!remainingTopics.containsAll(topics) || remainingTopics.size() == topics.size()) {
            return Optional.empty();
        }
        LOGGER.warn("Dataflow {} continues without {}", dataflow.id(), added);
        return Optional.of(
                new Decision.Append(List.of(new DataflowChange.RetireWriters(added).forDataflow(dataflow.id()))));
    }

    private static Optional<Decision> restartDataflow(
            DataflowEntry dataflow, WriterEpochs epochs, List<WriteFailure> added) {
        return Optional.of(new Decision.Restart(describeRefusals(
                dataflow,
                Stream.concat(epochs.failures().stream(), added.stream()).toList())));
    }

    /** The other queries commit meanwhile, so a failure does not end the term, and the preparation is repeated. */
    private void prepareOnce(
            DataflowEntry dataflow,
            Object subject,
            Supplier<CompletableFuture<GenerationPreparer.Preparation>> starter) {
        if (subject.equals(preparedSubject)) {
            return;
        }
        preparedSubject = subject;
        preparation = null;
        term.whenDone(
                starter.get(),
                result -> {
                    if (subject.equals(preparedSubject)) {
                        preparation = result;
                        preparedMillis = term.getElapsedMillis();
                        preparationListener.run();
                    }
                },
                failure -> {
                    LOGGER.warn(
                            "Cannot fail the omitted queries of dataflow {} yet: {}",
                            dataflow.id(),
                            failure.getMessage());
                    term.schedule(
                            SLOW_COMMIT_MILLIS,
                            () -> preparedSubject = subject.equals(preparedSubject) ? null : preparedSubject);
                });
    }

    private Optional<Decision> completeIsolation(
            Catalog catalog,
            DataflowEntry dataflow,
            WriterEpochs epochs,
            List<WriteFailure> stops,
            GenerationPreparer.Preparation prepared,
            List<TaskStatus> tasks) {
        List<CatalogChange> changes = prepared.queryChanges().apply(catalog);
        Map<String, WriteFailure> failuresByTopic = new TreeMap<>();
        for (CatalogChange change : changes) {
            if (change instanceof QueryFailure failure) {
                String refusal = failure.stalledWriterIds().isEmpty() ? failure.reason() : null;
                failuresByTopic.put(failure.topic(), new WriteFailure(failure.topic(), refusal));
            }
        }
        Set<String> omittedTopics = epochs.listOmittedTopics();
        stops.forEach(stop -> omittedTopics.add(stop.topic()));
        boolean failsAllOmitted = failuresByTopic.keySet().containsAll(omittedTopics);
        failuresByTopic.keySet().removeAll(omittedTopics);
        // The preparation has found further topics, which the tasks still write.
        List<WriteFailure> added = List.copyOf(failuresByTopic.values());
        if (!added.isEmpty()) {
            return retireWriters(catalog, dataflow, epochs, added).or(() -> restartDataflow(dataflow, epochs, added));
        }
        Checkpoint checkpoint = prepared.recovery().checkpoint();
        Optional<List<CatalogChange>> adapted =
                adaptChanges(catalog, changes, checkpoint.position().timeNanos());
        if (prepared.error() != null || !failsAllOmitted || adapted.isEmpty()) {
            return restartDataflow(dataflow, epochs, stops);
        }
        if (stops.isEmpty() && !hasBuiltLastGraph(catalog, dataflow, tasks)) {
            return term.getElapsedMillis() < preparedMillis + CUT_TIMEOUT_MILLIS
                    ? Optional.empty()
                    : restartDataflow(dataflow, epochs, List.of());
        }
        List<CatalogChange> all = new ArrayList<>(adapted.get());
        all.add(new DataflowChange.CompleteIsolation(checkpoint).forDataflow(dataflow.id()));
        return Optional.of(new Decision.Append(all));
    }

    /**
     * Returns {@code changes} if each query's state is in the checkpoint at {@code checkpointNanos}. A query that has started since
     * then saves none, and resumes from its start.
     */
    private static Optional<List<CatalogChange>> adaptChanges(
            Catalog catalog, List<CatalogChange> changes, long checkpointNanos) {
        List<CatalogChange> adapted = new ArrayList<>();
        for (CatalogChange change : changes) {
            if (!(change instanceof QueryEntry ended)) {
                adapted.add(change);
                continue;
            }
            if (!isRunning(
                    Objects.requireNonNull(catalog.queries().get(ended.query().id())))) {
                return Optional.empty();
            } else if (ended.getEntryNanos() < checkpointNanos
                    && ended.endNanos() == checkpointNanos
                    && !hasMergeFrom(catalog, ended, checkpointNanos)) {
                adapted.add(ended);
            } else if (ended.endNanos() == ended.query().startNanos()
                    && ended.transfer().source() == null) {
                adapted.add(ended.withStateSavedAtEnd(false));
            } else {
                return Optional.empty();
            }
        }
        return Optional.of(adapted);
    }

    private static boolean hasMergeFrom(Catalog catalog, QueryEntry entry, long timeNanos) {
        return catalog.listMerges(entry.dataflowId()).stream()
                .anyMatch(merge -> merge.sourceId() == entry.query().cohort() && merge.timeNanos() >= timeNanos);
    }

    /** Shards that built the graph of one cut before and after the failure would not fit each other. */
    private static boolean hasBuiltLastGraph(Catalog catalog, DataflowEntry dataflow, List<TaskStatus> tasks) {
        long lastCutNanos = Objects.requireNonNullElse(
                catalog.listCutTimes(dataflow.id()).lower(QueryEntry.PENDING_END), Long.MIN_VALUE);
        return tasks.stream().anyMatch(task -> task.writer().writtenNanos() > lastCutNanos);
    }

    private static Set<String> listRunningTopics(Catalog catalog, DataflowEntry dataflow) {
        return catalog.listQueries(dataflow.id()).stream()
                .filter(TopicIsolation::isRunning)
                .map(QueryEntry::topic)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static boolean isRunning(QueryEntry entry) {
        return entry.isActive() && entry.hasOutput();
    }
}
