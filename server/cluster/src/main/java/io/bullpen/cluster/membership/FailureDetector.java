package io.bullpen.cluster.membership;

import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scheduler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides whether one worker process is alive, from its heartbeats, its catalog version and its answers to probes. */
final class FailureDetector {
    private final Scheduler clock;
    private final FailureTimeouts timeouts;
    private long heartbeatMillis;
    private long deadlineMillis;

    /** When the worker last had the latest catalog, or a newer one than before. */
    private long catalogProgressMillis;

    /** True if the leader's own link to the worker has failed since the last heartbeat. */
    private boolean unreachable;

    /** True if the worker no longer hears from the log while the leader does. */
    private boolean disconnected;

    /** When the oldest unanswered probe was sent. */
    private @Nullable Long probeMillis;

    /** Starts at the first heartbeat of the process. */
    FailureDetector(Scheduler clock, FailureTimeouts timeouts) {
        this.clock = clock;
        this.timeouts = timeouts;
        heartbeatMillis = clock.getElapsedMillis();
        deadlineMillis = heartbeatMillis;
        catalogProgressMillis = heartbeatMillis;
    }

    /** {@code catalogProgressed} is true if the worker has the latest catalog, or a newer one than before. */
    void onHeartbeat(NodeMessage.Heartbeat heartbeat, boolean catalogProgressed, boolean leaderConnectedToLog) {
        long nowMillis = clock.getElapsedMillis();
        String workerId = heartbeat.worker().id();
        if (isSilent()) {
            probeMillis = null;
        } else {
            timeouts.onReport(workerId, nowMillis - heartbeatMillis);
        }
        if (catalogProgressed || heartbeat.throttled() || !leaderConnectedToLog) {
            if (!hasFailed()) {
                timeouts.onReport(workerId, nowMillis - catalogProgressMillis);
            }
            catalogProgressMillis = nowMillis;
        }
        heartbeatMillis = nowMillis;
        unreachable = false;
        disconnected = leaderConnectedToLog && !heartbeat.connectedToLog() && !heartbeat.throttled();
        deadlineMillis = nowMillis + timeouts.computeHeartbeatTimeoutMillis();
    }

    void onProbe() {
        probeMillis = Objects.requireNonNullElse(probeMillis, clock.getElapsedMillis());
    }

    void onProbeReply() {
        probeMillis = null;
    }

    /** Records that the leader's own link to the worker has failed. */
    void onLinkFailure() {
        unreachable = true;
    }

    /** Records that a peer cannot reach the worker. If the leader's link has failed too, the process has most likely exited. */
    void requireConfirmation() {
        if (unreachable && !timeouts.isCongested()) {
            deadlineMillis = Math.min(deadlineMillis, clock.getElapsedMillis() - 1);
        }
        deadlineMillis = Math.min(deadlineMillis, clock.getElapsedMillis() + timeouts.computeConfirmationMillis());
    }

    /** Extends every deadline by a time in which the leader itself did not run. */
    void discountPause(long pauseMillis) {
        deadlineMillis += pauseMillis;
        heartbeatMillis = Math.min(heartbeatMillis + pauseMillis, clock.getElapsedMillis());
        catalogProgressMillis += pauseMillis;
        if (probeMillis != null) {
            probeMillis += pauseMillis;
        }
    }

    long measureHeartbeatAgeMillis() {
        return clock.getElapsedMillis() - heartbeatMillis;
    }

    /** Returns true if the next heartbeat has missed its deadline. */
    boolean isSilent() {
        return clock.getElapsedMillis() > deadlineMillis;
    }

    boolean hasFailed() {
        long nowMillis = clock.getElapsedMillis();
        return isSilent()
                || nowMillis > catalogProgressMillis + timeouts.computeCatalogTimeoutMillis()
                || (probeMillis != null && nowMillis > probeMillis + 3 * timeouts.computeHeartbeatTimeoutMillis());
    }

    /** Returns true if the worker may have failed. {@code assignedWorkerCount} determines the interval of its heartbeats. */
    boolean isUnresponsive(int assignedWorkerCount) {
        return unreachable
                || (!timeouts.isCongested()
                        && (disconnected
                                || measureHeartbeatAgeMillis()
                                        > FailureTimeouts.computeSilenceMillis(assignedWorkerCount)));
    }
}
