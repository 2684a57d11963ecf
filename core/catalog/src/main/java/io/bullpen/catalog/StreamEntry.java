package io.bullpen.catalog;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream table and the stored input that affects its watermarks.
 *
 * @param advances watermarks raised without data, including those with which new partitions joined; one per offset
 * @param committedSideOutputs by partition, the offsets whose side outputs were committed by removed dataflows
 * @param marks where reading can begin with a known watermark
 * @param legacyBounds the arrival bounds of format version 2, which the constructor moves to {@code boundsByPartition}
 * @param lastReadPositions by partition, how far removed dataflows have read, which reveals a later truncation
 * @param completeNanos a time above the rows that had expired before a dataflow began at {@code 'earliest'} or in a gap. No mark is
 *     known to precede all rows of an earlier time.
 * @param idleDelayNanos how far the watermark is behind the wall clock, if the last advance was that of a silent stream
 */
@Stored("StreamEntry")
public record StreamEntry(
        @Stored("table") StreamTable table,
        @Stored("timing") StreamTiming timing,
        @Stored("topicId") String topicId,
        @Stored("partitionCount") int partitionCount,
        @Stored("advances") List<SourcePoint> advances,
        @Stored("committedSideOutputs") Map<Integer, List<OffsetRange>> committedSideOutputs,
        @Stored("marks") List<ReplayMark> marks,
        @Stored(value = "arrivalBounds", defaultJson = "[]") List<ArrivalBound> legacyBounds,

        @Stored(value = "boundsByPartition", defaultJson = "{}")
        Map<Integer, ArrivalBounds> boundsByPartition,

        @Stored(value = "leadsByPartition", defaultJson = "{}")
        Map<Integer, ClockLeads> leadsByPartition,

        @Stored(value = "schemaHistory", defaultJson = SchemaHistory.LEGACY_JSON)
        SchemaHistory schemaHistory,

        @Stored(value = "requiredWatermarks", defaultJson = "[]")
        List<RequiredWatermark> requiredWatermarks,

        @Stored(value = "lastReadPositions", defaultJson = "{}")
        Map<Integer, ReadPosition> lastReadPositions,

        @Stored(value = "completeNanos", defaultJson = "-9223372036854775808")
        long completeNanos,

        @Stored(value = "idleDelayNanos", defaultJson = "null") @Nullable
        Long idleDelayNanos)
        implements CatalogChange {

    public StreamEntry {
        if (!legacyBounds.isEmpty()) {
            boundsByPartition = legacyBounds.stream()
                    .collect(Collectors.groupingBy(
                            ArrivalBound::partition,
                            TreeMap::new,
                            Collectors.collectingAndThen(Collectors.toList(), ArrivalBounds::convertLegacyBounds)));
            legacyBounds = List.of();
        }
    }

    /** Creates an entry with the default timing and without marks. */
    public StreamEntry(
            StreamTable table,
            String topicId,
            int partitionCount,
            List<SourcePoint> advances,
            Map<Integer, List<OffsetRange>> committedSideOutputs) {
        this(
                table,
                StreamTiming.DEFAULT,
                topicId,
                partitionCount,
                advances,
                committedSideOutputs,
                List.of(),
                List.of(),
                Map.of(),
                Map.of(),
                SchemaHistory.EMPTY,
                List.of(),
                Map.of(),
                Long.MIN_VALUE,
                null);
    }

    /** Returns the shard that reads {@code partition}: the owner of the partition's key group. */
    public int getReaderShard(int partition, int shardCount) {
        SourcePartitioning partitioning = table.partitioning();
        int count = partitioning == null ? partitionCount : partitioning.partitionCount();
        return KeyGroups.getOwner(KeyGroups.getFirst(partition % count, count), shardCount);
    }

    /** Returns the watermark before the offset of {@code point}, including the advances recorded up to there. */
    public long computeWatermark(SourcePoint point) {
        return advances.stream()
                .filter(advance -> advance.partition() == point.partition() && advance.offset() <= point.offset())
                .mapToLong(SourcePoint::watermarkNanos)
                .reduce(point.watermarkNanos(), Math::max);
    }

    public StreamEntry withSchemaHistory(SchemaHistory added) {
        return copyWith(copy -> copy.schemaHistory = schemaHistory.plus(added));
    }

    public StreamEntry withTable(StreamTable newTable) {
        return copyWith(copy -> copy.table = newTable);
    }

    public ArrivalBounds getArrivalBounds(int partition) {
        return boundsByPartition.getOrDefault(partition, new ArrivalBounds(partition, 0, List.of()));
    }

    public boolean canAddArrivalBound(int partition) {
        return getArrivalBounds(partition).countBounds() < ArrivalBounds.computeMaxCount(partitionCount);
    }

    /** Decodes all arrival bounds, ordered by partition and offset. */
    public List<ArrivalBound> arrivalBounds() {
        return boundsByPartition.values().stream()
                .flatMap(bounds -> bounds.streamBounds(0))
                .toList();
    }

    /** Returns the part of each partition's {@code retained} offsets for which no arrival bound has been removed. */
    public List<OffsetRange> listReplayableOffsets(List<OffsetRange> retained) {
        return IntStream.range(0, retained.size())
                .mapToObj(partition -> {
                    OffsetRange range = retained.get(partition);
                    long firstOffset = getArrivalBounds(partition).firstReplayableOffset();
                    return new OffsetRange(Math.clamp(firstOffset, range.start(), range.end()), range.end());
                })
                .toList();
    }

    StreamEntry withArrivalBounds(List<ArrivalBound> added) {
        Map<Integer, ArrivalBounds> all = new TreeMap<>(boundsByPartition);
        int maxCount = ArrivalBounds.computeMaxCount(partitionCount);
        added.stream()
                .collect(Collectors.groupingBy(ArrivalBound::partition))
                .forEach((partition, bounds) ->
                        all.put(partition, getArrivalBounds(partition).addBounds(bounds, maxCount)));
        return copyWith(copy -> copy.boundsByPartition = all);
    }

    public ClockLeads getClockLeads(int partition) {
        return leadsByPartition.getOrDefault(partition, new ClockLeads(partition, 0, List.of()));
    }

    /** Returns all clock leads, ordered by partition and offset. */
    public List<ClockLead> listClockLeads() {
        return leadsByPartition.values().stream()
                .flatMap(leads -> leads.leads().stream())
                .toList();
    }

    public StreamEntry withClockLeads(List<ClockLead> leads, Map<Integer, Long> decidedOffsets) {
        Map<Integer, ClockLeads> all = new TreeMap<>(leadsByPartition);
        decidedOffsets.forEach((partition, offset) ->
                all.put(partition, getClockLeads(partition).withDecidedOffset(offset)));
        leads.forEach(lead -> all.put(
                lead.partition(),
                all.getOrDefault(lead.partition(), getClockLeads(lead.partition()))
                        .withLead(lead)));
        return copyWith(copy -> copy.leadsByPartition = all);
    }

    public StreamEntry withTiming(StreamTiming newTiming) {
        return copyWith(copy -> copy.timing = newTiming);
    }

    public StreamEntry withCompleteNanos(long newCompleteNanos) {
        return copyWith(copy -> copy.completeNanos = newCompleteNanos);
    }

    public StreamEntry withPartitionCount(int newPartitionCount) {
        return copyWith(copy -> copy.partitionCount = newPartitionCount);
    }

    StreamEntry withSideOutputs(Map<Integer, List<OffsetRange>> rangesByPartition) {
        Map<Integer, List<OffsetRange>> merged = new TreeMap<>(committedSideOutputs);
        rangesByPartition.forEach((partition, ranges) -> merged.merge(
                partition,
                ranges,
                (earlier, added) -> Stream.concat(earlier.stream(), added.stream())
                        .distinct()
                        .toList()));
        return copyWith(copy -> copy.committedSideOutputs = merged);
    }

    StreamEntry withReadPositions(Map<Integer, ReadPosition> positions) {
        Map<Integer, ReadPosition> merged = new TreeMap<>(positions);
        lastReadPositions.forEach((partition, position) -> merged.merge(partition, position, ReadPosition::max));
        return copyWith(copy -> copy.lastReadPositions = merged);
    }

    /** Keeps the highest advance at each offset, so a partition has one however long it is idle. */
    StreamEntry withAdvances(
            List<SourcePoint> points, @Nullable Long newIdleDelayNanos, Collection<DataflowEntry> dataflows) {
        List<RequiredWatermark> required = dataflows.stream()
                .filter(dataflow -> dataflow.readsStream(table.name()))
                .flatMap(dataflow -> RequiredWatermark.streamRequirements(this, dataflow, points))
                .toList();
        List<SourcePoint> all =
                StreamHistory.retainHighest(Stream.concat(advances.stream(), points.stream()), SourcePoint::offset);
        return copyWith(copy -> {
            copy.advances = all;
            copy.idleDelayNanos = newIdleDelayNanos;
            copy.requiredWatermarks = required;
        });
    }

    /** Returns false if a later mark at or below {@code startOffsets} has superseded {@code mark}. */
    public boolean needsMark(ReplayMark mark, List<Long> startOffsets) {
        return mark.timeNanos() >= StreamHistory.findOldestNeededNanos(marks, startOffsets);
    }

    /** Adds {@code mark}. Of the marks and advances below {@code startOffsets}, only the latest still matter. */
    StreamEntry withMark(ReplayMark mark, List<Long> startOffsets) {
        List<ReplayMark> newMarks = Stream.concat(
                        StreamHistory.pruneMarks(marks, startOffsets).stream(), Stream.of(mark))
                .toList();
        List<SourcePoint> collapsed = marks.reversed().stream()
                .filter(previous -> previous.dataflowId() == mark.dataflowId())
                .findFirst()
                .map(previous -> StreamHistory.collapseAdvances(advances, previous, mark))
                .orElse(advances);
        List<SourcePoint> newAdvances = StreamHistory.retainHighest(
                collapsed.stream(), point -> point.offset() < startOffsets.get(point.partition()) ? 0 : point.offset());
        Map<Integer, ArrivalBounds> retainedBounds = new TreeMap<>(boundsByPartition);
        retainedBounds.replaceAll((partition, bounds) -> bounds.removeBoundsBelow(startOffsets.get(partition)));
        Map<Integer, ClockLeads> retainedLeads = new TreeMap<>(leadsByPartition);
        retainedLeads.replaceAll((partition, leads) -> leads.removeLeadsBelow(startOffsets.get(partition)));
        return copyWith(copy -> {
            copy.leadsByPartition = retainedLeads;
            copy.advances = newAdvances;
            copy.marks = newMarks;
            copy.boundsByPartition = retainedBounds;
            copy.schemaHistory = schemaHistory.pruneBelow(startOffsets);
        });
    }

    /** Adds the marks of a removed dataflow, unless thinning cannot make room for them. */
    StreamEntry withFinalMarks(List<ReplayMark> added) {
        List<ReplayMark> all = StreamHistory.thinMarks(
                Stream.concat(marks.stream(), added.stream()).distinct().toList(), StreamHistory.MAX_MARK_COUNT);
        return all.size() > StreamHistory.MAX_MARK_COUNT ? this : copyWith(copy -> copy.marks = all);
    }

    /**
     * Returns this stream after a truncation, with the history that decides the outcomes of its surviving records.
     *
     * @param survivingEnd by partition, the offset from which records were removed or replaced
     */
    public StreamEntry truncateAt(
            IntToLongFunction survivingEnd,
            List<OffsetRange> retained,
            Map<Integer, List<OffsetRange>> newSideOutputs) {
        Map<Integer, ArrivalBounds> bounds = new TreeMap<>(boundsByPartition);
        bounds.replaceAll((partition, old) -> old.truncateAt(survivingEnd.applyAsLong(partition)));
        Map<Integer, ClockLeads> leads = new TreeMap<>(leadsByPartition);
        leads.replaceAll((partition, old) -> old.truncateAt(survivingEnd.applyAsLong(partition)));
        // An advance may have followed the truncation, so moving it below a retained record could make that one late.
        Stream<SourcePoint> movedAdvances = advances.stream()
                .map(advance -> new SourcePoint(
                        advance.partition(),
                        Math.min(
                                advance.offset(),
                                retained.get(advance.partition()).end()),
                        advance.watermarkNanos(),
                        advance.counts()));
        return copyWith(copy -> {
            copy.advances = StreamHistory.retainHighest(movedAdvances, SourcePoint::offset);
            copy.committedSideOutputs = newSideOutputs;
            copy.marks = withoutMarksAbove(survivingEnd).marks();
            copy.boundsByPartition = bounds;
            copy.leadsByPartition = leads;
            copy.schemaHistory = schemaHistory.truncateAt(survivingEnd);
            copy.requiredWatermarks = List.of();
            copy.lastReadPositions = Map.of();
        });
    }

    /** Removes the marks that have a point above the {@code maxOffset} of its partition. */
    public StreamEntry withoutMarksAbove(IntToLongFunction maxOffset) {
        return copyWith(copy -> copy.marks = marks.stream()
                .filter(mark -> mark.points().stream()
                        .allMatch(point -> point.offset() <= maxOffset.applyAsLong(point.partition())))
                .toList());
    }

    private StreamEntry copyWith(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new StreamEntry(
                copy.table,
                copy.timing,
                topicId,
                copy.partitionCount,
                copy.advances,
                copy.committedSideOutputs,
                copy.marks,
                List.of(),
                copy.boundsByPartition,
                copy.leadsByPartition,
                copy.schemaHistory,
                copy.requiredWatermarks,
                copy.lastReadPositions,
                copy.completeNanos,
                copy.idleDelayNanos);
    }

    /** The components that can change. */
    private final class Copy {
        StreamTable table = table();
        StreamTiming timing = timing();
        int partitionCount = partitionCount();
        List<SourcePoint> advances = advances();
        Map<Integer, List<OffsetRange>> committedSideOutputs = committedSideOutputs();
        List<ReplayMark> marks = marks();
        Map<Integer, ArrivalBounds> boundsByPartition = boundsByPartition();
        Map<Integer, ClockLeads> leadsByPartition = leadsByPartition();
        SchemaHistory schemaHistory = schemaHistory();
        List<RequiredWatermark> requiredWatermarks = requiredWatermarks();
        Map<Integer, ReadPosition> lastReadPositions = lastReadPositions();
        long completeNanos = completeNanos();

        @Nullable
        Long idleDelayNanos = idleDelayNanos();
    }
}
