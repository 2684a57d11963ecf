package io.bullpen.lifecycle.transaction;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.SideOutputOwnership;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Creates and removes dataflows. */
public final class Dataflows {
    private Dataflows() {}

    /** Returns a new dataflow of {@code group}. {@code points} have partition IDs. */
    public static DataflowEntry createDataflow(
            Catalog catalog, int id, QueryGroup group, long startNanos, List<SourcePoint> points) {
        List<DataflowInput> inputs = group.listInputs();
        // A dataflow with a further stream may have failed because of that one.
        catalog.dataflows().values().stream()
                .filter(other -> !other.isSideOutputPass() && group.tables().containsAll(other.listTables()))
                .forEach(Dataflows::checkHealthy);
        // A partition that the catalog does not have yet joins later, with a recorded watermark.
        List<SourcePoint> startPoints = inputs.stream()
                .flatMap(input -> input.qualifyPoints(input.selectPoints(points)).stream()
                        .limit(catalog.getStream(input.table()).partitionCount()))
                .toList();
        DataflowEntry dataflow = new DataflowEntry(
                id,
                group,
                startNanos,
                startPoints,
                CatalogLookup.findPrimary(catalog, group).isEmpty());
        for (String table : group.tables()) {
            dataflow = new SideOutputOwnership(catalog, table).assignOffsets(dataflow);
        }
        return dataflow;
    }

    /** Returns the points that {@code finder} gives for each stream of {@code plan}, with partition IDs. */
    public static CompletableFuture<List<SourcePoint>> collectPoints(
            LogicalPlan plan, Function<DataflowInput, CompletableFuture<List<SourcePoint>>> finder) {
        return Futures.collectAll(DataflowInput.listInputs(plan).stream()
                        .map(input -> finder.apply(input).thenApply(input::qualifyPoints))
                        .toList())
                .thenApply(points -> points.stream().flatMap(List::stream).toList());
    }

    public static void checkHealthy(DataflowEntry dataflow) {
        if (dataflow.error() != null) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "queries on table \"%s\" have failed (%s); run ALTER TABLE \"%1$s\" RESUME AFTER GAP, or drop those that SHOW QUERIES lists as failed first"
                            .formatted(dataflow.table(), dataflow.error()));
        }
    }

    /** Removes the newest first, so that after a failure no dataflow remains that relies on a removed one. */
    public static CompletableFuture<Catalog> removeDataflows(ChangeContext context, List<DataflowEntry> dataflows) {
        CompletableFuture<Catalog> removed =
                CompletableFuture.completedFuture(context.control().getCatalog());
        for (DataflowEntry dataflow : dataflows.reversed()) {
            removed = removed.thenCompose(_ -> {
                context.beginCommit();
                return context.control()
                        .removeDataflow(dataflow.id(), latest -> isStillUnused(dataflow, context.catalog(), latest));
            });
        }
        return removed;
    }

    /** A query that was added after {@code initial} may run in {@code dataflow}, merge into it or rely on its side outputs. */
    private static boolean isStillUnused(DataflowEntry dataflow, Catalog initial, Catalog latest) {
        return latest.listQueries(dataflow.id()).stream().noneMatch(QueryEntry::isCurrent)
                && latest.queries().tailMap(initial.nextId()).values().stream()
                        .noneMatch(added -> dataflow.listTables().stream()
                                .anyMatch(table -> CatalogLookup.readsTable(added, table)));
    }
}
