package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;

/**
 * An append-only byte sequence that is alone in its space, and that copies bytes in and out. An <em>address</em> is here the
 * number of bytes that were appended earlier. A page is freed once all of its bytes have been discarded.
 */
public final class StateLog extends PagedStructure implements AutoCloseable {
    private static final int PAGE_DIVISOR = 4;

    /** By page index, in ascending order. */
    private final Long2ObjectLinkedOpenHashMap<StatePage> pages = new Long2ObjectLinkedOpenHashMap<>();

    private int pageBytes;
    private long endAddress;
    private long liveBytes;

    StateLog(StateSpace space, String name) {
        super(space, name);
        pageBytes = Math.max(FrameAllocator.MIN_FRAME_BYTES, space.store.getMaxPageBytes() / PAGE_DIVISOR);
    }

    /** Returns the log of a restored {@link #getSpace}. */
    public static StateLog fromSpace(StateSpace space) {
        return (StateLog) space.listStructures().getFirst();
    }

    public StateSpace getSpace() {
        return space;
    }

    public long getEndAddress() {
        return endAddress;
    }

    @Override
    public long getLiveBytes() {
        return liveBytes;
    }

    /** Appends {@code length} bytes, and returns the address of the first. */
    public long appendBytes(byte[] source, int offset, int length) {
        long firstAddress = endAddress;
        for (int done = 0; done < length; ) {
            space.acquire();
            StatePage page = endAddress % pageBytes == 0 ? addPage(endAddress / pageBytes) : getPage(endAddress);
            int count = Math.min(length - done, pageBytes - page.length);
            Memory.writeBytes(source, offset + done, page.map(/* writable= */ true) + page.length, count);
            page.length += count;
            page.liveBytes += count;
            liveBytes += count;
            endAddress += count;
            done += count;
            space.releaseAddresses();
        }
        return firstAddress;
    }

    /** Copies {@code length} live bytes from {@code address}. It blocks if they are missing, or evicted and not prefetched. */
    public void readBytes(long address, byte[] target, int offset, int length) {
        checkRange(address, length);
        for (int done = 0; done < length; ) {
            int start = (int) (address + done) & (pageBytes - 1);
            int count = Math.min(length - done, pageBytes - start);
            getPage(address + done).copyBytes(start, new ByteSlice(target, offset + done, count));
            done += count;
        }
    }

    /** Starts to load the evicted pages from address {@code start} to {@code end}, in the background. */
    public void prefetchBytes(long start, long end) {
        PageReads reads = new PageReads(space.store);
        for (long index = start / pageBytes; index * pageBytes < Math.min(end, endAddress); index++) {
            StatePage page = pages.get(index);
            if (page != null && !page.isResident()) {
                reads.addPage(page);
            }
        }
        reads.startReads();
        space.store.evictPages();
    }

    /** Discards {@code length} live bytes from {@code address}. */
    public void discardBytes(long address, long length) {
        checkRange(address, length);
        liveBytes -= length;
        for (long next = address; next < address + length; ) {
            int count = (int) Math.min(address + length - next, pageBytes - next % pageBytes);
            StatePage page = getPage(next);
            page.liveBytes -= count;
            if (page.liveBytes == 0 && page.length == pageBytes) {
                space.acquire();
                space.discardPage(pages.remove(page.index));
                space.abandonAddresses();
            }
            next += count;
        }
    }

    /** Adds an owner, and returns this log. */
    public StateLog retain() {
        space.retain();
        return this;
    }

    /** Removes an owner. The last one discards all bytes. */
    @Override
    public void close() {
        space.close();
    }

    @Override
    Kind getKind() {
        return Kind.BYTE_LOG;
    }

    @Override
    Collection<StatePage> listPages() {
        return pages.values();
    }

    @Override
    boolean isLongLived(StatePage page) {
        return page.length == pageBytes;
    }

    @Override
    void unmapPage(StatePage page) {}

    @Override
    void discardContents() {
        pages.values().forEach(space::discardPage);
        pages.clear();
        liveBytes = 0;
    }

    @Override
    void writeFields(ByteWriter target) {
        target.writeVarint(pageBytes);
        target.writeVarint(endAddress);
    }

    @Override
    void readFields(ByteReader source) {
        pageBytes = source.readVarintAsInt();
        endAddress = source.readVarint();
    }

    @Override
    StatePage addRestoredPage(long index, int length, int pageLiveBytes) {
        liveBytes += pageLiveBytes;
        return addPage(index);
    }

    private StatePage addPage(long index) {
        StatePage page = new StatePage(this, index, pageBytes);
        pages.put(index, page);
        return page;
    }

    private StatePage getPage(long address) {
        StatePage page = pages.get(address / pageBytes);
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
