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
    private final LeadCheck leadCheck;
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
        leadCheck = new LeadCheck(table, partition);
    }

    public long getNanos() {
        return watermarkNanos;
    }

    /** Takes the recorded advances, arrival bounds and clock leads. Applying an advance again has no effect. */
    public void setCatalog(Catalog catalog) {
        arrivalCheck.setCatalog(catalog);
        leadCheck.setCatalog(catalog);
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
        setClock(nowNanos, 0);
    }

    /** Also takes that instant on the clock of the {@link EndOffsetHistory}. */
    void setClock(long nowNanos, long elapsedMillis) {
        arrivalCheck.setClock(nowNanos);
        leadCheck.setClock(nowNanos, elapsedMillis);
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
        if (checked != kind) {
            return checked;
        }
        if (kind == RecordClassifier.Kind.ROW && classifier.getMinTimeNanos() < watermarkNanos) {
            return RecordClassifier.Kind.LATE;
        }
        long timeNanos = classifier.computeCappedNanos(kind);
        var _ = leadCheck.selectRange(record.getOffset());
        if (computeWatermark(timeNanos) > watermarkNanos
                && leadCheck.needsHigherLead(record, timeNanos, watermarkNanos)) {
            return RecordClassifier.Kind.EARLY;
        }
        leadCheck.admitTime(timeNanos);
        raiseWatermark(computeWatermark(timeNanos));
        return kind;
    }

    /**
     * Is {@link #applyRecord} for the records of {@link RecordClassifier#countOrdinaryRecords}, whose times start at {@code
     * firstRow}. Stops before one that may not remain a {@code ROW}, and returns the number of applied records.
     */
    public int applyPunctualRows(long firstOffset, long[] times, int firstRow, int maxCount) {
        long endOffset = Math.min(nextAdvanceOffset, leadCheck.selectRange(firstOffset));
        long limitNanos = Math.min(arrivalCheck.findLimitNanos(firstOffset), leadCheck.getLimitNanos());
        int endCount = Math.clamp(Math.min(endOffset, arrivalCheck.getRangeEndOffset()) - firstOffset, 0, maxCount);
        long maxTimeNanos = Long.MIN_VALUE;
        int count = 0;
        for (; count < endCount; count++) {
            long timeNanos = times[firstRow + count];
            if (timeNanos > limitNanos || timeNanos < watermarkNanos || timeNanos < subtractLateness(maxTimeNanos)) {
                break;
            }
            maxTimeNanos = Math.max(maxTimeNanos, timeNanos);
        }
        if (count > 0) {
            arrivalCheck.admitTime(maxTimeNanos);
            leadCheck.admitTime(maxTimeNanos);
            raiseWatermark(computeWatermark(maxTimeNanos));
        }
        return count;
    }

    /** Returns {@code timeNanos} less the clock lead of the last {@link #applyRecord}, which returned {@code ROW}. */
    public long subtractLead(long timeNanos) {
        return leadCheck.subtractLead(timeNanos);
    }

    LeadCheck getLeadCheck() {
        return leadCheck;
    }

    ArrivalCheck getArrivalCheck() {
        return arrivalCheck;
    }

    private void raiseWatermark(long newWatermarkNanos) {
        watermarkNanos = Math.max(watermarkNanos, newWatermarkNanos);
    }

    private long computeWatermark(long timeNanos) {
        return subtractLateness(leadCheck.subtractLead(timeNanos));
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
