package io.bullpen.lifecycle.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.StreamTable;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The newest event time and the watermark of one partition, according to the records scanned so far. */
final class PartitionTail {
    private final StreamTable table;
    private final int partition;
    private final PartitionWatermark watermark;

    /** By event time, the points before the rows that are ahead of their log timestamp and of all earlier rows. */
    private final NavigableMap<Long, SourcePoint> futureRows = new TreeMap<>();

    /** The point before the first record whose outcome depends on an arrival bound or a clock lead that a reader has yet to request. */
    private @Nullable SourcePoint firstUndecided;

    private long nextOffset;
    private long newestNanos = Long.MIN_VALUE;
    private long maxAcceptedNanos = Long.MIN_VALUE;

    /** The offset after the last record that a scan has skipped. */
    private long skippedEndOffset;

    /** An estimate of the highest capped event time of skipped records: the cap of their first scanned successor. */
    private long skippedCapNanos = Long.MIN_VALUE;

    PartitionTail(StreamTable table, int partition) {
        this.table = table;
        this.partition = partition;
        watermark = new PartitionWatermark(table, partition, Long.MIN_VALUE);
    }

    /** Returns the last {@code maxRecords} offsets of {@code available}, without those already scanned. */
    OffsetRange startScan(Catalog catalog, long nowNanos, OffsetRange available, int maxRecords) {
        watermark.setCatalog(catalog);
        watermark.setClock(nowNanos);
        long startOffset = Math.max(nextOffset, available.start());
        if (startOffset < available.end() - maxRecords) {
            startOffset = available.end() - maxRecords;
            skippedEndOffset = startOffset;
            skippedCapNanos = Long.MAX_VALUE;
        }
        return new OffsetRange(startOffset, available.end());
    }

    void addRecord(RecordCursor record, RecordClassifier.Kind decodedKind, RecordClassifier classifier) {
        long previousNanos = watermark.getNanos();
        RecordClassifier.Kind kind = watermark.applyRecord(decodedKind, record, classifier);
        if (kind == RecordClassifier.Kind.ROW || kind == RecordClassifier.Kind.HEARTBEAT) {
            maxAcceptedNanos = Math.max(maxAcceptedNanos, classifier.getTimeNanos());
            skippedCapNanos = Math.min(skippedCapNanos, classifier.getTimeCapNanos());
        }
        if ((kind == RecordClassifier.Kind.UNDECIDED || kind == RecordClassifier.Kind.EARLY)
                && firstUndecided == null) {
            firstUndecided = new SourcePoint(partition, record.getOffset(), previousNanos);
        }
        if (kind == RecordClassifier.Kind.ROW) {
            long timeNanos = classifier.getTimeNanos();
            newestNanos = Math.max(newestNanos, watermark.subtractLead(classifier.computeCappedNanos(kind)));
            if (timeNanos > newestNanos && futureRows.ceilingKey(timeNanos) == null) {
                futureRows.put(timeNanos, new SourcePoint(partition, record.getOffset(), previousNanos));
            }
        }
    }

    void finishScan(long reachedOffset) {
        nextOffset = reachedOffset;
        watermark.applyAdvances(reachedOffset);
        futureRows.headMap(newestNanos, true).clear();
    }

    /** Returns true if no skipped record can have raised the watermark further, given that log timestamps do not decrease. */
    boolean isExact() {
        return skippedCapNanos <= watermark.getNanos() + table.latenessNanos();
    }

    /** Corrects {@link #isExact} for decreasing log timestamps, given the first offset with {@link #computeMinRaisingMillis}. */
    void setFirstRaisingOffset(long offset) {
        if (!hasScannedFrom(offset)) {
            skippedCapNanos = Long.MAX_VALUE;
        }
    }

    boolean hasScannedFrom(long offset) {
        return skippedEndOffset <= offset;
    }

    /** Returns the largest event time, where each counts as at most its record's log timestamp plus 1 ms, less its clock lead. */
    long getNewestNanos() {
        return newestNanos;
    }

    long getMaxAcceptedNanos() {
        return maxAcceptedNanos;
    }

    /** Returns the offset below which a start point can depend on the clock leads that the scans have applied. */
    long getDecidedOffset() {
        return firstUndecided == null ? nextOffset : firstUndecided.offset();
    }

    SourcePoint getEndPoint() {
        return new SourcePoint(partition, nextOffset, watermark.getNanos());
    }

    /** Returns a log timestamp below which the capped event time of a record is too low to reach the watermark. */
    long computeMinRaisingMillis() {
        return TimeUnit.NANOSECONDS.toMillis(watermark.getNanos() + table.latenessNanos()) - 1;
    }

    /** Returns a log timestamp below which a record can neither be a row from {@code startNanos} on, nor raise the watermark. */
    long computeMinRelevantMillis(long startNanos) {
        Long skewNanos = table.maxFutureSkewNanos();
        if (skewNanos == null || startNanos < skewNanos) {
            return 0;
        }
        return TimeUnit.NANOSECONDS.toMillis(
                Math.min(startNanos - skewNanos, watermark.getNanos() + table.latenessNanos()));
    }

    /**
     * Returns a point before every scanned row at or after {@code startNanos}, which is above the newest time.
     * It is also before every undecided record, because the records below a start point count as accepted.
     */
    SourcePoint findStartPoint(long startNanos) {
        Map.Entry<Long, SourcePoint> firstRow = futureRows.ceilingEntry(startNanos);
        SourcePoint point = firstRow == null ? getEndPoint() : firstRow.getValue();
        return firstUndecided != null && firstUndecided.offset() < point.offset() ? firstUndecided : point;
    }
}
