package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Finds the records that a dataflow leaves in the log because another of its inputs has no newer ones. */
final class WaitingBacklogs {
    private final LogService log;
    private final Scope term;
    private final int minAgeMillis;
    private final Map<String, Listings> listingsByTopicId = new HashMap<>();

    /** A reader that has stopped fetching no longer learns the end of its partition. */
    private static final class Listings {
        CompletableFuture<List<OffsetRange>> latest = CompletableFuture.completedFuture(List.of());
        long latestMillis = Long.MIN_VALUE;
        List<OffsetRange> previous = List.of();
    }

    WaitingBacklogs(LogService log, Scope term, int minAgeMillis) {
        this.log = log;
        this.term = term;
        this.minAgeMillis = minAgeMillis;
    }

    /** Lists the offsets of the streams in which a reader may have stopped fetching since the {@code earlier} status. */
    void listStalledStreams(Catalog catalog, ClusterStatus earlier, ClusterStatus status) {
        Map<String, String> topicsById = new TreeMap<>();
        for (DataflowEntry dataflow : catalog.dataflows().values()) {
            if (isAtWatermark(dataflow, earlier, status)) {
                catalog.listStreams(dataflow).stream()
                        .filter(stream ->
                                hasStoppedReader(dataflow, stream.table().name(), earlier, status))
                        .forEach(stream ->
                                topicsById.put(stream.topicId(), stream.table().topic()));
            }
        }
        listingsByTopicId.keySet().retainAll(topicsById.keySet());
        topicsById.forEach((topicId, topic) -> {
            Listings listings = listingsByTopicId.computeIfAbsent(topicId, _ -> new Listings());
            if (listings.latest.isDone()
                    && term.getElapsedMillis() >= listings.latestMillis + log.getPollDelayMillis(minAgeMillis)) {
                listings.previous = listings.latest.join();
                listings.latest = log.listOffsets(topic).exceptionally(_ -> List.of());
                listings.latestMillis = term.getElapsedMillis();
            }
        });
    }

    /** Returns by partition of {@code table} an offset above the records that have waited since the {@code earlier} status. */
    Map<Integer, Long> findBacklogEnds(
            Catalog catalog, DataflowEntry dataflow, String table, ClusterStatus earlier, ClusterStatus status) {
        if (!isAtWatermark(dataflow, earlier, status)) {
            return Map.of();
        }
        Map<Integer, Long> ends = new TreeMap<>();
        catalog.listDataflows(table).stream()
                .flatMap(other -> earlier.listPartitions(other, table).stream())
                .forEach(reader -> ends.merge(reader.partition(), reader.endOffset(), Math::max));
        Listings listings = listingsByTopicId.get(catalog.getStream(table).topicId());
        for (int partition = 0; listings != null && partition < listings.previous.size(); partition++) {
            ends.merge(partition, listings.previous.get(partition).end(), Math::max);
        }
        long lowestNanos = findSlowestReader(dataflow, status).watermarkNanos();
        Map<Integer, Long> waiting = new TreeMap<>();
        for (TaskStatus.PartitionStatus reader : status.listPartitions(dataflow, table)) {
            long endOffset = ends.getOrDefault(reader.partition(), 0L);
            if (reader.nextOffset() < endOffset && reader.watermarkNanos() > lowestNanos) {
                waiting.put(reader.partition(), endOffset);
            }
        }
        return waiting;
    }

    private static boolean hasStoppedReader(
            DataflowEntry dataflow, String table, ClusterStatus earlier, ClusterStatus status) {
        long lowestNanos = findSlowestReader(dataflow, status).watermarkNanos();
        Map<Integer, Long> earlierOffsets = new HashMap<>();
        earlier.listPartitions(dataflow, table)
                .forEach(reader -> earlierOffsets.put(reader.partition(), reader.nextOffset()));
        return status.listPartitions(dataflow, table).stream()
                .anyMatch(reader -> reader.watermarkNanos() > lowestNanos
                        && reader.nextOffset() == earlierOffsets.getOrDefault(reader.partition(), -1L));
    }

    /** Returns true if {@code dataflow} is neither behind in the partition with the lowest watermark, nor in its steps. */
    private static boolean isAtWatermark(DataflowEntry dataflow, ClusterStatus earlier, ClusterStatus status) {
        if (dataflow.isSideOutputPass() || !earlier.isRunning(dataflow) || !status.isRunning(dataflow)) {
            return false;
        }
        TaskStatus.PartitionStatus slowest = findSlowestReader(dataflow, earlier);
        return status.findCommittedNanos(dataflow) >= slowest.watermarkNanos()
                && status.listPartitions(dataflow, slowest.table()).stream()
                        .anyMatch(reader -> reader.partition() == slowest.partition()
                                && reader.nextOffset() >= slowest.endOffset());
    }

    private static TaskStatus.PartitionStatus findSlowestReader(DataflowEntry dataflow, ClusterStatus status) {
        return status.listTasks(dataflow).stream()
                .flatMap(task -> task.partitions().stream())
                .min(Comparator.comparingLong(TaskStatus.PartitionStatus::watermarkNanos))
                .orElseThrow();
    }
}
