package io.bullpen.cluster.source;

import static io.bullpen.data.SaturatingMath.addSaturated;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of one stream whose log timestamps are in the future. The timestamp index returns only the first of a partition,
 * so the unread records from there on are fetched. Calls must not overlap.
 */
final class FutureRecordSearch {
    /** A record that the index does not return is reported this long before it comes within the skew, so that bounds are few. */
    private static final int LOOKAHEAD_MILLIS = 10_000;

    private static final int FETCH_BYTES = 4 << 20;

    private final LogService log;
    private final Executor executor;
    private final LongSupplier clockNanos;
    private final String topic;
    private final String topicId;
    private final long skewNanos;
    private final Map<Integer, ScannedRecords> scansByPartition = new ConcurrentHashMap<>();

    /** By partition, a time before the arrival of the future records that no search has seen. */
    private final Map<Integer, Long> minArrivalNanosByPartition = new ConcurrentHashMap<>();

    /** Of the records beyond the skew that were fetched below {@code endOffset}, the last offset and the lowest timestamp. */
    private record ScannedRecords(long endOffset, long lastFutureOffset, long minFutureMillis) {
        static final ScannedRecords EMPTY = new ScannedRecords(0, -1, Long.MAX_VALUE);
    }

    /**
     * What one search has found in a partition.
     *
     * @param withinSkew covers the records that are ahead of their recorded lead, and that no arrival bound would reject
     * @param beyondSkew covers those that a bound would reject
     * @param unfetched covers the records that were too many to fetch
     */
    record Leads(
            int partition,
            @Nullable ClockLead withinSkew,
            @Nullable ClockLead beyondSkew,
            @Nullable ClockLead unfetched) {}

    FutureRecordSearch(LogService log, Executor executor, LongSupplier clockNanos, StreamEntry stream) {
        this.log = log;
        this.executor = executor;
        this.clockNanos = clockNanos;
        topic = stream.table().topic();
        topicId = stream.topicId();
        skewNanos = Objects.requireNonNullElse(stream.table().maxFutureSkewNanos(), Long.MAX_VALUE);
    }

    /** Returns the leads of the new future records. {@code scanStarts} returns the offset from which a partition is unread. */
    CompletableFuture<List<Leads>> findLeads(StreamEntry stream, IntToLongFunction scanStarts) {
        long startNanos = clockNanos.getAsLong();
        long minLeadNanos = IntStream.range(0, stream.partitionCount())
                .mapToLong(partition -> stream.getClockLeads(partition).getOpenLeadNanos() + ClockLead.TOLERANCE_NANOS)
                .reduce(skewNanos, Math::min);
        return log.findAvailableOffsets(topic, NANOSECONDS.toMillis(addSaturated(startNanos, minLeadNanos)) + 1)
                .thenCompose(offsets -> {
                    Map<Integer, Long> first = selectMatches(offsets);
                    first.keySet().removeIf(partition -> partition >= stream.partitionCount());
                    scansByPartition.keySet().retainAll(first.keySet());
                    if (!first.isEmpty() && log.isQuotaExceeded()) {
                        return CompletableFuture.completedFuture(List.of());
                    }
                    return scanPartitions(stream, first, scanStarts).thenApply(leads -> {
                        offsets.keySet().forEach(partition -> minArrivalNanosByPartition.put(partition, startNanos));
                        return leads;
                    });
                });
    }

    /** Returns, by partition, the last offset that needs an arrival bound now. Must follow {@link #findLeads}. */
    CompletableFuture<Map<Integer, Long>> findUnboundedOffsets(IntPredicate usesScan, boolean includesDeferred) {
        long limitMillis = NANOSECONDS.toMillis(addSaturated(clockNanos.getAsLong(), skewNanos));
        return log.findAvailableOffsets(topic, limitMillis + 1)
                .thenApply(FutureRecordSearch::selectMatches)
                .thenCompose(first -> first.isEmpty()
                        ? CompletableFuture.completedFuture(first)
                        : log.findAvailableOffsets(topic, limitMillis + LOOKAHEAD_MILLIS)
                                .thenApply(second -> Stream.of(
                                                first,
                                                selectMatches(second),
                                                listDueOffsets(
                                                        includesDeferred
                                                                ? Long.MAX_VALUE
                                                                : limitMillis + LOOKAHEAD_MILLIS,
                                                        usesScan))
                                        .flatMap(offsets -> offsets.entrySet().stream())
                                        .collect(Collectors.toMap(
                                                Map.Entry::getKey, Map.Entry::getValue, Math::max, TreeMap::new))));
    }

    private static Map<Integer, Long> selectMatches(Map<Integer, Long> offsets) {
        Map<Integer, Long> found = new TreeMap<>(offsets);
        found.values().removeIf(offset -> offset == Long.MAX_VALUE);
        return found;
    }

