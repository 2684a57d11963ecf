package io.bullpen.cluster.membership;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scheduler;
import java.time.Duration;

/** Judges one standby by the reports of its workers. */
final class StandbyMonitor {
    /** With a longer lag, a takeover would delay output more than a short pause of the active generation does. */
    private static final int MAX_SUSPICION_LAG_MILLIS = 2000;
    /** Before a planned takeover, a standby keeps up for this long, so that the JIT compiler has optimized its plan. */
    private static final int MIN_CURRENT_MILLIS = 2000;

    private static final ExponentialBackoff LAG_TIMEOUT = new ExponentialBackoff(60_000, 5);

    /** Applies to a standby that has been current, and so needs no time to restore its state. */
    private static final ExponentialBackoff RELAPSE_TIMEOUT = new ExponentialBackoff(10_000, 5);
    /** A standby's writers are idle, and Kafka forgets an idle transactional ID after a week by default. */
    private static final long MAX_AGE_MILLIS = Duration.ofDays(3).toMillis();

    private final Scheduler clock;
    private final RestartBackoff backoff;
    private final RestartPolicy failures;
    private final long startMillis;
    private long lagMillis = Long.MAX_VALUE;
    private long lastCurrentMillis;
    private long lastBehindMillis;

    /** All standbys of a dataflow share {@code backoff}. */
    StandbyMonitor(Scheduler clock, Membership membership, RestartBackoff backoff) {
        this.clock = clock;
        this.backoff = backoff;
        failures = new RestartPolicy(clock, membership, backoff);
        startMillis = clock.getElapsedMillis();
        lastCurrentMillis = startMillis;
        lastBehindMillis = startMillis;
    }

    void onStatus(TaskStatus.StandbyStatus status) {
        lagMillis = status.lagMillis();
        if (status.isCurrent()) {
            lastCurrentMillis = clock.getElapsedMillis();
            backoff.onRunning(isReadyForHandover(), lastCurrentMillis);
        } else {
            lastBehindMillis = clock.getElapsedMillis();
        }
    }

    boolean canReplaceFailed() {
        return lagMillis < Long.MAX_VALUE;
    }

    boolean canReplaceSuspected() {
        return lagMillis <= MAX_SUSPICION_LAG_MILLIS;
    }

    /** Returns true if the standby has been current, and has since lagged for long enough to try other workers. */
    boolean hasFallenBehind() {
        return lastCurrentMillis > startMillis
                && clock.getElapsedMillis() - lastCurrentMillis
                        > RELAPSE_TIMEOUT.computeMillis(backoff.getFailureCount());
    }

    boolean isReadyForHandover() {
        return lastCurrentMillis - lastBehindMillis >= MIN_CURRENT_MILLIS;
    }

    /**
     * Returns true if the caller must remove {@code standby}, and counts its failure. One that lags keeps dropped queries
     * in the catalog. It gets {@code copyMillis} more for its state, and the next one more again.
     */
    boolean pollFailure(DataflowEntry dataflow, Generation standby, long copyMillis) {
        long nowMillis = clock.getElapsedMillis();
        if (nowMillis - lastCurrentMillis > copyMillis + LAG_TIMEOUT.computeMillis(backoff.getFailureCount())) {
            backoff.onFailure("the standby did not keep up");
            return true;
        }
        return failures.inspectGeneration(dataflow, standby).isPresent() || nowMillis - startMillis > MAX_AGE_MILLIS;
    }
}
