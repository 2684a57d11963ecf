package io.bullpen.dataflow.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.RequiredWatermark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.StreamTable;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The watermark of one source partition, and the rules that depend on it or on the catalog. Dataflows, previews and the
 * search for {@code 'latest'} all pass their records through this class, in offset order.
 */
public final class PartitionWatermark {
    private final String table;
    private final String topic;
    private final int partition;
    private final long latenessNanos;
    private final ArrivalCheck arrivalCheck;
    private final Queue<SourcePoint> pendingAdvances =
            new PriorityQueue<>(Comparator.comparingLong(SourcePoint::offset));
    private List<SourcePoint> knownAdvances = List.of();
    private long nextAdvanceOffset = Long.MAX_VALUE;
    private long watermarkNanos;
    private @Nullable SourcePoint requiredPoint;

    /** {@link #setCatalog} and {@link #setClock} must precede the first record. */
    public PartitionWatermark(StreamTable table, int partition, long watermarkNanos) {
        this.table = table.name();
        topic = table.topic();
        this.partition = partition;
        this.watermarkNanos = watermarkNanos;
        latenessNanos = table.latenessNanos();
        arrivalCheck = new ArrivalCheck(table, partition);
    }

    public long getNanos() {
        return watermarkNanos;
    }

    /** Takes the recorded advances and arrival bounds. Applying an advance again has no effect. */
    public void setCatalog(Catalog catalog) {
        arrivalCheck.setCatalog(catalog);
        List<SourcePoint> advances = catalog.getStream(table).advances();
        if (!advances.equals(knownAdvances)) {
            pendingAdvances.clear();
            advances.stream()
                    .filter(advance -> advance.partition() == partition)
                    .forEach(pendingAdvances::add);
            updateNextAdvanceOffset();
        }
        knownAdvances = advances;
    }

    /** Takes the {@link RequiredWatermark} of the dataflow that reads this partition. */
    void setRequirement(Catalog catalog, int dataflowId) {
        requiredPoint = catalog.getStream(table).requiredWatermarks().stream()
                .filter(required ->
                        required.dataflowId() == dataflowId && required.point().partition() == partition)
                .map(RequiredWatermark::point)
                .findFirst()
                .orElse(null);
    }

    /** Takes a wall-clock time at which the next records already existed. */
    public void setClock(long nowNanos) {
        arrivalCheck.setClock(nowNanos);
    }

    /** Applies the recorded advances that precede the record at {@code offset}. */
    public void applyAdvances(long offset) {
        while (nextAdvanceOffset <= offset) {
            if (requiredPoint != null
                    && nextAdvanceOffset >= requiredPoint.offset()
                    && watermarkNanos < requiredPoint.watermarkNanos()) {
                throw MissingData.createTruncationFailure(new LogPartition(topic, partition), requiredPoint.offset());
            }
            raiseWatermark(pendingAdvances.remove().watermarkNanos());
            updateNextAdvanceOffset();
        }
    }

    /**
     * Returns the final kind of the record for which {@code classifier} has just returned {@code kind}. Only a {@code
     * ROW} or a {@code HEARTBEAT} raises the watermark.
     */
    public RecordClassifier.Kind applyRecord(
            RecordClassifier.Kind kind, RecordCursor record, RecordClassifier classifier) {
        applyAdvances(record.getOffset());
        if (kind != RecordClassifier.Kind.ROW && kind != RecordClassifier.Kind.HEARTBEAT) {
            return kind;
        }
        RecordClassifier.Kind checked = arrivalCheck.checkRecord(kind, record, classifier, watermarkNanos);
        long timeNanos = classifier.getTimeNanos();
        if (checked == RecordClassifier.Kind.ROW) {
            if (classifier.getMinTimeNanos() < watermarkNanos) {
                return RecordClassifier.Kind.LATE;
            }
            raiseWatermark(subtractLateness(Math.min(timeNanos, classifier.getTimeCapNanos())));
        } else if (checked == RecordClassifier.Kind.HEARTBEAT) {
            raiseWatermark(Math.min(timeNanos, subtractLateness(classifier.getTimeCapNanos())));
        }
        return checked;
    }

    /**
     * Is {@link #applyRecord} for the records of {@link RecordClassifier#countOrdinaryRecords}, whose times start at {@code
     * firstRow}. Stops before one that may not remain a {@code ROW}, and returns the number of applied records.
     */
    int applyPunctualRows(long firstOffset, long[] times, int firstRow, int maxCount) {
        long limitNanos = arrivalCheck.findLimitNanos(firstOffset);
        int endCount =
                Math.clamp(Math.min(nextAdvanceOffset, arrivalCheck.getRangeEndOffset()) - firstOffset, 0, maxCount);
        long maxTimeNanos = Long.MIN_VALUE;
        int count = 0;
        for (; count < endCount; count++) {
            long timeNanos = times[firstRow + count];
            if (timeNanos > limitNanos || timeNanos < watermarkNanos || timeNanos < subtractLateness(maxTimeNanos)) {
                break;
            }
            maxTimeNanos = Math.max(maxTimeNanos, timeNanos);
        }
        arrivalCheck.admitTime(maxTimeNanos);
        raiseWatermark(subtractLateness(maxTimeNanos));
        return count;
    }

    ArrivalCheck getArrivalCheck() {
        return arrivalCheck;
    }

    private void raiseWatermark(long newWatermarkNanos) {
        watermarkNanos = Math.max(watermarkNanos, newWatermarkNanos);
    }

    private long subtractLateness(long timeNanos) {
        return Math.max(timeNanos, Long.MIN_VALUE + latenessNanos) - latenessNanos;
    }

    private void updateNextAdvanceOffset() {
        nextAdvanceOffset = pendingAdvances.isEmpty()
                ? Long.MAX_VALUE
                : pendingAdvances.element().offset();
    }
}
