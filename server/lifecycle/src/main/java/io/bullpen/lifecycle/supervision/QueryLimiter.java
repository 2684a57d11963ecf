package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.SystemTopics;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends a query that exceeds its state or output limit. The moment of detection depends on timing, but the cut at
 * which the query ends is recorded, so its output remains a function of the log and the catalog.
 */
final class QueryLimiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryLimiter.class);
    private static final int POLL_MILLIS = 500;

    /** The event time over which the output rate is averaged. */
    private static final int RATE_INTERVAL_SECONDS = 10;

    private final ClusterControl control;
    private final NodeEnvironment environment;
    private final Scope term;
    private final Map<Integer, OutputSample> baselinesByDataflow = new HashMap<>();

    /** The rows that one generation has committed, by query ID, and the range of its tasks' committed times. */
    private record OutputSample(int generation, long minNanos, long maxNanos, Map<Integer, Long> rowCounts) {
        static OutputSample of(List<TaskStatus> tasks) {
            Map<Integer, Long> rowCounts = new HashMap<>();
            tasks.forEach(
                    task -> task.rowCounts().results().forEach((id, count) -> rowCounts.merge(id, count, Long::sum)));
            LongSummaryStatistics times =
                    tasks.stream().mapToLong(TaskStatus::committedNanos).summaryStatistics();
            return new OutputSample(TaskStatus.hashIds(tasks), times.getMin(), times.getMax(), rowCounts);
        }
    }

    QueryLimiter(ClusterControl control, NodeEnvironment environment, Scope term) {
        this.control = control;
        this.environment = environment;
        this.term = term;
    }

    void start() {
        term.repeatWithDelay(POLL_MILLIS, this::enforceLimits);
    }

    private CompletableFuture<?> enforceLimits() {
        Catalog catalog = control.getCatalog();
        ClusterStatus status = control.getStatus();
        baselinesByDataflow.keySet().retainAll(catalog.dataflows().keySet());
        Map<Integer, String> violations = new TreeMap<>();
        Map<Integer, String> ownViolations = new TreeMap<>();
        status.workers().stream()
                .filter(worker -> worker.state() != ClusterStatus.State.FAILED)
                .forEach(worker -> violations.putAll(WorkerStateLimit.findViolations(
                        worker, id -> predictSuspension(id).isPresent())));
        catalog.dataflows().values().stream()
                .filter(status::isRunning)
                .forEach(dataflow -> ownViolations.putAll(
                        findViolations(catalog.listQueries(dataflow.id()), status.listTasks(dataflow))));
        violations.putAll(ownViolations);
        int threadCount = QueryResumer.countThreadsInUse(catalog, status);
        return Futures.collectAll(violations.entrySet().stream()
                .flatMap(violation -> predictSuspension(violation.getKey()).stream()
                        .filter(suspension -> status.isRunning(getDataflow(suspension.violator())))
                        .map(suspension -> suspendQuery(
                                suspension,
                                violation.getValue(),
                                ownViolations.containsKey(violation.getKey()) ? 0 : threadCount)))
                .toList());
    }

    /** Plans a suspension at the committed time, which needs no hold. */
    private Optional<QuerySuspension> predictSuspension(int queryId) {
        Catalog catalog = control.getCatalog();
        return Optional.ofNullable(catalog.queries().get(queryId))
                .flatMap(entry -> QuerySuspension.planSuspension(
                        catalog,
                        entry.dataflowId(),
                        queryId,
                        control.getStatus().findCommittedNanos(getDataflow(entry))));
    }

    private DataflowEntry getDataflow(QueryEntry entry) {
        return Objects.requireNonNull(control.getCatalog().dataflows().get(entry.dataflowId()));
    }

    /**
     * Returns reasons by query ID. A shared operator counts for each of its queries, so only the newest query with too
     * much state is suspended. The next is considered once the tasks run without that one.
     */
    private Map<Integer, String> findViolations(List<QueryEntry> queries, List<TaskStatus> tasks) {
        Map<Integer, String> violations = findRateViolations(queries, tasks);
        tasks.stream()
                .flatMap(task -> task.diagnostics().stateViolations().entrySet().stream())
                .filter(violation -> queries.stream()
                        .anyMatch(entry -> entry.query().id() == violation.getKey()
                                && Objects.equals(
                                        control.getCatalog().getLimits(entry).maxStateBytes(),
                                        violation.getValue().maxStateBytes())))
                .max(Map.Entry.comparingByKey())
                .ifPresent(newest ->
                        violations.put(newest.getKey(), newest.getValue().reason()));
        return violations;
    }

    private Map<Integer, String> findRateViolations(List<QueryEntry> queries, List<TaskStatus> tasks) {
        int dataflowId = tasks.getFirst().dataflowId();
        OutputSample sample = OutputSample.of(tasks);
        OutputSample baseline = baselinesByDataflow.merge(
                dataflowId,
                sample,
                (old, _) -> old.generation() == sample.generation() && old.minNanos() != Long.MIN_VALUE ? old : sample);
        double elapsedSeconds = ((double) sample.maxNanos() - baseline.minNanos()) / 1e9;
        if (elapsedSeconds >= RATE_INTERVAL_SECONDS) {
            baselinesByDataflow.put(dataflowId, sample);
        }
        Map<Integer, String> violations = new TreeMap<>();
        for (QueryEntry entry : queries) {
            int id = entry.query().id();
            long rowCount = sample.rowCounts().getOrDefault(id, 0L)
                    - baseline.rowCounts().getOrDefault(id, 0L);
            long rate = (long) (rowCount / Math.max(elapsedSeconds, RATE_INTERVAL_SECONDS));
            long limit = Objects.requireNonNullElse(
                    control.getCatalog().getLimits(entry).maxOutputRate(), QueryLimits.DEFAULT_MAX_OUTPUT_RATE);
            if (rate > limit) {
                violations.put(
                        id,
                        "its output reached %d rows per second of event time, and 'max-output-rate' is %d"
                                .formatted(rate, limit));
            }
        }
        return violations;
    }

    /** Creates the topic for the state first, so that the dataflow does not wait for that. */
    private CompletableFuture<Catalog> suspendQuery(
            QuerySuspension predicted, String reason, int insufficientThreadCount) {
        int dataflowId = predicted.violator().dataflowId();
        StandingQuery query = predicted.violator().query();
        return predicted
                .findSavedId()
                .map(id -> SystemTopics.createCheckpointTopic(environment.log(), environment.namespace(), id))
                .orElseGet(CompletableFuture::allOf)
                .handle((_, failure) -> {
                    if (failure != null) {
                        LOGGER.warn("Cannot save the state of query {}: {}", query.name(), failure.getMessage());
                    }
                    return failure == null;
                })
                .thenCompose(hasTopic -> control.recordAtCut(
                        dataflow -> dataflow.id() == dataflowId,
                        (catalog, cutNanos) -> QuerySuspension.planSuspension(catalog, dataflowId, query.id(), cutNanos)
                                .filter(actual -> actual.findSavedId().equals(predicted.findSavedId())
                                        && actual.violator()
                                                .limits()
                                                .equals(predicted.violator().limits()))
                                .map(actual -> {
                                    LOGGER.warn("Suspending query {}: {}", query.name(), reason);
                                    return actual.listChanges(reason, hasTopic).stream()
                                            .map(change -> change instanceof QueryEntry entry && entry.isCurrent()
                                                    ? entry.withInsufficientThreadCount(insufficientThreadCount)
                                                    : change)
                                            .toList();
                                })
                                .orElse(List.of())));
    }
}
