package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The leader's view of the readers and the silent partitions of one stream. */
final class StreamProgress {
    private final IdlePartitions partitions;
    private final EndWatermarks ends;
    private final SilentStreamClock clock;
    private final Map<Integer, TaskStatus.PartitionStatus> readersByPartition = new HashMap<>();
    private StreamEntry stream;

    /** By partition, the point of the most advanced reader. It is empty unless every partition has a reader. */
    private List<SourcePoint> reached = List.of();

    /**
     * The lowest watermarks of some partitions.
     *
     * @param endNanos after all of their records
     * @param readNanos after those that have been read
     */
    record Watermarks(long endNanos, long readNanos) {
        Watermarks min(Watermarks other) {
            return new Watermarks(Math.min(endNanos, other.endNanos), Math.min(readNanos, other.readNanos));
        }

        Watermarks max(Watermarks other) {
            return new Watermarks(Math.max(endNanos, other.endNanos), Math.max(readNanos, other.readNanos));
        }
    }

    StreamProgress(StreamEntry stream, LogService log, Scope term) {
        this.stream = stream;
        partitions = new IdlePartitions(term);
        ends = new EndWatermarks(log, term);
        clock = new SilentStreamClock(log, term);
    }

    StreamEntry getStream() {
        return stream;
    }

    /** Returns false if the stream has been dropped, or has another topic. */
    boolean isCurrent(Catalog catalog) {
        StreamEntry latest = catalog.streams().get(stream.table().name());
        return latest != null && latest.topicId().equals(stream.topicId());
    }

    List<SourcePoint> getReachedPoints() {
        return reached;
    }

    IdlePartitions getPartitions() {
        return partitions;
    }

    SilentStreamClock getClock() {
        return clock;
    }

    /** Requires an {@code 'idle-timeout'}. */
    long getTimeoutMillis() {
        return Math.ceilDiv(
                Objects.requireNonNull(stream.timing().idleTimeoutNanos()), TimeUnit.MILLISECONDS.toNanos(1));
    }

    /** Takes the readers' reports, and adds the advances that they have yet to report. */
    void observeReaders(Catalog catalog, ClusterStatus status) {
        String table = stream.table().name();
        stream = catalog.getStream(table);
        readersByPartition.clear();
        catalog.listDataflows(table).stream()
                .filter(dataflow -> !dataflow.isSideOutputPass())
                .flatMap(dataflow -> status.listPartitions(dataflow, table).stream())
                .forEach(reader -> readersByPartition.merge(
                        reader.partition(),
                        reader,
                        (first, second) -> second.nextOffset() > first.nextOffset() ? second : first));
        SortedMap<Integer, SourcePoint> points = new TreeMap<>();
        readersByPartition.forEach((partition, reader) -> {
            partitions.observeReader(reader);
            points.put(partition, new SourcePoint(partition, reader.nextOffset(), reader.watermarkNanos()));
        });
        for (SourcePoint advance : stream.advances()) {
            points.computeIfPresent(
                    advance.partition(),
                    (partition, point) ->
                            advance.offset() <= point.offset() && advance.watermarkNanos() > point.watermarkNanos()
                                    ? new SourcePoint(partition, point.offset(), advance.watermarkNanos())
                                    : point);
        }
        reached = points.size() == stream.partitionCount() ? List.copyOf(points.values()) : List.of();
    }

    /** Returns the least {@link TaskStatus.PartitionStatus#reachableMillis} of the readers that are at their ends, if there are any. */
    long findReachableMillis() {
        return reached.stream()
                .filter(partitions::isReadToEnd)
                .map(point -> Objects.requireNonNull(readersByPartition.get(point.partition())))
                .mapToLong(TaskStatus.PartitionStatus::reachableMillis)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    CompletableFuture<?> scanTails(Catalog catalog) {
        return reached.isEmpty() ? CompletableFuture.allOf() : ends.scanTails(catalog, stream, reached);
    }

    /** Returns false if no partition can be idle, whatever the records at the ends of the others. */
    boolean hasSilentPartition() {
        return reached.stream()
                .anyMatch(point ->
                        partitions.isIdle(point, getTimeoutMillis()) || partitions.isSilent(point, getTimeoutMillis()));
    }

    /**
     * Returns the points of the idle partitions. A backlog does not count towards the timeout, unless the backlog of another partition
     * shows that the silence is as long in event time. A backfill would otherwise wait once for each partition that ends within it.
     */
    List<SourcePoint> listIdlePoints() {
        Long timeoutNanos = stream.timing().idleTimeoutNanos();
        if (timeoutNanos == null) {
            return List.of();
        }
        long backlogNanos = reached.stream()
                .filter(point -> !partitions.isReadToEnd(point))
                .mapToLong(ends::getNanos)
                .reduce(Long.MIN_VALUE, Math::max);
        return reached.stream()
                .filter(point -> partitions.isIdle(point, getTimeoutMillis())
                        || (partitions.isSilent(point, getTimeoutMillis())
                                && point.watermarkNanos() + timeoutNanos <= backlogNanos))
                .toList();
    }

    /** Returns the watermarks of the partitions that are not idle, unless all are. */
    Optional<Watermarks> findActiveWatermarks() {
        if (reached.isEmpty()) {
            return Optional.of(new Watermarks(Long.MIN_VALUE, Long.MIN_VALUE));
        }
        SortedMap<Integer, SourcePoint> active = new TreeMap<>();
        reached.forEach(point -> active.put(point.partition(), point));
        listIdlePoints().forEach(point -> active.remove(point.partition()));
        return active.values().stream()
                .map(point -> new Watermarks(ends.getNanos(point), point.watermarkNanos()))
                .reduce(Watermarks::min);
    }

    long findHighestNanos() {
        return reached.stream().mapToLong(SourcePoint::watermarkNanos).reduce(Long.MIN_VALUE, Math::max);
    }
}
