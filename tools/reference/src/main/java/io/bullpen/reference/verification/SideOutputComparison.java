package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.source.MergedScan;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.source.SourceSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Compares the late and rejected outputs of one stream with the reference's classification. */
final class SideOutputComparison {
    private final String table;
    private final boolean repeated;
    private final TopicComparison late;
    private final TopicComparison rejected;
    /** By source partition, where the side outputs must be complete. */
    private final List<Set<ReadRange>> requiredRanges = new ArrayList<>();

    /** The offsets that the reference classifies. */
    private final List<OffsetRange> scannedRanges;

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
        late.retainKeys(SideRecords.createSourceFilter(this::admitRecord));
        rejected.retainKeys(SideRecords.createSourceFilter(this::admitRecord));
        boolean running = catalog.queries().values().stream()
                .anyMatch(entry -> entry.endNanos() == QueryEntry.NO_END
                        && DataflowInput.listInputs(entry.query().plan()).equals(inputs));
        for (int partition = 0; partition < scannedRanges.size(); partition++) {
            long firstOffset = new RecordedGaps(catalog).findFirstCoveredOffset(table, partition);
            Set<ReadRange> ranges = new HashSet<>();
            for (QueryEntry entry : catalog.queries().values()) {
                Optional<SourcePoint> start = SourceSnapshot.findQueryStart(catalog, entry, table, partition);
                if (start.isEmpty() || entry.getEntryNanos() >= entry.endNanos()) {
                    continue;
                }
                if (start.get().offset() < scannedRanges.get(partition).start()) {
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

    Optional<String> explainOmission() {
        return omitsRecords
                ? Optional.of(
                        "The oldest late and rejected records of table \"%s\" were not compared, because their input is no longer retained."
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

    /** Returns false, and notes the omission, for a source record that precedes the scan. */
    private boolean admitRecord(int partition, long offset) {
        if (partition >= 0
                && partition < scannedRanges.size()
                && offset >= 0
                && offset < scannedRanges.get(partition).start()) {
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