    private CompletableFuture<List<Leads>> scanPartitions(
            StreamEntry stream, Map<Integer, Long> firstOffsets, IntToLongFunction scanStarts) {
        if (firstOffsets.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        return log.listAvailableOffsets(topic)
                .thenComposeAsync(
                        retained -> {
                            List<PartitionFetch> requests = new ArrayList<>();
                            firstOffsets.forEach((partition, firstOffset) -> {
                                OffsetRange range = retained.getOrDefault(partition, new OffsetRange(0, 0));
                                long offset = Math.max(
                                        Math.max(range.start(), firstOffset),
                                        Math.max(
                                                scanStarts.applyAsLong(partition),
                                                getScan(partition).endOffset()));
                                if (offset < range.end()) {
                                    requests.add(new PartitionFetch(
                                                    new LogPartition(topic, partition),
                                                    topicId,
                                                    offset,
                                                    FETCH_BYTES / firstOffsets.size())
                                            .withUncommitted());
                                }
                            });
                            return fetchRecords(stream, requests);
                        },
                        executor);
    }

    private CompletableFuture<List<Leads>> fetchRecords(StreamEntry stream, List<PartitionFetch> requests) {
        if (requests.isEmpty()) {
            return CompletableFuture.completedFuture(List.of());
        }
        LogReader reader = log.openReader();
        return reader.fetch(requests, 0)
                .thenApplyAsync(
                        results -> {
                            var scan = new Scan(stream);
                            return IntStream.range(0, requests.size())
                                    .mapToObj(index -> scan.addRecords(
                                            requests.get(index).partition().index(), results.get(index)))
                                    .toList();
                        },
                        executor)
                .whenComplete((_, _) -> reader.close());
    }

    boolean hasDeferredRecords() {
        return scansByPartition.values().stream().anyMatch(scanned -> scanned.lastFutureOffset() >= 0);
    }

    /** Forgets the records that need no bound, which lie below the {@code endOffsets} of their partitions. */
    void skipBoundedRecords(IntToLongFunction endOffsets) {
        scansByPartition.replaceAll(
                (partition, scanned) -> scanned.lastFutureOffset() < endOffsets.applyAsLong(partition)
                        ? new ScannedRecords(scanned.endOffset(), -1, Long.MAX_VALUE)
                        : scanned);
    }

    private Map<Integer, Long> listDueOffsets(long maxMillis, IntPredicate usesScan) {
        return scansByPartition.entrySet().stream()
                .filter(scan -> usesScan.test(scan.getKey())
                        && scan.getValue().lastFutureOffset() >= 0
                        && scan.getValue().minFutureMillis() <= maxMillis)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, scan -> scan.getValue().lastFutureOffset()));
    }

    private ScannedRecords getScan(int partition) {
        return scansByPartition.getOrDefault(partition, ScannedRecords.EMPTY);
    }

    /** Examines the records of one fetch, which all existed when it was created. */
    private final class Scan {
        private final StreamEntry stream;
        private final RecordClassifier classifier;
        private final Vector[] columns;
        private final long nowNanos = clockNanos.getAsLong();
        private final long limitNanos = addSaturated(nowNanos, skewNanos);

        Scan(StreamEntry stream) {
            this.stream = stream;
            classifier = new RecordClassifier(stream);
            columns = TopicScanner.createColumns(stream);
        }

        /** The records that the fetch could not hold may have any timestamp, so they need a bound at once. */
        Leads addRecords(int partition, FetchedRecords fetched) {
            long lastOffset = getScan(partition).lastFutureOffset();
            long minMillis = getScan(partition).minFutureMillis();
            ClockLead withinSkew = null;
            ClockLead beyondSkew = null;
            RecordCursor record = fetched.records();
            while (record.advance()) {
                long logNanos = MILLISECONDS.toNanos(record.getTimestampMillis());
                if (logNanos > limitNanos) {
                    lastOffset = record.getOffset();
                    minMillis = Math.min(minMillis, record.getTimestampMillis());
                }
                long timeNanos = logNanos > nowNanos && !record.hasLogAppendTime()
                        ? readTimeNanos(partition, record)
                        : Long.MIN_VALUE;
                if (timeNanos > limitNanos) {
                    beyondSkew = extendLead(beyondSkew, partition, record.getOffset(), timeNanos);
                } else if (timeNanos > nowNanos && exceedsLead(partition, record.getOffset(), timeNanos)) {
                    withinSkew = extendLead(withinSkew, partition, record.getOffset(), timeNanos);
                }
            }
            if (fetched.nextOffset() >= fetched.endOffset()) {
                scansByPartition.put(partition, new ScannedRecords(fetched.nextOffset(), lastOffset, minMillis));
                return new Leads(partition, withinSkew, beyondSkew, null);
            }
            scansByPartition.put(
                    partition,
                    new ScannedRecords(fetched.endOffset(), fetched.endOffset() - 1, NANOSECONDS.toMillis(limitNanos)));
            var unfetched = new ClockLead(
                    partition,
                    new OffsetRange(fetched.nextOffset(), fetched.endOffset()),
                    computeLead(partition, limitNanos));
            return new Leads(partition, withinSkew, beyondSkew, unfetched);
        }

        private boolean exceedsLead(int partition, long offset, long timeNanos) {
            return timeNanos - nowNanos - ClockLead.TOLERANCE_NANOS
                    > stream.getClockLeads(partition).findLead(offset).leadNanos();
        }

        /** Returns the time that {@code record} counts as without a lead, or {@code Long.MIN_VALUE} if it is rejected. */
        private long readTimeNanos(int partition, RecordCursor record) {
            for (Vector column : columns) {
                column.reset(1);
            }
            RecordClassifier.Kind kind = classifier.classifyRecord(partition, record, columns, 0);
            return switch (kind) {
                case ROW, HEARTBEAT -> classifier.computeCappedNanos(kind);
                case UNKNOWN_SCHEMA -> MILLISECONDS.toNanos(record.getTimestampMillis());
                default -> Long.MIN_VALUE;
            };
        }

        private ClockLead extendLead(@Nullable ClockLead earlier, int partition, long offset, long timeNanos) {
            return new ClockLead(
                    partition,
                    new OffsetRange(earlier == null ? offset : earlier.offsets().start(), offset + 1),
                    Math.max(earlier == null ? 0 : earlier.leadNanos(), computeLead(partition, timeNanos)));
        }

        private long computeLead(int partition, long timeNanos) {
            Long minArrivalNanos = minArrivalNanosByPartition.get(partition);
            return minArrivalNanos == null ? ClockLead.UNKNOWN_NANOS : timeNanos - Math.min(minArrivalNanos, nowNanos);
        }
    }
}
