package io.bullpen.session.read;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Chooses the start time of a preview, by doubling the distance from the end of a stream. A probe cannot tell which records are late, so
 * a {@link RangeSeek} finds the offsets for that time.
 */
final class PreviewRange {
    /** Several records are probed, because a single one may be late or invalid. */
    private static final int PROBE_RECORDS = 32;

    /** Each further attempt halves the time between the start and the newest record. */
    private static final int MAX_SEEK_ATTEMPTS = 8;

    /** The records before the start only give the watermarks and are not retained, so a preview may read more of them. */
    private static final int SCAN_LIMIT_FACTOR = 16;

    private static final int MIN_PARTITION_RECORDS = 1024;

    private static final long NO_TIME = Long.MIN_VALUE;

    private final PreviewInput input;
    private final Topic topic;
    private final StreamTable table;
    private final List<OffsetRange> ranges;
    /** For each partition, the highest event time among the first records of its range. */
    private final long[] probedNanos;

    private List<SourcePoint> startPoints = List.of();
    private long newestNanos = NO_TIME;
    private long maxEndNanos;
    private boolean complete;

    private PreviewRange(PreviewInput input) {
        this.input = input;
        this.topic = input.topic();
        this.table = input.table();
        this.ranges = new ArrayList<>(topic.offsets());
        this.probedNanos = new long[ranges.size()];
    }

    /**
     * The span ends at the newest row of the stream that is furthest behind, because it has rows of all streams. It also ends by the
     * watermarks of the {@code awaitedStreams}, for which results wait.
     */
    static List<PreviewRange> findRanges(
            List<PreviewInput> inputs, Set<String> awaitedStreams, long spanNanos, long maxRecordCount)
            throws InterruptedException {
        List<PreviewRange> ranges = inputs.stream().map(PreviewRange::new).toList();
        long awaitedNanos = Long.MAX_VALUE;
        for (PreviewRange range : ranges) {
            long watermarkNanos = range.probePartitions(range.listPartitions(), PROBE_RECORDS);
            if (watermarkNanos != NO_TIME && awaitedStreams.contains(range.table.name())) {
                awaitedNanos = Math.min(awaitedNanos, watermarkNanos);
            }
        }
        for (PreviewRange range : ranges) {
            range.maxEndNanos = ranges.stream()
                    .filter(other -> !other.equals(range) && other.newestNanos != NO_TIME)
                    .mapToLong(other -> other.newestNanos)
                    .reduce(awaitedNanos, Math::min);
            range.extendRanges(spanNanos, maxRecordCount / ranges.size());
        }
        return ranges;
    }

