package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records of one size at dense indexes, which start as zeros. A page that is written after a checkpoint is uploaded whole, and
 * copied first if that checkpoint has yet to read it. So it suits state that is small, short-lived or all hot.
 */
public final class RecordArray extends PagedStructure {
    private int recordBytes;
    private int recordsPerPage;

    /** The high word of its product with twice an index is the index of the page. */
    private long reciprocal;

    private int capacity;

    /** An element is null until its page is used. */
    private @Nullable StatePage[] pages = {};

    /** The address of each page that is mapped, or 0. */
    private long[] readAddresses = {};

    private long[] writeAddresses = {};
    private long liveBytes;

    RecordArray(StateSpace space, String name, int recordBytes) {
        super(space, name);
        checkSize(recordBytes);
        setLayout(recordBytes, Math.max(1, space.store.getMaxPageBytes() / recordBytes));
    }

    public int getRecordBytes() {
        return recordBytes;
    }

    public int getCapacity() {
        return capacity;
    }

    @Override
    public long getLiveBytes() {
        return liveBytes;
    }

    /** Makes room for {@code count} records. If the array grows, its addresses become invalid. */
    public void ensureCapacity(int count) {
        if (count <= capacity) {
            return;
        }
        space.acquire();
        int previousCapacity = capacity;
        // A single page grows by doubling, so that a small array needs little memory.
        capacity = count < recordsPerPage
                ? Math.min(recordsPerPage, Math.max(count, 2 * capacity))
                : Math.toIntExact((long) Math.ceilDiv(count, recordsPerPage) * recordsPerPage);
        reservePages();
        StatePage first = pages[0];
        if (first != null && previousCapacity < recordsPerPage) {
            replacePage(0, first);
        }
    }

    /** Frees all records, and sets the capacity to 0. */
    public void clear() {
        space.acquire();
        discardContents();
    }

    /** Returns the number of records from {@code index} on that are contiguous. */
    public int countAdjacent(int index) {
        return Math.min(capacity, (getPageIndex(index) + 1) * recordsPerPage) - index;
    }

    public long readRecord(int index) {
        space.acquire();
        int pageIndex = getPageIndex(Objects.checkIndex(index, capacity));
        long address = readAddresses[pageIndex];
        return (address == 0 ? mapPage(pageIndex, /* writable= */ false) : address) + getOffset(index, pageIndex);
    }

    /** Returns the address of a record that may be changed. Those that were returned for reading may become stale. */
    public long writeRecord(int index) {
        space.acquire();
        int pageIndex = getPageIndex(Objects.checkIndex(index, capacity));
        long address = writeAddresses[pageIndex];
        return (address == 0 ? mapPage(pageIndex, /* writable= */ true) : address) + getOffset(index, pageIndex);
    }

    /** Is {@link #readRecord} for {@code count} indexes, whose evicted pages are loaded as one batch. */
    public void readRecords(int[] indexes, int count, long[] addresses) {
        findAddresses(indexes, count, addresses, /* writable= */ false);
    }

    /** Is {@link #writeRecord} for {@code count} indexes, whose evicted pages are loaded as one batch. */
    public void writeRecords(int[] indexes, int count, long[] addresses) {
        findAddresses(indexes, count, addresses, /* writable= */ true);
    }

    @Override
    Kind getKind() {
        return Kind.ARRAY;
    }

    @Override
    Collection<StatePage> listPages() {
        return Arrays.stream(pages).filter(Objects::nonNull).toList();
    }

    @Override
    void unmapPage(StatePage page) {
        int pageIndex = (int) page.index;
        if (pageIndex < pages.length && pages[pageIndex] == page) {
            readAddresses[pageIndex] = 0;
            writeAddresses[pageIndex] = 0;
        }
    }

    @Override
    void discardContents() {
        listPages().forEach(space::discardPage);
        Arrays.fill(pages, null);
        capacity = 0;
        liveBytes = 0;
    }

    @Override
    void prepareFreeze() {
        Arrays.fill(writeAddresses, 0);
    }

    @Override
    void writeFields(ByteWriter target) {
        target.writeVarint(recordBytes);
        target.writeVarint(recordsPerPage);
        target.writeVarint(capacity);
    }

