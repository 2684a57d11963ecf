package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.execution.InputSelection;
import io.bullpen.reference.source.MergedScan;
import io.bullpen.reference.source.OrderedScan;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.source.SourceSnapshot;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.TopicCursor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Compares the late and rejected outputs of one stream with the reference's classification. */
final class SideOutputComparison {
    private final VerificationContext context;
    private final String table;
    private final boolean repeated;
    private final TopicComparison late;
    private final TopicComparison rejected;
    /** By source partition, where the side outputs must be complete. */
    private final List<Set<ReadRange>> requiredRanges = new ArrayList<>();

    /** The offsets that the scan for the queries classifies. */
    private final List<OffsetRange> scannedRanges;

    /** By source partition, the first retained point with a known watermark. It is no later than the scan's start. */
    private final List<SourcePoint> firstPoints;

    private volatile boolean omitsRecords;

    /**
     * A query reads from {@code startOffset} until the partition's watermark reaches {@code endNanos}. The engine has chosen
     * that offset, so the range begins earlier if a row at or after {@code entryNanos} precedes it.
     *
     * @param waitsForOtherStreams true if it reads no further than the watermark of its other streams requires
     */
    private record ReadRange(long startOffset, long entryNanos, long endNanos, boolean waitsForOtherStreams) {
        boolean contains(RecordOutcome.Excluded excluded) {
            return (excluded.record().offset() >= startOffset || excluded.newestRowNanos() >= entryNanos)
                    && excluded.watermarkNanos() < endNanos;
        }
    }

    /** The batches come from a scan of {@code inputs}, which include {@code table}. */
    SideOutputComparison(VerificationContext context, String table, List<DataflowInput> inputs, boolean repeated) {
        this.context = context;
        this.repeated = repeated;
        this.table = table;
        late = TopicComparison.ofSideOutput(
                context, context.namespace().getLatePartition(table), SideRecords::normalizeExcluded);
        rejected = TopicComparison.ofSideOutput(
                context, context.namespace().getRejectedPartition(table), SideRecords::normalizeExcluded);
        Catalog catalog = context.catalog();
        List<OffsetRange> stored =
                context.getRanges(catalog.getStream(table).table().topic());
        scannedRanges = SourceSnapshot.of(catalog, table, stored, List.of()).ranges();
        firstPoints = findFirstPoints(catalog.getStream(table).listReplayableOffsets(stored));
        late.retainKeys(SideRecords.createSourceFilter(this::admitRecord));
        rejected.retainKeys(SideRecords.createSourceFilter(this::admitRecord));
        boolean running = catalog.queries().values().stream()
                .anyMatch(entry -> entry.isActive()
                        && DataflowInput.listInputs(entry.query().plan()).equals(inputs));
        for (int partition = 0; partition < scannedRanges.size(); partition++) {
            long firstOffset = new RecordedGaps(catalog).findFirstCoveredOffset(table, partition);
            Set<ReadRange> ranges = new HashSet<>();
            for (QueryEntry entry : catalog.queries().values()) {
                Optional<SourcePoint> start = SourceSnapshot.findQueryStart(catalog, entry, table, partition);
                if (start.isEmpty() || entry.getEntryNanos() >= entry.endNanos()) {
                    continue;
                }
                if (start.get().offset() < firstPoints.get(partition).offset()) {
                    omitsRecords = true;
                }
                // A join with a stream outside the scan may have stalled, unless a running query relies on it.
                List<DataflowInput> queryInputs =
                        DataflowInput.listInputs(entry.query().plan());
                if (running || queryInputs.size() == 1 || queryInputs.equals(inputs)) {
                    // A query from the beginning must read every record, whatever start point the engine has stored.
                    long offset = entry.query().startNanos() == Long.MIN_VALUE
                            ? 0
                            : start.get().offset();
                    // A recorded gap exempts the records below firstOffset, whatever rows precede them.
                    long entryNanos = firstOffset > 0 ? Long.MAX_VALUE : entry.getEntryNanos();
                    ranges.add(new ReadRange(
                            Math.max(offset, firstOffset), entryNanos, entry.endNanos(), queryInputs.size() > 1));
                }
            }
            requiredRanges.add(ranges);
        }
    }

