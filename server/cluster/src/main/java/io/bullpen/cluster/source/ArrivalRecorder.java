package io.bullpen.cluster.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.ArrivalBounds;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.ClockLeads;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.dataflow.protocol.BoundRequest;
import io.bullpen.dataflow.protocol.LeadRequest;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Records an {@link ArrivalBound} when a reader stops at a record that is too far ahead of its clock, and the {@link ClockLead}s
 * that readers request. All readers of the stream are held meanwhile, so neither changes what one of them has already consumed.
 */
public final class ArrivalRecorder {
    private static final int POLL_MILLIS = 50;

    /** A worker whose clock is further behind has not had the leader's last probe, which corrects it. */
    private static final long MAX_CLOCK_LAG_NANOS = 1_000_000_000;

    private final ClusterControl control;
    private final LogService log;
    private final Scope term;
    private final Map<StreamTable, CompletableFuture<Catalog>> updatesByTable = new HashMap<>();

    public ArrivalRecorder(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
    }

    public void start() {
        term.schedulePeriodically(POLL_MILLIS, () -> {
            Catalog catalog = control.getCatalog();
            updatesByTable.values().removeIf(CompletableFuture::isDone);
            catalog.dataflows().values().stream()
                    .flatMap(dataflow -> dataflow.listCopies().stream()
                            .flatMap(copy -> control.getStatus().listTasks(dataflow, copy).stream()))
                    .flatMap(task -> task.partitions().stream())
                    .filter(reader -> isWaiting(catalog, reader) || requestsLead(catalog, reader))
                    .map(reader -> catalog.getStream(reader.table()).table())
                    .filter(table -> !updatesByTable.containsKey(table))
                    .forEachOrdered(table -> updatesByTable.put(table, recordBounds(table)));
        });
    }

    /** Lists the offsets first, so that they exist at every time that is read under the hold. */
    private CompletableFuture<Catalog> recordBounds(StreamTable table) {
        List<NodeMessage.HoldReply> replies = new ArrayList<>();
        ClusterControl.Hold hold = new ClusterControl.Hold.Readers(table.name(), replies::add);
        return log.listOffsets(table.topic())
                .thenCompose(offsets -> control.updateCatalog(hold, (catalog, _) -> {
                    Map<Integer, List<TaskStatus.PartitionStatus>> readersByPartition =
                            listHeldReaders(replies, catalog, table.name()).stream()
                                    .sorted(Comparator.comparingLong(TaskStatus.PartitionStatus::nextOffset))
                                    .collect(Collectors.groupingBy(TaskStatus.PartitionStatus::partition));
                    List<ArrivalBound> bounds = IntStream.range(0, offsets.size())
                            .mapToObj(partition -> chooseBounds(
                                    catalog,
                                    table,
                                    readersByPartition.getOrDefault(partition, List.of()),
                                    offsets.get(partition).end()))
                            .flatMap(List::stream)
                            .toList();
                    return CompletableFuture.completedFuture(List.of(
                            new CatalogChange.AddArrivalBounds(table.name(), bounds),
                            chooseLeads(catalog, table.name(), new TreeMap<>(readersByPartition))));
                }));
    }

    /** Answers the first request of each partition, whose readers are in offset order. */
    private CatalogChange chooseLeads(
            Catalog catalog, String table, Map<Integer, List<TaskStatus.PartitionStatus>> readersByPartition) {
        List<ClockLead> leads = new ArrayList<>();
        Map<Integer, Long> decidedOffsets = new TreeMap<>();
        readersByPartition.forEach((partition, readers) -> readers.stream()
                .filter(reader -> requestsLead(catalog, reader))
                .map(reader -> Objects.requireNonNull(reader.leadRequest()))
                .findFirst()
                .ifPresent(request -> {
                    long unreadOffset = readers.getLast().nextOffset();
                    if (!request.increase()) {
                        leads.add(request.lead().withOffsets(unreadOffset, Long.MAX_VALUE));
                    } else if (request.lead().offsets().start() < unreadOffset) {
                        decidedOffsets.put(partition, unreadOffset);
                    } else {
                        leads.addAll(catalog.getStream(table)
                                .getClockLeads(partition)
                                .listIncreases(request.lead()));
                    }
                }));
        return new CatalogChange.SetClockLeads(table, leads, decidedOffsets);
    }

    private boolean requestsLead(Catalog catalog, TaskStatus.PartitionStatus reader) {
        LeadRequest request = reader.leadRequest();
        if (request == null || request.clockNanos() < term.getEpochNanos() - MAX_CLOCK_LAG_NANOS) {
            return false;
        }
        // A status can be older than the transaction that has answered it.
        ClockLeads recorded = catalog.getStream(reader.table()).getClockLeads(reader.partition());
        boolean answered = request.increase()
                ? recorded.findLead(reader.nextOffset()).leadNanos()
                        >= request.lead().leadNanos()
                : recorded.getOpenLeadNanos() <= request.lead().leadNanos();
        return !answered
                && !ReadFrontier.ofLeads(catalog, reader.table(), reader.partition())
                        .hasPassed(reader.nextOffset(), reader.watermarkNanos());
    }

