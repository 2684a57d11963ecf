package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.coordinator.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.value.ValueText;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** {@code ALTER TABLE ... ADVANCE WATERMARK}. */
final class WatermarkChanges {
    private WatermarkChanges() {}

    static CompletableFuture<Catalog> advanceWatermark(ChangeContext context, Statement.AdvanceWatermark statement) {
        StreamEntry stream = CatalogLookup.requireStream(context.catalog(), statement.table());
        checkStatement(statement, stream, context.getNowNanos());
        // The offsets are sampled while the readers are held. Otherwise a reader could accept a record beyond them
        // that a replay would find late.
        return context.recordAtCut(
                new ClusterControl.Hold.Readers(statement.table()),
                (catalog, _) -> context.log()
                        .listOffsets(stream.table().topic())
                        .thenApply(offsets ->
                                List.of(createChange(statement, catalog.getStream(statement.table()), offsets))));
    }

    private static CatalogChange createChange(
            Statement.AdvanceWatermark statement, StreamEntry stream, List<OffsetRange> offsets) {
        Integer selected = statement.partition();
        IntStream partitions = selected == null ? IntStream.range(0, stream.partitionCount()) : IntStream.of(selected);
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
