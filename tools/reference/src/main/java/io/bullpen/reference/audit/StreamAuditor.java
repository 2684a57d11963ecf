package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.OffsetSet;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Classifies ranges of one stream again, and compares the outcome with what the engine recorded. */
final class StreamAuditor {
    private final Catalog catalog;
    private final SourceHistory history;
    private final StreamEntry stream;
    private final RecordedGaps gaps;
    private final SideOutputIndex late;
    private final SideOutputIndex rejected;

    private final Map<DataflowEntry, ReplayMark> checkpoints = new LinkedHashMap<>();
    private final Map<Integer, Map<Integer, Long>> sideOutputOffsets;

    /** The records among {@link #auditedOffsets} for which {@link #isAheadOfWriter} is true. */
    private final LongAdder uncommittedCount = new LongAdder();

    /** By partition, the offsets that have been audited. */
    private final Map<Integer, OffsetSet> auditedOffsets = new ConcurrentHashMap<>();

    /** By partition, the offsets of the period that {@link #auditUncountedOffsets} has left, retained or not. */
    private final Map<Integer, OffsetSet> unauditedOffsets = new ConcurrentHashMap<>();

    StreamAuditor(RecordStore store, Namespace namespace, AuditSnapshot snapshot, StreamEntry stream) {
        catalog = snapshot.catalog();
        sideOutputOffsets = snapshot.sideOutputOffsets();
        for (ReplayMark checkpoint : snapshot.checkpoints()) {
            DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(checkpoint.dataflowId()));
            if (dataflow.readsStream(stream.table().name())) {
                checkpoints.put(
                        dataflow, dataflow.getInput(stream.table().name()).selectMark(checkpoint));
            }
        }
        this.stream = stream;
        String table = stream.table().name();
        gaps = new RecordedGaps(catalog);
        late = new SideOutputIndex(store, namespace.getLatePartition(table), gaps);
        rejected = new SideOutputIndex(store, namespace.getRejectedPartition(table), gaps);
        history = new SourceHistory(store, stream);
    }

    /** Audits what one dataflow has read. {@code marks} are its marks in time order. */
    List<PartitionAudit> auditDataflow(List<ReplayMark> marks, AuditPeriod period) {
        List<OffsetRange> stored = history.getStoredOffsets();
        return IntStream.range(0, Math.min(stored.size(), stream.partitionCount()))
                .parallel()
                .mapToObj(partition -> CountedRange.findRange(
                        stream.table().name(),
                        partition,
                        marks,
                        stored.get(partition).start(),
                        period))
                .flatMap(Optional::stream)
                .map(range -> auditRange(
                        range,
                        findLastPoint(
                                        listPoints(marks, range.partition()),
                                        range.offsets().start())
                                .orElseThrow(),
                        period))
                .toList();
    }

    /** Describes the parts of {@code period} that {@link #auditDataflow} omits. */
    List<String> listRetentionWarnings(List<ReplayMark> marks, AuditPeriod period) {
        List<OffsetRange> stored = history.getStoredOffsets();
        return IntStream.range(0, stream.partitionCount())
                .mapToObj(partition -> CountedRange.findRange(stream.table().name(), partition, marks, 0, period))
                .flatMap(Optional::stream)
                .filter(range -> range.partition() >= stored.size()
                        || range.offsets().start()
                                < stored.get(range.partition()).start())
                .map(range -> formatRetentionWarning(
                        range.partition(), range.offsets().start()))
                .toList();
    }

    /**
     * Audits, after all dataflows, the offsets that were read although no two marks enclose them: those of removed dataflows,
     * and those after the replay points of a checkpoint. {@code marks} are those of all dataflows.
     */
    List<PartitionAudit> auditUncountedOffsets(List<ReplayMark> marks, AuditPeriod period) {
        return IntStream.range(0, Math.min(history.getStoredOffsets().size(), stream.partitionCount()))
                .parallel()
                .mapToObj(partition -> auditUncountedOffsets(partition, marks, period))
                .flatMap(List::stream)
                .toList();
    }

    private List<PartitionAudit> auditUncountedOffsets(int partition, List<ReplayMark> marks, AuditPeriod period) {
        OffsetRange stored = history.getStoredOffsets().get(partition);
        long startOffset = marks.stream()
                .filter(period::startsAfter)
                .mapToLong(mark -> mark.getOffset(partition))
                .reduce(0, Math::max);
        long endOffset = marks.stream()
                .filter(mark -> period.endsBefore(mark, partition))
                .mapToLong(mark -> mark.getOffset(partition))
                .reduce(stored.end(), Math::min);
        OffsetSet read = findOffsetsOfRemovedDataflows(partition);
        for (Map.Entry<DataflowEntry, ReplayMark> entry : checkpoints.entrySet()) {
            SourcePoint point = CountedRange.getPoint(entry.getValue(), partition);
            long passedNanos = getPassedNanos(entry.getKey(), entry.getValue());
            if (passedNanos > period.startNanos() && stored.start() <= point.offset() && point.offset() < endOffset) {
                long readOffset = history.findReadOffset(point, passedNanos);
                read = read.add(OffsetSet.of(new OffsetRange(point.offset(), readOffset)));
                if (passedNanos >= period.endNanos()) {
                    endOffset = Math.min(endOffset, readOffset);
                }
            }
        }
        OffsetSet periodOffsets = OffsetSet.of(new OffsetRange(0, endOffset)).retainFrom(startOffset);
        List<SourcePoint> points = listRetainedPoints(marks, partition);
        long firstOffset = Math.max(
                points.stream().mapToLong(SourcePoint::offset).min().orElse(stored.end()),
                gaps.findFirstCoveredOffset(stream.table().name(), partition));
        OffsetSet pending = read.retainFrom(Math.max(startOffset, firstOffset))
                .retainBelow(endOffset)
                .subtract(getAuditedOffsets(partition));
        List<PartitionAudit> audits = new ArrayList<>();
        for (OffsetRange offsets : pending.ranges()) {
            audits.add(auditRange(
                    new CountedRange(
                            stream.table().name(), CountedRange.NO_DATAFLOW, partition, offsets, RecordCounts.ZERO),
                    findLastPoint(points, offsets.start()).orElseThrow(),
                    period));
        }
        unauditedOffsets.put(partition, periodOffsets.subtract(getAuditedOffsets(partition)));
        return audits;
    }

    /** Describes the offsets of removed dataflows that {@link #auditUncountedOffsets} has omitted because of retention. */
    List<String> listUncountedRetentionWarnings() {
        List<String> warnings = new ArrayList<>();
        new TreeMap<>(unauditedOffsets)
                .forEach((partition, unaudited) -> unaudited
                        .subtract(unaudited.subtract(findOffsetsOfRemovedDataflows(partition)))
                        .retainFrom(gaps.findFirstCoveredOffset(stream.table().name(), partition))
                        .retainBelow(history.getStoredOffsets().get(partition).start())
                        .ranges()
                        .stream()
                        .findFirst()
                        .ifPresent(range -> warnings.add(formatRetentionWarning(partition, range.start()))));
        return warnings;
    }

    /** Counts the retained offsets that {@link #auditUncountedOffsets} has left, and those with an uncommitted side output. */
    long countUnauditedOffsets() {
        long remainingCount = unauditedOffsets.entrySet().stream()
                .flatMap(
                        entry -> entry
                                .getValue()
                                .retainFrom(history.getStoredOffsets()
                                        .get(entry.getKey())
                                        .start())
                                .ranges()
                                .stream())
                .mapToLong(range -> range.end() - range.start())
                .sum();
        return remainingCount + uncommittedCount.sum();
    }

    /** Describes the loss if {@code period} ends in a gap, and {@code audits} have no earlier record of this stream. */
    Optional<String> explainLostPeriod(List<PartitionAudit> audits, AuditPeriod period) {
        String table = stream.table().name();
        boolean endsInGap = catalog.listGaps(table).stream()
                .anyMatch(gap -> gap.startNanos() < period.endNanos() && period.endNanos() <= gap.endNanos());
        boolean hasRecord =
                audits.stream().anyMatch(audit -> audit.range().table().equals(table) && !audit.followsPeriod());
        return endsInGap && !hasRecord
                ? Optional.of("no checkpoint covers a retained record of this time range in a gap of " + table)
                : Optional.empty();
    }

    /** Describes the side-output records that name no source record, or repeat one that was not audited. */
    List<String> listImpossibleRecords() {
        List<String> problems = new ArrayList<>();
        for (SideOutputIndex index : List.of(late, rejected)) {
            index.findImpossibleRecords(
                            history.getStoredOffsets(),
                            partition -> unauditedOffsets.getOrDefault(partition, OffsetSet.EMPTY))
                    .forEach((partition, problem) -> problems.add(
                            AuditReport.formatProblem(stream.table().name(), partition, problem)));
        }
        return problems;
    }

    private String formatRetentionWarning(int partition, long offset) {
        return "partition %d of %s is not audited in full, because offset %d is no longer retained"
                .formatted(partition, stream.table().name(), offset);
    }

    private OffsetSet getAuditedOffsets(int partition) {
        return auditedOffsets.getOrDefault(partition, OffsetSet.EMPTY);
    }

    private OffsetSet findOffsetsOfRemovedDataflows(int partition) {
        return stream.committedSideOutputs().getOrDefault(partition, List.of()).stream()
                .map(OffsetSet::of)
                .reduce(OffsetSet.EMPTY, OffsetSet::add);
    }

    /** Returns the retained points with a known watermark: the beginning, {@code marks} and the starts of the queries. */
    private List<SourcePoint> listRetainedPoints(List<ReplayMark> marks, int partition) {
        List<SourcePoint> points = new ArrayList<>(listPoints(marks, partition));
        points.add(new SourcePoint(partition, 0, Long.MIN_VALUE));
        catalog.queries()
                .values()
                .forEach(entry -> SourceSnapshot.findQueryStart(
                                catalog, entry, stream.table().name(), partition)
                        .ifPresent(points::add));
        points.removeIf(point ->
                point.offset() < history.getStoredOffsets().get(partition).start());
        return points;
    }

    private static List<SourcePoint> listPoints(List<ReplayMark> marks, int partition) {
        return marks.stream()
                .map(mark -> CountedRange.getPoint(mark, partition))
                .toList();
    }

    private static Optional<SourcePoint> findLastPoint(List<SourcePoint> points, long maxOffset) {
        return points.stream()
                .filter(point -> point.offset() <= maxOffset)
                .max(Comparator.comparingLong(SourcePoint::offset).thenComparingLong(SourcePoint::watermarkNanos));
    }

    /** Returns a watermark that every reader had reached before {@code checkpoint}. The start of a dataflow shows none. */
    private static long getPassedNanos(DataflowEntry dataflow, ReplayMark checkpoint) {
        return checkpoint.timeNanos() > dataflow.startNanos() ? checkpoint.timeNanos() : Long.MIN_VALUE;
    }

    /**
     * One dataflow can pass an offset before its owner has committed the side output. A stalled owner takes no checkpoints,
     * but still commits side outputs.
     */
    private boolean isAheadOfWriter(RecordOutcome.Excluded excluded) {
        long offset = excluded.record().offset();
        return checkpoints.entrySet().stream()
                .anyMatch(entry -> offset >= entry.getValue().getOffset(excluded.partition())
                        && offset >= getSideOutputOffset(entry.getKey(), excluded.partition())
                        && excluded.watermarkNanos() >= getPassedNanos(entry.getKey(), entry.getValue())
                        && entry.getKey()
                                .getOwnedOffsets(stream.table().name(), excluded.partition())
                                .contains(offset));
    }

    private long getSideOutputOffset(DataflowEntry dataflow, int partition) {
        return sideOutputOffsets
                .getOrDefault(dataflow.id(), Map.of())
                .getOrDefault(dataflow.getInput(stream.table().name()).toPartitionId(partition), 0L);
    }

    /**
     * Returns the time of a {@code record} without rows. Before the first watermark of a partition, that is its Kafka
     * timestamp, but at least the end of the last gap.
     */
    private long estimateTimeNanos(CommittedRecord record, long watermarkNanos) {
        return watermarkNanos != Long.MIN_VALUE
                ? watermarkNanos
                : catalog.listGaps(stream.table().name()).stream()
                        .mapToLong(SourceGap::endNanos)
                        .reduce(TimeUnit.MILLISECONDS.toNanos(record.timestampMillis()), Math::max);
    }

    /** {@code start} is a retained point no later than {@code range}. */
    private PartitionAudit auditRange(CountedRange range, SourcePoint start, AuditPeriod period) {
        LongAccumulator minTimeNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
        LongAdder acceptedCount = new LongAdder();
        LongAdder distinctCount = new LongAdder();
        List<Long> lateOffsets = new ArrayList<>();
        List<Long> rejectedOffsets = new ArrayList<>();
        Set<Long> optionalOffsets = new HashSet<>();
        OffsetSet audited = getAuditedOffsets(range.partition());
        long firstCoveredOffset = gaps.findFirstCoveredOffset(range.table(), range.partition());
        history.classifyRange(start, range.offsets(), (outcome, record) -> {
            long offset = record.offset();
            boolean isUncommitted = false;
            switch (outcome) {
                case RecordOutcome.Accepted accepted -> {
                    acceptedCount.increment();
                    accepted.rows().forEach(row -> minTimeNanos.accumulate(row.timeNanos()));
                    if (accepted.rows().isEmpty()) {
                        minTimeNanos.accumulate(estimateTimeNanos(record, start.watermarkNanos()));
                    }
                }
                case RecordOutcome.Excluded excluded -> {
                    minTimeNanos.accumulate(estimateTimeNanos(record, excluded.watermarkNanos()));
                    (excluded.reason() == RecordOutcome.Reason.LATE ? lateOffsets : rejectedOffsets).add(offset);
                    isUncommitted = isAheadOfWriter(excluded);
                    if (offset < firstCoveredOffset || isUncommitted) {
                        optionalOffsets.add(offset);
                    }
                }
                case RecordOutcome.Heartbeat _ -> {}
            }
            if (!(outcome instanceof RecordOutcome.Heartbeat) && !audited.contains(offset)) {
                (isUncommitted ? uncommittedCount : distinctCount).increment();
            }
        });
        auditedOffsets.put(range.partition(), audited.add(OffsetSet.of(range.offsets())));
        RecordCounts counts = new RecordCounts(acceptedCount.sum(), lateOffsets.size(), rejectedOffsets.size());
        List<String> problems = new ArrayList<>(late.compareOffsets(range, lateOffsets, optionalOffsets::contains));
        problems.addAll(rejected.compareOffsets(range, rejectedOffsets, optionalOffsets::contains));
        CountedRange counted = range.dataflowId() == CountedRange.NO_DATAFLOW
                ? new CountedRange(range.table(), range.dataflowId(), range.partition(), range.offsets(), counts)
                : range;
        if (!counts.equals(counted.counts())) {
            problems.add(
                    "the engine's counts differ from the log, which has %d accepted, %d late and %d rejected records"
                            .formatted(counts.accepted(), counts.late(), counts.rejected()));
        }
        return new PartitionAudit(
                counted, counts, distinctCount.sum(), minTimeNanos.get() >= period.endNanos(), problems);
    }
}
