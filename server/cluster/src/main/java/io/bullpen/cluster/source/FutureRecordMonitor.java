package io.bullpen.cluster.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ArrivalBounds;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.catalog.SourcePoint;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Records an {@link ArrivalBound} for a record that is dated in the future and that no reader reaches, because its table has no
 * running query or its readers are behind. Once its time has passed, nothing would show that it was early.
 */
public final class FutureRecordMonitor {
    private static final int POLL_MILLIS = 2000;
    private static final int MAX_PENDING_COUNT = 256;

    private final ClusterControl control;
    private final LogService log;
    private final Namespace namespace;
    private final Scope term;
    private final Executor scanThread;
    private final Map<String, StreamMonitor> monitorsByTable = new HashMap<>();

    /** The record at {@code futureOffset} needs a bound, and all below {@code endOffset} existed at {@code timeNanos}. */
    private record Observation(long futureOffset, long endOffset, long timeNanos) {}

    public FutureRecordMonitor(
            ClusterControl control, LogService log, Namespace namespace, Scope term, Executor scanThread) {
        this.control = control;
        this.log = log;
        this.namespace = namespace;
        this.term = term;
        this.scanThread = scanThread;
    }

    public void start() {
        term.repeatForEach(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> {
                    monitorsByTable.values().removeIf(monitor -> !monitor.isCurrent(control.getCatalog()));
                    return control.getCatalog().streams().keySet();
                },
                table -> monitorsByTable
                        .computeIfAbsent(
                                table,
                                _ -> new StreamMonitor(control.getCatalog().getStream(table)))
                        .checkStream());
    }

    private static SourcePoint toPoint(TaskStatus.PartitionStatus reader) {
        return new SourcePoint(reader.partition(), reader.nextOffset(), reader.watermarkNanos());
    }

    private final class StreamMonitor {
        private final StreamEntry stream;
        private final String table;
        private final FutureRecordSearch search;
        private final NavigableMap<Integer, List<Observation>> pendingByPartition = new TreeMap<>();

        StreamMonitor(StreamEntry stream) {
            this.stream = stream;
            table = stream.table().name();
            search = new FutureRecordSearch(log, scanThread, stream);
        }

        boolean isCurrent(Catalog catalog) {
            StreamEntry latest = catalog.streams().get(table);
            return latest != null
                    && latest.table().equals(stream.table())
                    && latest.topicId().equals(stream.topicId());
        }

        /** While readers run, an observation waits for the next poll: one that keeps up requests a bound that can extend the last. */
        CompletableFuture<?> checkStream() {
            Long skewNanos = stream.table().maxFutureSkewNanos();
            if (skewNanos == null || control.findWorkerClockNanos().isEmpty()) {
                return CompletableFuture.allOf();
            }
            return hasReaders()
                    ? recordPending().thenComposeAsync(_ -> observeRecords(skewNanos), term)
                    : observeRecords(skewNanos).thenComposeAsync(_ -> recordPending(), term);
        }

        private CompletableFuture<Void> observeRecords(long skewNanos) {
            long limitMillis = TimeUnit.NANOSECONDS.toMillis(control.raiseToWorkerClock(term.getEpochNanos()))
                    + TimeUnit.NANOSECONDS.toMillis(skewNanos);
            Catalog catalog = control.getCatalog();
            ClusterStatus status = control.getStatus();
            return search.findOffsets(limitMillis, partition -> findScanStart(catalog, status, partition))
                    .thenCompose(found -> found.isEmpty()
                            ? CompletableFuture.allOf()
                            : log.listAvailableOffsets(stream.table().topic())
                                    .thenAcceptAsync(retained -> addObservations(found, retained), term));
        }

        /** A scan can request a bound for punctual records, so it may use only a quarter of the limit. */
        private long findScanStart(Catalog catalog, ClusterStatus status, int partition) {
            return hasCapacity(catalog, partition, 4)
                    ? findReadOffset(catalog, partition, listReaders(catalog, status))
                    : Long.MAX_VALUE;
        }

