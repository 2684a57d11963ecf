package io.bullpen.state;

import io.bullpen.data.ArrayPool;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The {@link StateSpace}s of one shard, with their spill file. Any thread may call it. */
public final class StateStore implements AutoCloseable {
    /** A small cache gets pages of at most this fraction of a thread's share. */
    private static final int PAGE_DIVISOR = 1 << 10;

    /** While the disk is full, pages may exceed their limit by this fraction of it. */
    private static final int OVERDRAFT_DIVISOR = 4;

    /** A smaller state is restored quickly even by code that is not compiled. */
    private static final long MIN_WARMED_STATE_BYTES = 256 << 20;

    private static final long DECODER_WARM_UP_BYTES = 96 << 20;

    private final MemoryAccount.Reservation reservation;
    private final ArrayPool arrayPool;
    private final PageCache cache;
    private final SpillFile file;
    private final long pageShareBytes;
    private final int maxPageBytes;
    private final Set<StateSpace> spaces = Collections.synchronizedSet(new LinkedHashSet<>());
    private final Set<PageFile> frozenFiles = Collections.synchronizedSet(new LinkedHashSet<>());
    private final AtomicLong residentBytes = new AtomicLong();
    private final AtomicInteger nextSpaceNumber = new AtomicInteger();
    private final AtomicInteger nextFileNumber = new AtomicInteger();
    private final PageFileFiller checkpointFiller = new PageFileFiller(this);
    private final AtomicLong warmedBytes = new AtomicLong();
    private volatile boolean closed;

    /** Opens a reservation of {@code memory}, and closes it with the store. */
    public StateStore(MemoryAccount memory, DiskAccount disk) {
        reservation = memory.openReservation();
        arrayPool = memory.getArrayPool();
        cache = memory.getPageCache();
        file = new SpillFile(disk);
        pageShareBytes = memory.getPageShareBytes();
        maxPageBytes = Integer.highestOneBit(Math.clamp(
                pageShareBytes / PAGE_DIVISOR, FrameAllocator.MIN_FRAME_BYTES, PagedStructure.MAX_PAGE_BYTES));
    }

    /** Returns a store with an account of its own, which is never overdrawn. */
    public static StateStore createUnlimited() {
        return new StateStore(
                new MemoryAccount(1L << 50, 1), new DiskAccount(Path.of(System.getProperty("java.io.tmpdir")), 1));
    }

    public MemoryAccount.Reservation getReservation() {
        return reservation;
    }

    public ArrayPool getArrayPool() {
        return arrayPool;
    }

    public PageCache getCache() {
        return cache;
    }

    public SpillFile getFile() {
        return file;
    }

    /** Returns the limit of the cache divided by the worker's threads. */
    public long getPageShareBytes() {
        return pageShareBytes;
    }

    /** Returns the exact size of the frames of this store. */
    public long getResidentBytes() {
        return residentBytes.get();
    }

    public StateSpace createSpace() {
        return addSpace(/* stored= */ true);
    }

    /** Returns a space that no checkpoint will have, and that therefore prepares nothing for one. */
    public StateSpace createTransientSpace() {
        return addSpace(/* stored= */ false);
    }

    /** Evicts pages of any store until the cache has its headroom. It waits for the disk only while the cache is over its limit. */
    public void evictPages() {
        reservation.checkMaxBytes(getResidentBytes());
        cache.evictPages();
        if (cache.getWriteFailure() != null
                && getResidentBytes() > pageShareBytes
                && cache.getResidentBytes() - cache.getLimitBytes() > cache.getLimitBytes() / OVERDRAFT_DIVISOR) {
            throw createExhaustion(getResidentBytes());
        }
    }

    /** Is {@link #evictPages}, but repeats a write that has failed, and throws if the cache is then still over its limit. */
    public void requireEviction() throws IOException {
        cache.allowRetry();
        cache.evictPages();
        IOException failure = cache.getWriteFailure();
        if (failure != null && cache.getResidentBytes() > cache.getLimitBytes()) {
            throw failure;
        }
    }

    /** Returns a thread's share of the disk's capacity. A failed disk must show before the cache is full, so it is tried early, and again until it works. */
    public long measureDiskShareBytes() {
        if (file.getDisk().isFailing()
                || (cache.getResidentBytes() > cache.getLimitBytes() / 2
                        && !file.getDisk().isWorking())) {
            file.probeDisk();
        }
        return file.getDisk().measureThreadShareBytes();
    }

    /** Throws if {@code unwrittenBytes} of the heap, which the disk does not take, have exhausted the memory too. */
    public void checkOverdraft(long unwrittenBytes) {
        if (unwrittenBytes > reservation.getThreadShareBytes()
                && -reservation.getFreeBytes() > reservation.getLimitBytes() / 2) {
            throw createExhaustion(unwrittenBytes);
        }
    }

    /** Frees each space now, or when the thread that uses it releases its addresses. */
    @Override
    public void close() {
        closed = true;
        reservation.close();
        file.close();
        List.copyOf(spaces).forEach(StateSpace::serveRequests);
        List.copyOf(frozenFiles).forEach(PageFile::releasePages);
    }

    boolean isClosed() {
        return closed;
    }

    int getMaxPageBytes() {
        return maxPageBytes;
    }

    boolean hasSpace(StateSpace space) {
        return spaces.contains(space);
    }

    void removeSpace(StateSpace space) {
        spaces.remove(space);
    }

    /**
     * Returns true if an uploaded file of {@code byteCount} should be decoded too. The JIT compiler has then optimized the decoder
     * before this worker restores the shards of a lost one.
     */
    boolean pollDecoderWarmUp(int byteCount) {
        return getResidentBytes() >= MIN_WARMED_STATE_BYTES && warmedBytes.getAndAdd(byteCount) < DECODER_WARM_UP_BYTES;
    }

    PageFileFiller getCheckpointFiller() {
        return checkpointFiller;
    }

    PageFile createPageFile() {
        return new PageFile(this, nextFileNumber.getAndIncrement());
    }

    /** Records whether {@code pageFile} keeps pages, which {@link #close} releases. */
    void setFrozen(PageFile pageFile, boolean frozen) {
        if (frozen) {
            frozenFiles.add(pageFile);
        } else {
            frozenFiles.remove(pageFile);
        }
    }

    long allocateFrame(int frameBytes) {
        residentBytes.addAndGet(frameBytes);
        return cache.allocateFrame(frameBytes);
    }

    int freeFrame(long address) {
        int frameBytes = cache.freeFrame(address);
        residentBytes.addAndGet(-frameBytes);
        return frameBytes;
    }

    private StateSpace addSpace(boolean stored) {
        StateSpace space = new StateSpace(this, nextSpaceNumber.getAndIncrement(), stored);
        spaces.add(space);
        space.serveRequests();
        return space;
    }

    private MemoryExhaustedException createExhaustion(long unwrittenBytes) {
        return new MemoryExhaustedException(
                "neither the memory nor the disk at %s has room for more than %d bytes of pages; add disk space or workers"
                        .formatted(file.getDisk().getDirectory(), unwrittenBytes),
                List.of());
    }
}