    @Override
    void readFields(ByteReader source) {
        setLayout(source.readVarintAsInt(), source.readVarintAsInt());
        capacity = source.readVarintAsInt();
        reservePages();
    }

    @Override
    StatePage addRestoredPage(long index, int length, int pageLiveBytes) {
        StatePage page = new StatePage(this, index, length);
        pages[(int) index] = page;
        liveBytes += length;
        return page;
    }

    private void setLayout(int newRecordBytes, int newRecordsPerPage) {
        recordBytes = newRecordBytes;
        recordsPerPage = newRecordsPerPage;
        reciprocal = Long.MAX_VALUE / recordsPerPage + 1;
    }

    private void reservePages() {
        int pageCount = Math.ceilDiv(capacity, recordsPerPage);
        if (pageCount > pages.length) {
            pages = Arrays.copyOf(pages, Math.max(pageCount, 2 * pages.length));
            readAddresses = Arrays.copyOf(readAddresses, pages.length);
            writeAddresses = Arrays.copyOf(writeAddresses, pages.length);
        }
    }

    private int getPageIndex(int index) {
        return (int) Math.unsignedMultiplyHigh(reciprocal, (long) index << 1);
    }

    private int getOffset(int index, int pageIndex) {
        return (index - pageIndex * recordsPerPage) * recordBytes;
    }

    private void findAddresses(int[] indexes, int count, long[] addresses, boolean writable) {
        space.acquire();
        long[] pageAddresses = writable ? writeAddresses : readAddresses;
        long signBits = 0;
        for (int i = 0; i < count; i++) {
            int pageIndex = getPageIndex(indexes[i]);
            addresses[i] = pageAddresses[pageIndex] + getOffset(indexes[i], pageIndex);
            signBits |= (pageAddresses[pageIndex] - 1) | (capacity - 1 - indexes[i]);
        }
        if (signBits < 0) {
            loadPages(indexes, count);
            for (int i = 0; i < count; i++) {
                addresses[i] = writable ? writeRecord(indexes[i]) : readRecord(indexes[i]);
            }
        }
    }

    private void loadPages(int[] indexes, int count) {
        BitSet evicted = new BitSet();
        PageReads reads = new PageReads(space.store);
        for (int i = 0; i < count; i++) {
            int pageIndex = getPageIndex(indexes[i]);
            StatePage page = readAddresses[pageIndex] == 0 ? pages[pageIndex] : null;
            if (page != null && !page.isResident() && !evicted.get(pageIndex)) {
                evicted.set(pageIndex);
                reads.addPage(page);
            }
        }
        reads.finishReads();
    }

    private long mapPage(int pageIndex, boolean writable) {
        StatePage page = pages[pageIndex];
        if (page == null) {
            return replacePage(pageIndex, null);
        }
        readAddresses[pageIndex] = page.map(writable && !page.frozen);
        if (writable && page.frozen) {
            if (!page.tryThaw()) {
                return replacePage(pageIndex, page);
            }
            page.map(/* writable= */ true);
        }
        if (writable) {
            writeAddresses[pageIndex] = readAddresses[pageIndex];
        }
        return readAddresses[pageIndex];
    }

    /** Returns the address of a new writable page that starts with the bytes of {@code previous}. */
    private long replacePage(int pageIndex, @Nullable StatePage previous) {
        int length = Math.min(capacity, recordsPerPage) * recordBytes;
        StatePage page = new StatePage(this, pageIndex, length);
        long address = page.map(/* writable= */ true);
        page.length = length;
        page.liveBytes = length;
        page.layout.addEntry(recordBytes);
        int copiedBytes = 0;
        if (previous != null) {
            copiedBytes = previous.length;
            previous.copyBytes(0, address, copiedBytes);
            space.discardPage(previous);
        }
        Memory.clearBytes(address + copiedBytes, length - copiedBytes);
        liveBytes += length - copiedBytes;
        pages[pageIndex] = page;
        readAddresses[pageIndex] = address;
        writeAddresses[pageIndex] = address;
        return address;
    }
}
