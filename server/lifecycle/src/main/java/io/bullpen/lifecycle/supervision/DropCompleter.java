package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.lifecycle.query.QueryRemoval;
import io.bullpen.lifecycle.transaction.ChangeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Completes the output of the queries that have failed after their drop. Each attempt adds a version to the catalog, so the
 * delay doubles with every failure.
 */
final class DropCompleter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DropCompleter.class);
    private static final int POLL_MILLIS = 1000;
    private static final int MAX_DOUBLING_COUNT = 14;

    private final ClusterControl control;
    private final NodeEnvironment environment;
    private final Scope term;
    private final Map<QueryFailure, Long> dueMillisByFailure = new HashMap<>();

    DropCompleter(ClusterControl control, NodeEnvironment environment, Scope term) {
        this.control = control;
        this.environment = environment;
        this.term = term;
    }

    void start() {
        term.repeatWithDelay(POLL_MILLIS, this::continueDrops);
    }

    private CompletableFuture<?> continueDrops() {
        Catalog catalog = control.getCatalog();
        List<QueryFailure> failures = catalog.listIncompleteDrops();
        dueMillisByFailure.keySet().retainAll(failures);
        return Futures.collectAll(failures.stream()
                .filter(failure -> term.getElapsedMillis() >= dueMillisByFailure.computeIfAbsent(failure, _ -> computeDueMillis(catalog, failure.topic())))
                .map(failure -> QueryRemoval.continueDrop(createContext(catalog), failure))
                .toList());
    }

    private long computeDueMillis(Catalog catalog, String topic) {
        long failureCount = catalog.failures().stream().filter(failure -> failure.followsDrop() && failure.topic().equals(topic)).count();
        return term.getElapsedMillis() + ((long) POLL_MILLIS << Math.min(failureCount - 1, MAX_DOUBLING_COUNT));
    }

    private ChangeContext createContext(Catalog catalog) {
        return new ChangeContext(control, environment.log(), environment.namespace(), () -> Instant.ofEpochMilli(term.getEpochMillis()), term, catalog, LOGGER::error, "coordinator", Set.of(), List.of());
    }
}
