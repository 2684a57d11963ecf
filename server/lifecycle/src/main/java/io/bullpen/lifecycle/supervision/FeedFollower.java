package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.lifecycle.CatalogEditor;
import io.bullpen.lifecycle.feed.FeedBatch;
import io.bullpen.lifecycle.feed.FeedReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the new records of each reference table that has a topic. A failure is recorded with the table, and the attempt repeated. */
final class FeedFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedFollower.class);
    private static final int POLL_MILLIS = 200;
    private static final int RETRY_MILLIS = 2000;

    private final ClusterControl control;
    private final CatalogEditor editor;
    private final LogService log;
    private final Scope term;
    private final Map<String, FeedReader> readersByTable = new HashMap<>();

    FeedFollower(ClusterControl control, NodeEnvironment environment, Scope term) {
        this.control = control;
        this.term = term;
        log = environment.log();
        editor = QueryResumer.createEditor(control, environment, term);
    }

    void start() {
        term.repeatForEach(() -> log.getPollDelayMillis(POLL_MILLIS), this::listTables, this::applyRecords);
    }

    private List<String> listTables() {
        List<String> tables = control.getCatalog().references().values().stream()
                .filter(entry -> entry.feed() != null)
                .map(entry -> entry.table().name())
                .toList();
        readersByTable.keySet().retainAll(tables);
        return tables;
    }

    private CompletableFuture<?> applyRecords(String table) {
        ReferenceEntry entry = control.getCatalog().references().get(table);
        ReferenceFeed feed = entry == null ? null : entry.feed();
        if (entry == null || feed == null) {
            return CompletableFuture.allOf();
        }
        FeedReader reader = readersByTable.computeIfAbsent(table, _ -> new FeedReader(log, term));
        return reader.readChanges(entry)
                .thenComposeAsync(
                        found -> found.map(batch -> recordBatch(table, feed, reader, batch))
                                .orElseGet(() -> CompletableFuture.completedFuture(false)),
                        term)
                .exceptionallyComposeAsync(failure -> recordFailure(table, feed, failure), term)
                .thenComposeAsync(
                        isBehind -> isBehind ? applyRecords(table).thenRun(() -> {}) : CompletableFuture.allOf(), term);
    }

    /** Returns true if further records are waiting. */
    private CompletableFuture<Boolean> recordBatch(
            String table, ReferenceFeed feed, FeedReader reader, FeedBatch batch) {
        if (batch.getRejectedCount() > 0) {
            LOGGER.warn(
                    "Table {} rejects {} records, such as {}",
                    table,
                    batch.getRejectedCount(),
                    batch.getProgress().lastRejection());
        }
        return editor.changeFeed(table, QueryResumer.USER, changes -> changes.recordBatch(feed, batch))
                .thenApplyAsync(
                        _ -> {
                            reader.confirmBatch(batch);
                            return !batch.isComplete();
                        },
                        term);
    }

    private CompletableFuture<Boolean> recordFailure(String table, ReferenceFeed feed, Throwable failure) {
        Throwable cause = Scope.unwrapFailure(failure);
        String error = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        if (!error.equals(feed.progress().error())) {
            LOGGER.warn("Table {} is not current: {}", table, error);
        }
        CompletableFuture<Boolean> delay = new CompletableFuture<>();
        term.schedule(RETRY_MILLIS, () -> delay.complete(false));
        return editor.changeFeed(table, QueryResumer.USER, changes -> changes.recordError(feed, error))
                .thenCompose(_ -> delay);
    }
}
