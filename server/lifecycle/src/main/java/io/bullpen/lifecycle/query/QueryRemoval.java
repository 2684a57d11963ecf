package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Scope;
import io.bullpen.lifecycle.index.IndexDependents;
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
            List<CatalogChange> abandoned = statement.purge() ? listAbandonments(catalog, statement.name()) : List.of();
            return abandoned.isEmpty() ? context.skipDrop(statement) : context.recordChanges(abandoned);
        }
        QueryEntry dropped = CatalogLookup.requireQuery(catalog, statement.name());
        Dependents.checkDrop(context, statement.name());
        IndexDependents.checkDrop(context.catalog(), statement.name());
        if (statement.purge()) {
            ChosenTopics.refusePurge(dropped);
            return endQuery(context, statement, dropped);
        }
        return new FailedOutput(context, dropped)
                .completeBefore(FailedOutput.Successor.NONE, () -> endQuery(context, statement, dropped));
    }

    /** Continues one of {@link Catalog#listIncompleteDrops}, and gives up with a notice if the rows cannot be computed any more. */
    public static CompletableFuture<Catalog> continueDrop(ChangeContext context, QueryFailure failure) {
        if (!context.catalog().listIncompleteDrops().contains(failure)) {
            return CompletableFuture.completedFuture(context.catalog());
        }
        QueryEntry newest = context.catalog().queries().reversed().values().stream()
                .filter(entry -> entry.topic().equals(failure.topic()))
                .findFirst()
                .orElseThrow();
        return CompletableFuture.allOf()
                .thenCompose(_ -> new FailedOutput(context, newest).completeDrop(failure))
                .exceptionallyCompose(problem -> {
                    if (!FailedOutput.isPermanent(problem)) {
                        return CompletableFuture.failedFuture(problem);
                    }
                    context.notices()
                            .accept("Some partitions of topic %s lack the last results of its dropped query: %s"
                                    .formatted(
                                            failure.topic(),
                                            Scope.unwrapFailure(problem).getMessage()));
                    return context.recordChanges(List.of(failure.markReported()));
                });
    }

    private static List<CatalogChange> listAbandonments(Catalog catalog, String name) {
        return catalog.listIncompleteDrops().stream()
                .filter(failure -> catalog.queries().values().stream()
                        .anyMatch(entry -> entry.topic().equals(failure.topic())
                                && entry.query().name().equals(name)))
                .<CatalogChange>map(QueryFailure::markReported)
                .toList();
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

    /** Fails if {@code name} is a dropped query that waits until it can write its last results. */
    public static void checkCompleted(Catalog catalog, String name) {
        if (!listAbandonments(catalog, name).isEmpty()) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "dropped query \"%s\" has failed to write its last results; make its topic writable, or give them up with DROP QUERY \"%1$s\" PURGE"
                            .formatted(name));
        }
    }

    /** A dropped query can write its topic for as long as it is in the catalog. */
    static void checkHasEnded(Catalog catalog, String name) {
        checkCompleted(catalog, name);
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
