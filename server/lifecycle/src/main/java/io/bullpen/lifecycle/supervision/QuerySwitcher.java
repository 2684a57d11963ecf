package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.QueryState.Event;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.environment.Scope;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Completes the replacements that rebuild their state. The old version has the output until a merge has brought both
 * into one dataflow, where they have the same writers. It also ends the rebuilds that a statement has abandoned.
 *
 * <p>If the merge fails, both dataflows stop at the next window boundary instead. The new version takes the output once
 * the old one's is committed up to there, so its writers cannot overtake the old ones. The same applies if the old version
 * runs in a catch-up dataflow that cannot merge yet.
 */
record QuerySwitcher(ClusterControl control, Scope term) {
    private static final int POLL_MILLIS = 100;

    void start() {
        term.repeatForEach(
                () -> POLL_MILLIS,
                () -> listDataflowsToChange(control.getCatalog()),
                id -> control.recordAtCut(
                        dataflow -> dataflow.id() == id, (latest, cutNanos) -> listChanges(latest, id, cutNanos)));
        term.repeatWithDelay(
                POLL_MILLIS,
                () -> listPlannedSwitches(control.getCatalog()).isEmpty()
                        ? CompletableFuture.allOf()
                        : control.recordChanges(this::listPlannedSwitches));
        term.repeatForEach(
                () -> POLL_MILLIS,
                () -> control.getCatalog().queries().values().stream()
                        .filter(this::needsSwitchWithoutMerge)
                        .toList(),
                this::planSwitch);
    }

    private boolean needsSwitchWithoutMerge(QueryEntry entry) {
        Catalog catalog = control.getCatalog();
        if (!entry.isRebuilding() || entry.getPlannedSwitchNanos() < Long.MAX_VALUE) {
            return false;
        }
        DataflowEntry writing = CatalogLookup.getDataflow(catalog, getWriter(catalog, entry));
        DataflowEntry rebuilding = CatalogLookup.getDataflow(catalog, entry);
        ClusterStatus status = control.getStatus();
        long writtenNanos = status.findCommittedNanos(writing);
        long rebuiltNanos = status.findCommittedNanos(rebuilding);
        return writing.id() != rebuilding.id()
                && !writing.primary()
                && !rebuilding.primary()
                && writtenNanos > Long.MIN_VALUE
                && rebuiltNanos + DataflowMerger.MAX_LAG_NANOS >= writtenNanos
                && (rebuiltNanos <= writtenNanos + DataflowMerger.MAX_LEAD_NANOS || catalog.onlyRebuilds(rebuilding))
                && CatalogLookup.findPrimary(catalog, writing.getGroup())
                        .filter(primary -> primary.startNanos() <= writtenNanos
                                && writtenNanos <= status.findPublishedNanos(primary) + DataflowMerger.MAX_LEAD_NANOS)
                        .isEmpty();
    }

    private CompletableFuture<Catalog> planSwitch(QueryEntry rebuilt) {
        int writingId = getWriter(control.getCatalog(), rebuilt).dataflowId();
        return control.recordAtCut(
                dataflow -> dataflow.id() == writingId || dataflow.id() == rebuilt.dataflowId(),
                (latest, cutNanos) ->
                        rebuilt.equals(latest.queries().get(rebuilt.query().id()))
                                        && succeedsWriterIn(latest, rebuilt, writingId)
                                ? List.of(rebuilt.withState(
                                        rebuilt.query(),
                                        rebuilt.transfer().withSwitch(findSwitchNanos(latest, rebuilt, cutNanos))))
                                : List.of());
    }

    private static List<Integer> listDataflowsToChange(Catalog catalog) {
        return catalog.queries().values().stream()
                .filter(entry -> isAbandoned(entry) || succeedsWriterIn(catalog, entry, entry.dataflowId()))
                .map(QueryEntry::dataflowId)
                .distinct()
                .toList();
    }

    private List<CatalogChange> listPlannedSwitches(Catalog catalog) {
        return catalog.queries().values().stream()
                .filter(entry -> entry.getPlannedSwitchNanos() < Long.MAX_VALUE)
                .filter(entry -> entry.getPlannedSwitchNanos()
                        <= control.getStatus()
                                .findCommittedNanos(CatalogLookup.getDataflow(catalog, getWriter(catalog, entry))))
                .flatMap(entry -> listSwitch(catalog, entry, entry.getPlannedSwitchNanos()).stream())
                .toList();
    }

    /**
     * Records or plans the switches of a merge that is being canceled, so that state which is too large to merge does
     * not delay them. Dataflow {@code primaryId} must have committed its output up to that time.
     */
    static List<CatalogChange> listSwitchesAt(Catalog catalog, int primaryId, Merge merge) {
        return catalog.listQueries(merge.sourceId()).stream()
                .filter(entry -> succeedsWriterIn(catalog, entry, primaryId))
                .flatMap(entry -> {
                    long cutNanos = merge.timeNanos();
                    long switchNanos = findSwitchNanos(catalog, entry, cutNanos);
                    return switchNanos == cutNanos
                            ? listSwitch(catalog, entry, cutNanos).stream()
                            : Stream.of(entry.withState(
                                    entry.query(), entry.transfer().withSwitch(switchNanos)));
                })
                .toList();
    }

    private static List<CatalogChange> listChanges(Catalog catalog, int dataflowId, long cutNanos) {
        List<CatalogChange> changes = new ArrayList<>();
        for (QueryEntry entry : catalog.listQueries(dataflowId)) {
            if (isAbandoned(entry)) {
                changes.add(entry.applyEvent(new Event.MoveEnd(cutNanos)));
            } else if (succeedsWriterIn(catalog, entry, dataflowId)) {
                changes.addAll(listSwitch(catalog, entry, cutNanos));
            }
        }
        return changes;
    }

    private static List<CatalogChange> listSwitch(Catalog catalog, QueryEntry rebuilt, long cutNanos) {
        long switchNanos = findSwitchNanos(catalog, rebuilt, cutNanos);
        return List.of(
                CutTimes.endForSwitch(getWriter(catalog, rebuilt), switchNanos, cutNanos),
                rebuilt.applyEvent(new Event.TakeOutput(switchNanos)));
    }

    private static long findSwitchNanos(Catalog catalog, QueryEntry rebuilt, long cutNanos) {
        return CutTimes.findSwitchNanos(
                getWriter(catalog, rebuilt),
                rebuilt.query().plan(),
                Math.max(cutNanos, catalog.findEarliestEndNanos(rebuilt.topic())));
    }

    private static boolean isAbandoned(QueryEntry entry) {
        return !entry.hasOutput() && entry.awaitsEnd();
    }

    private static boolean succeedsWriterIn(Catalog catalog, QueryEntry entry, int dataflowId) {
        return entry.isRebuilding()
                && getWriter(catalog, entry).hasOutput()
                && getWriter(catalog, entry).dataflowId() == dataflowId;
    }

    private static QueryEntry getWriter(Catalog catalog, QueryEntry entry) {
        return QueryLineage.of(catalog, entry).getLastWriter();
    }
}