    /** Moves {@code ranges} to offsets with known watermarks, and returns the time from which they have every row. */
    static long seekStart(List<PreviewRange> ranges, ClusterControl control, Namespace namespace, long maxRecordCount)
            throws InterruptedException {
        long probedStartNanos =
                ranges.stream().mapToLong(PreviewRange::computeStartNanos).max().orElseThrow();
        long endNanos =
                ranges.stream().mapToLong(range -> range.newestNanos).max().orElseThrow();
        long maxScannedCount = SCAN_LIMIT_FACTOR * maxRecordCount;
        for (long recordLimit : List.of(maxRecordCount, maxScannedCount)) {
            long startNanos = probedStartNanos;
            for (int attempt = 0; attempt < MAX_SEEK_ATTEMPTS; attempt++) {
                long completeNanos = startNanos;
                for (PreviewRange range : ranges) {
                    completeNanos = Math.max(completeNanos, range.seekTime(startNanos, control, namespace));
                }
                if (ranges.stream().mapToLong(PreviewRange::countRecords).sum() <= recordLimit) {
                    for (PreviewRange range : ranges) {
                        range.complete &= attempt == 0;
                    }
                    return completeNanos;
                }
                startNanos = Math.max(startNanos, startNanos / 2 + endNanos / 2);
            }
        }
        throw new QueryException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the preview needs more than %d records to tell which are late, because no standing query of the stream has a recent checkpoint; bound the event time in WHERE, or use CREATE QUERY"
                        .formatted(maxScannedCount));
    }

    /** Returns {@code startNanos}, or a later time if retention has removed the watermark of some rows after it. */
    private long seekTime(long startNanos, ClusterControl control, Namespace namespace) throws InterruptedException {
        StartPoints start = new RangeSeek(input, startNanos, control.getRecentOffsets())
                .findRetainedPoints(control.getStatus(), namespace);
        startPoints = start.points();
        long completeNanos = startNanos;
        for (SourcePoint point : startPoints) {
            long endOffset = topic.offsets().get(point.partition()).end();
            ranges.set(point.partition(), new OffsetRange(Math.min(point.offset(), endOffset), endOffset));
            if (start.skippedCount() > 0 && point.watermarkNanos() != NO_TIME) {
                completeNanos = Math.max(completeNanos, point.watermarkNanos() + table.latenessNanos() + 1);
            }
        }
        return completeNanos;
    }

    PreviewSource openSource(long startNanos) {
        return new PreviewSource(
                input, ranges, startPoints, TimeRange.startingAt(startNanos), /* requiresAllRecords= */ false);
    }

    long countRecords() {
        return ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
    }

    /** Returns false if the requested span has too many records. */
    boolean isComplete() {
        return complete;
    }

    /** Estimates the event time after which the probed offsets have every row, or is {@code Long.MIN_VALUE} for a whole topic. */
    private long computeStartNanos() {
        return IntStream.range(0, ranges.size())
                .filter(partition -> !isWholePartition(partition))
                .mapToLong(partition -> probedNanos[partition] + table.latenessNanos() + 1)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private List<Integer> listPartitions() {
        return IntStream.range(0, ranges.size()).boxed().toList();
    }

    private void extendRanges(long spanNanos, long maxRecordCount) throws InterruptedException {
        List<Integer> pending = listPartitions();
        for (long distance = MIN_PARTITION_RECORDS;
                !pending.isEmpty() && countRecords() <= maxRecordCount / 2;
                distance *= 2) {
            probePartitions(pending, distance);
            pending = pending.stream()
                    .filter(partition -> !coversSpan(partition, spanNanos))
                    .toList();
        }
        complete = pending.isEmpty();
    }

    private boolean isWholePartition(int partition) {
        return ranges.get(partition).equals(topic.offsets().get(partition));
    }

    /** No record before a row that is not late exceeds that row's time by more than the lateness. */
    private boolean coversSpan(int partition, long spanNanos) {
        return isWholePartition(partition)
                || (probedNanos[partition] != NO_TIME
                        && Math.min(newestNanos, maxEndNanos) - probedNanos[partition]
                                > spanNanos + table.latenessNanos());
    }

    /** Returns the lowest watermark that the probed records give. */
    private long probePartitions(List<Integer> partitions, long distance) throws InterruptedException {
        List<OffsetRange> probes = new ArrayList<>(Collections.nCopies(ranges.size(), new OffsetRange(0, 0)));
        for (int partition : partitions) {
            OffsetRange retained = topic.offsets().get(partition);
            long start = Math.max(retained.start(), retained.end() - distance);
            ranges.set(partition, new OffsetRange(start, retained.end()));
            probes.set(partition, new OffsetRange(start, Math.min(start + PROBE_RECORDS, retained.end())));
        }
        try (PreviewSource source = new PreviewSource(
                input, probes, List.of(), TimeRange.startingAt(Long.MAX_VALUE), /* requiresAllRecords= */ false)) {
            while (!source.isFinished()) {
                source.fetchRows();
            }
            for (int partition : partitions) {
                probedNanos[partition] = source.getMaxTimeNanos(partition);
                newestNanos = Math.max(newestNanos, probedNanos[partition]);
            }
            return source.findLowestWatermark().watermarkNanos();
        }
    }
}
