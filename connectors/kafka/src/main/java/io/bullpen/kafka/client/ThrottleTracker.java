package io.bullpen.kafka.client;

import org.apache.kafka.common.protocol.ApiKeys;

/** The delays that quotas have imposed on one client. The client's thread records them, and any thread may read them. */
public final class ThrottleTracker {
    private long endMillis = Long.MIN_VALUE;
    private long writeEndMillis = Long.MIN_VALUE;
    private long totalMillis;

    synchronized void recordDelay(ApiKeys request, int delayMillis) {
        long nowMillis = MonotonicTime.INSTANCE.hiResClockMs();
        totalMillis += Math.max(0, nowMillis + delayMillis - Math.max(nowMillis, endMillis));
        endMillis = Math.max(endMillis, nowMillis + delayMillis);
        if (request == ApiKeys.PRODUCE) {
            writeEndMillis = Math.max(writeEndMillis, nowMillis + delayMillis);
        }
    }

    /** Returns true during a delay, and for as long after it as an answer may take. */
    public synchronized boolean isThrottled() {
        return MonotonicTime.INSTANCE.hiResClockMs() - BrokerClient.PROBE_DELAY_MILLIS < endMillis;
    }

    /** Returns the time until every broker accepts records again. */
    public synchronized long getWriteDelayMillis() {
        long nowMillis = MonotonicTime.INSTANCE.hiResClockMs();
        return Math.max(nowMillis, writeEndMillis) - nowMillis;
    }

    /** Returns the duration of all delays, in which concurrent ones count once. */
    synchronized long getTotalMillis() {
        return totalMillis;
    }
}
