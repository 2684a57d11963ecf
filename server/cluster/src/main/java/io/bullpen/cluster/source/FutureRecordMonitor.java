package io.bullpen.cluster.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ArrivalBounds;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Records an {@link ArrivalBound} for a record that is dated in the future and that no reader reaches, because its table has no
 * query or its readers are behind. Once its time has passed, nothing would show that it was early. The log's timestamp index finds
 * such records without a fetch.
 */
public final class FutureRecordMonitor {
    private static final int POLL_MILLIS = 2000;

    /**
     * The index returns only the first record from a time on, which may have a bound. A second search this much later finds the
     * unbounded records of a producer that stays ahead, before the clock comes too near to them.
     */
    private static final int LOOKAHEAD_MILLIS = 10_000;

    private final ClusterControl control;
    private final LogService log;
    private final Scope term;

    public FutureRecordMonitor(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
    }

    public void start() {
        term.repeatForEach(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> control.getCatalog().streams().keySet(),
                table -> checkStream(control.getCatalog().getStream(table)));
    }

    private CompletableFuture<?> checkStream(StreamEntry stream) {
        Long skewNanos = stream.table().maxFutureSkewNanos();
        if (skewNanos == null || control.findWorkerClockNanos().isEmpty()) {
            return CompletableFuture.allOf();
        }
        String topic = stream.table().topic();
        long limitMillis = TimeUnit.NANOSECONDS.toMillis(control.raiseToWorkerClock(term.getEpochNanos()))
                + TimeUnit.NANOSECONDS.toMillis(skewNanos);
        return log.findAvailableOffsets(topic, limitMillis + 1)
                .thenCompose(first -> first.values().stream().allMatch(offset -> offset == Long.MAX_VALUE)
                        ? CompletableFuture.allOf()
                        : log.findAvailableOffsets(topic, limitMillis + LOOKAHEAD_MILLIS)
                                .thenComposeAsync(second -> boundIfUnread(stream, List.of(first, second)), term));
    }

    /** Waits first, because a reader that keeps up requests a bound itself, which can extend the previous one. */
    private CompletableFuture<Void> boundIfUnread(StreamEntry stream, List<Map<Integer, Long>> searches) {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        term.schedule(POLL_MILLIS, () -> delay.complete(null));
        return delay.thenCompose(_ -> {
            List<Integer> partitions = listUnreadPartitions(stream, searches);
            return partitions.isEmpty()
                    ? CompletableFuture.allOf()
                    : log.describeTopic(stream.table().topic())
                            .thenCompose(found -> found.filter(topic -> !topic.logAppendTime()
                                                    && topic.id().equals(stream.topicId()))
                                            .isPresent()
                                    ? CompletableFuture.allOf(recordBounds(stream, partitions))
                                    : CompletableFuture.allOf());
        });
    }

    private List<Integer> listUnreadPartitions(StreamEntry stream, List<Map<Integer, Long>> searches) {
        Catalog catalog = control.getCatalog();
        ClusterStatus status = control.getStatus();
        String table = stream.table().name();
        if (!catalog.listDataflows(table).stream()
                .allMatch(dataflow -> status.isRunning(dataflow) || isUnstarted(dataflow))) {
            return List.of();
        }
        List<TaskStatus.PartitionStatus> readers = catalog.listDataflows(table).stream()
                .flatMap(dataflow -> status.listPartitions(dataflow, table).stream())
                .toList();
        return searches.stream()
                .flatMap(search -> search.entrySet().stream())
                .filter(found -> found.getValue() != Long.MAX_VALUE && found.getKey() < stream.partitionCount())
                .filter(found -> found.getValue() >= findUnreadOffset(catalog, stream, found.getKey(), readers))
                .map(Map.Entry::getKey)
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns true if {@code dataflow} has neither a task nor a result, so that a bound can change nothing that it has done. */
    private static boolean isUnstarted(DataflowEntry dataflow) {
        Generation generation = dataflow.generation();
        return generation == null
                || (generation.active()
                        && generation.tasks().isEmpty()
                        && dataflow.computeEarliestCutNanos() <= dataflow.startNanos());
    }

    /** Lists the offsets first, so that they exist at every time that is read under the hold. */
    private CompletableFuture<Catalog> recordBounds(StreamEntry stream, List<Integer> partitions) {
        String table = stream.table().name();
        List<NodeMessage.HoldReply> replies = new ArrayList<>();
        ClusterControl.Hold hold = new ClusterControl.Hold.Readers(table, replies::add);
        return log.listOffsets(stream.table().topic())
                .thenCompose(offsets -> control.updateCatalog(hold, (catalog, _) -> {
                    List<TaskStatus.PartitionStatus> readers = ArrivalRecorder.listHeldReaders(replies, catalog, table);
                    OptionalLong workerNanos = control.findWorkerClockNanos();
                    List<ArrivalBound> bounds = new ArrayList<>();
                    for (int partition : partitions) {
                        long startOffset = findUnreadOffset(catalog, stream, partition, readers);
                        long endOffset = offsets.get(partition).end();
                        if (startOffset < endOffset && workerNanos.isPresent()) {
                            long nowNanos = Math.max(term.getEpochNanos(), workerNanos.getAsLong());
                            bounds.add(new ArrivalBound(partition, new OffsetRange(startOffset, endOffset), nowNanos));
                        }
                    }
                    return CompletableFuture.completedFuture(
                            bounds.isEmpty() ? List.of() : List.of(new CatalogChange.AddArrivalBounds(table, bounds)));
                }));
    }

    /**
     * Returns the offset from which no reader of any generation has consumed a record, or {@code Long.MAX_VALUE} if no bound may be
     * added. Bounds that no reader has passed cannot be merged, so they leave half of the limit free.
     */
    private static long findUnreadOffset(
            Catalog catalog, StreamEntry stream, int partition, List<TaskStatus.PartitionStatus> readers) {
        String table = stream.table().name();
        StreamEntry latest = catalog.streams().get(table);
        if (latest == null
                || !latest.table().equals(stream.table())
                || !latest.topicId().equals(stream.topicId())
                || latest.getArrivalBounds(partition).countBounds() >= ArrivalBounds.computeMaxCount(latest.partitionCount()) / 2) {
            return Long.MAX_VALUE;
        }
        ReadFrontier frontier = ReadFrontier.of(catalog, table, partition);
        if (catalog.listDataflows(table).stream().allMatch(FutureRecordMonitor::isUnstarted)) {
            return frontier.offset();
        }
        return readers.stream()
                .filter(reader -> reader.partition() == partition)
                .max(Comparator.comparingLong(TaskStatus.PartitionStatus::nextOffset))
                .filter(reader -> !frontier.hasPassed(frontier.offset(), reader.watermarkNanos()))
                .map(reader -> Math.max(frontier.offset(), reader.nextOffset()))
                .orElse(Long.MAX_VALUE);
    }
}
