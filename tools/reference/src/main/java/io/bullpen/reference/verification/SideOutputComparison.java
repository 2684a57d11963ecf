package io.bullpen.reference.verification;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.reference.source.MergedScan;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.source.SourceSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/** Compares the late and rejected outputs of one stream with the reference's classification. */
final class SideOutputComparison {
    private final String table;
    private final TopicComparison late;
    private final TopicComparison rejected;
    /** By source partition, the offset from which the side outputs must be complete. No query need read below it. */
    private final long[] firstRequiredOffsets;

    /** Records are required only while a query on {@code inputs}, which include {@code table}, is running. */
    SideOutputComparison(VerificationContext context, String table, List<DataflowInput> inputs) {
        this.table = table;
        late = TopicComparison.ofSideOutput(
                context, context.namespace().getLatePartition(table), SideRecords::normalizeExcluded);
        rejected = TopicComparison.ofSideOutput(
                context, context.namespace().getRejectedPartition(table), SideRecords::normalizeExcluded);
        Catalog catalog = context.catalog();
        OptionalLong startNanos = catalog.queries().values().stream()
                .filter(entry -> entry.endNanos() == QueryEntry.NO_END
                        && DataflowInput.listInputs(entry.query().plan()).equals(inputs))
                .mapToLong(entry -> entry.query().startNanos())
                .min();
        firstRequiredOffsets = new long[catalog.getStream(table).partitionCount()];
        if (startNanos.isEmpty()) {
            Arrays.fill(firstRequiredOffsets, Long.MAX_VALUE);
        } else if (startNanos.getAsLong() > Long.MIN_VALUE) {
            Arrays.setAll(
                    firstRequiredOffsets,
                    partition -> SourceSnapshot.findFirstPoint(catalog, table, partition)
                            .map(SourcePoint::offset)
                            .orElse(0L));
        }
        RecordedGaps gaps = new RecordedGaps(catalog);
        Arrays.setAll(
                firstRequiredOffsets,
                partition -> Math.max(firstRequiredOffsets[partition], gaps.findFirstCoveredOffset(table, partition)));
    }

    TopicComparison getLate() {
        return late;
    }

    TopicComparison getRejected() {
        return rejected;
    }

    void compareRecords(MergedScan.Batch batch) {
        for (RecordOutcome.Excluded excluded : batch.excludedRecords().getOrDefault(table, List.of())) {
            expectRecord(excluded, excluded.record().offset() >= firstRequiredOffsets[excluded.partition()]);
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
