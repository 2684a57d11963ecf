package io.bullpen.cluster.coordinator;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.cluster.control.CatalogWriter;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Records the leader's transactions, one at a time. An update waits for its hold and for its changes, and only then is
 * appended. A generation change interrupts both waits, after which the update begins again, so it delays no recovery.
 * An update whose changes are slow, usually because its source does not answer, likewise gives way to those that are not.
 */
final class UpdateQueue {
    private static final int UPDATE_TIMEOUT_MILLIS = 60_000;
    private static final ExponentialBackoff SLOW_CHANGES_TIMEOUT = new ExponentialBackoff(1000, 3);

    private final Scope term;
    private final CatalogWriter writer;
    private final Function<Catalog, List<CatalogChange>> generationChanges;
    private final BiFunction<Catalog, ClusterControl.Hold, HoldProtocol> holdFactory;
    private final List<Request> requests = new ArrayList<>();

    /** The number of each request's attempts whose changes were slow. Each one doubles the time that the next may take. */
    private final Map<Request, Integer> slowCounts = new HashMap<>();

    private boolean attemptIsSlow;
    private @Nullable Attempt attempt;
    private boolean appending;

    private record Request(
            ClusterControl.Hold hold,
            ClusterControl.Update update,
            long deadlineMillis,
            CompletableFuture<Catalog> result) {}

    /** Closing {@code scope} discards the replies and the changes that are still to come. */
    private record Attempt(Request request, Scope scope, HoldProtocol hold) {}

    UpdateQueue(
            Scope term,
            CatalogWriter writer,
            Function<Catalog, List<CatalogChange>> generationChanges,
            BiFunction<Catalog, ClusterControl.Hold, HoldProtocol> holdFactory) {
        this.term = term;
        this.writer = writer;
        this.generationChanges = generationChanges;
        this.holdFactory = holdFactory;
    }

    void addUpdate(ClusterControl.Hold hold, ClusterControl.Update update, CompletableFuture<Catalog> result) {
        requests.add(new Request(hold, update, term.getElapsedMillis() + UPDATE_TIMEOUT_MILLIS, result));
        term.execute(this::startNext);
    }

    void onHoldReply(NodeMessage.HoldReply reply) {
        if (attempt != null) {
            attempt.hold().onReply(reply);
        }
    }

    /** Appends the generation changes that are due, or else starts the first update whose dataflows can be held. */
    void startNext() {
        if (appending) {
            return;
        }
        Catalog catalog = writer.getCatalog();
        failExpiredRequests(catalog);
        List<CatalogChange> due = generationChanges.apply(catalog);
        if (!due.isEmpty()) {
            appendChanges(due, _ -> {});
        } else if (attempt == null) {
            findNext(catalog).ifPresent(request -> startAttempt(catalog, request));
        } else if (attemptIsSlow
                && findNext(catalog)
                        .filter(next -> !slowCounts.containsKey(next))
                        .isPresent()) {
            attempt.scope().close();
            releaseHold(attempt.request());
        }
    }

    /** A request whose dataflows are between generations has no attempt that could reach its deadline. */
    private void failExpiredRequests(Catalog catalog) {
        List<Request> expired = requests.stream()
                .filter(request -> term.getElapsedMillis() >= request.deadlineMillis()
                        && !HoldProtocol.canHold(catalog, request.hold()))
                .toList();
        requests.removeAll(expired);
        expired.forEach(request -> request.result()
                .completeExceptionally(new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the table's tasks kept restarting for %d s, so nothing was changed; see SHOW QUERIES"
                                .formatted(UPDATE_TIMEOUT_MILLIS / 1000))));
    }

    private Optional<Request> findNext(Catalog catalog) {
        slowCounts.keySet().retainAll(requests);
        return requests.stream()
                .filter(request -> HoldProtocol.canHold(catalog, request.hold()))
                .min(Comparator.comparing(slowCounts::containsKey));
    }

    private void startAttempt(Catalog catalog, Request request) {
        Scope scope = new Scope(term, failure -> {
            requests.remove(request);
            request.result().completeExceptionally(failure);
            releaseHold(request);
        });
        HoldProtocol hold = holdFactory.apply(catalog, request.hold());
        attempt = new Attempt(request, scope, hold);
        attemptIsSlow = false;
        scope.whenDone(hold.requestHold(scope), cutNanos -> {
            if (slowCounts.containsKey(request) && term.getElapsedMillis() >= request.deadlineMillis()) {
                scope.fail(new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "Kafka did not answer within %d s, so nothing was changed"
                                .formatted(UPDATE_TIMEOUT_MILLIS / 1000)));
            } else if (cutNanos.isPresent()) {
                scope.schedule(SLOW_CHANGES_TIMEOUT.computeMillis(slowCounts.getOrDefault(request, 0)), () -> {
                    slowCounts.merge(request, 1, Integer::sum);
                    attemptIsSlow = true;
                });
                scope.whenDone(request.update().computeChanges(catalog, cutNanos.getAsLong()), changes -> {
                    requests.remove(request);
                    appendChanges(changes, request.result()::complete);
                });
            } else if (term.getElapsedMillis() < request.deadlineMillis()) {
                // Updates of other dataflows go first.
                requests.remove(request);
                requests.add(request);
                releaseHold(request);
            } else {
                scope.fail(new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the workers did not answer, so nothing was changed; see SHOW WORKERS"));
            }
        });
    }

    private void releaseHold(Request request) {
        if (request.hold() instanceof ClusterControl.Hold.Nothing) {
            attempt = null;
            startNext();
        } else {
            appendChanges(List.of(), _ -> {});
        }
    }

    /** Any transaction ends the hold of the current attempt. */
    private void appendChanges(List<CatalogChange> changes, Consumer<Catalog> listener) {
        CompletableFuture<Catalog> appended = writer.appendChanges(changes);
        appending = true;
        if (attempt != null) {
            attempt.scope().close();
            attempt = null;
        }
        term.whenDone(appended, catalog -> {
            appending = false;
            listener.accept(catalog);
            startNext();
        });
    }
}
