package io.bullpen.cluster.source;

import io.bullpen.catalog.StreamEntry;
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
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the records of one stream whose log timestamps are more than {@code 'max-future-skew'} in the future. The timestamp index
 * returns only the first of a partition. Where that one needs no bound any more, the unread records after it are fetched.
 */
public final class FutureRecordSearch {
    /** A record that the index does not return is reported this long before it comes within the skew, so that bounds are few. */
    public static final int LOOKAHEAD_MILLIS = 10_000;

    private static final int FETCH_BYTES = 4 << 20;

    private final LogService log;
    private final Executor executor;
    private final String topic;
    private final String topicId;
    private final Map<Integer, ScannedRecords> scansByPartition = new ConcurrentHashMap<>();

    /** Of the future records that were fetched below {@code endOffset}, the last offset and the lowest timestamp. */
    private record ScannedRecords(long endOffset, long lastFutureOffset, long minFutureMillis) {
        static final ScannedRecords EMPTY = new ScannedRecords(0, -1, Long.MAX_VALUE);
    }

    FutureRecordSearch(LogService log, Executor executor, StreamEntry stream) {
        this.log = log;
        this.executor = executor;
        topic = stream.table().topic();
        topicId = stream.topicId();
    }

    /**
     * Returns, by partition, the last offset that needs a bound now. Calls must not overlap.
     *
     * @param limitMillis the current time plus the skew
     * @param scanStarts returns the offset from which a partition may be fetched
     */
    CompletableFuture<Map<Integer, Long>> findOffsets(long limitMillis, IntToLongFunction scanStarts) {
        return searchIndex(limitMillis + 1).thenCompose(first -> {
            scansByPartition.keySet().retainAll(first.keySet());
            if (first.isEmpty()) {
                return CompletableFuture.completedFuture(first);
            }
            return searchIndex(limitMillis + LOOKAHEAD_MILLIS)
                    .thenCombine(
                            scanPartitions(first.keySet(), limitMillis, scanStarts)
                                    .exceptionally(_ -> Map.of()),
                            (second, scanned) -> Stream.of(first, second, scanned)
                                    .flatMap(offsets -> offsets.entrySet().stream())
                                    .collect(Collectors.toMap(
                                            Map.Entry::getKey, Map.Entry::getValue, Math::max, TreeMap::new)));
        });
    }

    private CompletableFuture<Map<Integer, Long>> searchIndex(long timestampMillis) {
        return log.findAvailableOffsets(topic, timestampMillis).thenApply(offsets -> {
            Map<Integer, Long> found = new TreeMap<>(offsets);
            found.values().removeIf(offset -> offset == Long.MAX_VALUE);
            return found;
        });
    }

    private CompletableFuture<Map<Integer, Long>> scanPartitions(
            Set<Integer> partitions, long limitMillis, IntToLongFunction scanStarts) {
        return log.listAvailableOffsets(topic)
                .thenComposeAsync(
                        retained -> {
                            List<PartitionFetch> requests = new ArrayList<>();
                            for (int partition : partitions) {
                                OffsetRange range = retained.getOrDefault(partition, new OffsetRange(0, 0));
                                long startOffset = Math.max(range.start(), scanStarts.applyAsLong(partition));
                                ScannedRecords scanned = getScan(partition);
                                if (scanned.lastFutureOffset() < startOffset) {
                                    scansByPartition.put(
                                            partition, new ScannedRecords(scanned.endOffset(), -1, Long.MAX_VALUE));
                                }
                                long offset = Math.max(startOffset, scanned.endOffset());
                                if (offset < range.end()) {
                                    requests.add(new PartitionFetch(
                                                    new LogPartition(topic, partition),
                                                    topicId,
                                                    offset,
                                                    FETCH_BYTES / partitions.size())
                                            .withUncommitted());
                                }
                            }
                            if (requests.isEmpty() || log.isQuotaExceeded()) {
                                return CompletableFuture.completedFuture(listDueOffsets(limitMillis));
                            }
                            LogReader reader = log.openReader();
                            return reader.fetch(requests, 0)
                                    .thenApplyAsync(
                                            results -> {
                                                for (int index = 0; index < requests.size(); index++) {
                                                    addRecords(
                                                            requests.get(index)
                                                                    .partition()
                                                                    .index(),
                                                            results.get(index),
                                                            limitMillis);
                                                }
                                                return listDueOffsets(limitMillis);
                                            },
                                            executor)
                                    .whenComplete((_, _) -> reader.close());
                        },
                        executor);
    }

    /** The records that one fetch cannot hold may have any timestamp, so they need a bound at once. */
    private void addRecords(int partition, FetchedRecords fetched, long limitMillis) {
        if (fetched.nextOffset() < fetched.endOffset()) {
            scansByPartition.put(
                    partition, new ScannedRecords(fetched.endOffset(), fetched.endOffset() - 1, limitMillis));
            return;
        }
        long lastOffset = getScan(partition).lastFutureOffset();
        long minMillis = getScan(partition).minFutureMillis();
        RecordCursor records = fetched.records();
        while (records.advance()) {
            if (records.getTimestampMillis() > limitMillis) {
                lastOffset = records.getOffset();
                minMillis = Math.min(minMillis, records.getTimestampMillis());
            }
        }
        scansByPartition.put(partition, new ScannedRecords(fetched.nextOffset(), lastOffset, minMillis));
    }

    private Map<Integer, Long> listDueOffsets(long limitMillis) {
        return scansByPartition.entrySet().stream()
                .filter(scan -> scan.getValue().minFutureMillis() <= limitMillis + LOOKAHEAD_MILLIS)
                .collect(Collectors.toMap(
                        Map.Entry::getKey, scan -> scan.getValue().lastFutureOffset()));
    }

    private ScannedRecords getScan(int partition) {
        return scansByPartition.getOrDefault(partition, ScannedRecords.EMPTY);
    }
}
