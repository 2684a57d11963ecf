package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.reference.source.MergedScan;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.source.SourceSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Compares the late and rejected outputs of one stream with the reference's classification. */
final class SideOutputComparison {
    private final String table;
    private final TopicComparison late;
    private final TopicComparison rejected;
    /** By source partition, where the side outputs must be complete. */
    private final List<Set<ReadRange>> requiredRanges = new ArrayList<>();

    /** A query reads from {@code startOffset} until the partition's watermark reaches {@code endNanos}. */
    private record ReadRange(long startOffset, long endNanos) {
        boolean contains(RecordOutcome.Excluded excluded) {
            return excluded.record().offset() >= startOffset && excluded.watermarkNanos() < endNanos;
        }
    }

    /** Records are required only while a query on {@code inputs}, which include {@code table}, is running. */
    SideOutputComparison(VerificationContext context, String table, List<DataflowInput> inputs) {
        this.table = table;
        late = TopicComparison.ofSideOutput(
                context, context.namespace().getLatePartition(table), SideRecords::normalizeExcluded);
        rejected = TopicComparison.ofSideOutput(
                context, context.namespace().getRejectedPartition(table), SideRecords::normalizeExcluded);
        Catalog catalog = context.catalog();
        boolean running = catalog.queries().values().stream()
                .anyMatch(entry -> entry.endNanos() == QueryEntry.NO_END
                        && DataflowInput.listInputs(entry.query().plan()).equals(inputs));
        for (int partition = 0; partition < catalog.getStream(table).partitionCount(); partition++) {
            long firstOffset = new RecordedGaps(catalog).findFirstCoveredOffset(table, partition);
            Set<ReadRange> ranges = new HashSet<>();
            for (QueryEntry entry : catalog.queries().values()) {
                if (running && entry.getEntryNanos() < entry.endNanos()) {
                    // A query from the beginning must read every record, whatever start point the engine has stored.
                    SourceSnapshot.findQueryStart(catalog, entry, table, partition)
                            .map(start -> entry.query().startNanos() == Long.MIN_VALUE ? 0 : start.offset())
                            .ifPresent(offset ->
                                    ranges.add(new ReadRange(Math.max(offset, firstOffset), entry.endNanos())));
                }
            }
            requiredRanges.add(ranges);
        }
    }

    TopicComparison getLate() {
        return late;
    }

    TopicComparison getRejected() {
        return rejected;
    }

    void compareRecords(MergedScan.Batch batch) {
        for (RecordOutcome.Excluded excluded : batch.excludedRecords().getOrDefault(table, List.of())) {
            expectRecord(
                    excluded,
                    requiredRanges.get(excluded.partition()).stream().anyMatch(range -> range.contains(excluded)));
        }
        batch.optionalRecords()
                .getOrDefault(table, List.of())
                .forEach(excluded -> expectRecord(excluded, /* required= */ false));
        late.readAhead();
        rejected.readAhead();
    }

    private void expectRecord(RecordOutcome.Excluded excluded, boolean required) {
        TopicComparison topic = excluded.reason() == RecordOutcome.Reason.LATE ? late : rejected;
        topic.expectSideRecord(SideRecords.formatExcluded(excluded), required);
    }
}
