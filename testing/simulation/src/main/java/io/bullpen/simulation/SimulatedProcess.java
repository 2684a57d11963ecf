package io.bullpen.simulation;

import io.bullpen.environment.Scheduler;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** A process whose threads all stop while it is paused, and for good when it is killed. */
public final class SimulatedProcess {
    private static final int MAX_THREAD_DELAY_MILLIS = 5;

    private final Simulator simulator;
    private final List<Runnable> suspendedActions = new ArrayList<>();
    private final SimulatedCpu cpu;
    private boolean alive = true;
    private int pauseCount;
    private long clockErrorMillis;
    private final List<CompletableFuture<?>> fencings = new ArrayList<>();
    private ToLongFunction<String> fencingMillisById = _ -> 0;
    private String delayedPrefix = "";
    private boolean requestQuotaExceeded;
    private int maxFetchRecordCount = Integer.MAX_VALUE;
    private long delayedUntilMillis;
    private boolean delaysLookups;
    private String delayedWriterPrefix = "";
    private long commitDelayMillis;
    private long disconnectedUntilMillis;

    public SimulatedProcess(Simulator simulator) {
        this.simulator = simulator;
        cpu = new SimulatedCpu(simulator, this);
    }

    public SimulatedCpu getCpu() {
        return cpu;
    }

    public Scheduler createThread() {
        return new SimulatedThread();
    }

    /** Returns a scope on a new thread, whose failure ends the simulation. */
    public Scope createScope() {
        return new Scope(createThread(), failure -> {
            throw new AssertionError("a simulated component failed", failure);
        });
    }

    public boolean isAlive() {
        return alive;
    }

    /** Sets how far this process's wall clock is ahead of the true time. */
    public void setClockErrorMillis(long clockErrorMillis) {
        this.clockErrorMillis = clockErrorMillis;
    }

    public void kill() {
        alive = false;
    }

    public void pause(long durationMillis) {
        cpu.addStall(durationMillis);
        pauseCount++;
        simulator.schedule(durationMillis, () -> {
            pauseCount--;
            List<Runnable> resumed = List.copyOf(suspendedActions);
            suspendedActions.clear();
            resumed.forEach(this::runAction);
        });
    }

    /** Makes this process's requests to the log fail for a time. */
    public void disconnectLog(long durationMillis) {
        disconnectedUntilMillis = Math.max(disconnectedUntilMillis, simulator.getElapsedMillis() + durationMillis);
    }

    /** Delays the fetches of topics, and the opening and fencing of transactional IDs, whose names start with {@code prefix}. */
    public void delayRequests(String prefix, long durationMillis) {
        delayedPrefix = prefix;
        delayedUntilMillis = simulator.getElapsedMillis() + durationMillis;
        delaysLookups = false;
    }

    /** Is {@link #delayRequests}, and also delays the lookups of {@code topic}, as for a remote cluster that is unreachable. */
    public void disconnectTopic(String topic, long durationMillis) {
        delayRequests(topic, durationMillis);
        delaysLookups = true;
    }

    long getLookupDelayMillis(String topic) {
        return delaysLookups && topic.startsWith(delayedPrefix) ? delayedUntilMillis - simulator.getElapsedMillis() : 0;
    }

    /** Makes each fencing of a transactional ID that starts with {@code prefix} take {@code durationMillis}. */
    public void setFencingDuration(String prefix, long durationMillis) {
        fencingMillisById = id -> id.startsWith(prefix) ? durationMillis : 0;
    }

    /** Returns the number of fencings that have neither ended nor been canceled. */
    public int countFencings() {
        fencings.removeIf(CompletableFuture::isDone);
        return fencings.size();
    }

    void addFencing(CompletableFuture<?> fencing) {
        fencings.removeIf(CompletableFuture::isDone);
        fencings.add(fencing);
    }

    CompletableFuture<Void> awaitFencingDelay(String transactionalId) {
        long durationMillis = fencingMillisById.applyAsLong(transactionalId);
        return durationMillis > 0 ? awaitDelay(durationMillis) : awaitRequestDelay(transactionalId);
    }

    /** Limits the records that a fetch returns for one partition, as the end of a segment does. */
    public void setMaxFetchRecordCount(int recordCount) {
        maxFetchRecordCount = recordCount;
    }

    int getMaxFetchRecordCount() {
        return maxFetchRecordCount;
    }

    /** Only the clients of the broker whose request quota is exceeded notice it. */
    public void setRequestQuotaExceeded(boolean exceeded) {
        requestQuotaExceeded = exceeded;
    }

    boolean isRequestQuotaExceeded() {
        return requestQuotaExceeded;
    }

    /** Completes when a request for the topic or transactional ID {@code name} may leave. */
    CompletableFuture<Void> awaitRequestDelay(String name) {
        return awaitDelay(name.startsWith(delayedPrefix) ? delayedUntilMillis - simulator.getElapsedMillis() : 0);
    }

    CompletableFuture<Void> awaitDelay(long delayMillis) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        simulator.schedule(Math.max(0, delayMillis), () -> elapsed.complete(null));
        return elapsed;
    }

    /** Delays each later transaction whose transactional ID starts with {@code prefix}. */
    public void delayCommits(String prefix, long delayMillis) {
        delayedWriterPrefix = prefix;
        commitDelayMillis = delayMillis;
    }

    CompletableFuture<Void> awaitCommitDelay(String transactionalId) {
        return awaitDelay(transactionalId.startsWith(delayedWriterPrefix) ? commitDelayMillis : 0);
    }

    boolean reachesLog() {
        return simulator.getElapsedMillis() >= disconnectedUntilMillis;
    }

    void scheduleAt(long timeMicros, Runnable action) {
        simulator.scheduleAt(timeMicros, () -> runAction(action));
    }

    private void runAction(Runnable action) {
        if (pauseCount > 0) {
            suspendedActions.add(action);
        } else if (alive) {
            action.run();
        }
    }

    private final class SimulatedThread implements Scheduler {
        private long lastActionMicros;

        @Override
        public long getEpochMillis() {
            return simulator.getEpochMillis() + clockErrorMillis;
        }

        @Override
        public long getElapsedMillis() {
            return simulator.getElapsedMillis();
        }

        @Override
        public void execute(Runnable action) {
            lastActionMicros = Math.max(lastActionMicros, simulator.drawTimeMicros(MAX_THREAD_DELAY_MILLIS));
            scheduleAt(lastActionMicros, action);
        }

        @Override
        public void schedule(long delayMillis, Runnable action) {
            simulator.schedule(delayMillis, () -> runAction(action));
        }
    }
}