    static List<TaskStatus.PartitionStatus> listHeldReaders(
            List<NodeMessage.HoldReply> replies, Catalog catalog, String table) {
        return replies.stream()
                .filter(reply -> reply.catalogVersion() == catalog.version())
                .flatMap(reply -> reply.partitions().stream())
                .filter(reader -> reader.table().equals(table))
                .toList();
    }

    /** Answers the first that waits among the {@code readers} of one partition, which are in offset order. */
    private List<ArrivalBound> chooseBounds(
            Catalog catalog, StreamTable table, List<TaskStatus.PartitionStatus> readers, long endOffset) {
        TaskStatus.PartitionStatus waiting = readers.stream()
                .filter(reader -> reader.nextOffset() < endOffset && isWaiting(catalog, reader))
                .findFirst()
                .orElse(null);
        if (waiting == null) {
            return List.of();
        }
        int partition = waiting.partition();
        BoundRequest request = Objects.requireNonNull(waiting.boundRequest());
        ArrivalBounds recorded = catalog.getStream(table.name()).getArrivalBounds(partition);
        // With the later of two clocks, one slow clock rejects no punctual record.
        long nowNanos = Math.max(term.getEpochNanos(), request.clockNanos());
        OffsetRange consumed =
                new OffsetRange(waiting.nextOffset(), readers.getLast().nextOffset());
        boolean consumedElsewhere = consumed.contains(waiting.nextOffset());
        long skewNanos = Objects.requireNonNull(table.maxFutureSkewNanos());
        int maxCount =
                ArrivalBounds.computeMaxCount(catalog.getStream(table.name()).partitionCount());
        List<ArrivalBound> sampled = createSampledBounds(waiting, request, endOffset, nowNanos);
        // These bounds are not merged, so they are added only within the first quarter of the limit.
        if (!consumedElsewhere && !sampled.isEmpty() && recorded.countBounds() < maxCount / 4) {
            return sampled;
        }
        if (!consumedElsewhere && canExtendLast(recorded, request, nowNanos + skewNanos)) {
            long startOffset = recorded.listLastTwo().getLast().offsets().start();
            return List.of(new ArrivalBound(partition, new OffsetRange(startOffset, endOffset), nowNanos));
        }
        ArrivalBound added = consumedElsewhere
                ? new ArrivalBound(partition, consumed, Long.MAX_VALUE)
                : new ArrivalBound(partition, new OffsetRange(waiting.nextOffset(), endOffset), nowNanos);
        return tryMergeLastTwo(recorded.listLastTwo(), request.sincePreviousBound(), nowNanos, skewNanos)
                .map(merged -> List.of(merged, added))
                .orElseGet(() -> List.of(added));
    }

    /** Returns a bound for each sample of {@code request}, with the time at which the {@code waiting} reader took it. */
    private static List<ArrivalBound> createSampledBounds(
            TaskStatus.PartitionStatus waiting, BoundRequest request, long endOffset, long nowNanos) {
        List<ArrivalBound> bounds = new ArrayList<>();
        long startOffset = waiting.nextOffset();
        for (BoundRequest.EndOffsetSample sample : request.samples()) {
            if (startOffset < sample.endOffset() && sample.endOffset() <= endOffset) {
                bounds.add(new ArrivalBound(
                        waiting.partition(),
                        new OffsetRange(startOffset, sample.endOffset()),
                        nowNanos - sample.ageNanos()));
                startOffset = sample.endOffset();
            }
        }
        return bounds;
    }

    /**
     * Returns one bound that gives every record of the last two the same outcome. It keeps a time before the first rejection, so a
     * producer just beyond the skew needs a further bound only when punctual records have reached its time.
     */
    private static Optional<ArrivalBound> tryMergeLastTwo(
            List<ArrivalBound> bounds, BoundRequest.Outcomes outcomes, long nowNanos, long skewNanos) {
        if (bounds.size() < 2) {
            return Optional.empty();
        }
        ArrivalBound last = bounds.getLast();
        var offsets = new OffsetRange(
                bounds.get(bounds.size() - 2).offsets().start(), last.offsets().end());
        long timeNanos = Math.min(nowNanos, outcomes.minRejectedNanos() - skewNanos - 1);
        return outcomes.agreesWith(offsets.start(), timeNanos + skewNanos)
                ? Optional.of(new ArrivalBound(last.partition(), offsets, timeNanos))
                : Optional.empty();
    }

    /**
     * Returns true if {@code limitNanos} gives the same outcome for every record since the start of the last bound. A
     * producer that stays 50 minutes ahead thus needs a new bound only every 49 minutes.
     */
    private static boolean canExtendLast(ArrivalBounds recorded, BoundRequest request, long limitNanos) {
        return !recorded.listLastTwo().isEmpty()
                && request.sinceLastBound()
                        .agreesWith(recorded.listLastTwo().getLast().offsets().start(), limitNanos);
    }

    private static boolean isWaiting(Catalog catalog, TaskStatus.PartitionStatus reader) {
        return reader.boundRequest() != null
                && catalog.getStream(reader.table()).canAddArrivalBound(reader.partition())
                && !ReadFrontier.of(catalog, reader.table(), reader.partition())
                        .hasPassed(reader.nextOffset(), reader.watermarkNanos());
    }
}
