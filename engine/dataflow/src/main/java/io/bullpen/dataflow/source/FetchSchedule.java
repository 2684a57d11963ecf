package io.bullpen.dataflow.source;

import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.QuotaBackoff;
import io.bullpen.state.MemoryAccount;
import java.util.List;

/** Decides which partitions a reader fetches, when, and how many bytes of them. */
final class FetchSchedule {
    private static final int MIN_WAIT_MILLIS = 50;

    /** Is well below the gap between answers that counts as an outage. */
    private static final int MAX_WAIT_MILLIS = 500;

    /** A fetch waits for this fraction of the time since the last record, so that an idle stream costs few requests. */
    private static final int IDLE_DIVISOR = 8;

    /** The records of a fetch beyond this many times its requested bytes are fetched again later. */
    private static final long MAX_DECOMPRESSION_RATIO = 16;

    /** Replaces that ratio while the memory account is full. */
    private static final long MIN_DECOMPRESSION_RATIO = 4;

    /** Under a quota, a partition that is this far above the last step leaves the bytes to those that hold the watermark. */
    private static final long MAX_THROTTLED_LEAD_NANOS = 1_000_000_000;

    private final ShardAssignment shard;
    private final TaskSettings settings;
    private final LogService log;
    private final Scheduler clock;
    private final MemoryAccount.Reservation reservation;
    private final RowBuffer buffer;
    private final List<SourcePartition> partitions;
    private final QuotaBackoff catchUpBackoff;
    private long lastRecordMillis;

    FetchSchedule(
            ShardAssignment shard,
            TaskHost host,
            Scheduler clock,
            MemoryAccount.Reservation reservation,
            RowBuffer buffer,
            List<SourcePartition> partitions) {
        this.shard = shard;
        this.clock = clock;
        this.reservation = reservation;
        this.buffer = buffer;
        this.partitions = partitions;
        settings = host.getSettings();
        log = host.getLog();
        catchUpBackoff = new QuotaBackoff(log);
        lastRecordMillis = clock.getElapsedMillis();
    }

    /** Returns the partitions that the next steps need. The others are ahead, and their backlog stays in the log. */
    List<SourcePartition> selectPartitions() {
        long horizonNanos = findHorizonNanos();
        return partitions.stream()
                .filter(partition -> partition.getWatermarkNanos() <= horizonNanos && !partition.isAwaitingCatalog())
                .toList();
    }

    /** Returns how long a fetch of {@code selected} may wait for a record. A partition that it omits could become due meanwhile. */
    int computeWaitMillis(List<SourcePartition> selected) {
        return selected.size() < partitions.size()
                ? MIN_WAIT_MILLIS
                : Math.clamp(
                        (clock.getElapsedMillis() - lastRecordMillis) / IDLE_DIVISOR, MIN_WAIT_MILLIS, MAX_WAIT_MILLIS);
    }

    /** Returns the stored bytes to request of one partition, which gets those of all if its decoding is {@code shared}. */
    int getFetchBytes(boolean shared) {
        return Math.max(1, settings.maxFetchBytes() / (shared ? 1 : partitions.size()));
    }

    /** Returns the decompressed bytes to consume of a whole fetch. */
    long computeConsumedBytes() {
        return Math.clamp(
                reservation.getFreeBytes() / 2,
                MIN_DECOMPRESSION_RATIO * settings.maxFetchBytes(),
                MAX_DECOMPRESSION_RATIO * settings.maxFetchBytes());
    }

    void onRecords() {
        lastRecordMillis = clock.getElapsedMillis();
    }

    /** Returns the time until the next fetch, after one that began at {@code startMillis} and may have left the reader {@code behind}. */
    long computePauseMillis(long startMillis, boolean behind) {
        if (behind) {
            return shard.dataflow().primary() ? 0 : catchUpBackoff.computePauseMillis();
        }
        // At the end of the log, an immediate fetch would pay a request's cost for a few records.
        int intervalMillis = settings.computeFetchIntervalMillis(
                shard.getGeneration().tasks().size());
        return Math.max(0, startMillis + intervalMillis - clock.getElapsedMillis());
    }

    private long findHorizonNanos() {
        long horizonNanos = buffer.findHorizonNanos(2 * reservation.getAvailableFraction());
        if (!log.isFetchQuotaExceeded() || shard.dataflow().isSideOutputPass()) {
            return horizonNanos;
        }
        long lastStepNanos = Math.max(
                buffer.getAnnouncedNanos(), shard.getCheckpoint().position().timeNanos());
        return Math.min(horizonNanos, lastStepNanos + MAX_THROTTLED_LEAD_NANOS);
    }
}
