package io.bullpen.dataflow.source;

import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.dataflow.protocol.RecentOutcomes;

/** Derives the recent history of one source partition from samples of its watermark and cumulative counts. */
final class PartitionMonitor {
    private static final int INTERVAL_MILLIS = 60_000;

    private SourcePoint lastAdvance;
    private long lastAdvanceMillis;
    private RecordCounts previousIntervalStart;
    private RecordCounts intervalStart;
    private long intervalStartMillis;

    PartitionMonitor(SourcePoint start, long nowMillis) {
        lastAdvance = start;
        lastAdvanceMillis = nowMillis;
        previousIntervalStart = start.counts();
        intervalStart = start.counts();
        intervalStartMillis = nowMillis;
    }

    void addSample(SourcePoint point, long nowMillis) {
        if (point.watermarkNanos() > lastAdvance.watermarkNanos()) {
            lastAdvance = point;
            lastAdvanceMillis = nowMillis;
        }
        if (nowMillis - intervalStartMillis >= INTERVAL_MILLIS) {
            previousIntervalStart = intervalStart;
            intervalStart = point.counts();
            intervalStartMillis = nowMillis;
        }
    }

    long getLastAdvanceMillis() {
        return lastAdvanceMillis;
    }

    RecentOutcomes computeOutcomes(RecordCounts counts, String lastRejection) {
        return new RecentOutcomes(
                counts, counts.minus(previousIntervalStart), counts.minus(lastAdvance.counts()), lastRejection);
    }
}