    /** Below the first retained mark, only a committed side record states a watermark. That one is noted as an omission. */
    private List<SourcePoint> findFirstPoints(List<OffsetRange> retained) {
        List<SourcePoint> points = new ArrayList<>();
        scannedRanges.forEach(range -> points.add(new SourcePoint(points.size(), range.start(), Long.MIN_VALUE)));
        RecordedGaps gaps = new RecordedGaps(context.catalog());
        context.catalog().getStream(table).marks().stream()
                .flatMap(mark -> mark.points().stream())
                .filter(point -> point.offset() >= gaps.findFirstCoveredOffset(table, point.partition()))
                .forEach(point -> tryLowerPoint(points, point, retained));
        if (points.stream()
                .allMatch(point ->
                        point.offset() == retained.get(point.partition()).start())) {
            return points;
        }
        for (String topic : List.of(late.getTopic(), rejected.getTopic())) {
            List<OffsetRange> ranges = gaps.omitEarlierOutput(topic, context.getRanges(topic));
            TopicCursor cursor = new TopicCursor(context.store(), topic, ranges);
            boolean advanced = true;
            while (advanced) {
                advanced = cursor.fetchRecords(
                        cursor.listUnfinishedPartitions(ranges), TopicComparison.FETCH_WAIT_MILLIS, (_, records) -> {
                            while (records.advance()) {
                                if (tryLowerPoint(
                                        points,
                                        SideRecords.parseSourcePoint(
                                                CommittedRecord.copyOf(records).value()),
                                        retained)) {
                                    omitsRecords = true;
                                }
                            }
                        });
            }
        }
        return points;
    }

    private static boolean tryLowerPoint(List<SourcePoint> points, SourcePoint candidate, List<OffsetRange> retained) {
        int partition = candidate.partition();
        boolean isLower = partition >= 0
                && partition < points.size()
                && retained.get(partition).start() <= candidate.offset()
                && candidate.offset() < points.get(partition).offset();
        if (isLower) {
            points.set(partition, candidate);
        }
        return isLower;
    }

    /** Compares the records of the retained input that precedes the scan. It must be called before {@link #compareRecords}. */
    void compareEarlierRecords() {
        Catalog catalog = context.catalog();
        try (OrderedScan scan = new OrderedScan(
                context.store(),
                SourceSnapshot.ofPrefix(catalog.getStream(table), firstPoints, scannedRanges),
                InputSelection.createSelector(table, List.of(), catalog.references()),
                context.options().parallelism())) {
            for (OrderedScan.Batch batch = scan.readBatch(); batch != null; batch = scan.readBatch()) {
                batch.excludedRecords()
                        .forEach(excluded -> expectRecord(excluded, range -> !range.waitsForOtherStreams()));
                late.readAhead();
                rejected.readAhead();
            }
        }
    }

    /** Returns true if the removed records of {@code topic} may be those of expired input, or of input that no query requires. */
    boolean mayHaveLostUnneededRecords(TopicComparison topic) {
        return topic.hasUncommittedRecords() || firstPoints.stream().anyMatch(point -> point.offset() > 0);
    }

    Optional<String> explainOmission() {
        return omitsRecords
                ? Optional.of(
                        "The oldest late and rejected records of table \"%s\" were not compared in full, because their input, or the input that determines their watermark, is no longer retained."
                                .formatted(table))
                : Optional.empty();
    }

    /** Returns true if an earlier comparison has counted the same records. */
    boolean isRepeated() {
        return repeated;
    }

    TopicComparison getLate() {
        return late;
    }

    TopicComparison getRejected() {
        return rejected;
    }

    void compareRecords(MergedScan.Batch batch) {
        batch.excludedRecords().getOrDefault(table, List.of()).forEach(excluded -> expectRecord(excluded, _ -> true));
        batch.optionalRecords()
                .getOrDefault(table, List.of())
                .forEach(excluded -> expectRecord(excluded, range -> !range.waitsForOtherStreams()));
        late.readAhead();
        rejected.readAhead();
    }

    /** Returns false, and notes the omission, for a source record that is no longer retained. */
    private boolean admitRecord(int partition, long offset) {
        if (partition >= 0
                && partition < scannedRanges.size()
                && offset >= 0
                && offset < firstPoints.get(partition).offset()) {
            omitsRecords = true;
            return false;
        }
        return true;
    }

    private void expectRecord(RecordOutcome.Excluded excluded, Predicate<ReadRange> rangeFilter) {
        boolean required = requiredRanges.get(excluded.partition()).stream()
                .filter(rangeFilter)
                .anyMatch(range -> range.contains(excluded));
        TopicComparison topic = excluded.reason() == RecordOutcome.Reason.LATE ? late : rejected;
        topic.expectSideRecord(SideRecords.formatExcluded(excluded), required);
    }
}
