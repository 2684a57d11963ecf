package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Gives an edit of a reference table its event time. */
public final class ReferenceChanges {
    private ReferenceChanges() {}

    public static CompletableFuture<RowEdit> editRows(
            ChangeContext context, String table, Function<TableVersion, RowEdit> editor) {
        ReferenceEntry entry = CatalogLookup.requireReference(context.catalog(), table);
        RowEdit edit = editor.apply(TableVersion.ofNewest(entry));
        if (edit.isEmpty()) {
            return CompletableFuture.completedFuture(edit);
        }
        Set<Integer> readingDataflowIds = context.catalog().queries().values().stream()
                .filter(query -> CatalogLookup.readsTable(query, table))
                .map(QueryEntry::dataflowId)
                .collect(Collectors.toSet());
        ChangeContext recording = context.withHistory(Action.UPDATE, ObjectKind.TABLE, table, edit.formatSummary());
        CompletableFuture<Catalog> recorded = readingDataflowIds.isEmpty()
                ? recording.recordChanges(applyFromBeginning(entry, edit))
                : applyAtCut(recording, entry, edit, readingDataflowIds);
        return recorded.thenApply(_ -> edit);
    }

    private static CompletableFuture<Catalog> applyAtCut(
            ChangeContext context, ReferenceEntry entry, RowEdit edit, Set<Integer> dataflowIds) {
        return context.recordAtCut(
                new ClusterControl.Hold.Steps(dataflow -> dataflowIds.contains(dataflow.id())),
                (_, earliestCutNanos) -> {
                    long timeNanos = Math.max(earliestCutNanos, getLastChangeNanos(entry));
                    return CompletableFuture.completedFuture(List.of(
                            new CatalogChange.ChangeReference(entry.table().name(), edit.toChange(timeNanos))));
                });
    }

    /** Changes are ordered by time, so the versions that dropped queries read are first collapsed into the newest. */
    private static List<CatalogChange> applyFromBeginning(ReferenceEntry entry, RowEdit edit) {
        CatalogChange change = new CatalogChange.ChangeReference(entry.table().name(), edit.toChange(Long.MIN_VALUE));
        if (edit.truncate()) {
            return List.of(new ReferenceEntry(entry.table(), List.of()), change);
        }
        if (getLastChangeNanos(entry) == Long.MIN_VALUE) {
            return List.of(change);
        }
        RowEdit snapshot =
                RowEdit.of(true, List.of(), TableVersion.ofNewest(entry).listRows());
        return List.of(new ReferenceEntry(entry.table(), List.of(snapshot.toChange(Long.MIN_VALUE))), change);
    }

    private static long getLastChangeNanos(ReferenceEntry entry) {
        return entry.changes().isEmpty()
                ? Long.MIN_VALUE
                : entry.changes().getLast().timeNanos();
    }
}
