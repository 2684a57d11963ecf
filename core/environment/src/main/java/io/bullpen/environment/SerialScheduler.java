package io.bullpen.environment;

/** A logical thread whose actions are work items. They run in order and one at a time, but not always on the same thread. */
public final class SerialScheduler extends DelegatingScheduler {
    /** Precedes the items that are ranked by their step. */
    private static final long RANK = Long.MIN_VALUE;

    private final SerialQueue actions;

    /** {@code timer} provides the clock, and only passes delayed actions on to {@code queue}. */
    public SerialScheduler(Scheduler timer, WorkQueue queue) {
        super(timer);
        actions = new SerialQueue(queue);
    }

    @Override
    public void execute(Runnable action) {
        actions.executeItem(RANK, action);
    }

    @Override
    public void schedule(long delayMillis, Runnable action) {
        parent.schedule(delayMillis, () -> execute(action));
    }
}
