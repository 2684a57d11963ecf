package io.bullpen.session.fanout;

import io.bullpen.data.QueryException;
import io.bullpen.environment.log.OffsetRange;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cursors of a feed that have read all of its chunks, and the filters by which they are woken. Any thread may call it. */
final class WaitingCursors {
    /** With more rows than this per filtered cursor, all of those are woken. */
    private static final int ROWS_PER_WAKE = 2;

    private final Lock lock = new ReentrantLock();
    private final Condition demand = lock.newCondition();

    // Guarded by lock, as are the fields of the waiters.
    private final Set<Waiter> unfilteredWaiters = new HashSet<>();
    private final Set<Waiter> filteredWaiters = new HashSet<>();
    private final Map<Integer, Long2ObjectOpenHashMap<List<Waiter>>> waitersByColumnAndTag = new HashMap<>();
    private int waitingCount;

    /** The end of the last published chunk of each partition. Above it, the tail may lie within an open transaction. */
    private final long[] publishedOffsets;

    /** Is replaced under the lock. */
    private volatile Tail tail;

    /**
     * How far the feed has read.
     *
     * @param completeNanos the {@link System#nanoTime} at which no visible record lay beyond {@code offsets}
     */
    record Tail(long[] offsets, long completeNanos) {}

    /** The part of a cursor that the feed's thread sees. */
    static final class Waiter {
        private final @Nullable KeyFilter filter;
        private final boolean followsEveryFetch;

        /** Is null unless the cursor waits. */
        private volatile @Nullable Runnable wakeAction;

        private long[] skippedOffsets = {};
        private @Nullable QueryException failure;

        /** With {@code followsEveryFetch} it is also woken by a fetch without rows, and the end of the query is no failure. */
        Waiter(@Nullable KeyFilter filter, boolean followsEveryFetch) {
            this.filter = filter;
            this.followsEveryFetch = followsEveryFetch;
        }

        /** Throws the failure that has ended the last wait, if any. */
        void checkFailure() {
            if (failure != null) {
                throw failure;
            }
        }
    }

    WaitingCursors(long[] offsets) {
        tail = new Tail(offsets, FeedCursor.NEVER);
        publishedOffsets = new long[offsets.length];
    }

    Tail getTail() {
        return tail;
    }

    /** An idle feed continues at {@code endOffsets}, so that the new cursor does not wait for records that nobody has asked for. */
    void addWaiter(Waiter waiter, long[] endOffsets) {
        runLocked(() -> {
            if (waitingCount == 0) {
                long[] offsets = tail.offsets().clone();
                raiseOffsets(offsets, endOffsets);
                tail = new Tail(offsets, tail.completeNanos());
            }
            KeyFilter filter = waiter.filter;
            (filter == null ? unfilteredWaiters : filteredWaiters).add(waiter);
            if (filter != null) {
                var waitersByTag = waitersByColumnAndTag.computeIfAbsent(
                        filter.getColumnIndex(), _ -> new Long2ObjectOpenHashMap<>());
                for (long tag : filter.getTags()) {
                    waitersByTag
                            .computeIfAbsent(tag, (long _) -> new ArrayList<>(2))
                            .add(waiter);
                }
            }
        });
    }

    /** Moves the tail back to {@code stalledOffsets}, from which nothing can be read yet, so that a cursor there can wait for all partitions. */
    void lowerTail(long[] stalledOffsets) {
        runLocked(() -> {
            long[] offsets = tail.offsets().clone();
            for (int partition = 0; partition < offsets.length; partition++) {
                if (publishedOffsets[partition] <= stalledOffsets[partition]) {
                    offsets[partition] = Math.min(offsets[partition], stalledOffsets[partition]);
                }
            }
            tail = new Tail(offsets, FeedCursor.NEVER);
        });
    }

    void removeWaiter(Waiter waiter) {
        runLocked(() -> {
            KeyFilter filter = waiter.filter;
            (filter == null ? unfilteredWaiters : filteredWaiters).remove(waiter);
            if (filter != null) {
                waitersByColumnAndTag.computeIfPresent(filter.getColumnIndex(), (_, waitersByTag) -> {
                    for (long tag : filter.getTags()) {
                        List<Waiter> waiters = waitersByTag.get(tag);
                        waiters.remove(waiter);
                        if (waiters.isEmpty()) {
                            waitersByTag.remove(tag);
                        }
                    }
                    return waitersByTag.isEmpty() ? null : waitersByTag;
                });
            }
        });
    }

    /**
     * Blocks until the feed has a row for {@code waiter} or {@code timeoutNanos} have passed, unless {@code seen} is no longer the tail.
     * Raises {@code offsets} past the chunks that arrive meanwhile without such a row.
     */
    void awaitChunks(Waiter waiter, Tail seen, long[] offsets, long timeoutNanos) throws InterruptedException {
        Thread thread = Thread.currentThread();
        if (!beginWait(waiter, seen, () -> LockSupport.unpark(thread))) {
            return;
        }
        long startNanos = System.nanoTime();
        for (long remainingNanos = timeoutNanos;
                waiter.wakeAction != null
                        && remainingNanos > 0
                        && !Thread.currentThread().isInterrupted();
                remainingNanos = timeoutNanos - (System.nanoTime() - startNanos)) {
            if (timeoutNanos == Long.MAX_VALUE) {
                LockSupport.park(this);
            } else {
                LockSupport.parkNanos(this, remainingNanos);
            }
        }
        finishWait(waiter, offsets);
        if (Thread.interrupted()) {
            throw new InterruptedException();
        }
        waiter.checkFailure();
    }

