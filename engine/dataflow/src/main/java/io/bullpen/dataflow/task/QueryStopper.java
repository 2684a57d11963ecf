package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.dataflow.graph.OperatorSampler;
import io.bullpen.dataflow.graph.StoppedQueries;
import io.bullpen.dataflow.protocol.QueryStop;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Scope;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the queries that delay the others, and tracks the stops of all tasks until the leader has recorded them. It runs on the
 * task's protocol thread.
 *
 * <ol>
 *   <li>A task adds a query to its {@link StoppedQueries}, and its shards skip that query's operators, so the step ends.
 *   <li>The output of each stage tells all tasks, before they receive an incomplete result. Their writers omit the query, and no
 *       checkpoint completes.
 *   <li>When all tasks report that, the leader ends the query at the last checkpoint, and resumes it in a dataflow of its own.
 * </ol>
 */
final class QueryStopper implements OverloadDetector.Candidates {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryStopper.class);

    /** Most steps end earlier, and are never sampled. */
    private static final int FIRST_SAMPLE_MILLIS = 100;

    private static final int MIN_LATE_MILLIS = 500;

    private final TaskId task;
    private final Scope scope;
    private final StoppedQueries stopped;
    private final OperatorSampler sampler;
    private final OverloadDetector detector;
    private final SortedMap<Integer, QueryStop> pendingStops = new TreeMap<>();
    private final Set<Integer> receivedIds = new HashSet<>();
    private Catalog catalog = Catalog.EMPTY;
    private boolean sampling;
    private long checkpointNanos = Long.MIN_VALUE;
    private long announcedNanos = Long.MIN_VALUE;
    private long finishedStep;
    private long computedRowCount;

    QueryStopper(TaskId task, Scope scope, TaskSettings settings, GraphResources resources) {
        stopped = resources.stoppedQueries();
        sampler = resources.sampler();
        this.task = task;
        this.scope = scope;
        detector = new OverloadDetector(
                Math.max(MIN_LATE_MILLIS, settings.latencyTargetMillis() / 2) - FIRST_SAMPLE_MILLIS);
    }

    boolean isPending(QueryStop stop) {
        return pendingStops.containsKey(stop.queryId());
    }

    boolean hasPendingStops() {
        return !pendingStops.isEmpty();
    }

    /** Returns the stops whose failures {@code newCatalog} is the first to have. */
    List<QueryStop> onCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        boolean allowed = catalog.isActive(task.dataflowId(), task.generation())
                && Objects.requireNonNull(catalog.dataflows().get(task.dataflowId()))
                        .primary();
        stopped.setStoppableIds(catalog.listQueries(task.dataflowId()).stream()
                .filter(entry -> allowed && entry.isActive() && entry.hasOutput())
                .map(entry -> entry.query().id())
                .collect(Collectors.toSet()));
        stopped.getPendingReasons().keySet().stream()
                .filter(id -> !catalog.queries().containsKey(id))
                .forEach(stopped::markRecorded);
        return removeRecordedStops();
    }

    private List<QueryStop> removeRecordedStops() {
        List<QueryStop> recorded = pendingStops.values().stream()
                .filter(stop -> stop.isRecordedIn(catalog))
                .toList();
        for (QueryStop stop : recorded) {
            pendingStops.remove(stop.queryId());
            stopped.markRecorded(stop.queryId());
        }
        return recorded;
    }

    /** Takes a stop from the output of a stage, and returns it if the writer has yet to learn of it. */
    Optional<QueryStop> receiveStop(int queryId, String reason) {
        QueryEntry entry = catalog.queries().get(queryId);
        // The stop is repeated with the first step of the query, for which this task has the catalog.
        if (entry == null || !receivedIds.add(queryId)) {
            return Optional.empty();
        }
        stopped.addQuery(queryId, reason);
        var stop = new QueryStop(queryId, entry.topic(), reason);
        pendingStops.put(queryId, stop);
        removeRecordedStops();
        return Optional.ofNullable(pendingStops.get(queryId));
    }

    void onStepStart(TaskMessage.StepStart start) {
        checkpointNanos = start.lastCheckpoint().timeNanos();
        announcedNanos = start.end().timeNanos();
        detector.onStepStart(start.step(), start.backlogged());
        scope.schedule(FIRST_SAMPLE_MILLIS, () -> {
            if (!sampling && (start.step() > finishedStep || start.backlogged())) {
                sampling = true;
                sampleOperators();
            }
        });
    }

    void onProgress(long newFinishedStep, long newComputedRowCount) {
        if (newFinishedStep > finishedStep) {
            detector.onStepsFinished(newFinishedStep, newComputedRowCount > computedRowCount);
            finishedStep = newFinishedStep;
            computedRowCount = newComputedRowCount;
        }
    }

    /** Moves the queries of {@code queryIds} to dataflows of their own, if that is possible. */
    void isolateQueries(Collection<Integer> queryIds, String cause) {
        for (int queryId : queryIds) {
            if (hasEnteredPlan(queryId)
                    && stopped.tryStopQueries(List.of(queryId), QueryFailure.formatIsolationReason(cause))) {
                LOGGER.warn("{} stops query {}, because {}", task, queryId, cause);
            }
        }
    }

    @Override
    public Set<Integer> listStoppableIds() {
        return stopped.listStoppableIds();
    }

    /** The last checkpoint lacks the state of a query that has merged, or has replaced another version, since then. */
    @Override
    public boolean needsRestart(int queryId) {
        QueryEntry entry = Objects.requireNonNull(catalog.queries().get(queryId));
        return catalog.listMerges(task.dataflowId()).stream()
                        .anyMatch(merge ->
                                merge.sourceId() == entry.query().cohort() && merge.timeNanos() >= checkpointNanos)
                || catalog.listQueries(task.dataflowId()).stream()
                        .anyMatch(other -> other.query().id() != queryId
                                && other.topic().equals(entry.topic())
                                && !other.isFinishedAt(checkpointNanos));
    }

    /** Until then a replacement removes the version, so no failure would record that the writers have dropped the rows of its topic. */
    private boolean hasEnteredPlan(int queryId) {
        QueryEntry entry = catalog.queries().get(queryId);
        return entry != null && entry.getEntryNanos() < announcedNanos;
    }

    private void sampleOperators() {
        sampling = detector.hasOpenSteps();
        if (!sampling) {
            return;
        }
        detector.addSample(sampler.sampleOperators(), this, stopped.getQueryIds())
                .ifPresent(overload -> isolateQueries(
                        overload.queryIds(),
                        "%s took %.0f%% of the time of late steps"
                                .formatted(
                                        overload.queryIds().size() == 1
                                                ? "it"
                                                : "it and %d more"
                                                        .formatted(overload.queryIds()
                                                                        .size()
                                                                - 1),
                                        100 * overload.share())));
        scope.schedule(OverloadDetector.SAMPLE_MILLIS, this::sampleOperators);
    }
}
