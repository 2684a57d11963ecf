package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** {@code DROP QUERY}. The result topic remains, so that consumers can finish reading it. */
final class QueryRemoval {
    private QueryRemoval() {}

    static CompletableFuture<Catalog> dropQuery(ChangeContext context, Statement.Drop statement) {
        Catalog catalog = context.catalog();
        if (CatalogLookup.findQuery(catalog, statement.name()).isEmpty()
                && (statement.ifExists() || statement.purge())) {
            return context.skipDrop(statement);
        }
        QueryEntry dropped = CatalogLookup.requireQuery(catalog, statement.name());
        DataflowEntry dataflow = CatalogLookup.getDataflow(catalog, dropped);
        Set<String> currentTopics = CatalogLookup.listCurrentQueries(catalog).stream()
                .map(QueryEntry::topic)
                .collect(Collectors.toSet());
        List<QueryEntry> remaining = catalog.queries().values().stream()
                .filter(entry ->
                        currentTopics.contains(entry.topic()) && !entry.topic().equals(dropped.topic()))
                .toList();
        List<DataflowEntry> unused = Dataflows.listUnused(catalog, dataflow.table(), remaining);
        if (unused.contains(dataflow)) {
            return Dataflows.removeDataflows(context, unused).thenApply(latest -> {
                // A merge may have moved the query out of its dataflow before that was removed.
                if (latest.queries().containsKey(dropped.query().id())) {
                    throw new CatalogChangedException();
                }
                return latest;
            });
        }
        return context.recordAtCut(dataflow.id(), (latest, cutNanos) -> endVersions(latest, dropped, cutNanos))
                .thenCompose(_ -> Dataflows.removeDataflows(context, unused));
    }

    /** A dropped query can write its topic for as long as it is in the catalog. */
    static void checkHasEnded(Catalog catalog, String name) {
        if (catalog.queries().values().stream()
                .anyMatch(entry -> entry.query().name().equals(name))) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "query \"%s\" can write its topic until the first checkpoint after it was dropped; check SHOW WORKERS and try again"
                            .formatted(name));
        }
    }

    /** Returns the change that ends {@code entry} by {@code cutNanos}, or removes it if it would never run. */
    static CatalogChange endQuery(QueryEntry entry, long cutNanos) {
        return cutNanos <= entry.query().startNanos()
                ? new CatalogChange.RemoveQuery(entry.query().id())
                : entry.withEnd(Math.min(entry.endNanos(), cutNanos), null);
    }

    /** Includes the replaced versions of {@code dropped} that have not reached their end. */
    private static List<CatalogChange> endVersions(Catalog catalog, QueryEntry dropped, long cutNanos) {
        return catalog.listQueries(dropped.dataflowId()).stream()
                .filter(entry ->
                        entry.topic().equals(dropped.topic()) && (entry.isCurrent() || entry.endNanos() > cutNanos))
                .map(entry -> endQuery(entry, cutNanos))
                .toList();
    }
}
