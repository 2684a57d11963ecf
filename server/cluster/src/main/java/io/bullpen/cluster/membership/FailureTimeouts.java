package io.bullpen.cluster.membership;

import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.Scheduler;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The times after which a worker counts as failed. They grow with the cluster, and while it is congested. */
final class FailureTimeouts {
    static final int MIN_HEARTBEAT_TIMEOUT_MILLIS = 2000;

    /** One false suspicion restarts every task, and both the chance of one and a worker's links grow with the cluster. */
    private static final int HEARTBEAT_TIMEOUT_MILLIS_PER_WORKER = 20;

    private static final int MIN_CATALOG_TIMEOUT_MILLIS = 4000;
    private static final int CATALOG_TIMEOUT_MILLIS_PER_WORKER = 100;

    /** Applies while several workers are late. That indicates an overload, which a restart would increase. */
    private static final int CONGESTED_TIMEOUT_FACTOR = 4;

    private static final int CONGESTION_MEMORY_MILLIS = 30_000;

    private final Scheduler clock;
    private final IntSupplier workerCount;
    private @Nullable String lastLateWorkerId;
    private long lastLateMillis;
    private long congestionEndMillis = Long.MIN_VALUE;

    FailureTimeouts(Scheduler clock, IntSupplier workerCount) {
        this.clock = clock;
        this.workerCount = workerCount;
    }

    /** Returns the time after which two heartbeats in a row are missing. */
    static int computeSilenceMillis(int workerCount) {
        return NodeEnvironment.computeHeartbeatIntervalMillis(workerCount) * 5 / 2;
    }

    /**
     * Takes a report that follows the previous one by {@code intervalMillis}. Late reports that arrive together have a common
     * cause, such as a broker's failover, which has just ended.
     */
    void onReport(String workerId, long intervalMillis) {
        long maxIntervalMillis = computeNormalTimeoutMillis() / 2;
        if (intervalMillis <= maxIntervalMillis) {
            return;
        }
        if (lastLateWorkerId != null
                && !workerId.equals(lastLateWorkerId)
                && clock.getElapsedMillis() - lastLateMillis > maxIntervalMillis) {
            congestionEndMillis = lastLateMillis + CONGESTION_MEMORY_MILLIS;
        }
        lastLateWorkerId = workerId;
        lastLateMillis = clock.getElapsedMillis();
    }

    boolean isCongested() {
        return clock.getElapsedMillis() < congestionEndMillis;
    }

    long computeHeartbeatTimeoutMillis() {
        return getFactor() * computeNormalTimeoutMillis();
    }

    /** Returns the time for which a worker may be unable to read the catalog while the leader can. */
    long computeCatalogTimeoutMillis() {
        return getFactor()
                * Math.max(MIN_CATALOG_TIMEOUT_MILLIS, workerCount.getAsInt() * CATALOG_TIMEOUT_MILLIS_PER_WORKER);
    }

    /** Returns the time in which a worker that a peer reports unreachable must send a heartbeat. */
    int computeConfirmationMillis() {
        return computeSilenceMillis(workerCount.getAsInt());
    }

    private long getFactor() {
        return isCongested() ? CONGESTED_TIMEOUT_FACTOR : 1;
    }

    private long computeNormalTimeoutMillis() {
        return Math.max(MIN_HEARTBEAT_TIMEOUT_MILLIS, workerCount.getAsInt() * HEARTBEAT_TIMEOUT_MILLIS_PER_WORKER);
    }
}
