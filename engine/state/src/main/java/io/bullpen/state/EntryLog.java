package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of entries, each contiguous and aligned to 8 bytes. A <em>position</em> is positive, grows with each
 * append, has gaps, and stays the same in a restored log. A page is uploaded once, and freed when all its entries are discarded.
 *
 * <pre>
 * position: | index of the page: 48 bits | offset in the page: 16 bits |
 * </pre>
 */
public final class EntryLog extends PagedStructure {
    private static final int OFFSET_MASK = MAX_PAGE_BYTES - 1;

    private static final double REPEATED_BYTES_FACTOR = 8;

    /** In ascending order. */
    private final Long2ObjectLinkedOpenHashMap<StatePage> pages = new Long2ObjectLinkedOpenHashMap<>(2);

    /** A direct-mapped cache of the mapped pages, with two elements each: its index and its address. */
    private long[] mappings = new long[2];

    private @Nullable StatePage tail;
    private boolean tailWritable;
    private long firstPosition = MAX_PAGE_BYTES;
    private long endPosition = MAX_PAGE_BYTES;
    private long liveBytes;
    private long allocatedBytes;

    // The bytes that have been appended since the last checkpoint, and in the interval before it.
    private long appendedBytes;
    private long previousBytes;

    EntryLog(StateSpace space, String name) {
        super(space, name);
    }

    @Override
    public long getLiveBytes() {
        return liveBytes;
    }

    /** Returns the size of the pages, which includes the discarded entries in them. */
    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** Returns true if most of the page of {@code position} has been discarded, so that appending its entries again frees memory. */
    public boolean isSparse(long position) {
        StatePage page = getPage(position >>> MAX_PAGE_SHIFT);
        return page != tail && page.liveBytes < page.capacity / 2 && !page.isMissing();
    }

    /** Returns the position of the first entry that {@link #discardBefore} has left, or {@link #getEndPosition} if there is none. */
    public long getFirstPosition() {
        return getNextPosition(firstPosition, 0);
    }

    /** Returns a position above all entries, and not above the next one. */
    public long getEndPosition() {
        return endPosition;
    }

    /**
     * Returns the position of the entry after that of {@code byteCount} bytes at {@code position}, or {@link #getEndPosition}.
     * With 0 bytes, it turns an earlier end position into that of the entry that was appended next.
     */
    public long getNextPosition(long position, int byteCount) {
        long index = position >>> MAX_PAGE_SHIFT;
        int offset = ((int) position & OFFSET_MASK) + Memory.alignSize(byteCount);
        StatePage page = pages.get(index);
        return page != null && offset < page.length
                ? (index << MAX_PAGE_SHIFT) + offset
                : Math.min((index + 1) << MAX_PAGE_SHIFT, endPosition);
    }

    /** Returns the position of a new entry. The caller fills it, at {@link #getAddress}, before it releases the addresses. */
    public long appendEntry(int byteCount) {
        int size = checkSize(byteCount);
        space.acquire();
        StatePage page = tail != null && tail.length + size <= tail.capacity ? tail : addTail(size);
        if (!tailWritable) {
            cacheMapping(page.index, page.map(/* writable= */ true));
            tailWritable = true;
        }
        long position = (page.index << MAX_PAGE_SHIFT) + page.length;
        page.appendEntry(size);
        liveBytes += size;
        appendedBytes += size;
        endPosition = (page.index << MAX_PAGE_SHIFT) + Math.min(page.length, MAX_PAGE_BYTES);
        if (page.length >= MAX_PAGE_BYTES) {
            tail = null;
        }
        return position;
    }

    /** Returns the address of the entry at {@code position}. It blocks if the page is not in memory. */
    public long getAddress(long position) {
        space.acquire();
        long index = position >>> MAX_PAGE_SHIFT;
        int slot = getSlot(index);
        return (mappings[slot] == index ? mappings[slot + 1] : mapPage(index)) + (position & OFFSET_MASK);
    }

    /** Is {@link #getAddress} for {@code count} positions, whose evicted pages are loaded as one batch. The arrays may be the same. */
    public void getAddresses(long[] positions, int count, long[] addresses) {
        space.acquire();
        boolean loaded = false;
        for (int i = 0; i < count; i++) {
            long index = positions[i] >>> MAX_PAGE_SHIFT;
            if (!loaded && mappings[getSlot(index)] != index && !getPage(index).isResident()) {
                loadPages(positions, i, count);
                loaded = true;
            }
            addresses[i] = getAddress(positions[i]);
        }
    }

    /** Starts to load the evicted pages from position {@code start} to {@code end}, in the background. */
    public void prefetchEntries(long start, long end) {
        PageReads reads = new PageReads(space.store);
        long limit = Math.min(end, endPosition);
        for (long index = Math.max(start, firstPosition) >>> MAX_PAGE_SHIFT; index << MAX_PAGE_SHIFT < limit; index++) {
            StatePage page = pages.get(index);
            if (page != null && !page.isResident()) {
                reads.addPage(page);
            }
        }
        reads.startReads();
    }

