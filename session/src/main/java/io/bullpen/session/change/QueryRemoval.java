package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code DROP QUERY}. The result topic remains, so that consumers can finish reading it. */
final class QueryRemoval {
    private QueryRemoval() {}

    static CompletableFuture<Catalog> dropQuery(ChangeContext context, Statement.Drop statement) {
        Catalog catalog = context.catalog();
        if (CatalogLookup.findQuery(catalog, statement.name()).isEmpty() && statement.ifExists()) {
            return context.skipStatement("query \"%s\" does not exist".formatted(statement.name()));
        }
        QueryEntry dropped = CatalogLookup.requireQuery(catalog, statement.name());
        DataflowEntry dataflow = CatalogLookup.getDataflow(catalog, dropped);
        List<QueryEntry> remaining = CatalogLookup.listCurrentQueries(catalog).stream()
                .filter(entry -> entry.query().id() != dropped.query().id())
                .toList();
        List<DataflowEntry> unused = Dataflows.listUnused(catalog, dataflow.table(), remaining);
        if (unused.contains(dataflow)) {
            return Dataflows.removeDataflows(context, unused);
        }
        return context.recordAtCut(dataflow.id(), (latest, cutNanos) -> endVersions(latest, dropped, cutNanos))
                .thenCompose(_ -> Dataflows.removeDataflows(context, unused));
    }

    /** Returns the change that ends {@code entry} at {@code cutNanos}, or removes it if it would never run. */
    static CatalogChange endQuery(QueryEntry entry, long cutNanos) {
        return cutNanos <= entry.query().startNanos()
                ? new CatalogChange.RemoveQuery(entry.query().id())
                : new QueryEntry(
                        entry.query(),
                        entry.dataflowId(),
                        cutNanos,
                        entry.topic(),
                        entry.sql(),
                        entry.owner(),
                        entry.options());
    }

    /** Includes the replaced versions of {@code dropped} that have not reached their end. */
    private static List<CatalogChange> endVersions(Catalog catalog, QueryEntry dropped, long cutNanos) {
        return catalog.listQueries(dropped.dataflowId()).stream()
                .filter(entry -> entry.topic().equals(dropped.topic()) && entry.endNanos() > cutNanos)
                .map(entry -> endQuery(entry, cutNanos))
                .toList();
    }
}
