package io.bullpen.session.fanout;

import io.bullpen.session.read.ResultChunk;
import org.jspecify.annotations.Nullable;

/** One reader's progress through a {@link ResultFeed}. One thread at a time uses it. */
public final class FeedCursor implements AutoCloseable {
    /** A value of {@link #getCompleteNanos}. */
    public static final long NEVER = Long.MIN_VALUE;

    private final ResultFeed feed;
    private final WaitingCursors.Waiter waiter;
    private final @Nullable KeyFilter filter;
    private final long[] offsets;
    private final Runnable closeAction;

    /** The tail up to which the cursor reads before it looks at a later one. */
    private WaitingCursors.Tail target;

    private long completeNanos = NEVER;
    private int nextPartition;
    private boolean closed;

    /** Receives the rows of a cursor, among which may be some that its filter does not accept. */
    @FunctionalInterface
    public interface RowVisitor {
        /** Takes {@code row}, which the cursor's offsets already include, and returns false to receive no more in this call. */
        boolean visitRow(ResultChunk chunk, int row);
    }

    FeedCursor(
            ResultFeed feed,
            long[] offsets,
            long[] endOffsets,
            @Nullable KeyFilter filter,
            boolean followsEveryFetch,
            Runnable closeAction) {
        this.feed = feed;
        this.offsets = offsets.clone();
        this.filter = filter;
        this.closeAction = closeAction;
        waiter = new WaitingCursors.Waiter(filter, followsEveryFetch);
        feed.getWaiters().addWaiter(waiter, endOffsets);
        target = feed.getWaiters().getTail();
    }

    /** Returns the first unread offset of each partition. The caller must not change the array. */
    public long[] getOffsets() {
        return offsets;
    }

    /** Returns the latest {@link System#nanoTime} at which all visible records lay below {@link #getOffsets}, or {@link #NEVER}. */
    public long getCompleteNanos() {
        return completeNanos;
    }

    /** Passes the cached rows to {@code visitor} without blocking, and returns false if that declined further rows. */
    public boolean visitRows(RowVisitor visitor) {
        if (hasReachedTarget()) {
            completeNanos = target.completeNanos();
            target = feed.getWaiters().getTail();
        }
        for (int idleCount = 0; idleCount < offsets.length; ) {
            int partition = nextPartition;
            CachedChunk chunk = offsets[partition] < target.offsets()[partition]
                    ? feed.getChunks().findChunk(partition, offsets[partition])
                    : null;
            if (chunk != null && !visitChunk(chunk, visitor)) {
                return false;
            }
            idleCount = chunk == null ? idleCount + 1 : 0;
            nextPartition = (partition + 1) % offsets.length;
        }
        completeNanos = hasReachedTarget() ? target.completeNanos() : completeNanos;
        return true;
    }

    /** Returns true if the cursor has read all that the feed had when {@link #visitRows} last looked. */
    public boolean hasReachedTarget() {
        for (int partition = 0; partition < offsets.length; partition++) {
            if (offsets[partition] < target.offsets()[partition]) {
                return false;
            }
        }
        return true;
    }

    /** Blocks until {@link #visitRows}, which has returned true, may find more. {@code timeoutNanos} bounds a wait for new records. */
    public void awaitRows(long timeoutNanos) throws InterruptedException {
        if (hasReachedTarget()) {
            feed.getWaiters().awaitChunks(waiter, target, offsets, timeoutNanos);
        } else if (!feed.getChunks().loadHistory(offsets, target.offsets())) {
            feed.getWaiters().lowerTail(offsets);
            target = feed.getWaiters().getTail();
        }
    }

    /** Is {@link #awaitRows} without blocking, for a cursor that {@link #hasReachedTarget}. Returns false if there may be more rows already. */
    boolean beginWait(Runnable wakeAction) {
        return feed.getWaiters().beginWait(waiter, target, wakeAction);
    }

    /** Follows each {@link #beginWait} that has returned true. */
    void finishWait() {
        feed.getWaiters().finishWait(waiter, offsets);
        waiter.checkFailure();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            feed.getWaiters().removeWaiter(waiter);
            closeAction.run();
        }
    }

    private boolean visitChunk(CachedChunk cached, RowVisitor visitor) {
        ResultChunk chunk = cached.getRows();
        int partition = chunk.getPartition();
        int firstRow = chunk.findRow(offsets[partition]);
        int[] selected = filter == null ? null : filter.findCandidates(cached);
        int count = selected == null ? chunk.getRowCount() : selected.length;
        for (int index = selected == null ? firstRow : 0; index < count; index++) {
            int row = selected == null ? index : selected[index];
            if (row >= firstRow) {
                offsets[partition] = chunk.getOffset(row + 1);
                if (!visitor.visitRow(chunk, row)) {
                    return false;
                }
            }
        }
        offsets[partition] = chunk.getRange().end();
        return true;
    }
}