    /** Makes the feed run {@code wakeAction} once it has a row for {@code waiter}. Returns false instead if {@code seen} is no longer the tail. */
    boolean beginWait(Waiter waiter, Tail seen, Runnable wakeAction) {
        lock.lock();
        try {
            if (!tail.equals(seen)) {
                return false;
            }
            waiter.wakeAction = wakeAction;
            waiter.failure = null;
            waitingCount++;
            demand.signal();
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** Ends the last {@link #beginWait}, and raises {@code offsets} past the chunks that have arrived without a row for {@code waiter}. */
    void finishWait(Waiter waiter, long[] offsets) {
        if (waiter.wakeAction != null) {
            runLocked(() -> endWait(waiter, new ArrayList<>()));
        }
        raiseOffsets(offsets, waiter.skippedOffsets);
    }

    /** Blocks until a cursor waits, and returns the offsets from which the feed must read. */
    long[] awaitDemand() throws InterruptedException {
        lock.lockInterruptibly();
        try {
            while (waitingCount == 0) {
                demand.await();
            }
            return tail.offsets();
        } finally {
            lock.unlock();
        }
    }

    /** Moves the tail past {@code chunks}, and wakes the cursors that have rows in them. */
    void publishChunks(List<CachedChunk> chunks, Tail reached) {
        List<Runnable> woken = new ArrayList<>();
        runLocked(() -> {
            for (Waiter waiter : unfilteredWaiters) {
                if (waiter.followsEveryFetch || !chunks.isEmpty()) {
                    endWait(waiter, woken);
                }
            }
            // Dispatching takes time per row on this one thread, whereas the cursors search in parallel.
            if (chunks.stream().mapToInt(chunk -> chunk.getRows().getRowCount()).sum()
                    > ROWS_PER_WAKE * filteredWaiters.size()) {
                filteredWaiters.forEach(waiter -> endWait(waiter, woken));
            }
            waitersByColumnAndTag.forEach((columnIndex, waitersByTag) -> {
                for (int index = 0; index < chunks.size() && waitingCount > 0; index++) {
                    dispatchChunk(chunks.get(index), columnIndex, waitersByTag, woken);
                }
            });
            tail = advanceTail(chunks, reached);
        });
        woken.forEach(Runnable::run);
    }

    /**
     * Makes the cursors that wait now throw {@code failure}, unless the tail has moved beyond the {@code failedOffsets}. A later cursor
     * starts another fetch.
     */
    void failWaiters(QueryException failure, long[] failedOffsets, boolean isEndOfQuery) {
        List<Runnable> woken = new ArrayList<>();
        runLocked(() -> Stream.concat(unfilteredWaiters.stream(), filteredWaiters.stream())
                .filter(waiter -> waiter.wakeAction != null && Arrays.equals(failedOffsets, tail.offsets()))
                .filter(waiter -> !(isEndOfQuery && waiter.followsEveryFetch))
                .forEach(waiter -> {
                    waiter.failure = failure;
                    endWait(waiter, woken);
                }));
        woken.forEach(Runnable::run);
    }

    /** The tail may have been raised or lowered during the fetch. */
    private Tail advanceTail(List<CachedChunk> chunks, Tail reached) {
        long[] offsets = tail.offsets().clone();
        for (CachedChunk chunk : chunks) {
            int partition = chunk.getRows().getPartition();
            OffsetRange range = chunk.getRows().getRange();
            publishedOffsets[partition] = range.end();
            offsets[partition] = range.contains(offsets[partition]) ? range.end() : offsets[partition];
        }
        boolean hasReached = IntStream.range(0, offsets.length)
                .allMatch(partition -> offsets[partition] >= reached.offsets()[partition]);
        return new Tail(
                offsets, Math.max(hasReached ? reached.completeNanos() : FeedCursor.NEVER, tail.completeNanos()));
    }

    private void dispatchChunk(
            CachedChunk chunk,
            int columnIndex,
            Long2ObjectOpenHashMap<List<Waiter>> waitersByTag,
            List<Runnable> woken) {
        if (chunk.getRows().getRowCount() > 0) {
            chunk.getChains(columnIndex)
                    .forEachTag(
                            tag -> waitersByTag.getOrDefault(tag, List.of()).forEach(waiter -> endWait(waiter, woken)));
        }
    }

    private void endWait(Waiter waiter, List<Runnable> woken) {
        Runnable wakeAction = waiter.wakeAction;
        if (wakeAction != null) {
            waiter.skippedOffsets = tail.offsets();
            waiter.wakeAction = null;
            waitingCount--;
            woken.add(wakeAction);
        }
    }

    private void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    private static void raiseOffsets(long[] offsets, long[] lowerBounds) {
        for (int partition = 0; partition < offsets.length; partition++) {
            offsets[partition] = Math.max(offsets[partition], lowerBounds[partition]);
        }
    }
}
