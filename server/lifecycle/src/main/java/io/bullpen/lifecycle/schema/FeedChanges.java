package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.feed.FeedBatch;
import io.bullpen.lifecycle.feed.FeedReader;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The changes of a reference table that has a topic. One that was computed from an outdated {@code feed} records nothing, and fails. */
public record FeedChanges(ChangeContext context, String table, Function<StreamEntry, StreamTail> tails) {
    /** Records the rows of {@code batch} that differ from the stored ones, in one change with its progress. */
    public CompletableFuture<Catalog> recordBatch(ReferenceFeed feed, FeedBatch batch) {
        ReferenceEntry entry = requireCurrent(feed);
        TableVersion version = new TableVersion(entry.table(), entry.getNewestVersion());
        List<List<@Nullable Object>> deleted = new ArrayList<>();
        List<List<@Nullable Object>> upserted = new ArrayList<>();
        batch.getRowsByKey().forEach((key, row) -> {
            if (!Objects.equals(version.findRow(key).orElse(null), row)) {
                (row == null ? deleted : upserted)
                        .add(row == null ? entry.table().expandKey(key) : row);
            }
        });
        RowEdit edit = RowEdit.of(false, deleted, upserted);
        if (edit.isEmpty()) {
            return recordProgress(context, feed, batch.getProgress(), batch.getAddedSchemas());
        }
        var progress = new CatalogChange.SetFeedProgress(table, batch.getProgress(), batch.getAddedSchemas());
        var budget = new ReferenceBudget(context.catalog(), context.control().getStatus(), entry);
        return CompletableFuture.allOf()
                .thenCompose(_ -> {
                    budget.reserveBytes(edit.usedBytes());
                    return new ReferenceChanges(table, List.of(progress), () -> {}, tails).recordEdit(context, edit);
                })
                .whenComplete((_, _) -> budget.close());
    }

    public CompletableFuture<Catalog> recordError(ReferenceFeed feed, String error) {
        var _ = requireCurrent(feed);
        return recordProgress(context, feed, feed.progress().withError(error), SchemaHistory.EMPTY);
    }

    /** {@code ALTER TABLE ... RESUME AFTER GAP}. The table keeps its rows. */
    public CompletableFuture<Catalog> resumeAfterGap() {
        ReferenceFeed feed =
                CatalogLookup.requireReference(context.catalog(), table).feed();
        if (feed == null || feed.progress().error() == null) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "reference table \"%s\" has not stopped at a gap in a topic".formatted(table));
        }
        ChangeContext recorded = context.withHistory(Action.ALTER, ObjectKind.TABLE, table, "resume after gap");
        return new FeedReader(context.log(), context.executor())
                .skipGap(feed)
                .thenCompose(progress -> recordProgress(recorded, feed, progress, SchemaHistory.EMPTY));
    }

    private CompletableFuture<Catalog> recordProgress(
            ChangeContext target, ReferenceFeed feed, ReferenceFeed.Progress progress, SchemaHistory addedSchemas) {
        return progress.equals(feed.progress())
                ? CompletableFuture.completedFuture(target.catalog())
                : target.recordChanges(List.of(new CatalogChange.SetFeedProgress(table, progress, addedSchemas)));
    }

    private ReferenceEntry requireCurrent(ReferenceFeed feed) {
        ReferenceEntry entry = CatalogLookup.requireReference(context.catalog(), table);
        if (!feed.equals(entry.feed())) {
            throw new QueryException(
                    SqlState.OBJECT_IN_USE, "table \"%s\" has changed while its topic was read".formatted(table));
        }
        return entry;
    }
}
