package io.bullpen.cluster.source;

import static io.bullpen.dataflow.source.SourceReachability.MAX_ANSWER_GAP_MILLIS;
import static io.bullpen.dataflow.source.SourceReachability.REQUEST_TIMEOUT_MILLIS;

import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.source.SourceReachability;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.TopicDescription;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Tells whether the producers of one topic may still be recovering from an outage of its brokers. The durations are
 * the longest defaults of the Java client and librdkafka.
 */
final class OutageTracker {
    /** Covers {@code reconnect.backoff.max.ms}, and a refresh of the metadata. */
    private static final int RECONNECT_MILLIS = 12_000;

    private final Scheduler clock;
    private List<Integer> leaderIds = List.of();
    private long lastAnswerMillis;
    private boolean hasFailed;
    private long recoveredMillis = Long.MIN_VALUE;

    /** Is {@link #recoveredMillis} for an outage that may have happened while this leader could not observe the topic. */
    private long suspectedRecoveryMillis = Long.MIN_VALUE;

    OutageTracker(Scheduler clock) {
        this.clock = clock;
        lastAnswerMillis = clock.getElapsedMillis();
    }

    /**
     * Records that the topic has answered and accepts records, and returns false if the previous answer was too long ago.
     * At its first answer, a missing replica may be a former leader.
     */
    boolean tryContinue(TopicDescription topic) {
        List<Integer> currentLeaderIds = topic.leaderIds();
        long gapMillis = clock.getElapsedMillis() - lastAnswerMillis;
        if ((leaderIds.isEmpty() && topic.underReplicated())
                || !leaderIds.equals(
                        currentLeaderIds.stream().limit(leaderIds.size()).toList())) {
            onOutageEnd(REQUEST_TIMEOUT_MILLIS);
        } else if (hasFailed) {
            onOutageEnd(gapMillis);
        } else if (gapMillis > MAX_ANSWER_GAP_MILLIS) {
            suspectOutage(gapMillis);
        }
        hasFailed = false;
        leaderIds = currentLeaderIds;
        lastAnswerMillis = clock.getElapsedMillis();
        return gapMillis <= MAX_ANSWER_GAP_MILLIS;
    }

    /** Records that a request has failed, or that the topic refuses records. Fetches do not show the latter. */
    void onFailure() {
        hasFailed = true;
    }

    /** Records a time without answers that may be due to this coordinator alone. */
    void suspectOutage(long durationMillis) {
        suspectedRecoveryMillis = Math.max(suspectedRecoveryMillis, computeRecoveryMillis(durationMillis));
    }

    /** {@code reachableMillis} is the least {@link TaskStatus.PartitionStatus#reachableMillis} of the readers that could confirm an outage. */
    boolean isRecovering(LongSupplier reachableMillis) {
        return clock.getElapsedMillis() < recoveredMillis
                || (clock.getElapsedMillis() < suspectedRecoveryMillis
                        && reachableMillis.getAsLong() < RECONNECT_MILLIS);
    }

    private void onOutageEnd(long durationMillis) {
        recoveredMillis = Math.max(recoveredMillis, computeRecoveryMillis(durationMillis));
    }

    private long computeRecoveryMillis(long durationMillis) {
        return clock.getElapsedMillis() + SourceReachability.computeSilenceMillis(durationMillis) + RECONNECT_MILLIS;
    }
}
