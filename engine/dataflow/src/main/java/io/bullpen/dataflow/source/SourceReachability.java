package io.bullpen.dataflow.source;

/** Finds the end of the last outage of a source partition from the answers to its reader, which outlast a coordinator. */
public final class SourceReachability {
    /** The log's client retries for many seconds before it fails, so a short outage shows only as a delayed answer. */
    public static final int MAX_ANSWER_GAP_MILLIS = 1750;

    /** A producer with default settings waits this long for a broker that has fallen silent, before it looks for another leader. */
    public static final int REQUEST_TIMEOUT_MILLIS = 60_000;

    private long lastAnswerMillis;
    private long reachableSinceMillis;

    /** What preceded {@code nowMillis} is unknown, and counts as a short outage. */
    SourceReachability(long nowMillis) {
        lastAnswerMillis = nowMillis;
        reachableSinceMillis = nowMillis;
    }

    /** TCP doubles its retransmission interval, so a connection can stay silent for as long again as the outage lasted. */
    public static long computeSilenceMillis(long outageMillis) {
        return Math.min(outageMillis, REQUEST_TIMEOUT_MILLIS);
    }

    void onAnswer(long nowMillis) {
        long gapMillis = nowMillis - lastAnswerMillis;
        if (gapMillis > MAX_ANSWER_GAP_MILLIS) {
            reachableSinceMillis = Math.max(reachableSinceMillis, nowMillis + computeSilenceMillis(gapMillis));
        }
        lastAnswerMillis = nowMillis;
    }

    long measureReachableMillis(long nowMillis) {
        return nowMillis - lastAnswerMillis > MAX_ANSWER_GAP_MILLIS ? 0 : Math.max(0, nowMillis - reachableSinceMillis);
    }
}
