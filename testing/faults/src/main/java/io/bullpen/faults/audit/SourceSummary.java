package io.bullpen.faults.audit;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.faults.history.Acknowledgements;
import io.bullpen.faults.history.PartitionHistory;
import io.bullpen.reference.source.PartitionClassifier;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.store.CommittedRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** Classifies one recorded stream, and derives when its table watermark reached each event time. */
final class SourceSummary {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final Acknowledgements acknowledgements;
    private final Map<SourcePoint, Long> advanceMillis;
    private final long startMillis;
    private final long endMillis;

    /** At index i, the append time of the record or advance that raised the table watermark to {@code startMillis + i}. */
    private final long[] finalityMillis;

    private final List<String> lateRecords = new ArrayList<>();
    private final List<String> rejectedRecords = new ArrayList<>();
    private long acceptedCount;
    private long acknowledgedCount;

    /** The table watermark at the end of the feed. A later row of the same millisecond waits for the closing advance. */
    private long lastWatermarkNanos = Long.MAX_VALUE;

    private long partitionWatermarkNanos;

    SourceSummary(RunHistory run, StreamEntry stream) {
        acknowledgements = run.acknowledgements();
        advanceMillis =
                run.catalogHistory().advanceMillis().getOrDefault(stream.table().name(), Map.of());
        startMillis = run.startMillis();
        endMillis = run.endMillis();
        finalityMillis = new long[Math.toIntExact(endMillis - startMillis)];

        List<PartitionHistory> partitions =
                run.log().listPartitions(stream.table().topic());
        for (int index = 0; index < partitions.size(); index++) {
            readPartition(
                    index,
                    partitions.get(index),
                    new PartitionClassifier(
                            stream.table(),
                            stream.schemaHistory(),
                            index,
                            stream.advances(),
                            stream.arrivalBounds(),
                            stream.listClockLeads()));
        }
    }

    static String formatRecordId(int partition, long offset) {
        return "partition " + partition + " offset " + offset;
    }

    long getAcceptedCount() {
        return acceptedCount;
    }

    /** Returns the number of acknowledged records that the consumer received unchanged. */
    long getAcknowledgedCount() {
        return acknowledgedCount;
    }

    List<String> listLateRecords() {
        return lateRecords;
    }

    List<String> listRejectedRecords() {
        return rejectedRecords;
    }

    /** Returns a lower bound of the time at which the table watermark reached {@code watermarkNanos}. */
    long findFinalityMillis(long watermarkNanos) {
        int index = findIndex(watermarkNanos);
        return index == finalityMillis.length || watermarkNanos > lastWatermarkNanos
                ? endMillis
                : finalityMillis[Math.max(index, 0)];
    }

    private void readPartition(int partition, PartitionHistory history, PartitionClassifier classifier) {
        AtomicInteger nextIndex = new AtomicInteger();
        classifier.applyAdvances(0);
        nextIndex.set(findIndex(classifier.getWatermarkNanos()) + 1);
        partitionWatermarkNanos = classifier.getWatermarkNanos();
        Queue<SourcePoint> advances = advanceMillis.keySet().stream()
                .filter(advance -> advance.partition() == partition)
                .collect(Collectors.toCollection(ArrayDeque::new));
        history.visitRecords(observation -> {
            CommittedRecord record = observation.record();
            applyAdvances(advances, record.offset(), nextIndex);
            acknowledgedCount += acknowledgements.containsRecord(partition, record) ? 1 : 0;
            switch (classifier.classifyRecord(record)) {
                case RecordOutcome.Accepted _ -> acceptedCount++;
                case RecordOutcome.Excluded excluded ->
                    (excluded.reason() == RecordOutcome.Reason.LATE ? lateRecords : rejectedRecords)
                            .add(formatRecordId(partition, record.offset()));
                case RecordOutcome.Heartbeat _ -> {}
            }
            raiseFinality(nextIndex, classifier.getWatermarkNanos(), record.timestampMillis());
        });
        applyAdvances(advances, Long.MAX_VALUE, nextIndex);
        raiseFinality(nextIndex, Long.MAX_VALUE, endMillis);
        lastWatermarkNanos = Math.min(lastWatermarkNanos, partitionWatermarkNanos);
    }

    private void applyAdvances(Queue<SourcePoint> advances, long offset, AtomicInteger nextIndex) {
        while (!advances.isEmpty() && advances.element().offset() <= offset) {
            SourcePoint advance = advances.remove();
            long timeMillis = Objects.requireNonNull(advanceMillis.get(advance));
            raiseFinality(nextIndex, advance.watermarkNanos(), Math.min(timeMillis, endMillis));
        }
    }

    /** Records that one partition, whose watermark was below {@code nextIndex}, reached {@code watermarkNanos}. */
    private void raiseFinality(AtomicInteger nextIndex, long watermarkNanos, long timeMillis) {
        if (timeMillis < endMillis) {
            partitionWatermarkNanos = Math.max(partitionWatermarkNanos, watermarkNanos);
        }
        int endIndex = Math.min(findIndex(watermarkNanos) + 1, finalityMillis.length);
        for (int index = nextIndex.getAndAccumulate(endIndex, Math::max); index < endIndex; index++) {
            finalityMillis[index] = Math.max(finalityMillis[index], timeMillis);
        }
    }

    private int findIndex(long watermarkNanos) {
        return Math.clamp(Math.floorDiv(watermarkNanos, NANOS_PER_MILLI) - startMillis, -1, finalityMillis.length);
    }
}
