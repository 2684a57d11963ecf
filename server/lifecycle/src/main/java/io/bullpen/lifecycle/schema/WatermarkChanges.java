package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.PartitionAddition;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** {@code ALTER TABLE ... ADVANCE WATERMARK}. */
public final class WatermarkChanges {
    private WatermarkChanges() {}

    public static CompletableFuture<Catalog> advanceWatermark(
            ChangeContext context, Statement.AdvanceWatermark statement) {
        StreamEntry stream = CatalogLookup.requireStream(context.catalog(), statement.table());
        checkStatement(statement, stream, context.getNowNanos());
        // The offsets are sampled while the readers are held. Otherwise a reader could accept a record beyond them
        // that a replay would find late.
        return context.checkSourceTopic(stream)
                .thenCompose(_ -> context.withHistory(
                                Action.UPDATE,
                                ObjectKind.TABLE,
                                statement.table(),
                                "advance watermark to " + ValueText.formatTimestamp(statement.timeNanos()))
                        .recordAtCut(
                                new ClusterControl.Hold.Readers(statement.table()),
                                (catalog, cutNanos) -> context.log()
                                        .listOffsets(stream.table().topic())
                                        .thenApply(offsets -> listChanges(statement, catalog, cutNanos, offsets))));
    }

    /** Includes the partitions that the coordinator has yet to notice, which would otherwise hold the watermark. */
    private static List<CatalogChange> listChanges(
            Statement.AdvanceWatermark statement, Catalog catalog, long cutNanos, List<OffsetRange> offsets) {
        List<CatalogChange> changes =
                new ArrayList<>(PartitionAddition.listChanges(catalog, statement.table(), offsets.size(), cutNanos));
        changes.add(createAdvance(statement, offsets));
        return changes;
    }

    private static CatalogChange createAdvance(Statement.AdvanceWatermark statement, List<OffsetRange> offsets) {
        Integer selected = statement.partition();
        IntStream partitions = selected == null ? IntStream.range(0, offsets.size()) : IntStream.of(selected);
        return new CatalogChange.AdvanceWatermarks(
                statement.table(),
                partitions
                        .mapToObj(index ->
                                new SourcePoint(index, offsets.get(index).end(), statement.timeNanos()))
                        .toList());
    }

    private static void checkStatement(Statement.AdvanceWatermark statement, StreamEntry stream, long nowNanos) {
        Integer partition = statement.partition();
        if (partition != null && partition >= stream.partitionCount()) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "table \"%s\" has no partition %d; its partitions are 0 to %d"
                            .formatted(statement.table(), partition, stream.partitionCount() - 1));
        }
        if (statement.timeNanos() > nowNanos && !statement.force()) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    ("watermark %s is in the future (the time is %s UTC), so every record until then would be late;"
                                    + " add FORCE if that is intended")
                            .formatted(
                                    ValueText.formatTimestamp(statement.timeNanos()),
                                    ValueText.formatTimestamp(nowNanos)));
        }
    }
}
