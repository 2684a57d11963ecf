package io.bullpen.session.source;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.dataflow.task.RecordClassifier;
import io.bullpen.environment.log.OffsetRange;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The newest event time and the watermark of one partition, according to the records scanned so far. */
final class PartitionTail {
    private final int partition;
    private final long latenessNanos;
    /** By event time, the points before the rows that are ahead of their log timestamp and of all earlier rows. */
    private final NavigableMap<Long, SourcePoint> futureRows = new TreeMap<>();

    private long nextOffset;
    private long newestNanos = Long.MIN_VALUE;
    private long watermarkNanos = Long.MIN_VALUE;

    /** A bound on the capped event times of skipped records: the cap of their first scanned successor. */
    private long skippedCapNanos = Long.MIN_VALUE;

    PartitionTail(int partition, long latenessNanos) {
        this.partition = partition;
        this.latenessNanos = latenessNanos;
    }

    /** Returns the last {@code maxRecords} offsets of {@code available}, without those already scanned. */
    OffsetRange startScan(OffsetRange available, int maxRecords) {
        long startOffset = Math.max(nextOffset, available.start());
        if (startOffset < available.end() - maxRecords) {
            startOffset = available.end() - maxRecords;
            skippedCapNanos = Long.MAX_VALUE;
        }
        return new OffsetRange(startOffset, available.end());
    }

    /** Returns true if no skipped record can have a newer event time, given that log timestamps do not decrease. */
    boolean isExact() {
        return skippedCapNanos <= newestNanos;
    }

    /** Discards what has been scanned. */
    void reset() {
        futureRows.clear();
        nextOffset = 0;
        newestNanos = Long.MIN_VALUE;
        watermarkNanos = Long.MIN_VALUE;
        skippedCapNanos = Long.MIN_VALUE;
    }

    void addRecord(long offset, RecordClassifier.Kind kind, RecordClassifier classifier) {
        long timeNanos = classifier.getTimeNanos();
        if (kind == RecordClassifier.Kind.HEARTBEAT) {
            watermarkNanos =
                    Math.max(watermarkNanos, Math.min(timeNanos, subtractLateness(classifier.getTimeCapNanos())));
        } else if (kind == RecordClassifier.Kind.ROW) {
            skippedCapNanos = Math.min(skippedCapNanos, classifier.getTimeCapNanos());
            newestNanos = Math.max(newestNanos, Math.min(timeNanos, classifier.getTimeCapNanos()));
            if (timeNanos > newestNanos && futureRows.ceilingKey(timeNanos) == null) {
                futureRows.put(timeNanos, new SourcePoint(partition, offset, watermarkNanos));
            }
            watermarkNanos = Math.max(watermarkNanos, subtractLateness(newestNanos));
        }
    }

    void finishScan(long reachedOffset) {
        nextOffset = reachedOffset;
        futureRows.headMap(newestNanos, true).clear();
    }

    /** Returns the largest event time, where each counts as at most its record's log timestamp plus 1 ms. */
    long getNewestNanos() {
        return newestNanos;
    }

    SourcePoint getEndPoint() {
        return new SourcePoint(partition, nextOffset, watermarkNanos);
    }

    /** Returns a point before every scanned row at or after {@code startNanos}, which is above the newest time. */
    SourcePoint findStartPoint(long startNanos) {
        Map.Entry<Long, SourcePoint> firstRow = futureRows.ceilingEntry(startNanos);
        return firstRow == null ? getEndPoint() : firstRow.getValue();
    }

    private long subtractLateness(long timeNanos) {
        return Math.max(timeNanos, Long.MIN_VALUE + latenessNanos) - latenessNanos;
    }
}
