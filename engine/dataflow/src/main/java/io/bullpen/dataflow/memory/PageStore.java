package io.bullpen.dataflow.memory;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteSlice;
import io.bullpen.state.DiskAccount;
import io.bullpen.state.MemoryAccount;
import io.bullpen.state.MemoryExhaustedException;
import io.bullpen.state.SpillFile;
import io.bullpen.state.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The byte sequences that wait in one shard, and its {@link StateStore}. Any thread may add and release pages. */
public final class PageStore implements AutoCloseable {
    /** Pages may use this fraction of a thread's share even if state has to be evicted. */
    private static final int GUARANTEED_DIVISOR = 4;

    private final MemoryAccount.Reservation reservation;
    private final ArrayPool arrayPool;
    private final StateStore store;
    private final SpillFile file;
    private final AtomicLong memoryBytes;
    /** The pages of a child that have not been released, or null if this store is no child. */
    private final @Nullable Set<Page> childPages;

    public PageStore(MemoryAccount memory, DiskAccount disk) {
        this(new StateStore(memory, disk));
    }

    private PageStore(StateStore store) {
        this(store, new AtomicLong(), null);
    }

    private PageStore(StateStore store, AtomicLong memoryBytes, @Nullable Set<Page> childPages) {
        this.store = store;
        this.memoryBytes = memoryBytes;
        this.childPages = childPages;
        reservation = store.getReservation();
        arrayPool = store.getArrayPool();
        file = store.getFile();
    }

    /** Returns a store with an account of its own, which is never overdrawn. */
    public static PageStore createUnlimited() {
        return new PageStore(StateStore.createUnlimited());
    }

    /** Returns a store that draws on this one, and whose {@link #close} frees only the pages that were added to it. */
    public PageStore openChild() {
        return new PageStore(store, memoryBytes, Collections.synchronizedSet(new LinkedHashSet<>()));
    }

    public StateStore getStateStore() {
        return store;
    }

    public MemoryAccount.Reservation getReservation() {
        return reservation;
    }

    /** Returns the pool to which {@link #addBuffer} returns arrays. */
    public ArrayPool getArrayPool() {
        return arrayPool;
    }

    /** Returns a thread's share of the disk's capacity. */
    public long measureDiskShareBytes() {
        return store.measureDiskShareBytes();
    }

    public long getDiskBytes() {
        return file.getUsedBytes();
    }

    /** Takes ownership of {@code bytes}, which are needed soon. They stay in memory if the account has room. */
    public Page addPage(ByteSlice bytes) {
        return placeBytes(bytes, bytes.array().length, ArrayPool.NONE);
    }

    /** Is {@link #addPage(ByteSlice)} for the only reference to an array, which is reused once the page is released. */
    public Page addBuffer(ByteSlice bytes) {
        return placeBytes(bytes, bytes.array().length, arrayPool);
    }

    /** Is {@link #addPage(ByteSlice)} for a slice of a message, whose array it shares with others. */
    public Page addSlice(ByteSlice bytes) {
        return placeBytes(bytes, bytes.length(), ArrayPool.NONE);
    }

    private Page placeBytes(ByteSlice bytes, int capacity, ArrayPool pool) {
        reservation.checkHeap();
        long guaranteedBytes =
                (long) (reservation.getThreadShareBytes() * reservation.getAvailableFraction()) / GUARANTEED_DIVISOR;
        boolean granted = memoryBytes.get() + capacity <= guaranteedBytes
                || reservation.getFreeBytes() >= capacity + guaranteedBytes;
        Page page = granted ? createMemoryPage(bytes, capacity, pool) : addColdPage(bytes);
        return childPages == null ? page : trackPage(page, childPages);
    }

    private static Page trackPage(Page page, Set<Page> tracked) {
        tracked.add(page);
        return page.createView(() -> {
            if (tracked.remove(page)) {
                page.release();
            }
        });
    }

    /**
     * Copies {@code bytes} to the disk. If that is full, they overdraw the memory until a query has been suspended.
     *
     * @throws MemoryExhaustedException if the memory is exhausted too
     */
    private Page addColdPage(ByteSlice bytes) {
        if (bytes.length() == 0) {
            return Page.of(ByteSlice.EMPTY);
        }
        try {
            return new DiskPage(file.writeBytes(bytes), bytes.length());
        } catch (IOException _) {
            return createOverdraftPage(bytes);
        }
    }

    private Page createOverdraftPage(ByteSlice bytes) {
        store.checkOverdraft(memoryBytes.get());
        return createMemoryPage(ByteSlice.of(bytes.copyBytes()), bytes.length(), ArrayPool.NONE);
    }

    @Override
    public void close() {
        if (childPages == null) {
            store.close();
        } else {
            List.copyOf(childPages).stream().filter(childPages::remove).forEach(Page::release);
        }
    }

    private Page createMemoryPage(ByteSlice bytes, int capacity, ArrayPool pool) {
        addMemoryBytes(capacity);
        return new Page.MemoryPage(bytes, pool, () -> addMemoryBytes(-capacity));
    }

    private void addMemoryBytes(int byteCount) {
        memoryBytes.addAndGet(byteCount);
        reservation.addBytes(byteCount);
    }

    private final class DiskPage extends Page {
        private final long offset;

        DiskPage(long offset, int length) {
            super(length);
            this.offset = offset;
        }

        @Override
        ByteSlice readBytes(int start, int byteCount) {
            try {
                ByteSlice bytes = ByteSlice.of(new byte[byteCount]);
                file.readBytes(offset + start, bytes);
                return bytes;
            } catch (IOException failure) {
                throw new UncheckedIOException(
                        "cannot read a page in " + file.getDisk().getDirectory(), failure);
            }
        }

        @Override
        void freeBytes() {
            file.freeBytes(offset, getLength());
        }
    }
}
