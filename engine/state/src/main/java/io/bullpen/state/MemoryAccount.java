package io.bullpen.state;

import io.bullpen.data.ArrayPool;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that all tasks of a worker share. Any thread may call it. */
public final class MemoryAccount {
    /** A task tells the others about its changes once they reach this fraction of its thread's share. */
    private static final int PUBLICATION_DIVISOR = 256;

    /** The free arrays for results may take this fraction of the limit, in addition to it. */
    private static final int POOL_DIVISOR = 8;

    /** Or they take this fraction of what is not reserved, because a large commit frees all of its arrays at once. */
    private static final int SPARE_POOL_DIVISOR = 3;

    private final ArrayPool arrayPool;
    private final PageCache pageCache;
    private final long pageShareBytes;
    private final long threadShareBytes;
    private final long limitBytes;
    private final AtomicLong publishedTotalBytes = new AtomicLong();
    private final AtomicInteger reservationCount = new AtomicInteger();
    private final HeapReserve heapReserve = new HeapReserve();
    private volatile int heapReserveBytes;

    /** The part of the limit that is taken by objects which no task has reserved. */
    private volatile long withheldBytes;

    /** Creates an account with as much memory for pages as for the heap. */
    public MemoryAccount(long threadShareBytes, int threadCount) {
        this(threadShareBytes, threadShareBytes, threadCount);
    }

    /** Each of {@code threadCount} threads adds {@code threadShareBytes} of the heap, and {@code pageShareBytes} for pages. */
    public MemoryAccount(long threadShareBytes, long pageShareBytes, int threadCount) {
        this.pageShareBytes = pageShareBytes;
        pageCache = new PageCache(pageShareBytes * threadCount);
        this.threadShareBytes = threadShareBytes;
        limitBytes = threadShareBytes * threadCount;
        arrayPool = new ArrayPool(limitBytes / POOL_DIVISOR);
    }

    public PageCache getPageCache() {
        return pageCache;
    }

    long getPageShareBytes() {
        return pageShareBytes;
    }

    ArrayPool getArrayPool() {
        return arrayPool;
    }

    /**
     * Lowers the limit by what the heap holds beyond the reservations, until the next call.
     *
     * @param freeHeapBytes how much the live heap may still grow, as a full collection has just shown
     */
    public void reconcileWithHeap(long freeHeapBytes) {
        long unusedBytes = limitBytes - publishedTotalBytes.get();
        withheldBytes = Math.clamp(unusedBytes - freeHeapBytes, 0, limitBytes);
        resizePool();
    }

    private void resizePool() {
        arrayPool.setKeptBytes(Math.max(
                (long) (getPoolFraction() * limitBytes / POOL_DIVISOR),
                (limitBytes - withheldBytes - publishedTotalBytes.get()) / SPARE_POOL_DIVISOR));
    }

    private double getPoolFraction() {
        return Math.clamp(1.5 - 3.0 * withheldBytes / limitBytes, 0, 1);
    }

    /** Sets the size of the {@link HeapReserve}, which each new reservation refills. */
    public void setHeapReserveBytes(int byteCount) {
        heapReserveBytes = byteCount;
    }

    /** Makes the next {@link Reservation#checkHeap} of a large task fail. */
    public void declareExhaustion() {
        heapReserve.release();
    }

    public Reservation openReservation() {
        heapReserve.refill(heapReserveBytes);
        reservationCount.incrementAndGet();
        return new Reservation();
    }

    /** What one shard has reserved. Any thread may call it. */
    public final class Reservation implements AutoCloseable {
        private long reservedBytes;
        private long publishedBytes;
        private volatile long maxBytes = Long.MAX_VALUE;
        private boolean closed;

        private Reservation() {}

        /** Returns the limit divided by the worker's threads. A task may exceed it while the others use less. */
        public long getThreadShareBytes() {
            return threadShareBytes;
        }

        public long getLimitBytes() {
            return Math.min(limitBytes, maxBytes);
        }

        public long getMaxBytes() {
            return maxBytes;
        }

        /** Limits the heap and the pages together to {@code byteCount}, for a graph that has no disk to which it could move pages. */
        public void setMaxBytes(long byteCount) {
            maxBytes = byteCount;
        }

        /** Returns the part of the limit that unreserved objects leave, at least a quarter. Steps and buffers shrink with it. */
        public double getAvailableFraction() {
            return Math.max(0.25, 1 - (double) withheldBytes / limitBytes);
        }

        /** Returns the part of their limits that pools of free buffers may fill. It is 0 once unreserved objects take half of the account. */
        public double getPoolFraction() {
            return MemoryAccount.this.getPoolFraction();
        }

        public synchronized long getReservedBytes() {
            return reservedBytes;
        }

        /** Returns what no task has reserved, which is negative while the account is overdrawn. */
        public synchronized long getFreeBytes() {
            return limitBytes - withheldBytes - (publishedTotalBytes.get() - publishedBytes + reservedBytes);
        }

        /** Returns true if the account is over its limit and this task, which has more than an equal share, must free memory. */
        public synchronized boolean isOverdrawn() {
            return getFreeBytes() < 0 && reservedBytes > (limitBytes - withheldBytes) / reservationCount.get();
        }

        /** Throws a {@link MemoryExhaustedException} if the heap has run out, and this task has at least the mean reservation. */
        public synchronized void checkHeap() {
            checkMaxBytes(0);
            if (publishedBytes * reservationCount.get() >= publishedTotalBytes.get() && heapReserve.pollExhaustion()) {
                throw new MemoryExhaustedException("the worker's heap was exhausted; add workers or heap", List.of());
            }
        }

        /** Throws a {@link MemoryExhaustedException} if the reservation and {@code pageBytes} exceed {@link #getMaxBytes}. */
        void checkMaxBytes(long pageBytes) {
            if (maxBytes < Long.MAX_VALUE && getReservedBytes() + pageBytes > maxBytes) {
                throw new MemoryExhaustedException("state and output exceed %d bytes".formatted(maxBytes), List.of());
            }
        }

        /** Reserves {@code byteCount} more bytes, or releases some if it is negative. */
        public synchronized void addBytes(long byteCount) {
            reservedBytes += byteCount;
            if (!closed && Math.abs(reservedBytes - publishedBytes) > threadShareBytes / PUBLICATION_DIVISOR) {
                publishedTotalBytes.addAndGet(reservedBytes - publishedBytes);
                publishedBytes = reservedBytes;
                resizePool();
            }
        }

        @Override
        public synchronized void close() {
            closed = true;
            publishedTotalBytes.addAndGet(-publishedBytes);
            reservationCount.decrementAndGet();
        }
    }
}
