package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.sql.QueryOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Replaces a suspended query whose output the new definition cannot continue from the suspension. One transaction adds a
 * dataflow with two versions: the old definition until the switch, and the new one.
 *
 * @param successor has the output from the switch
 * @param startNanos the time of the first row that {@code successor} needs
 */
record DeferredSwitch(ChangeContext context, QueryEntry suspended, QueryVersion successor, long startNanos) {
    CompletableFuture<Catalog> recordVersions(StoppedWriters writers, RetainedHistory history) {
        writers.checkOutputCommitted();
        int id = context.catalog().nextId();
        long endNanos = suspended.getOutputEndNanos();
        QueryVersion resumed = QueryVersion.createSuccessor(
                suspended, QueryDraft.copyOf(suspended, QueryOptions.DEFAULT), endNanos, List.of());
        if (suspended.equals(writers.lineage().getLastWriter()) && writers.expectsSavedState(suspended)) {
            return writers.readSavedState(suspended)
                    .thenCompose(saved -> startDataflow(
                            Math.min(startNanos, suspended.endNanos()),
                            startNanos < suspended.endNanos()
                                    ? history.findPointsAt(startNanos)
                                    : history.findPointsAfter(saved),
                            dataflow -> resumed.toRestoredEntry(id, dataflow, context.catalog(), suspended, saved)));
        }
        long replayNanos = CutTimes.findReplayStart(
                suspended.query().plan(), suspended.query().startNanos(), endNanos);
        long firstNanos = Math.min(startNanos, replayNanos);
        return startDataflow(
                firstNanos,
                history.findPointsAt(firstNanos),
                dataflow -> resumed.toEntry(id, dataflow, replayNanos, List.of()));
    }

    private CompletableFuture<Catalog> startDataflow(
            long firstNanos,
            CompletableFuture<List<SourcePoint>> startPoints,
            Function<DataflowEntry, QueryEntry> resumedEntry) {
        QueryGroup group =
                CatalogLookup.getDataflow(context.catalog(), suspended).getGroup();
        return startPoints.thenCompose(points -> context.recordAtCut(new ClusterControl.Hold.Nothing(), (latest, _) -> {
            DataflowEntry dataflow = Dataflows.createDataflow(latest, latest.nextId() + 2, group, firstNanos, points);
            return CompletableFuture.completedFuture(listChanges(dataflow, resumedEntry.apply(dataflow)));
        }));
    }

    private List<CatalogChange> listChanges(DataflowEntry dataflow, QueryEntry resumed) {
        List<CatalogChange> changes = new ArrayList<>(successor.predecessorChanges());
        changes.add(dataflow);
        changes.add(resumed.withDefinition(resumed.sql(), resumed.options(), removeExplicitLimits(successor.limits()))
                .applyEvent(new Event.End(successor.predecessorEndNanos())));
        changes.add(successor.toEntry(resumed.query().id() + 1, dataflow, startNanos, List.of()));
        return changes;
    }

    /**
     * The old definition has exceeded its limits, and the new ones were not chosen for it. The switch bounds its time, and
     * the capacity of the workers still bounds its state.
     */
    private static QueryLimits removeExplicitLimits(QueryLimits limits) {
        return new QueryLimits(
                limits.maxStateBytes() == null ? null : Long.MAX_VALUE,
                limits.maxOutputRate() == null ? null : Long.MAX_VALUE);
    }
}
