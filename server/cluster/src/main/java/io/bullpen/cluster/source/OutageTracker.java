package io.bullpen.cluster.source;

import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.TopicDescription;
import java.util.List;

/**
 * Tells whether the producers of one topic may still be recovering from an outage of its brokers. The durations are
 * the longest defaults of the Java client and librdkafka.
 */
final class OutageTracker {
    /** The log's client retries for many seconds before it fails, so a short outage shows only as a delayed answer. */
    static final int MAX_ANSWER_GAP_MILLIS = IdleMonitor.POLL_MILLIS * 7 / 4;

    /** Covers {@code reconnect.backoff.max.ms}, and a refresh of the metadata. */
    private static final int RECONNECT_MILLIS = 12_000;

    /** A producer waits this long for a broker that has fallen silent, before it looks for another leader. */
    private static final int REQUEST_TIMEOUT_MILLIS = 60_000;

    private final Scheduler clock;
    private List<Integer> leaderIds = List.of();
    private long lastAnswerMillis;
    private long recoveredMillis = Long.MIN_VALUE;

    OutageTracker(Scheduler clock) {
        this.clock = clock;
        lastAnswerMillis = clock.getElapsedMillis();
    }

    /** Records that the topic has answered and accepts records. At its first answer, a missing replica may be a former leader. */
    void onAnswer(TopicDescription topic) {
        List<Integer> currentLeaderIds = topic.leaderIds();
        long gapMillis = clock.getElapsedMillis() - lastAnswerMillis;
        if ((leaderIds.isEmpty() && topic.underReplicated())
                || !leaderIds.equals(
                        currentLeaderIds.stream().limit(leaderIds.size()).toList())) {
            onOutageEnd(REQUEST_TIMEOUT_MILLIS);
        } else if (gapMillis > MAX_ANSWER_GAP_MILLIS) {
            onOutageEnd(gapMillis);
        }
        leaderIds = currentLeaderIds;
        lastAnswerMillis = clock.getElapsedMillis();
    }

    /** TCP doubles its retransmission interval, so a connection can stay silent for as long again as the outage lasted. */
    void onOutageEnd(long durationMillis) {
        recoveredMillis = Math.max(
                recoveredMillis,
                clock.getElapsedMillis() + Math.min(durationMillis, REQUEST_TIMEOUT_MILLIS) + RECONNECT_MILLIS);
    }

    boolean isRecovering() {
        return clock.getElapsedMillis() < recoveredMillis;
    }
}
