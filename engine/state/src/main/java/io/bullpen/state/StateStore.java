package io.bullpen.state;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteSlice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * The logs of one task, and the movement of their pages between the memory and the disk. One thread at a time calls it and
 * its logs. Transfers run in the background, and the caller performs one itself if it needs the outcome before that starts.
 */
public final class StateStore implements AutoCloseable {
    private static final int MIN_PAGE_BYTES = 1 << 8;
    private static final int MAX_PAGE_BYTES = 1 << 16;

    /** A small account gets pages of this fraction of a thread's share. */
    private static final int PAGE_DIVISOR = 1 << 10;

    /** Pages leave this fraction of the account to the users that cannot free memory as cheaply. */
    private static final int HEADROOM_DIVISOR = 16;

    /** This fraction of a thread's share stays in memory even if the account is overdrawn. It holds the prefetched pages. */
    private static final int WORKING_SET_DIVISOR = 16;

    /** While the disk is full, pages may exceed the account by this fraction of its limit. */
    private static final int OVERDRAFT_DIVISOR = 2;

    private final MemoryAccount.Reservation reservation;
    private final ArrayPool framePool;
    private final DiskAccount disk;
    private final SpillFile file;
    private final SequencedSet<StateLog> logs = new LinkedHashSet<>();

    /** The pages that lose their frames once they are written, oldest first. */
    private final SequencedSet<LogPage> writingPages = new LinkedHashSet<>();

    private long residentBytes;
    private long writingBytes;
    private int pageFileCount;

    /** Is set from a failed write until the next attempt. */
    private @Nullable IOException writeFailure;

    /** Opens a reservation of {@code memory}, and closes it with the store. */
    public StateStore(MemoryAccount memory, DiskAccount disk) {
        this.disk = disk;
        reservation = memory.openReservation();
        framePool = memory.getArrayPool();
        file = new SpillFile(disk);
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
        return framePool;
    }

    public SpillFile getFile() {
        return file;
    }

    /** Returns the exact size of all frames. */
    public long getResidentBytes() {
        return residentBytes;
    }

    public StateLog createLog() {
        int pageBytes = Math.clamp(reservation.getThreadShareBytes() / PAGE_DIVISOR, MIN_PAGE_BYTES, MAX_PAGE_BYTES);
        return createLog(Integer.highestOneBit(pageBytes), 0);
    }

    /** Evicts pages until the account has its headroom. It waits for the disk only while the account is overdrawn. */
    public void evictPages() {
        if (residentBytes == 0) {
            return;
        }
        long headroomBytes = reservation.getLimitBytes() / HEADROOM_DIVISOR;
        long workingSetBytes = reservation.getThreadShareBytes() / WORKING_SET_DIVISOR;
        do {
            finishWrites();
        } while (writeFailure == null
                && reservation.getFreeBytes() + writingBytes < headroomBytes
                && residentBytes - writingBytes > workingSetBytes
                && tryEvictPage());
    }

    /** Is {@link #evictPages}, but repeats a write that has failed, and throws if the account is then still overdrawn. */
    public void requireEviction() throws IOException {
        writeFailure = null;
        evictPages();
        if (writeFailure != null && reservation.getFreeBytes() < 0) {
            throw writeFailure;
        }
    }

    /** Throws if {@code unwrittenBytes}, which the disk does not take, have exhausted the memory too. */
    public void checkOverdraft(long unwrittenBytes) {
        if (unwrittenBytes > reservation.getThreadShareBytes()
                && -reservation.getFreeBytes() > reservation.getLimitBytes() / OVERDRAFT_DIVISOR) {
            throw new MemoryExhaustedException(
                    "neither the memory nor the disk at %s has room for more than %d bytes of pages; add disk space or workers"
                            .formatted(disk.getDirectory(), unwrittenBytes),
                    List.of());
        }
    }

    @Override
    public void close() {
        // Transfers may still use their frames, so none returns to the pool.
        reservation.close();
        file.close();
    }

    StateLog createLog(int pageBytes, long endAddress) {
        StateLog log = new StateLog(this, pageBytes, endAddress);
        logs.add(log);
        return log;
    }

    PageFile createPageFile() {
        return new PageFile(this, pageFileCount++);
    }

    void onLogGrown() {
        writeFailure = null;
        reservation.checkHeap();
        evictPages();
        if (writeFailure != null) {
            checkOverdraft(residentBytes);
        }
    }

    void fetchIfMissing(LogPage page) {
        if (page.missing) {
            Objects.requireNonNull(page.location).file().fetchPages();
        }
    }

    /** Gives a page that was missing its {@code bytes}. */
    void fillPage(LogPage page, ByteSlice bytes) {
        resizeFrame(page, page.log.computeFrameBytes(page.index, bytes.length()));
        System.arraycopy(bytes.array(), bytes.offset(), Objects.requireNonNull(page.frame), 0, bytes.length());
        if (bytes.length() == page.log.getPageBytes()) {
            page.log.evictablePages.addLast(page);
        }
        onLogGrown();
    }

