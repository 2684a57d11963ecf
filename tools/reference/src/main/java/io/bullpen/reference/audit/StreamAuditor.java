package io.bullpen.reference.audit;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.source.PartitionClassifier;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.source.RecordedGaps;
import io.bullpen.reference.store.RecordStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Classifies ranges of one stream again, and compares the outcome with what the engine recorded. */
final class StreamAuditor {
    private final RecordStore store;
    private final StreamEntry stream;
    private final RecordedGaps gaps;
    private final SideOutputIndex late;
    private final SideOutputIndex rejected;

    private final Map<DataflowEntry, ReplayMark> checkpoints = new LinkedHashMap<>();

    StreamAuditor(
            RecordStore store,
            Namespace namespace,
            Catalog catalog,
            StreamEntry stream,
            List<ReplayMark> allCheckpoints) {
        for (ReplayMark checkpoint : allCheckpoints) {
            DataflowEntry dataflow = Objects.requireNonNull(catalog.dataflows().get(checkpoint.dataflowId()));
            if (dataflow.readsStream(stream.table().name())) {
                checkpoints.put(
                        dataflow, dataflow.getInput(stream.table().name()).selectMark(checkpoint));
            }
        }
        this.store = store;
        this.stream = stream;
        String table = stream.table().name();
        gaps = new RecordedGaps(catalog);
        late = new SideOutputIndex(store, namespace.getLatePartition(table), gaps);
        rejected = new SideOutputIndex(store, namespace.getRejectedPartition(table), gaps);
    }

    /** Audits what one dataflow has read. {@code marks} are its marks in time order. */
    List<PartitionAudit> auditDataflow(List<ReplayMark> marks, AuditPeriod period) {
        List<OffsetRange> stored =
                stream.listReplayableOffsets(store.listOffsets(stream.table().topic()));
        return IntStream.range(0, Math.min(stored.size(), stream.partitionCount()))
                .parallel()
                .mapToObj(partition -> CountedRange.findRange(
                        stream.table().name(),
                        partition,
                        marks,
                        stored.get(partition).start(),
                        period))
                .flatMap(Optional::stream)
                .map(range -> auditRange(range, createClassifier(range, marks)))
                .toList();
    }

    /** Describes the parts of {@code period} that {@link #auditDataflow} omits. */
    List<String> listRetentionWarnings(List<ReplayMark> marks, AuditPeriod period) {
        List<OffsetRange> stored =
                stream.listReplayableOffsets(store.listOffsets(stream.table().topic()));
        return IntStream.range(0, stream.partitionCount())
                .mapToObj(partition -> CountedRange.findRange(stream.table().name(), partition, marks, 0, period))
                .flatMap(Optional::stream)
                .filter(range -> range.partition() >= stored.size()
                        || range.offsets().start()
                                < stored.get(range.partition()).start())
                .map(range -> "partition %d of %s is not audited in full, because offset %d is no longer retained"
                        .formatted(
                                range.partition(),
                                range.table(),
                                range.offsets().start()))
                .toList();
    }

    /** Only the watermark at the start of {@code range} is taken from the engine. */
    private PartitionClassifier createClassifier(CountedRange range, List<ReplayMark> marks) {
        Stream<SourcePoint> earlierPoints = marks.stream()
                .map(mark -> CountedRange.getPoint(mark, range.partition()))
                .filter(point -> point.offset() <= range.offsets().start());
        return new PartitionClassifier(
                stream.table(),
                stream.schemaHistory(),
                range.partition(),
                Stream.concat(stream.advances().stream(), earlierPoints).toList(),
                stream.arrivalBounds());
    }

    /** One dataflow can pass an offset before the one that commits its side output has checkpointed it. */
    private boolean isAheadOfWriter(int partition, long offset) {
        return checkpoints.entrySet().stream()
                .anyMatch(entry -> offset
                                >= CountedRange.getPoint(entry.getValue(), partition)
                                        .offset()
                        && entry.getKey()
                                .getOwnedOffsets(stream.table().name(), partition)
                                .contains(offset));
    }

    private PartitionAudit auditRange(CountedRange range, PartitionClassifier classifier) {
        LongAdder acceptedCount = new LongAdder();
        List<Long> lateOffsets = new ArrayList<>();
        List<Long> rejectedOffsets = new ArrayList<>();
        store.scanRange(new LogPartition(stream.table().topic(), range.partition()), range.offsets(), record -> {
            switch (classifier.classifyRecord(record)) {
                case RecordOutcome.Accepted _ -> acceptedCount.increment();
                case RecordOutcome.Excluded excluded ->
                    (excluded.reason() == RecordOutcome.Reason.LATE ? lateOffsets : rejectedOffsets)
                            .add(record.offset());
                case RecordOutcome.Heartbeat _ -> {}
            }
        });
        RecordCounts counts = new RecordCounts(acceptedCount.sum(), lateOffsets.size(), rejectedOffsets.size());
        long firstCoveredOffset = gaps.findFirstCoveredOffset(range.table(), range.partition());
        Predicate<Long> mayBeUncommitted =
                offset -> offset < firstCoveredOffset || isAheadOfWriter(range.partition(), offset);
        List<String> problems = new ArrayList<>(late.compareOffsets(range, lateOffsets, mayBeUncommitted));
        problems.addAll(rejected.compareOffsets(range, rejectedOffsets, mayBeUncommitted));
        if (!counts.equals(range.counts())) {
            problems.add(
                    "the engine's counts differ from the log, which has %d accepted, %d late and %d rejected records"
                            .formatted(counts.accepted(), counts.late(), counts.rejected()));
        }
        return new PartitionAudit(range, counts, problems);
    }
}
