package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.HistoryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.sql.ValueText;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** An edit of a reference table that applies from {@code effectiveNanos}. {@code editor} gets the version at that time. */
public record ScheduledEdit(String table, long effectiveNanos, Function<TableVersion, RowEdit> editor) {
    public CompletableFuture<RowEdit> recordEdit(ChangeContext context, Function<StreamEntry, StreamTail> tails) {
        ReferenceEntry entry =
                CatalogLookup.requireReference(context.catalog(), table).requireEditable();
        RowEdit edit;
        try (var budget =
                new ReferenceBudget(context.catalog(), context.control().getStatus(), entry)) {
            edit = editor.apply(
                    new TableVersion(entry.table(), entry.getVersion(effectiveNanos), budget::reserveBytes));
        }
        if (edit.isEmpty()) {
            return CompletableFuture.completedFuture(edit);
        }
        String time = ValueText.formatTimestamp(effectiveNanos);
        var history = new HistoryEntry(
                context.getNowNanos(),
                context.userName(),
                HistoryEntry.Action.UPDATE,
                "table",
                table,
                "%s, from %s".formatted(edit.formatSummary(), time));
        return new ReferenceChanges(table, List.of(history), () -> {}, tails)
                .scheduleEdit(context, edit, effectiveNanos)
                .thenApply(_ -> {
                    context.notices().accept("the change applies from %s UTC, which is effective_time".formatted(time));
                    return edit;
                });
    }
}
