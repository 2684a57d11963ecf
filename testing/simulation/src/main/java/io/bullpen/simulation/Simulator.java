package io.bullpen.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A queue of events in virtual time. */
public final class Simulator {
    /** The wall-clock time at which every simulation starts: 2027-01-08T00:00:00Z. */
    public static final long START_EPOCH_MILLIS = 1_799_366_400_000L;

    private final SplittableRandom random;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeMicros).thenComparingLong(Event::sequence));
    private long nowMicros;
    private long eventCount;

    private record Event(long timeMicros, long sequence, Runnable action) {}

    public Simulator(long seed) {
        random = new SplittableRandom(seed);
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public long getElapsedMillis() {
        return nowMicros / 1000;
    }

    long getElapsedMicros() {
        return nowMicros;
    }

    public long getEpochMillis() {
        return START_EPOCH_MILLIS + getElapsedMillis();
    }

    /** Returns the number of events so far, which is the same in every run of a seed. */
    public long getEventCount() {
        return eventCount;
    }

    public void schedule(long delayMillis, Runnable action) {
        scheduleAt(nowMicros + delayMillis * 1000, action);
    }

    /** Runs events until {@code condition} holds, and returns false if {@code timeoutMillis} pass first. */
    public boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
        long deadlineMicros = nowMicros + timeoutMillis * 1000;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeMicros() > deadlineMicros) {
                nowMicros = deadlineMicros;
                return false;
            }
            Event event = events.remove();
            nowMicros = event.timeMicros();
            event.action().run();
        }
        return true;
    }

    public void runFor(long durationMillis) {
        runUntil(() -> false, durationMillis);
    }

    /** Runs events until {@code future} completes, and returns its result. */
    public <T> T awaitResult(CompletableFuture<T> future) {
        if (!runUntil(future::isDone, 300_000)) {
            throw new IllegalStateException("the future did not complete within 300 simulated seconds");
        }
        return future.join();
    }

    /** Returns a time that is usually less than a millisecond from now, and occasionally up to {@code maxMillis}. */
    long drawTimeMicros(int maxMillis) {
        return nowMicros + random.nextInt(random.nextInt(20) == 0 ? maxMillis * 1000 : 500);
    }

    void scheduleAt(long timeMicros, Runnable action) {
        events.add(new Event(timeMicros, eventCount++, action));
    }
}
