package io.bullpen.session.index;

import io.bullpen.environment.log.TopicDescription;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when the leader stores one index again. Its times are values of {@link System#nanoTime}. */
final class SnapshotSchedule {
    /** The rate at which all indexes together are written, unless a reason below requires more. */
    private static final long BYTES_PER_SECOND = 2 << 20;

    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Once the results pause, the cluster may be stopped for longer than their retention. */
    private static final int PAUSE_SPEEDUP = 16;

    /** A restore replays at most about this many results per row of the index, or {@code MAX_REPLAY_COUNT} if that is more. */
    private static final int REPLAY_COUNT_PER_ROW = 4;

    private static final int MAX_REPLAY_COUNT = 2_000_000;
    private static final int SNAPSHOTS_PER_RETENTION = 4;

    private IndexTable.@Nullable Size savedSize;
    private long savedNanos;
    private long lastOffsetSum = -1;
    private long lastChangeNanos;

    /** {@code totalBytes} is the size of all indexes. */
    boolean isDue(IndexTable.Size size, long totalBytes, long nowNanos) {
        if (size.offsetSum() != lastOffsetSum) {
            lastOffsetSum = size.offsetSum();
            lastChangeNanos = nowNanos;
        }
        if (savedSize == null) {
            return true;
        }
        long elapsedNanos = nowNanos - savedNanos;
        if (size.offsetSum() == savedSize.offsetSum() || elapsedNanos < MIN_INTERVAL_NANOS) {
            return false;
        }
        long intervalNanos = TimeUnit.SECONDS.toNanos(totalBytes / BYTES_PER_SECOND);
        return elapsedNanos
                        >= (nowNanos - lastChangeNanos >= MIN_INTERVAL_NANOS
                                ? intervalNanos / PAUSE_SPEEDUP
                                : intervalNanos)
                || size.changeCount() - savedSize.changeCount()
                        >= Math.max(MAX_REPLAY_COUNT, REPLAY_COUNT_PER_ROW * size.rowCount());
    }

    /** Returns true if the results since the last snapshot may soon expire, and {@code size} has some. */
    boolean approachesRetention(IndexTable.Size size, TopicDescription results, long nowNanos) {
        if (savedSize == null
                || size.offsetSum() == savedSize.offsetSum()
                || nowNanos - savedNanos < MIN_INTERVAL_NANOS) {
            return false;
        }
        // A result in the topic is assumed to be no larger than its row with the overhead of the table.
        long unsavedBytes =
                (size.changeCount() - savedSize.changeCount()) * (size.byteCount() / Math.max(1, size.rowCount()));
        return (results.retentionMillis() >= 0
                        && TimeUnit.NANOSECONDS.toMillis(nowNanos - savedNanos)
                                >= results.retentionMillis() / SNAPSHOTS_PER_RETENTION)
                || (results.retentionBytes() >= 0
                        && unsavedBytes >= results.retentionBytes() / SNAPSHOTS_PER_RETENTION);
    }

    void recordSnapshot(IndexTable.Size size, long nowNanos) {
        savedSize = size;
        savedNanos = nowNanos;
    }
}
