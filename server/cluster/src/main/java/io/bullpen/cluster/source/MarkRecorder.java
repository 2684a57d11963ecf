package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Copies the replay points of a checkpoint to its stream's marks, once per interval of event time, and maintains {@link RecentOffsets}. */
public record MarkRecorder(ClusterControl control, LogService log, Scope term) {
    private static final int POLL_MILLIS = 5000;
    private static final long MARK_INTERVAL_NANOS = Duration.ofMinutes(10).toNanos();
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    public void start() {
        term.repeatForEach(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> control.getCatalog().streams().keySet(),
                this::pollStream);
    }

    private CompletableFuture<?> pollStream(String table) {
        Catalog catalog = control.getCatalog();
        StreamEntry stream = catalog.getStream(table);
        List<DataflowEntry> dataflows = catalog.listDataflows(table);
        RecentOffsets recent = control.getRecentOffsets();
        recent.pruneEntries(catalog);
        if (dataflows.isEmpty() && recent.getLastSampleNanos(stream) + SAMPLE_INTERVAL_NANOS <= term.getEpochNanos()) {
            return log.listOffsets(stream.table().topic())
                    .thenAcceptAsync(offsets -> recent.addSample(stream, term.getEpochNanos(), offsets), term);
        }
        dataflows.stream()
                .filter(dataflow -> !dataflow.isSideOutputPass())
                .forEach(dataflow -> recent.addMark(table, control.getStatus().findCheckpoint(dataflow, table)));
        return Futures.collectAll(dataflows.stream()
                .map(dataflow -> recordDueMark(stream, dataflow))
                .toList());
    }

    private CompletableFuture<Catalog> recordDueMark(StreamEntry stream, DataflowEntry dataflow) {
        StreamTable table = stream.table();
        List<ReplayMark> candidates = control.getStatus().listMarks(dataflow, table.name()).stream()
                .filter(mark -> stream.marks().stream()
                        .filter(ReplayMark::hasCounts)
                        .noneMatch(recorded -> computeInterval(recorded) == computeInterval(mark)))
                .toList();
        if (candidates.isEmpty()) {
            return CompletableFuture.completedFuture(control.getCatalog());
        }
        return log.listOffsets(table.topic())
                .thenComposeAsync(
                        offsets -> listChanges(control.getCatalog(), table, candidates, offsets)
                                        .isEmpty()
                                ? CompletableFuture.completedFuture(control.getCatalog())
                                : control.recordChanges(catalog -> listChanges(catalog, table, candidates, offsets)),
                        term);
    }

    /** Adds the first of {@code candidates} that the next mark would not remove again. */
    private List<CatalogChange> listChanges(
            Catalog catalog, StreamTable table, List<ReplayMark> candidates, List<OffsetRange> retained) {
        if (!catalog.dataflows().containsKey(candidates.getFirst().dataflowId())
                || retained.size() < catalog.getStream(table.name()).partitionCount()) {
            return List.of();
        }
        List<Long> startOffsets = listFirstReadableOffsets(catalog, table, retained);
        return candidates.stream()
                .filter(mark -> catalog.getStream(table.name()).needsMark(mark, startOffsets))
                .limit(1)
                .<CatalogChange>map(mark -> new CatalogChange.AddMark(table.name(), mark, startOffsets))
                .toList();
    }

    /** A replay can begin below the {@code retained} offsets, with the records in its dataflow's archive. */
    private List<Long> listFirstReadableOffsets(Catalog catalog, StreamTable table, List<OffsetRange> retained) {
        List<ReplayMark> checkpoints = catalog.listDataflows(table.name()).stream()
                .map(dataflow -> control.getStatus().findCheckpoint(dataflow, table.name()))
                .toList();
        return IntStream.range(0, retained.size())
                .mapToObj(partition -> checkpoints.stream()
                        .mapToLong(checkpoint -> checkpoint.getOffset(partition))
                        .reduce(retained.get(partition).start(), Math::min))
                .toList();
    }

    private static long computeInterval(ReplayMark mark) {
        return Math.floorDiv(mark.timeNanos(), MARK_INTERVAL_NANOS);
    }
}
