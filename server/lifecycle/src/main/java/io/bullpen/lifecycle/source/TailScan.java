package io.bullpen.lifecycle.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.source.TopicScanner;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** Scans a bounded number of records before an offset of each partition. A later scan continues the earlier one. */
final class TailScan {
    private static final int MAX_SCAN_RECORDS = 1 << 18;
    private static final int MAX_EXTENDED_SCAN_RECORDS = 1 << 22;
    private static final int MAX_EXACT_SCAN_RECORDS = 1 << 24;
    private static final int MIN_PARTITION_RECORDS = 1 << 10;

    private final LogService log;
    private final Executor executor;
    private final StreamTable table;
    private final List<PartitionTail> partitions = new ArrayList<>();

    TailScan(LogService log, Executor executor, StreamTable table) {
        this.log = log;
        this.executor = executor;
        this.table = table;
    }

    PartitionTail getPartition(int index) {
        return partitions.get(index);
    }

    /** Returns true if the scans have accepted a time that {@code bound} rejects. */
    boolean hasAcceptedBeyond(ArrivalBound bound) {
        return bound.partition() < partitions.size()
                && getPartition(bound.partition()).getMaxAcceptedNanos()
                        > bound.timeNanos() + Objects.requireNonNull(table.maxFutureSkewNanos());
    }

    /** Returns true if the scans have derived a watermark from a record whose lead differs in {@code known} and {@code latest}. */
    boolean hasUsedOtherLead(StreamEntry known, StreamEntry latest) {
        return IntStream.range(0, partitions.size()).anyMatch(index -> {
            long endOffset = getPartition(index).getDecidedOffset();
            return !known.getClockLeads(index)
                    .truncateAt(endOffset)
                    .leads()
                    .equals(latest.getClockLeads(index).truncateAt(endOffset).leads());
        });
    }

    /** Scans the last records of {@code offsets}. */
    CompletableFuture<Void> scanRecords(Catalog catalog, long nowNanos, List<OffsetRange> offsets) {
        return scanRecords(catalog, nowNanos, offsets, divideRecords(MAX_SCAN_RECORDS, offsets));
    }

    private CompletableFuture<Void> scanRecords(
            Catalog catalog, long nowNanos, List<OffsetRange> offsets, int maxRecords) {
        while (partitions.size() < offsets.size()) {
            partitions.add(new PartitionTail(table, partitions.size()));
        }
        List<OffsetRange> ranges = IntStream.range(0, offsets.size())
                .mapToObj(index -> partitions.get(index).startScan(catalog, nowNanos, offsets.get(index), maxRecords))
                .toList();
        TopicScanner.Visitor visitor = (partition, record, kind, classifier) ->
                partitions.get(partition).addRecord(record, kind, classifier);
        return TopicScanner.scanRanges(log, executor, catalog.getStream(table.name()), ranges, visitor)
                .thenAccept(reachedOffsets -> {
                    for (int index = 0; index < ranges.size(); index++) {
                        if (ranges.get(index).end() - reachedOffsets.get(index) == maxRecords) {
                            throw new QueryException(
                                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                    "an open transaction hides the last %d records of partition %d of topic \"%s\"; try again after it ends, or set 'start' to a past timestamp"
                                            .formatted(maxRecords, index, table.topic()));
                        }
                        partitions.get(index).finishScan(reachedOffsets.get(index));
                    }
                });
    }

    /** Scans likewise, and again from an earlier offset where the watermark may depend on a record before the scan. */
    CompletableFuture<Void> scanWatermarks(Catalog catalog, long nowNanos, List<OffsetRange> offsets) {
        return scanRecords(catalog, nowNanos, offsets).thenCompose(_ -> {
            if (partitions.stream().allMatch(PartitionTail::isExact)) {
                return CompletableFuture.allOf();
            }
            for (int index = 0; index < partitions.size(); index++) {
                if (!partitions.get(index).isExact()) {
                    partitions.set(index, new PartitionTail(table, index));
                }
            }
            return scanRecords(catalog, nowNanos, offsets, divideRecords(MAX_EXTENDED_SCAN_RECORDS, offsets));
        });
    }

    /**
     * Scans each partition whose watermark is not exact again, from the first record whose log timestamp allows a higher
     * one. Does nothing if those are too many records.
     */
    CompletableFuture<Void> completeWatermarks(Catalog catalog, long nowNanos, List<OffsetRange> offsets) {
        if (partitions.stream().allMatch(partition -> partition.hasScannedFrom(0))) {
            return CompletableFuture.allOf();
        }
        return new TimestampIndex(log, executor, catalog.getStream(table.name()))
                .findOffsets(partitions.stream()
                        .map(PartitionTail::computeMinRaisingMillis)
                        .toList())
                .thenComposeAsync(
                        firstOffsets -> {
                            for (int index = 0; index < offsets.size(); index++) {
                                partitions.get(index).setFirstRaisingOffset(firstOffsets.get(index));
                            }
                            List<OffsetRange> ranges = new ArrayList<>(offsets);
                            List<Integer> indexes = IntStream.range(0, offsets.size())
                                    .filter(index -> !partitions.get(index).isExact())
                                    .boxed()
                                    .toList();
                            long recordCount = 0;
                            for (int index : indexes) {
                                OffsetRange range = offsets.get(index);
                                long startOffset = Math.clamp(firstOffsets.get(index), range.start(), range.end());
                                ranges.set(index, new OffsetRange(startOffset, range.end()));
                                recordCount += range.end() - startOffset;
                            }
                            if (recordCount >= MAX_EXACT_SCAN_RECORDS) {
                                return CompletableFuture.allOf();
                            }
                            indexes.forEach(index -> partitions.set(index, new PartitionTail(table, index)));
                            return scanRecords(catalog, nowNanos, ranges, MAX_EXACT_SCAN_RECORDS);
                        },
                        executor);
    }

    private static int divideRecords(int totalCount, List<OffsetRange> offsets) {
        return Math.max(MIN_PARTITION_RECORDS, totalCount / offsets.size());
    }

    /**
     * Returns a time above the newest capped event time and at least the table watermark, or {@code Long.MIN_VALUE}
     * if there is neither.
     */
    long computeLatestNanos() {
        long newestNanos = findNewestNanos();
        long watermarkNanos = findWatermarkNanos();
        return newestNanos == Long.MIN_VALUE ? watermarkNanos : Math.max(newestNanos + 1, watermarkNanos);
    }

    long findWatermarkNanos() {
        return partitions.stream()
                .mapToLong(partition -> partition.getEndPoint().watermarkNanos())
                .min()
                .orElseThrow();
    }

    long findNewestNanos() {
        return partitions.stream()
                .mapToLong(PartitionTail::getNewestNanos)
                .max()
                .orElseThrow();
    }
}
