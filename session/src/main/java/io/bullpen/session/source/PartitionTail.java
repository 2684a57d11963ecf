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

    PartitionTail(int partition, long latenessNanos) {
        this.partition = partition;
        this.latenessNanos = latenessNanos;
    }

    /** Returns the last {@code maxRecords} offsets of {@code available}, without those already scanned. */
    OffsetRange selectRange(OffsetRange available, int maxRecords) {
        return new OffsetRange(
                Math.max(nextOffset, Math.max(available.start(), available.end() - maxRecords)), available.end());
    }

    void addRecord(long offset, RecordClassifier.Kind kind, RecordClassifier classifier) {
        long timeNanos = classifier.getTimeNanos();
        if (kind == RecordClassifier.Kind.HEARTBEAT) {
            watermarkNanos =
                    Math.max(watermarkNanos, Math.min(timeNanos, subtractLateness(classifier.getTimeCapNanos())));
        } else if (kind == RecordClassifier.Kind.ROW) {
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
