package io.bullpen.cluster.coordinator;

import io.bullpen.environment.Scope;

/** Measures the latest interval in which the thread of a scope ran no timer. Any thread may read it. */
final class PauseDetector {
    private static final int TICK_MILLIS = 500;
    private static final int MIN_PAUSE_MILLIS = 1500;

    private final Scope scope;
    private long lastTickMillis;
    private long pauseStartMillis;
    private long pauseEndMillis;

    PauseDetector(Scope scope) {
        this.scope = scope;
        lastTickMillis = scope.getElapsedMillis();
    }

    void start() {
        scope.schedulePeriodically(TICK_MILLIS, this::recordTick);
    }

    /** Returns how much of the latest pause lies within the last {@code intervalMillis}. */
    synchronized long measurePauseMillis(long intervalMillis) {
        long nowMillis = scope.getElapsedMillis();
        updatePause(nowMillis);
        return Math.max(0, pauseEndMillis - Math.max(pauseStartMillis, nowMillis - intervalMillis));
    }

    private synchronized void recordTick() {
        long nowMillis = scope.getElapsedMillis();
        updatePause(nowMillis);
        lastTickMillis = nowMillis;
    }

    private void updatePause(long nowMillis) {
        if (nowMillis - lastTickMillis >= MIN_PAUSE_MILLIS) {
            pauseStartMillis = lastTickMillis;
            pauseEndMillis = nowMillis;
        }
    }
}
