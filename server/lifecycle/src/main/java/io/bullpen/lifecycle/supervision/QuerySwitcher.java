package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.List;

/**
 * Completes the replacements that rebuild their state. The old version has the output until a merge has brought both
 * into one dataflow, where they have the same writers. It also ends the rebuilds that a statement has abandoned.
 */
record QuerySwitcher(ClusterControl control, Scope term) {
    private static final int POLL_MILLIS = 100;

    void start() {
        term.repeatWithDelay(POLL_MILLIS, () -> {
            Catalog catalog = control.getCatalog();
            return Futures.collectAll(catalog.queries().values().stream()
                    .filter(entry -> isAbandoned(entry) || succeedsWriterIn(catalog, entry, entry.dataflowId()))
                    .map(QueryEntry::dataflowId)
                    .distinct()
                    .map(id -> control.recordAtCut(
                            dataflow -> dataflow.id() == id, (latest, cutNanos) -> listChanges(latest, id, cutNanos)))
                    .toList());
        });
    }

    /**
     * Returns the switches at the time of a merge that is being canceled, so that state which is too large to merge does
     * not delay them. Dataflow {@code primaryId} must have committed its output up to that time.
     */
    static List<CatalogChange> listSwitchesAt(Catalog catalog, int primaryId, Merge merge) {
        return catalog.listQueries(merge.sourceId()).stream()
                .filter(entry -> succeedsWriterIn(catalog, entry, primaryId)
                        && findSwitchNanos(catalog, entry, merge.timeNanos()) == merge.timeNanos())
                .flatMap(entry -> listSwitch(catalog, entry, merge.timeNanos()).stream())
                .toList();
    }

    private static List<CatalogChange> listChanges(Catalog catalog, int dataflowId, long cutNanos) {
        List<CatalogChange> changes = new ArrayList<>();
        for (QueryEntry entry : catalog.listQueries(dataflowId)) {
            if (isAbandoned(entry)) {
                changes.add(entry.withEnd(cutNanos, entry.suspension()));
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
                rebuilt.withOutputStart(switchNanos));
    }

    private static long findSwitchNanos(Catalog catalog, QueryEntry rebuilt, long cutNanos) {
        return CutTimes.findSwitchNanos(
                getWriter(catalog, rebuilt),
                rebuilt.query().plan(),
                Math.max(cutNanos, catalog.findEarliestEndNanos(rebuilt.topic())));
    }

    private static boolean isAbandoned(QueryEntry entry) {
        return !entry.hasOutput() && entry.endNanos() == QueryEntry.PENDING_END;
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