    /** Discards the entries below {@code position}, which is that of an entry or an end position. */
    public void discardBefore(long position) {
        space.acquire();
        while (firstPosition < position && !pages.isEmpty()) {
            StatePage page = pages.get(pages.firstLongKey());
            long pageStart = page.index << MAX_PAGE_SHIFT;
            if (position - pageStart < Math.min(page.length, MAX_PAGE_BYTES)) {
                discardBytes(page, Math.max(0, page.liveBytes - (page.length - (int) (position - pageStart))));
                break;
            }
            discardBytes(page, page.liveBytes);
        }
        firstPosition = Math.max(firstPosition, position);
    }

    /** Discards one entry. The log can then no longer be iterated, or cut with {@link #discardBefore}. */
    public void discardEntry(long position, int byteCount) {
        space.acquire();
        StatePage page = getPage(position >>> MAX_PAGE_SHIFT);
        page.noteDiscardedEntry((int) position & OFFSET_MASK, Memory.alignSize(byteCount));
        discardBytes(page, Memory.alignSize(byteCount));
    }

    @Override
    Kind getKind() {
        return Kind.LOG;
    }

    @Override
    Collection<StatePage> listPages() {
        return pages.values();
    }

    @Override
    FileGroup chooseFileGroup(StatePage page) {
        if (name.endsWith(RecordTable.JOURNAL_SUFFIX)) {
            return FileGroup.READ_AT_RESTORE;
        }
        return page == tail ? FileGroup.SHORT_LIVED : FileGroup.LONG_LIVED;
    }

    @Override
    void unmapPage(StatePage page) {
        int slot = getSlot(page.index);
        if (mappings[slot] == page.index) {
            mappings[slot] = 0;
        }
        tailWritable &= page != tail;
    }

    @Override
    void discardContents() {
        pages.values().forEach(space::discardPage);
        pages.clear();
        tail = null;
        liveBytes = 0;
        allocatedBytes = 0;
        firstPosition = endPosition;
    }

    @Override
    void prepareFreeze() {
        previousBytes = appendedBytes;
        appendedBytes = 0;
        if (tail != null && tail.length > computeMaxRepeatedBytes()) {
            tail = null;
        }
    }

    @Override
    void writeFields(ByteWriter target) {
        target.writeVarint(firstPosition);
        target.writeVarint(endPosition);
    }

    @Override
    void readFields(ByteReader source) {
        firstPosition = source.readVarint();
        endPosition = source.readVarint();
    }

    @Override
    StatePage addRestoredPage(long index, int length, int pageLiveBytes) {
        liveBytes += pageLiveBytes;
        return addPage(index, length);
    }

    /**
     * Each checkpoint repeats an open tail that has changed, and lists all pages. The sum of both is least if the size of a page
     * follows the square root of the log's.
     */
    private long computeMaxRepeatedBytes() {
        return (long) (REPEATED_BYTES_FACTOR * Math.sqrt((double) liveBytes));
    }

    /** A checkpoint may close the tail, so its size also follows the bytes that are appended between two checkpoints. */
    private StatePage addTail(int size) {
        long byteCount =
                Math.max(Math.max(appendedBytes, previousBytes), PAGES_PER_STRUCTURE * computeMaxRepeatedBytes());
        StatePage page = addPage(
                Math.ceilDiv(endPosition, MAX_PAGE_BYTES),
                Math.max(size, computePageBytes(Math.min(liveBytes, byteCount), size)));
        tail = page;
        tailWritable = false;
        return page;
    }

    private StatePage addPage(long index, int capacity) {
        StatePage page = new StatePage(this, index, capacity);
        pages.put(index, page);
        allocatedBytes += page.capacity;
        // Discarded pages leave gaps among the indexes, so pages collide unless most slots are free.
        if (16 * pages.size() > mappings.length) {
            mappings = new long[4 * mappings.length];
        }
        return page;
    }

    private void discardBytes(StatePage page, int byteCount) {
        page.liveBytes -= byteCount;
        liveBytes -= byteCount;
        if (page.liveBytes == 0) {
            allocatedBytes -= page.capacity;
            space.discardPage(pages.remove(page.index));
            tail = page == tail ? null : tail;
        }
    }

    private void loadPages(long[] positions, int start, int end) {
        Set<StatePage> evicted = new HashSet<>();
        PageReads reads = new PageReads(space.store);
        for (int i = start; i < end; i++) {
            StatePage page = getPage(positions[i] >>> MAX_PAGE_SHIFT);
            if (!page.isResident() && evicted.add(page)) {
                reads.addPage(page);
            }
        }
        reads.finishReads();
    }

    private long mapPage(long index) {
        long address = getPage(index).map(/* writable= */ false);
        cacheMapping(index, address);
        return address;
    }

    private void cacheMapping(long index, long address) {
        int slot = getSlot(index);
        mappings[slot] = index;
        mappings[slot + 1] = address;
    }

    private int getSlot(long index) {
        return ((int) index << 1) & (mappings.length - 2);
    }

    private StatePage getPage(long index) {
        StatePage page = pages.get(index);
        if (page == null) {
            throw new IllegalArgumentException(
                    "log %s has no page at position %d".formatted(name, index << MAX_PAGE_SHIFT));
        }
        return page;
    }
}
