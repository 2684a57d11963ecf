package io.bullpen.dataflow.memory;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteSlice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The pages of one task, and its {@link MemoryAccount.Reservation}. Only that task's thread calls it. */
public final class PageStore implements AutoCloseable {
    /** Pages may use this fraction of a thread's share even if state has to be evicted. */
    private static final int GUARANTEED_DIVISOR = 4;

    /** While the disk is full, pages may exceed the account by this fraction of its limit. */
    private static final int OVERDRAFT_DIVISOR = 2;

    private final MemoryAccount.Reservation reservation;
    private final ArrayPool arrayPool;
    private final DiskAccount disk;
    private @Nullable PageFile file;
    private long memoryBytes;
    private long diskBytes;

    public PageStore(MemoryAccount memory, DiskAccount disk) {
        this.disk = disk;
        reservation = memory.openReservation();
        arrayPool = memory.getArrayPool();
    }

    /** Returns a store with an account of its own, which is never overdrawn. */
    public static PageStore createUnlimited() {
        return new PageStore(
                new MemoryAccount(1L << 50, 1), new DiskAccount(Path.of(System.getProperty("java.io.tmpdir")), 1));
    }

    public MemoryAccount.Reservation getReservation() {
        return reservation;
    }

    /** Returns the pool to which {@link #addSlice} returns arrays. */
    public ArrayPool getArrayPool() {
        return arrayPool;
    }

    /** Returns a thread's share of the disk's capacity. */
    public long measureDiskShareBytes() {
        return disk.measureThreadShareBytes();
    }

    public long getDiskBytes() {
        return diskBytes;
    }

    /** Takes ownership of {@code bytes}, which are needed soon. They stay in memory if the account has room. */
    public Page addPage(ByteSlice bytes) {
        return placeBytes(bytes, bytes.array().length, ArrayPool.NONE);
    }

    /**
     * Is {@link #addPage(ByteSlice)} for a slice of a message. One that starts its array, without a header before it, must be
     * the only reference to that array, which is reused once the page is released.
     */
    public Page addSlice(ByteSlice bytes) {
        return placeBytes(bytes, bytes.length(), bytes.offset() == 0 ? arrayPool : ArrayPool.NONE);
    }

    private Page placeBytes(ByteSlice bytes, int capacity, ArrayPool pool) {
        reservation.checkHeap();
        long guaranteedBytes =
                (long) (reservation.getThreadShareBytes() * reservation.getAvailableFraction()) / GUARANTEED_DIVISOR;
        boolean granted =
                memoryBytes + capacity <= guaranteedBytes || reservation.getFreeBytes() >= capacity + guaranteedBytes;
        return granted ? createMemoryPage(bytes, capacity, pool) : addColdPage(bytes);
    }

    /**
     * Copies {@code bytes} to the disk. If that is full, they overdraw the memory until a query has been suspended.
     *
     * @throws MemoryExhaustedException if the memory is exhausted too
     */
    public Page addColdPage(ByteSlice bytes) {
        if (bytes.length() == 0) {
            return Page.of(ByteSlice.EMPTY);
        }
        try {
            return createDiskPage(bytes);
        } catch (IOException failure) {
            disk.recordFailure(failure);
        }
        if (memoryBytes > reservation.getThreadShareBytes()
                && -reservation.getFreeBytes() > reservation.getLimitBytes() / OVERDRAFT_DIVISOR) {
            throw new MemoryExhaustedException(
                    "neither the memory nor the disk at %s has room for %d more bytes; add disk space or workers"
                            .formatted(disk.getDirectory(), bytes.length()),
                    List.of());
        }
        return createMemoryPage(ByteSlice.of(bytes.copyBytes()), bytes.length(), ArrayPool.NONE);
    }

    @Override
    public void close() {
        reservation.close();
        disk.addBytes(-diskBytes);
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException failure) {
            disk.recordFailure(failure);
        }
    }

    private Page createMemoryPage(ByteSlice bytes, int capacity, ArrayPool pool) {
        addMemoryBytes(capacity);
        return new Page.MemoryPage(bytes, pool, () -> addMemoryBytes(-capacity));
    }

    private Page createDiskPage(ByteSlice bytes) throws IOException {
        if (file == null) {
            file = new PageFile(disk.getDirectory());
        }
        Page page = new DiskPage(file.writeBytes(bytes), bytes.length());
        disk.recordSuccess();
        addDiskBytes(bytes.length());
        return page;
    }

    private void addMemoryBytes(int byteCount) {
        memoryBytes += byteCount;
        reservation.addBytes(byteCount);
    }

    private void addDiskBytes(int byteCount) {
        diskBytes += byteCount;
        disk.addBytes(byteCount);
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
                return Objects.requireNonNull(file).readBytes(offset + start, byteCount);
            } catch (IOException failure) {
                throw new UncheckedIOException("cannot read a page in " + disk.getDirectory(), failure);
            }
        }

        @Override
        void freeBytes() {
            addDiskBytes(-getLength());
            try {
                Objects.requireNonNull(file).freeBytes(offset, getLength());
            } catch (IOException failure) {
                disk.recordFailure(failure);
            }
        }
    }
}
