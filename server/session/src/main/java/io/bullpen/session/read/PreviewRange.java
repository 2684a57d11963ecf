package io.bullpen.session.read;

import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the offsets from which a stream covers its most recent event times, by doubling the distance from its end. */
final class PreviewRange {
    /** Several records are probed, because a single one may be late or invalid. */
    private static final int PROBE_RECORDS = 32;

    private static final int MIN_PARTITION_RECORDS = 1024;

    private static final long NO_TIME = Long.MIN_VALUE;

    private final PreviewInput input;
    private final Topic topic;
    private final StreamTable table;
    private final List<OffsetRange> ranges;
    /** For each partition, the highest event time among the first records of its range. */
    private final long[] probedNanos;

    private long newestNanos = NO_TIME;
    private boolean complete;

    private PreviewRange(PreviewInput input) {
        this.input = input;
        this.topic = input.topic();
        this.table = input.table();
        this.ranges = new ArrayList<>(topic.offsets());
        this.probedNanos = new long[ranges.size()];
    }

    static PreviewRange findRange(PreviewInput input, long spanNanos, long maxRecordCount) throws InterruptedException {
        PreviewRange range = new PreviewRange(input);
        List<Integer> pending =
                IntStream.range(0, input.topic().offsets().size()).boxed().toList();
        range.probePartitions(pending, PROBE_RECORDS);
        for (long distance = MIN_PARTITION_RECORDS;
                !pending.isEmpty() && range.countRecords() <= maxRecordCount / 2;
                distance *= 2) {
            range.probePartitions(pending, distance);
            pending = pending.stream()
                    .filter(partition -> !range.coversSpan(partition, spanNanos))
                    .toList();
        }
        range.complete = pending.isEmpty();
        return range;
    }

    List<OffsetRange> getOffsets() {
        return ranges;
    }

    long countRecords() {
        return ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
    }

    /** Returns false if the requested span has too many records. */
    boolean isComplete() {
        return complete;
    }

    /** Returns the event time from which no row is missing, or {@code Long.MIN_VALUE} if every row read is to be used. */
    long computeStartNanos() {
        return IntStream.range(0, ranges.size())
                .filter(partition -> !isWholePartition(partition))
                .mapToLong(partition -> probedNanos[partition] + table.latenessNanos() + 1)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private boolean isWholePartition(int partition) {
        return ranges.get(partition).equals(topic.offsets().get(partition));
    }

    /** No record before a row that is not late exceeds that row's time by more than the lateness. */
    private boolean coversSpan(int partition, long spanNanos) {
        return isWholePartition(partition)
                || (probedNanos[partition] != NO_TIME
                        && newestNanos - probedNanos[partition] > spanNanos + table.latenessNanos());
    }

    private void probePartitions(List<Integer> partitions, long distance) throws InterruptedException {
        List<OffsetRange> probes = new ArrayList<>(Collections.nCopies(ranges.size(), new OffsetRange(0, 0)));
        for (int partition : partitions) {
            OffsetRange retained = topic.offsets().get(partition);
            long start = Math.max(retained.start(), retained.end() - distance);
            ranges.set(partition, new OffsetRange(start, retained.end()));
            probes.set(partition, new OffsetRange(start, Math.min(start + PROBE_RECORDS, retained.end())));
        }
        try (PreviewSource source = new PreviewSource(input, probes, Long.MAX_VALUE)) {
            while (!source.isFinished()) {
                source.fetchRows();
            }
            for (int partition : partitions) {
                probedNanos[partition] = source.getMaxTimeNanos(partition);
                newestNanos = Math.max(newestNanos, probedNanos[partition]);
            }
        }
    }
}