    void removeLog(StateLog log) {
        logs.remove(log);
    }

    /** Gives {@code page} a frame of {@code capacity}, a power of two, that starts with the bytes of its present one. */
    void resizeFrame(LogPage page, int capacity) {
        byte[] previous = Objects.requireNonNullElse(page.frame, ByteSlice.EMPTY.array());
        page.frame = framePool.resizeArray(previous, previous.length, capacity);
        addResidentBytes(capacity - previous.length);
    }

    void readPage(LogPage page, int start, byte[] target, int offset, int length) {
        fetchIfMissing(page);
        try {
            if (page.load != null) {
                awaitTransfer(page.load);
                page.load = null;
            }
            if (page.frame == null) {
                file.readBytes(page.fileOffset + start, new ByteSlice(target, offset, length));
            } else {
                System.arraycopy(page.frame, start, target, offset, length);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot read a page in " + disk.getDirectory(), failure);
        }
    }

    void loadPages(List<LogPage> pages) {
        pages.forEach(page -> resizeFrame(page, page.log.getPageBytes()));
        List<byte[]> frames =
                pages.stream().map(page -> Objects.requireNonNull(page.frame)).toList();
        long[] fileOffsets = pages.stream().mapToLong(page -> page.fileOffset).toArray();
        FutureTask<?> load = new FutureTask<>(() -> {
            for (int index = 0; index < fileOffsets.length; index++) {
                file.readBytes(fileOffsets[index], ByteSlice.of(frames.get(index)));
            }
            return null;
        });
        for (LogPage page : pages.reversed()) {
            page.load = load;
            page.log.evictablePages.addFirst(page);
        }
        disk.startTransfer(load);
        evictPages();
    }

    /** Removes a reference to {@code page}, and frees it with the last. */
    void releasePage(LogPage page) {
        if (--page.referenceCount > 0) {
            return;
        }
        if (page.missing) {
            Objects.requireNonNull(page.location).file().removeMissingPage(page);
        }
        page.setLocation(null);
        if (page.write != null) {
            finishWrite(page);
        }
        page.log.evictablePages.remove(page);
        releaseFrame(page);
        if (page.fileOffset != LogPage.NOT_WRITTEN) {
            file.freeBytes(page.fileOffset, page.log.getPageBytes());
        }
        page.log.onPageFreed();
    }

    /** Takes a page of the log that has the most in memory, so that short logs stay there. */
    private boolean tryEvictPage() {
        SequencedSet<LogPage> candidates =
                Collections.max(logs, Comparator.comparingInt(log -> log.evictablePages.size())).evictablePages;
        if (candidates.isEmpty()) {
            return false;
        }
        LogPage page = candidates.removeLast();
        if (page.fileOffset != LogPage.NOT_WRITTEN) {
            releaseFrame(page);
            return true;
        }
        ByteSlice bytes = ByteSlice.of(Objects.requireNonNull(page.frame));
        page.write = new FutureTask<>(() -> file.writeBytes(bytes));
        writingPages.add(page);
        writingBytes += bytes.length();
        disk.startTransfer(page.write);
        return true;
    }

    private void finishWrites() {
        while (!writingPages.isEmpty()
                && (Objects.requireNonNull(writingPages.getFirst().write).isDone() || reservation.getFreeBytes() < 0)) {
            finishWrite(writingPages.getFirst());
        }
    }

    private void finishWrite(LogPage page) {
        writingPages.remove(page);
        writingBytes -= page.log.getPageBytes();
        try {
            page.fileOffset = awaitTransfer(Objects.requireNonNull(page.write));
            releaseFrame(page);
        } catch (IOException failure) {
            writeFailure = failure;
            page.log.evictablePages.addLast(page);
        }
        page.write = null;
    }

    private void releaseFrame(LogPage page) {
        if (page.load != null) {
            try {
                awaitTransfer(page.load);
            } catch (IOException _) {
                // The frame is discarded, and a later read of the page reports its own failure.
            }
            page.load = null;
        }
        if (page.frame != null) {
            addResidentBytes(-page.frame.length);
            framePool.releaseArray(page.frame);
            page.frame = null;
        }
    }

    private void addResidentBytes(int byteCount) {
        residentBytes += byteCount;
        reservation.addBytes(byteCount);
    }

    private static <T> T awaitTransfer(FutureTask<T> transfer) throws IOException {
        transfer.run();
        try {
            return transfer.get();
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof IOException cause ? cause : new IOException(failure.getCause());
        } catch (InterruptedException interruption) {
            throw new IllegalStateException("the thread was interrupted during a transfer", interruption);
        }
    }
}
