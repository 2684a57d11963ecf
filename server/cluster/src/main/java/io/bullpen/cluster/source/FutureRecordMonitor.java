package io.bullpen.cluster.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ArrivalBounds;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.ClockLead;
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
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Records an {@link ArrivalBound} or a {@link ClockLead} for a record that is dated in the future and that no reader reaches, because its table has no
 * running query or its readers are behind. Once its time has passed, nothing would show that it was early.
 */
public final class FutureRecordMonitor {
    /** A table without readers is searched at this interval, and a record that is ahead by less can be missed. */
    static final int POLL_MILLIS = 250;

    /** The interval of the search for arrival bounds, and of both searches while readers run. */
    private static final int SLOW_POLL_MILLIS = 2000;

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
        control.getRecentOffsets().setBoundRecorder(table -> {
            var request = new CompletableFuture<Void>();
            term.execute(() -> {
                StreamMonitor monitor = monitorsByTable.get(table);
                if (monitor != null && monitor.search.hasDeferredRecords() && !monitor.hasReaders()) {
                    monitor.requests.add(request);
                } else {
                    request.complete(null);
                }
            });
            return request;
        });
        term.addCloseAction(() -> control.getRecentOffsets().setBoundRecorder(_ -> CompletableFuture.allOf()));
        term.repeatForEach(
                () -> log.getPollDelayMillis(POLL_MILLIS),
                () -> {
                    monitorsByTable.values().removeIf(monitor -> !monitor.isCurrent(control.getCatalog()));
                    return control.getCatalog().streams().keySet();
                },
                table -> getMonitor(table).checkStream());
    }

    /** Takes a worker's report, on the thread of the term. */
    public void onFoundLeads(NodeMessage.FoundLeads report) {
        StreamEntry stream = control.getCatalog().streams().get(report.table());
        if (stream != null && stream.topicId().equals(report.topicId())) {
            report.leads().forEach(getMonitor(report.table()).pendingLeads::addLead);
        }
    }

    private StreamMonitor getMonitor(String table) {
        return monitorsByTable.computeIfAbsent(
                table, _ -> new StreamMonitor(control.getCatalog().getStream(table)));
    }

    private static SourcePoint toPoint(TaskStatus.PartitionStatus reader) {
        return new SourcePoint(reader.partition(), reader.nextOffset(), reader.watermarkNanos());
    }

    private final class StreamMonitor {
        private final StreamEntry stream;
        private final String table;
        private final FutureRecordSearch search;
        private final LeadExpiry leadExpiry = new LeadExpiry(control, log, term);
        private final NavigableMap<Integer, List<Observation>> pendingByPartition = new TreeMap<>();
        private final PendingLeads pendingLeads = new PendingLeads();

        /** The statements that wait for the bounds of all future records. */
        private final List<CompletableFuture<Void>> requests = new ArrayList<>();

        private long nextSlowPollMillis = Long.MIN_VALUE;

        StreamMonitor(StreamEntry stream) {
            this.stream = stream;
            table = stream.table().name();
            search = new FutureRecordSearch(
                    log, scanThread, () -> control.raiseToWorkerClock(term.getEpochNanos()), stream);
        }

        boolean isCurrent(Catalog catalog) {
            StreamEntry latest = catalog.streams().get(table);
            return latest != null
                    && latest.table().equals(stream.table())
                    && latest.topicId().equals(stream.topicId());
        }

        /** While readers run, an observation waits for the next poll: one that keeps up requests a bound that can extend the last. */
        CompletableFuture<?> checkStream() {
            boolean slowPoll = term.getElapsedMillis() >= nextSlowPollMillis;
            if (stream.table().maxFutureSkewNanos() == null || (hasReaders() && !slowPoll)) {
                return CompletableFuture.allOf();
            }
            if (slowPoll) {
                nextSlowPollMillis = term.getElapsedMillis() + SLOW_POLL_MILLIS;
            }
            List<CompletableFuture<Void>> answered = List.copyOf(requests);
            requests.clear();
            boolean includesBounds = (slowPoll || !answered.isEmpty()) && hasSecondClock();
            Supplier<CompletableFuture<Void>> observe = () -> observeRecords(includesBounds, !answered.isEmpty());
            return (hasReaders()
                            ? recordPending().thenComposeAsync(_ -> observe.get(), term)
                            : observe.get().thenComposeAsync(_ -> recordPending(), term))
                    .whenComplete((_, _) -> answered.forEach(request -> request.complete(null)))
                    .thenComposeAsync(
                            _ -> slowPoll && isCurrent(control.getCatalog())
                                    ? CompletableFuture.allOf(leadExpiry.endUnusedLeads(
                                            control.getCatalog().getStream(table)))
                                    : CompletableFuture.allOf(),
                            term);
        }

        /** One clock may be slow, so it rejects no record. A lead that it causes only delays results until a reader lowers it. */
        private boolean hasSecondClock() {
            return control.findWorkerClockNanos().isPresent();
        }

        private CompletableFuture<Void> observeRecords(boolean includesBounds, boolean includesDeferred) {
            Catalog catalog = control.getCatalog();
            if (!isCurrent(catalog)) {
                return CompletableFuture.allOf();
            }
            List<SourcePoint> readers = listReaders(catalog, control.getStatus());
            search.skipBoundedRecords(
                    partition -> findReadOffset(ReadFrontier.of(catalog, table, partition), partition, readers));
            return search.findLeads(
                            catalog.getStream(table),
                            partition ->
                                    findReadOffset(ReadFrontier.ofLeads(catalog, table, partition), partition, readers))
                    .thenAcceptAsync(found -> found.forEach(leads -> addLeads(catalog, leads)), term)
                    .exceptionally(_ -> null)
                    .thenComposeAsync(
                            _ -> includesBounds
                                    ? observeUnbounded(catalog, includesDeferred)
                                    : CompletableFuture.allOf(),
                            term);
        }

        /** A record that gets no arrival bound for lack of capacity or of a clock needs a lead instead. Readers see what was too much to fetch. */
        private void addLeads(Catalog catalog, FutureRecordSearch.Leads found) {
            int partition = found.partition();
            Stream.of(
                            found.withinSkew(),
                            hasSecondClock() && hasCapacity(catalog, partition, 4) ? null : found.beyondSkew(),
                            hasReaders() ? null : found.unfetched())
                    .filter(Objects::nonNull)
                    .forEachOrdered(observed ->
                            pendingLeads.addObservation(catalog.getStream(table), observed, term.getElapsedMillis()));
        }

        /** A scan can request a bound for punctual records, so it may use only a quarter of the limit. */
        private CompletableFuture<Void> observeUnbounded(Catalog catalog, boolean includesDeferred) {
            return search.findUnboundedOffsets(partition -> hasCapacity(catalog, partition, 4), includesDeferred)
                    .thenCompose(found -> found.isEmpty()
                            ? CompletableFuture.allOf()
                            : log.listAvailableOffsets(stream.table().topic())
                                    .thenAcceptAsync(retained -> addObservations(found, retained), term));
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
            if (listPendingPartitions().isEmpty() || !isCurrent(catalog)) {
                return CompletableFuture.allOf();
            }
            ClusterStatus status = control.getStatus();
            List<SourcePoint> readers = listReaders(catalog, status);
            pendingByPartition.keySet().removeIf(partition -> !hasCapacity(catalog, partition, 2));
            pendingByPartition.forEach((partition, pending) -> {
                long readOffset = findReadOffset(ReadFrontier.of(catalog, table, partition), partition, readers);
                pending.removeIf(observation -> observation.futureOffset() < readOffset);
            });
            pendingByPartition.values().removeIf(List::isEmpty);
            // A reader that has reached the first record of a lead has judged it, and judges the others.
            pendingLeads.removeLeads(lead -> lead.offsets().start()
                    < findReadOffset(
                            ReadFrontier.ofLeads(catalog, table, lead.partition()), lead.partition(), readers));
            boolean hasReaders = hasReaders();
            if (listPendingPartitions().stream()
                            .allMatch(partition -> hasReaders
                                    && findUnreadOffset(ReadFrontier.of(catalog, table, partition), partition, readers)
                                            == Long.MAX_VALUE)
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
                    .thenRunAsync(
                            () -> {
                                pendingByPartition.keySet().retainAll(failedPartitions);
                                pendingLeads.removeLeads(lead -> !failedPartitions.contains(lead.partition()));
                            },
                            term);
        }

        private SortedSet<Integer> listPendingPartitions() {
            SortedSet<Integer> partitions = new TreeSet<>(pendingByPartition.keySet());
            pendingLeads.listLeads().forEach(lead -> partitions.add(lead.partition()));
            return partitions;
        }

        private CompletableFuture<List<SourcePoint>> scanFrontiers(
                Catalog catalog, boolean hasReaders, Set<Integer> failedPartitions) {
            List<SourcePoint> points = new ArrayList<>();
            CompletableFuture<?> scans = CompletableFuture.allOf();
            if (!hasReaders) {
                for (int partition : listPendingPartitions()) {
                    var scan = new FrontierScan(log, scanThread, namespace, catalog, table, partition);
                    long endOffset = LongStream.concat(
                                    pendingByPartition.getOrDefault(partition, List.of()).stream()
                                            .mapToLong(Observation::endOffset),
                                    pendingLeads.listLeads().stream()
                                            .filter(lead -> lead.partition() == partition)
                                            .mapToLong(lead -> lead.offsets().start() + 1))
                            .max()
                            .orElseThrow();
                    scans = scans.thenCompose(_ -> scan.findPoint(endOffset))
                            .thenApply(points::add)
                            .exceptionally(_ -> failedPartitions.add(partition));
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
                        .toList();
                if (!isCurrent(catalog)) {
                    return CompletableFuture.completedFuture(List.of());
                }
                List<ArrivalBound> bounds = createBounds(
                        catalog,
                        points.stream()
                                .filter(point -> !deferredPartitions.contains(point.partition()))
                                .toList());
                List<ClockLead> leads = pendingLeads.listIncreases(
                        catalog.getStream(table),
                        lead -> lead.offsets().start()
                                >= findUnreadOffset(
                                        ReadFrontier.ofLeads(catalog, table, lead.partition()),
                                        lead.partition(),
                                        points));
                return CompletableFuture.completedFuture(
                        bounds.isEmpty() && leads.isEmpty()
                                ? List.of()
                                : List.of(
                                        new CatalogChange.AddArrivalBounds(table, bounds),
                                        new CatalogChange.SetClockLeads(table, leads, Map.of())));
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
                long startOffset = findUnreadOffset(ReadFrontier.of(catalog, table, partition), partition, points);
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
    }

    /** Returns the highest offset that {@code frontier} or {@code points} show as read or decided. */
    private static long findReadOffset(ReadFrontier frontier, int partition, List<SourcePoint> points) {
        return points.stream()
                .filter(point -> point.partition() == partition)
                .mapToLong(SourcePoint::offset)
                .reduce(frontier.offset(), Math::max);
    }

    /** Returns {@link ReadFrontier#findUnreadOffset} for the furthest of {@code points}, or {@code Long.MAX_VALUE} without one. */
    private static long findUnreadOffset(ReadFrontier frontier, int partition, List<SourcePoint> points) {
        return points.stream()
                .filter(point -> point.partition() == partition)
                .max(Comparator.comparingLong(SourcePoint::offset))
                .map(frontier::findUnreadOffset)
                .orElse(Long.MAX_VALUE);
    }
}
