package io.bullpen.state;

import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The frames of all stores of a worker, and the choice of the pages that leave them. Any thread may call it.
 *
 * <pre>
 * new or used --> active: its structure has the address --> inactive: unmapped --> written --> evicted
 *                    ^---------------------- any use ------------'------------------'------------'
 * </pre>
 *
 * <p>Both queues are first-in, first-out. So the use of a mapped page records nothing, and one that stays unused for as long
 * as a quarter of the memory turns over is evicted, whichever query or shard it belongs to.
 */
public final class PageCache {
    /** Eviction starts this fraction below the limit, so that writes finish before a thread has to wait for them. */
    private static final int HEADROOM_DIVISOR = 32;

    private static final int INACTIVE_DIVISOR = 4;

    /** This fraction of the limit stays mapped, however much is pinned. */
    private static final int MIN_ACTIVE_DIVISOR = 16;

    private final FrameAllocator allocator = new FrameAllocator();
    private final long limitBytes;
    private final AtomicLong residentBytes = new AtomicLong();
    private final AtomicLong allocatedBytes = new AtomicLong();
    private final AtomicLong pinnedBytes = new AtomicLong();
    private final AtomicLong writingBytes = new AtomicLong();
    private final PageQueue activePages = new PageQueue();
    private final PageQueue inactivePages = new PageQueue();

    /** Are mapped until the threads that use their spaces release their addresses. */
    private final PageQueue unmappingPages = new PageQueue();

    private final Queue<FutureTask<?>> writes = new ConcurrentLinkedQueue<>();

    /** Is set from a failed write until one succeeds. */
    private volatile @Nullable IOException writeFailure;

    private volatile long residentBytesAtFailure;

    PageCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Returns the exact size of all frames. */
    public long getResidentBytes() {
        return residentBytes.get();
    }

    /** Returns true if the last attempt to evict a page has failed. */
    public boolean isWriteFailing() {
        return writeFailure != null;
    }

    @Nullable
    IOException getWriteFailure() {
        return writeFailure;
    }

    /** Returns a number that grows whenever as much has been allocated as the inactive queue holds. */
    int getEpoch() {
        return (int) (allocatedBytes.get() / Math.max(1, limitBytes / INACTIVE_DIVISOR));
    }

    long allocateFrame(int frameBytes) {
        allocatedBytes.addAndGet(frameBytes);
        residentBytes.addAndGet(frameBytes);
        return allocator.allocateFrame(frameBytes);
    }

    int freeFrame(long address) {
        int frameBytes = allocator.freeFrame(address);
        residentBytes.addAndGet(-frameBytes);
        return frameBytes;
    }

    /** Counts frames that belong to no page. */
    void addPinnedBytes(long byteCount) {
        pinnedBytes.addAndGet(byteCount);
    }

    synchronized void activatePage(StatePage page) {
        activePages.addLast(page);
    }

    synchronized void deactivatePage(StatePage page) {
        inactivePages.addLast(page);
    }

    synchronized void removePage(StatePage page) {
        PageQueue.removePage(page);
    }

    /** Evicts pages until the headroom is free. It waits for the disk only above the limit. The caller holds no page's lock. */
    void evictPages() {
        if (residentBytes.get() <= getTargetBytes()
                || (writeFailure != null && residentBytes.get() == residentBytesAtFailure)) {
            return;
        }
        do {
            finishWrites();
        } while (tryEvictPage() && writeFailure == null);
        finishWrites();
    }

    /** Makes the next {@link #evictPages} write again, although nothing has been allocated since the last failure. */
    void allowRetry() {
        residentBytesAtFailure = 0;
    }

    /** Runs {@code write}, which frees {@code frameBytes}, on a thread of {@code disk}. */
    void startWrite(DiskAccount disk, int frameBytes, Transfer write) {
        writingBytes.addAndGet(frameBytes);
        FutureTask<?> task = new FutureTask<>(() -> {
            try {
                write.transferBytes();
                writeFailure = null;
            } catch (IOException failure) {
                residentBytesAtFailure = residentBytes.get();
                writeFailure = failure;
            } finally {
                writingBytes.addAndGet(-frameBytes);
            }
            return null;
        });
        writes.add(task);
        disk.startTransfer(task);
    }

    private long getTargetBytes() {
        return limitBytes - limitBytes / HEADROOM_DIVISOR;
    }

    /** Unmaps two pages per evicted one until the inactive queue has its size, so that its pages have time to be used again. */
    private boolean tryEvictPage() {
        synchronized (this) {
            if (residentBytes.get()
                            - writingBytes.get()
                            - Math.min(unmappingPages.getByteCount(), limitBytes / INACTIVE_DIVISOR)
                    <= getTargetBytes()) {
                return false;
            }
        }
        boolean unmapped = tryUnmapPage();
        unmapped |= tryUnmapPage();
        StatePage page;
        synchronized (this) {
            page = inactivePages.pollFirst();
        }
        if (page != null) {
            page.evict();
        }
        return unmapped || page != null;
    }

    private boolean tryUnmapPage() {
        StatePage page;
        synchronized (this) {
            long maxActiveBytes = Math.max(
                    limitBytes / MIN_ACTIVE_DIVISOR, limitBytes - limitBytes / INACTIVE_DIVISOR - pinnedBytes.get());
            page = activePages.getByteCount() > maxActiveBytes ? activePages.pollFirst() : null;
            if (page == null) {
                return false;
            }
            unmappingPages.addLast(page);
        }
        page.owner.space.requestUnmapping(page);
        return true;
    }

    private void finishWrites() {
        for (FutureTask<?> write = writes.peek();
                write != null && (write.isDone() || residentBytes.get() > limitBytes);
                write = writes.peek()) {
            Transfer.awaitTask(write);
            writes.remove(write);
        }
    }
}
