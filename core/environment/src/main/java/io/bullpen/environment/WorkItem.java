package io.bullpen.environment;

/** An {@code action} that waits in a {@link WorkQueue}. {@code sequence} counts the submissions to that queue. */
record WorkItem(long rank, long sequence, Runnable action) implements Comparable<WorkItem> {
    @Override
    public int compareTo(WorkItem other) {
        return rank == other.rank ? Long.compare(sequence, other.sequence) : Long.compare(rank, other.rank);
    }
}
