package io.bullpen.cli.local;

import java.io.IOException;
import java.time.Duration;

/** Waits for conditions of other processes. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(50);

    @FunctionalInterface
    public interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    private Polling() {}

    /** Returns false if {@code condition} is not met within {@code timeout}. */
    public static boolean waitUntil(Duration timeout, Condition condition) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(INTERVAL);
        }
        return true;
    }
}
