package io.bullpen.environment;

/** A scheduler that runs its actions on the thread of {@code parent}, and has its clock. */
public abstract class DelegatingScheduler implements Scheduler {
    protected final Scheduler parent;

    protected DelegatingScheduler(Scheduler parent) {
        this.parent = parent;
    }

    @Override
    public final long getEpochMillis() {
        return parent.getEpochMillis();
    }

    @Override
    public final long getElapsedMillis() {
        return parent.getElapsedMillis();
    }

    @Override
    public final long getElapsedNanos() {
        return parent.getElapsedNanos();
    }
}