        private void addObservations(Map<Integer, Long> futureOffsets, Map<Integer, OffsetRange> retained) {
            long nowNanos = control.raiseToWorkerClock(term.getEpochNanos());
            futureOffsets.forEach((partition, offset) -> {
                OffsetRange range = retained.get(partition);
                List<Observation> pending = pendingByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
                if (range != null && offset < range.end() && pending.size() < MAX_PENDING_COUNT) {
                    pending.add(new Observation(offset, range.end(), nowNanos));
                }
            });
        }

        /** Keeps the observations during a recovery, in which the readers cannot be held, and those of a partition whose scan fails. */
        private CompletableFuture<Void> recordPending() {
            Catalog catalog = control.getCatalog();
            if (pendingByPartition.isEmpty() || !isCurrent(catalog)) {
                return CompletableFuture.allOf();
            }
            ClusterStatus status = control.getStatus();
            List<SourcePoint> readers = listReaders(catalog, status);
            pendingByPartition.keySet().removeIf(partition -> !hasCapacity(catalog, partition, 2));
            pendingByPartition.forEach((partition, pending) -> {
                long readOffset = findReadOffset(catalog, partition, readers);
                pending.removeIf(observation -> observation.futureOffset() < readOffset);
            });
            pendingByPartition.values().removeIf(List::isEmpty);
            boolean hasReaders = hasReaders();
            if (pendingByPartition.keySet().stream()
                            .allMatch(partition ->
                                    hasReaders && findUnreadOffset(catalog, partition, readers) == Long.MAX_VALUE)
                    || !catalog.listDataflows(table).stream()
                            .allMatch(dataflow -> status.isRunning(dataflow)
                                    || dataflow.isStopped()
                                    || dataflow.generation() == null)) {
                return CompletableFuture.allOf();
            }
            Set<Integer> failedPartitions = new HashSet<>();
            return log.describeTopic(stream.table().topic())
                    .thenComposeAsync(
                            found -> found.filter(topic -> !topic.logAppendTime()
                                                    && topic.id().equals(stream.topicId()))
                                            .isPresent()
                                    ? CompletableFuture.allOf(scanFrontiers(catalog, hasReaders, failedPartitions)
                                            .thenCompose(points -> hasReaders || !points.isEmpty()
                                                    ? recordBounds(points)
                                                    : CompletableFuture.completedFuture(catalog)))
                                    : CompletableFuture.allOf(),
                            term)
                    .thenRunAsync(() -> pendingByPartition.keySet().retainAll(failedPartitions), term);
        }

        private CompletableFuture<List<SourcePoint>> scanFrontiers(
                Catalog catalog, boolean hasReaders, Set<Integer> failedPartitions) {
            List<SourcePoint> points = new ArrayList<>();
            CompletableFuture<?> scans = CompletableFuture.allOf();
            if (!hasReaders) {
                for (Map.Entry<Integer, List<Observation>> pending : pendingByPartition.entrySet()) {
                    var scan = new FrontierScan(log, scanThread, namespace, catalog, table, pending.getKey());
                    long endOffset = pending.getValue().getLast().endOffset();
                    scans = scans.thenCompose(_ -> scan.findPoint(endOffset))
                            .thenApply(points::add)
                            .exceptionally(_ -> failedPartitions.add(pending.getKey()));
                }
            }
            return scans.thenApply(_ -> points);
        }

