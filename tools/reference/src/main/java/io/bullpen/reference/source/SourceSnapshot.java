package io.bullpen.reference.source;

import io.bullpen.catalog.ArrivalBound;
import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The stored input of one stream, up to some moment.
 *
 * @param ranges the offsets to read in each partition
 * @param advances the watermarks that do not follow from the records in {@code ranges}
 */
public record SourceSnapshot(
        StreamTable table,
        List<OffsetRange> ranges,
        List<SourcePoint> advances,
        List<ArrivalBound> arrivalBounds,
        List<ClockLead> clockLeads,
        SchemaHistory schemaHistory) {
    /**
     * Describes stream {@code name}, and fails unless it retains the input of {@code queries}. {@code storedRanges} must have
     * been listed before {@code catalog} was read.
     */
    public static SourceSnapshot of(
            Catalog catalog, String name, List<OffsetRange> storedRanges, List<QueryEntry> queries) {
        StreamEntry stream = catalog.getStream(name);
        if (storedRanges.size() < stream.partitionCount()) {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    "topic \"%s\" has %d partitions, but table \"%s\" reads %d"
                            .formatted(stream.table().topic(), storedRanges.size(), name, stream.partitionCount()));
        }
        List<OffsetRange> ranges =
                new ArrayList<>(stream.listReplayableOffsets(storedRanges.subList(0, stream.partitionCount())));
        List<SourcePoint> advances = new ArrayList<>(stream.advances());
        for (int partition = 0; partition < ranges.size(); partition++) {
            OffsetRange stored = ranges.get(partition);
            if (stored.start() > 0 || catalog.listGaps(name).stream().anyMatch(SourceGap::affectsResults)) {
                checkRetention(catalog, queries, stream.table(), partition, stored.start());
                SourcePoint start = findStartPoint(catalog, name, partition, stored);
                ranges.set(partition, new OffsetRange(start.offset(), stored.end()));
                advances.add(start);
            }
        }
        return new SourceSnapshot(
                stream.table(),
                ranges,
                advances,
                stream.arrivalBounds(),
                stream.listClockLeads(),
                stream.schemaHistory());
    }

    /** Returns a description if the offsets that the catalog has for {@code stream} belong to an earlier topic of the same name. */
    public static Optional<String> explainTopicReplacement(RecordStore store, StreamEntry stream) {
        return store.findTopicId(stream.table().topic())
                .filter(id -> !id.equals(stream.topicId()))
                .map(_ ->
                        "topic \"%s\" was deleted and created again, so the records that table \"%s\" has read are lost"
                                .formatted(
                                        stream.table().topic(), stream.table().name()));
    }

    /** Fails if {@link #explainTopicReplacement} has a description. */
    public static void checkTopicId(RecordStore store, StreamEntry stream) {
        explainTopicReplacement(store, stream).ifPresent(description -> {
            throw new QueryException(
                    SqlState.DATA_CORRUPTED,
                    description + "; run ALTER TABLE ... RESUME AFTER GAP, or select other queries with --query");
        });
    }

    /** Returns the number of offsets, which includes transaction markers and aborted records. */
    public long countRecords() {
        return ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
    }

    /** Returns the input from {@code starts}, one for each partition, up to the beginning of {@code later}. */
    public static SourceSnapshot ofPrefix(StreamEntry stream, List<SourcePoint> starts, List<OffsetRange> later) {
        return new SourceSnapshot(
                stream.table(),
                starts.stream()
                        .map(start -> new OffsetRange(
                                start.offset(), later.get(start.partition()).start()))
                        .toList(),
                Stream.concat(stream.advances().stream(), starts.stream()).toList(),
                stream.arrivalBounds(),
                stream.listClockLeads(),
                stream.schemaHistory());
    }

    /** Returns this input with the ends of {@code storedRanges}, and the decisions that {@code stream} has for its records. */
    public SourceSnapshot extendTo(StreamEntry stream, List<OffsetRange> storedRanges) {
        return new SourceSnapshot(
                table,
                IntStream.range(0, ranges.size())
                        .mapToObj(index -> new OffsetRange(
                                ranges.get(index).start(),
                                Math.max(
                                        ranges.get(index).end(),
                                        storedRanges.get(index).end())))
                        .toList(),
                Stream.concat(advances.stream(), stream.advances().stream())
                        .distinct()
                        .toList(),
                stream.arrivalBounds(),
                stream.listClockLeads(),
                stream.schemaHistory());
    }

    /** Returns true if the records of {@code earlier} that are still {@code retained} have the same advances, bounds and leads here. */
    public boolean hasSameDecisions(SourceSnapshot earlier, List<OffsetRange> retained) {
        return collectDecisions(earlier.ranges, retained).equals(earlier.collectDecisions(earlier.ranges, retained));
    }

    private Set<Decision> collectDecisions(List<OffsetRange> read, List<OffsetRange> retained) {
        return Stream.of(
                        advances.stream()
                                .map(point -> new Decision(
                                        "advance",
                                        point.partition(),
                                        point.offset(),
                                        point.offset() + 1,
                                        point.watermarkNanos())),
                        arrivalBounds.stream()
                                .map(bound -> new Decision(
                                        "bound",
                                        bound.partition(),
                                        bound.offsets().start(),
                                        bound.offsets().end(),
                                        bound.timeNanos())),
                        clockLeads.stream()
                                .map(lead -> new Decision(
                                        "lead",
                                        lead.partition(),
                                        lead.offsets().start(),
                                        lead.offsets().end(),
                                        lead.leadNanos())))
                .flatMap(decisions -> decisions)
                .map(decision -> decision.limitOffsets(
                        retained.get(decision.partition).start(),
                        read.get(decision.partition).end()))
                .filter(decision -> decision.startOffset < decision.endOffset)
                .collect(Collectors.toSet());
    }

    private record Decision(String kind, int partition, long startOffset, long endOffset, long nanos) {
        Decision limitOffsets(long minOffset, long maxOffset) {
            return new Decision(
                    kind, partition, Math.max(startOffset, minOffset), Math.min(endOffset, maxOffset), nanos);
        }
    }

    SourceSnapshot withRanges(List<OffsetRange> newRanges) {
        return new SourceSnapshot(table, newRanges, advances, arrivalBounds, clockLeads, schemaHistory);
    }

    /** Returns the point at which {@code entry} began to read {@code partition} of {@code table}, if it reads that stream. */
    public static Optional<SourcePoint> findQueryStart(Catalog catalog, QueryEntry entry, String table, int partition) {
        return DataflowInput.listInputs(entry.query().plan()).stream()
                .filter(input -> input.table().equals(table))
                .findFirst()
                .map(input -> SourcePoint.selectPoint(input.selectPoints(catalog.listStartPoints(entry)), partition));
    }

    /** Without the first records of a partition, its watermark is known only from a recorded point onward. */
    private static SourcePoint findStartPoint(Catalog catalog, String table, int partition, OffsetRange stored) {
        return catalog.queries().values().stream()
                .flatMap(entry -> findQueryStart(catalog, entry, table, partition).stream())
                .filter(point -> point.offset() >= stored.start())
                .min(Comparator.comparingLong(SourcePoint::offset))
                .orElse(new SourcePoint(partition, stored.end(), Long.MIN_VALUE));
    }

    private static void checkRetention(
            Catalog catalog, List<QueryEntry> queries, StreamTable table, int partition, long firstOffset) {
        for (QueryEntry entry : queries) {
            if (findQueryStart(catalog, entry, table.name(), partition)
                    .filter(point -> point.offset() < firstOffset)
                    .isPresent()) {
                throw new QueryException(
                        SqlState.DATA_CORRUPTED,
                        "retention has removed the records of %s below offset %d, so the reference cannot repeat query \"%s\"; raise the topic's retention, or select newer queries with --query"
                                .formatted(
                                        new LogPartition(table.topic(), partition),
                                        firstOffset,
                                        entry.query().name()));
            }
        }
    }
}
