package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.lifecycle.CatalogEditor;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes the output of the queries that have failed after their drop. Each attempt adds a version to the catalog, so the
 * delay doubles with every failure.
 */
final class DropCompleter {
    private static final Logger LOGGER = LoggerFactory.getLogger(DropCompleter.class);
    private static final int POLL_MILLIS = 1000;
    private static final ExponentialBackoff RETRY_DELAY = new ExponentialBackoff(POLL_MILLIS, 14);

    private final ClusterControl control;
    private final CatalogEditor editor;
    private final Scope term;
    private final Map<QueryFailure, Long> dueMillisByFailure = new HashMap<>();

    DropCompleter(ClusterControl control, NodeEnvironment environment, Scope term) {
        this.control = control;
        editor = QueryResumer.createEditor(control, environment, term);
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
                .filter(failure -> term.getElapsedMillis()
                        >= dueMillisByFailure.computeIfAbsent(failure, _ -> computeDueMillis(catalog, failure.topic())))
                .map(failure -> editor.continueDrop(failure, QueryResumer.USER, LOGGER::error))
                .toList());
    }

    private long computeDueMillis(Catalog catalog, String topic) {
        long failureCount = catalog.failures().stream()
                .filter(failure -> failure.followsDrop() && failure.topic().equals(topic))
                .count();
        return term.getElapsedMillis() + RETRY_DELAY.computeMillis((int) failureCount - 1);
    }
}
