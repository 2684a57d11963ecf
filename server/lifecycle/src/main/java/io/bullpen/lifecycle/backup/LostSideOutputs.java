package io.bullpen.lifecycle.backup;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The late and rejected records that were written before a backup, and that a restored cluster does not write again. */
final class LostSideOutputs {
    private LostSideOutputs() {}

    /** Returns the gap that the empty side outputs of {@code table} have after a restore of {@code catalog}, if any. */
    static Optional<SourceGap> findGap(Catalog catalog, String table) {
        List<SourcePoint> points = catalog.dataflows().values().stream()
                .filter(dataflow -> dataflow.listTables().contains(table))
                .flatMap(dataflow -> streamCheckpoints(dataflow)
                        .flatMap(checkpoint ->
                                dataflow.getInput(table).selectPoints(checkpoint.replayPoints()).stream()))
                .toList();
        // A dataflow skips the records that a removed one has written, which can lie beyond its checkpoint.
        Map<Integer, List<OffsetRange>> written = catalog.getStream(table).committedSideOutputs();
        if (written.isEmpty()
                && points.stream()
                        .allMatch(
                                point -> point.counts().late() + point.counts().rejected() == 0)) {
            return Optional.empty();
        }
        List<Long> offsets = IntStream.range(0, catalog.getStream(table).partitionCount())
                .mapToObj(partition -> Stream.concat(
                                points.stream()
                                        .filter(point -> point.partition() == partition)
                                        .map(SourcePoint::offset),
                                written.getOrDefault(partition, List.of()).stream()
                                        .map(OffsetRange::end))
                        .reduce(0L, Math::max))
                .toList();
        return Optional.of(SourceGap.ofSideOutputs(table, "the cluster was restored from a backup", offsets));
    }

    private static Stream<Checkpoint> streamCheckpoints(DataflowEntry dataflow) {
        return Stream.concat(
                Stream.of(CatalogCopy.getStart(dataflow)),
                dataflow.merges().stream().map(Merge::checkpoint).filter(Objects::nonNull));
    }
}
