package io.bullpen.environment.log;

/** Spaces the fetches of a reader for which no current result waits, so that it leaves an exceeded quota to the others. */
public final class QuotaBackoff {
    private static final long MIN_PAUSE_MILLIS = 1000;
    private static final long MAX_PAUSE_MILLIS = 16_000;

    private final LogService log;
    private long pauseMillis;

    public QuotaBackoff(LogService log) {
        this.log = log;
    }

    /** Returns the pause after a fetch. It doubles with each call while the quota is exceeded, and halves otherwise. */
    public long computePauseMillis() {
        pauseMillis = log.isFetchQuotaExceeded()
                ? Math.clamp(2 * pauseMillis, MIN_PAUSE_MILLIS, MAX_PAUSE_MILLIS)
                : pauseMillis / 2;
        return pauseMillis;
    }
}
