package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.lifecycle.transaction.Dependents;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** {@code DROP QUERY}. The result topic remains, so that consumers can finish reading it. */
public final class QueryRemoval {
    private QueryRemoval() {}

    public static CompletableFuture<Catalog> dropQuery(ChangeContext context, Statement.Drop statement) {
        Catalog catalog = context.catalog();
        if (CatalogLookup.findQuery(catalog, statement.name()).isEmpty()
                && (statement.ifExists() || statement.purge())) {
            return context.skipDrop(statement);
        }
        QueryEntry dropped = CatalogLookup.requireQuery(catalog, statement.name());
        Dependents.checkDrop(context, statement.name());
        if (statement.purge()) {
            ChosenTopics.refusePurge(dropped);
            return endQuery(context, statement, dropped);
        }
        return new FailedOutput(context, dropped)
                .completeBefore(FailedOutput.Successor.NONE, () -> endQuery(context, statement, dropped));
    }

    private static CompletableFuture<Catalog> endQuery(
            ChangeContext context, Statement.Drop statement, QueryEntry dropped) {
        Catalog catalog = context.catalog();
        DataflowEntry dataflow = CatalogLookup.getDataflow(
                catalog, QueryLineage.of(catalog, dropped).getLastWriter());
        ChangeContext recording = context.withHistory(Action.DROP, ObjectKind.QUERY, statement.name(), dropped.sql());
        long earliestNanos = statement.purge() ? Long.MIN_VALUE : catalog.findEarliestEndNanos(dropped.topic());
        // One transaction ends all versions, so the coordinator completes the removals if they are interrupted.
        return recording
                .recordAtCut(
                        dataflow.id(),
                        (latest, cutNanos) ->
                                endVersions(latest, dropped, dataflow.id(), Math.max(cutNanos, earliestNanos)))
                .thenCompose(latest -> {
                    // A failed dataflow reaches no cut, and purged results need none.
                    boolean skipsCut = dataflow.error() != null || statement.purge();
                    return Dataflows.removeDataflows(
                            context,
                            listUnused(
                                    latest,
                                    dataflow.listTables(),
                                    entry -> isNeeded(latest, entry)
                                            && !(skipsCut && entry.topic().equals(dropped.topic()))));
                });
    }

    private static List<DataflowEntry> listUnused(
            Catalog catalog, List<String> tables, Predicate<QueryEntry> retained) {
        return catalog.listUnusedDataflows(retained).stream()
                .filter(dataflow -> dataflow.listTables().equals(tables))
                .toList();
    }

    /** A dropped query is needed until its dataflow has committed up to the cut. The coordinator removes it then. */
    private static boolean isNeeded(Catalog catalog, QueryEntry entry) {
        return CatalogLookup.getDataflow(catalog, entry).error() == null
                || CatalogLookup.findQuery(catalog, entry.query().name()).isPresent();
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

    /** Includes the replaced versions of {@code dropped} that have not reached their end, and one that is rebuilding. */
    private static List<CatalogChange> endVersions(Catalog catalog, QueryEntry dropped, int dataflowId, long cutNanos) {
        List<CatalogChange> changes = new ArrayList<>();
        for (QueryEntry entry : QueryLineage.of(catalog, dropped).versions()) {
            if (entry.dataflowId() == dataflowId && entry.endNanos() >= cutNanos) {
                changes.add(entry.endBy(cutNanos));
            } else if (entry.isCurrent()) {
                changes.add(entry.retire());
            }
        }
        return changes;
    }
}