        private CompletableFuture<Catalog> recordBounds(List<SourcePoint> scannedPoints) {
            List<NodeMessage.HoldReply> replies = new ArrayList<>();
            return control.updateCatalog(new ClusterControl.Hold.Readers(table, replies::add), (catalog, _) -> {
                List<TaskStatus.PartitionStatus> readers = ArrivalRecorder.listHeldReaders(replies, catalog, table);
                List<Integer> deferredPartitions = readers.stream()
                        .filter(this::hasEarlierObservation)
                        .map(TaskStatus.PartitionStatus::partition)
                        .toList();
                List<SourcePoint> points = Stream.concat(
                                scannedPoints.stream(), readers.stream().map(FutureRecordMonitor::toPoint))
                        .filter(point -> !deferredPartitions.contains(point.partition()))
                        .toList();
                List<ArrivalBound> bounds = isCurrent(catalog) ? createBounds(catalog, points) : List.of();
                return CompletableFuture.completedFuture(
                        bounds.isEmpty() ? List.of() : List.of(new CatalogChange.AddArrivalBounds(table, bounds)));
            });
        }

        /** Returns true if {@link ArrivalRecorder} will answer {@code reader} with an earlier time than the pending ones. */
        private boolean hasEarlierObservation(TaskStatus.PartitionStatus reader) {
            List<Observation> pending = pendingByPartition.getOrDefault(reader.partition(), List.of());
            long nowNanos = control.raiseToWorkerClock(term.getEpochNanos());
            return reader.boundRequest() != null
                    && !pending.isEmpty()
                    && reader.boundRequest().samples().stream()
                            .anyMatch(sample -> nowNanos - sample.ageNanos()
                                    < pending.getFirst().timeNanos());
        }

        private List<ArrivalBound> createBounds(Catalog catalog, List<SourcePoint> points) {
            List<ArrivalBound> bounds = new ArrayList<>();
            pendingByPartition.forEach((partition, pending) -> {
                long startOffset = findUnreadOffset(catalog, partition, points);
                for (Observation observation : pending) {
                    if (observation.futureOffset() >= startOffset) {
                        bounds.add(new ArrivalBound(
                                partition,
                                new OffsetRange(startOffset, observation.endOffset()),
                                observation.timeNanos()));
                        startOffset = observation.endOffset();
                    }
                }
            });
            return bounds;
        }

        private boolean hasReaders() {
            return control.getCatalog().listDataflows(table).stream().anyMatch(control.getStatus()::isRunning);
        }

        private List<SourcePoint> listReaders(Catalog catalog, ClusterStatus status) {
            return catalog.listDataflows(table).stream()
                    .flatMap(dataflow -> status.listPartitions(dataflow, table).stream())
                    .map(FutureRecordMonitor::toPoint)
                    .toList();
        }

        /** Bounds that no reader has passed cannot be merged, so they use only the limit divided by {@code limitDivisor}. */
        private boolean hasCapacity(Catalog catalog, int partition, int limitDivisor) {
            StreamEntry latest = catalog.getStream(table);
            return partition < latest.partitionCount()
                    && latest.getArrivalBounds(partition).countBounds()
                            < ArrivalBounds.computeMaxCount(latest.partitionCount()) / limitDivisor;
        }

        /** Returns the highest offset that the catalog or {@code points} show as read or bounded. */
        private long findReadOffset(Catalog catalog, int partition, List<SourcePoint> points) {
            return points.stream()
                    .filter(point -> point.partition() == partition)
                    .mapToLong(SourcePoint::offset)
                    .reduce(ReadFrontier.of(catalog, table, partition).offset(), Math::max);
        }

        /**
         * Returns the offset from which neither a current reader nor committed output depends on a record, or {@code Long.MAX_VALUE}
         * if none of {@code points} has reached the watermark of that output.
         */
        private long findUnreadOffset(Catalog catalog, int partition, List<SourcePoint> points) {
            ReadFrontier frontier = ReadFrontier.of(catalog, table, partition);
            return points.stream()
                    .filter(point -> point.partition() == partition)
                    .max(Comparator.comparingLong(SourcePoint::offset))
                    .filter(point -> !frontier.hasPassed(frontier.offset(), point.watermarkNanos()))
                    .map(point -> Math.max(frontier.offset(), point.offset()))
                    .orElse(Long.MAX_VALUE);
        }
    }
}
