package io.bullpen.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * An append-only byte sequence in the pages of a {@link StateStore}. An <em>address</em> is the number of bytes that were
 * appended earlier. A page is freed once all of its bytes have been discarded.
 */
public final class StateLog implements AutoCloseable {
    private final StateStore store;
    private final int pageShift;
    private final int pageBytes;

    /** By page index, in ascending order. */
    private final Long2ObjectLinkedOpenHashMap<LogPage> pages = new Long2ObjectLinkedOpenHashMap<>();

    /** The full pages in memory. Logs are read oldest first, so the last one is needed latest. */
    final SequencedSet<LogPage> evictablePages = new LinkedHashSet<>();

    /** The page that is not full. */
    private @Nullable LogPage tail;

    private long endAddress;
    private long liveBytes;
    private int ownerCount = 1;

    /** Includes the pages that only frozen files keep. */
    private int allocatedPageCount;

    StateLog(StateStore store, int pageBytes, long endAddress) {
        this.endAddress = endAddress;
        this.store = store;
        this.pageBytes = pageBytes;
        pageShift = Integer.numberOfTrailingZeros(pageBytes);
    }

    public long getEndAddress() {
        return endAddress;
    }

    /** Returns the number of bytes that have not been discarded, in memory and on disk. */
    public long getLiveBytes() {
        return liveBytes;
    }

    /** Appends {@code length} bytes, and returns the address of the first. */
    public long appendBytes(byte[] source, int offset, int length) {
        long firstAddress = endAddress;
        for (int done = 0; done < length; ) {
            int start = getPageOffset(endAddress);
            int count = Math.min(length - done, pageBytes - start);
            LogPage page = reserveTail(start + count);
            System.arraycopy(source, offset + done, Objects.requireNonNull(page.frame), start, count);
            page.liveBytes += count;
            liveBytes += count;
            endAddress += count;
            done += count;
            if (start + count == pageBytes) {
                tail = null;
                evictablePages.addLast(page);
            }
        }
        return firstAddress;
    }

    /** Copies {@code length} live bytes from {@code address}. It blocks if they are missing, or evicted and not prefetched. */
    public void readBytes(long address, byte[] target, int offset, int length) {
        checkRange(address, length);
        for (int done = 0; done < length; ) {
            int start = getPageOffset(address + done);
            int count = Math.min(length - done, pageBytes - start);
            store.readPage(getPage(address + done), start, target, offset + done, count);
            done += count;
        }
    }

    /** Starts to load the evicted pages from address {@code start} to {@code end}, as one batch in the background. */
    public void prefetchBytes(long start, long end) {
        List<LogPage> evicted = new ArrayList<>();
        for (long index = start >> pageShift; index << pageShift < Math.min(end, endAddress); index++) {
            LogPage page = pages.get(index);
            if (page != null && page.frame == null && !page.missing) {
                evicted.add(page);
            }
        }
        if (!evicted.isEmpty()) {
            store.loadPages(evicted);
        }
    }

    /** Discards {@code length} live bytes from {@code address}.  */
    public void discardBytes(long address, long length) {
        checkRange(address, length);
        liveBytes -= length;
        for (long next = address; next < address + length; ) {
            int count = (int) Math.min(address + length - next, pageBytes - getPageOffset(next));
            LogPage page = getPage(next);
            page.liveBytes -= count;
            if (page.liveBytes == 0 && page != tail) {
                store.releasePage(pages.remove(next >> pageShift));
            }
            next += count;
        }
    }

    /** Adds an owner, and returns this log. */
    public StateLog retain() {
        ownerCount++;
        return this;
    }

    /** Removes an owner. The last one discards all bytes. */
    @Override
    public void close() {
        if (--ownerCount == 0) {
            pages.values().forEach(store::releasePage);
            pages.clear();
            tail = null;
            liveBytes = 0;
            removeIfUnused();
        }
    }

    Collection<LogPage> getPages() {
        return pages.values();
    }

    /** Returns the number of bytes that have been appended to the page at {@code index}. */
    int getPageLength(long index) {
        return (int) Math.min(pageBytes, endAddress - (index << pageShift));
    }

    /** Adds a page that follows all others, and has no frame. */
    LogPage addPage(long index, int pageLiveBytes) {
        LogPage page = new LogPage(this, index);
        page.liveBytes = pageLiveBytes;
        liveBytes += pageLiveBytes;
        allocatedPageCount++;
        pages.put(index, page);
        if (getPageLength(index) < pageBytes) {
            tail = page;
        }
        return page;
    }

    void onPageFreed() {
        allocatedPageCount--;
        removeIfUnused();
    }

    /** The first frame grows by doubling, so that a short log needs little memory. */
    int computeFrameBytes(long index, int length) {
        return index == 0 ? Integer.highestOneBit(2 * length - 1) : pageBytes;
    }

    int getPageBytes() {
        return pageBytes;
    }

    private void removeIfUnused() {
        if (ownerCount == 0 && allocatedPageCount == 0) {
            store.removeLog(this);
        }
    }

    private LogPage reserveTail(int length) {
        LogPage page = tail == null ? addPage(endAddress >> pageShift, 0) : tail;
        store.fetchIfMissing(page);
        if (page.frame == null || page.frame.length < length) {
            store.resizeFrame(page, computeFrameBytes(page.index, length));
            store.onLogGrown();
        }
        return page;
    }

    private int getPageOffset(long address) {
        return (int) address & (pageBytes - 1);
    }

    private LogPage getPage(long address) {
        LogPage page = pages.get(address >> pageShift);
        if (page == null) {
            throw new IllegalArgumentException("the page of address %d has been discarded".formatted(address));
        }
        return page;
    }

    private void checkRange(long address, long length) {
        if (address < 0 || length < 0 || length > endAddress - address) {
            throw new IndexOutOfBoundsException("%d bytes at address %d are outside the log, which ends at %d"
                    .formatted(length, address, endAddress));
        }
    }
}
