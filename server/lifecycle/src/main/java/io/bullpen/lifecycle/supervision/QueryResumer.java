package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.GroupChooser;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.Statement;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Resumes the queries that were suspended for lack of room, once a returning or new worker has taken tasks. A query that
 * still does not fit is suspended with the higher thread count, so each attempt needs a larger cluster than the last.
 * It also resumes a query whose topic lacked replicas, once they are in sync, and an isolated query, once its state is saved.
 */
final class QueryResumer {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryResumer.class);

    /** Threads count from their second poll, so that the tasks of all dataflows can move to them first. */
    private static final int POLL_MILLIS = 10_000;

    private static final int ISOLATION_POLL_MILLIS = 100;
    private static final int ISOLATION_RETRY_MILLIS = 2000;

    static final SessionUser USER = SessionUser.ofTrusted("coordinator");

    private final ClusterControl control;
    private final CatalogEditor editor;
    private final LogService log;
    private final Scope term;
    private final Map<Integer, Long> retryMillisByQuery = new HashMap<>();
    private int previousThreadCount;

    QueryResumer(ClusterControl control, NodeEnvironment environment, Scope term) {
        this.control = control;
        this.term = term;
        log = environment.log();
        editor = createEditor(control, environment, term);
    }

    static CatalogEditor createEditor(ClusterControl control, NodeEnvironment environment, Scope term) {
        return new CatalogEditor(
                control,
                environment.log(),
                environment.namespace(),
                () -> Instant.ofEpochMilli(term.getEpochMillis()),
                term,
                GroupChooser.DEFAULT);
    }

    /** Counts all threads of the workers that run a task of a primary dataflow. */
    static int countThreadsInUse(Catalog catalog, ClusterStatus status) {
        Set<String> workerIds = catalog.dataflows().values().stream()
                .filter(DataflowEntry::primary)
                .flatMap(dataflow -> dataflow.proposeGeneration().listWorkerIds().stream())
                .collect(Collectors.toSet());
        return status.workers().stream()
                .filter(worker -> worker.state() != ClusterStatus.State.FAILED && workerIds.contains(worker.id()))
                .mapToInt(ClusterStatus.WorkerStatus::threadCount)
                .sum();
    }

    void start() {
        term.repeatWithDelay(POLL_MILLIS, this::resumeQueries);
        term.repeatWithDelay(ISOLATION_POLL_MILLIS, this::resumeIsolatedQueries);
    }

    private CompletableFuture<?> resumeIsolatedQueries() {
        Catalog catalog = control.getCatalog();
        retryMillisByQuery.values().removeIf(retryMillis -> retryMillis <= term.getElapsedMillis());
        Optional<QueryEntry> due = catalog.queries().values().stream()
                .filter(entry ->
                        entry.isSuspended() && catalog.findIsolation(entry).isPresent())
                .filter(entry -> !retryMillisByQuery.containsKey(entry.query().id()) && hasSavedState(catalog, entry))
                .findFirst();
        due.ifPresent(
                entry -> retryMillisByQuery.put(entry.query().id(), term.getElapsedMillis() + ISOLATION_RETRY_MILLIS));
        return due.map(entry -> resumeQuery(entry.query().name(), "it is isolated"))
                .orElseGet(() -> CompletableFuture.completedFuture(catalog));
    }

    private boolean hasSavedState(Catalog catalog, QueryEntry entry) {
        DataflowEntry dataflow = CatalogLookup.getDataflow(catalog, entry);
        return dataflow.error() == null
                && (!entry.transfer().savedAtEnd()
                        || entry.isFinishedAt(control.getStatus()
                                .findLatestCheckpoint(dataflow)
                                .timeNanos()));
    }

    private CompletableFuture<?> resumeQueries() {
        int threadCount = countThreadsInUse(control.getCatalog(), control.getStatus());
        int stableThreadCount = Math.min(threadCount, previousThreadCount);
        previousThreadCount = threadCount;
        return Futures.collectAll(CatalogLookup.listCurrentQueries(control.getCatalog()).stream()
                .map(entry -> entry.insufficientThreadCount() > 0 && entry.insufficientThreadCount() < stableThreadCount
                        ? resumeQuery(entry.query().name(), "more workers run tasks")
                        : resumeIfReplicated(entry))
                .toList());
    }

    private CompletableFuture<Catalog> resumeIfReplicated(QueryEntry entry) {
        CompletableFuture<Catalog> unchanged = CompletableFuture.completedFuture(control.getCatalog());
        if (!control.getCatalog().awaitsReplicas(entry)) {
            return unchanged;
        }
        return log.describeTopic(entry.topic())
                .thenComposeAsync(
                        topic -> topic.filter(TopicDescription::inSync).isPresent()
                                        && entry.equals(control.getCatalog()
                                                .queries()
                                                .get(entry.query().id()))
                                ? resumeQuery(entry.query().name(), "the replicas of its topic are in sync")
                                : unchanged,
                        term);
    }

    private CompletableFuture<Catalog> resumeQuery(String name, String reason) {
        LOGGER.info("Resuming query {}, because {}", name, reason);
        return editor.resumeQuery(new Statement.ResumeQuery(name, QueryOptions.DEFAULT), USER, LOGGER::warn)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        LOGGER.warn(
                                "Cannot resume query {}: {}",
                                name,
                                Scope.unwrapFailure(failure).getMessage());
                    }
                });
    }
}
