package io.bullpen.state;

import static io.bullpen.state.RecordDirectory.MAX_PAGE_COUNT;
import static io.bullpen.state.RecordDirectory.getOffset;
import static io.bullpen.state.RecordDirectory.getPageNumber;
import static io.bullpen.state.RecordDirectory.getSize;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records of any size by dense ID, on a hybrid log. A record changes in place while its page is in memory and in no checkpoint.
 * Otherwise its next write first moves it to the tail. So a checkpoint has only the changed records, and the hot ones gather in
 * few pages. Sizes are rounded up to 8 bytes. A write makes the addresses at which that record was read before stale.
 */
public final class RecordTable extends PagedStructure {
    static final String JOURNAL_SUFFIX = "\0journal";

    /** A read from the disk costs about as much as this many more bytes. */
    private static final int READ_COST_BYTES = 4096;

    /** While there is too much garbage, the cleaner visits all records in the time in which this fraction of them dies. */
    private static final int CLEANING_SPEED = 4;

    private static final long[] NO_ADDRESSES = new long[Long.SIZE];

    private static final int COPIED_RECORDS_PER_BATCH = 1024;

    /** Is null in a restored table until it is opened. */
    private @Nullable RecordDirectory directory;

    private int restoredCapacity;

    /** By page number. Number 0 is never used. */
    private @Nullable StatePage[] pages = new StatePage[2];

    /** The address of each page that is mapped, or 0. */
    private long[] readAddresses = new long[2];

    private long[] writeAddresses = new long[2];

    /** By page number, whether the page was sparse when it last lost a record. It spares the cleaner a cache miss per record. */
    private boolean[] sparsePages = new boolean[2];

    private int pageNumberLimit = 1;
    private final IntArrayList freePageNumbers = new IntArrayList();

    /** Is null until {@link #addRecord} needs it. */
    private @Nullable IntArrayList freeIds;

    private final Tail hotTail = new Tail();

    /** Takes the records that the cleaner moves, which have outlived their neighbors. */
    private final Tail coldTail = new Tail();

    private long liveBytes;
    private long frameBytes;

    /** The garbage that has arisen since the cleaner last ran. */
    private long newGarbageBytes;

    private boolean cleaningRequested;
    private int cleanerId;

    /** The page to which records are appended until it is full or frozen. */
    private static final class Tail {
        @Nullable
        StatePage page;

        long appendedBytes;

        /** The {@link #appendedBytes} at the last checkpoint. */
        long previousBytes;
    }

    /** A copy from a page that is not in memory. */
    private record DiskRead(StatePage page, long word, long targetAddress) {}

    RecordTable(StateSpace space, String name) {
        super(space, name);
    }

    @Override
    public long getLiveBytes() {
        return liveBytes;
    }

    public int getRecordCount() {
        return getDirectory().countWords();
    }

    /** Returns 0 if {@code id} has no record. */
    public int getRecordBytes(int id) {
        return getSize(getWord(id));
    }

    /** Returns the lowest ID from {@code fromId} on that has a record, or -1. */
    public int findNextId(int fromId) {
        for (int id = fromId; id < getDirectory().getCapacity(); id++) {
            if (getWord(id) != 0) {
                return id;
            }
        }
        return -1;
    }

    /** Sets the bit of each ID that has a record. */
    public void markIds(BitSet ids) {
        space.acquire();
        long[] bitmaps = new long[getDirectory().getCapacity() / Long.SIZE];
        Arrays.setAll(bitmaps, getDirectory()::findPresentIds);
        ids.or(BitSet.valueOf(bitmaps));
    }

    /** Returns the address of a record that must not be changed, or {@link Memory#ZEROS} if it is absent. */
    public long readRecord(int id) {
        long word = getWord(id);
        long pageAddress = readAddresses[getPageNumber(word)];
        return pageAddress != 0 || word == 0 ? pageAddress + getOffset(word) : readUnmappedRecord(word, null);
    }

    /** Returns the address of a record that may be changed. An absent one is created with {@code initialBytes} of zeros. */
    public long writeRecord(int id, int initialBytes) {
        long word = getWord(id);
        long pageAddress = writeAddresses[getPageNumber(word)];
        return pageAddress != 0 ? pageAddress + getOffset(word) : makeWritable(id, word, initialBytes, null);
    }

    /** Is {@link #readRecord} for {@code count} IDs, whose evicted records are read as one batch. */
    public void readRecords(int[] ids, int count, long[] addresses) {
        if (tryFindAddresses(ids, count, readAddresses, addresses)) {
            return;
        }
        List<DiskRead> reads = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            if (addresses[i] < Memory.ZERO_BYTES) {
                long word = getWord(ids[i]);
                addresses[i] = word == 0 ? Memory.ZEROS : readUnmappedRecord(word, reads);
            }
        }
        finishReads(reads);
    }

    /** Is {@link #readRecords} for records that will soon be written. The evicted ones move to the tail, and so are read once. */
    public void readRecordsForUpdate(int[] ids, int count, long[] addresses) {
        if (tryFindAddresses(ids, count, readAddresses, addresses)) {
            return;
        }
        List<DiskRead> reads = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            if (addresses[i] < Memory.ZERO_BYTES) {
                long word = getWord(ids[i]);
                addresses[i] = word == 0 || getPage(word).isResident()
                        ? readRecord(ids[i])
                        : makeWritable(ids[i], word, 0, reads);
            }
        }
        finishReads(reads);
    }

    /** Is {@link #writeRecord} for {@code count} IDs, whose evicted records are read as one batch. An ID may repeat. */
    public void writeRecords(int[] ids, int count, int initialBytes, long[] addresses) {
        if (tryFindAddresses(ids, count, writeAddresses, addresses)) {
            return;
        }
        List<DiskRead> reads = new ArrayList<>();
        for (int start = 0; start < count; start += Long.SIZE) {
            int end = Math.min(start + Long.SIZE, count);
            prefetchMovingRecords(ids, start, end, addresses);
            for (int i = start; i < end; i++) {
                if (addresses[i] < Memory.ZERO_BYTES) {
                    addresses[i] = makeWritable(ids[i], getWord(ids[i]), initialBytes, reads);
                }
            }
        }
        finishReads(reads);
    }

    /**
     * Creates or resizes a record, and returns its writable address. It keeps its first bytes, and further ones are zeros.
     * The previous address can still be read.
     */
    public long resizeRecord(int id, int byteCount) {
        int size = checkSize(byteCount);
        long word = getWord(id);
        if (size == getSize(word)) {
            return writeRecord(id, size);
        }
        int keptBytes = Math.min(size, getSize(word));
        long address = moveRecord(id, word, size, keptBytes, hotTail, null);
        Memory.clearBytes(address + keptBytes, size - keptBytes);
        return address;
    }

    /** Creates a record of {@code byteCount} zeros under an ID that has none, and returns that ID. */
    public int addRecord(int byteCount) {
        IntArrayList ids = Objects.requireNonNullElseGet(freeIds, IntArrayList::new);
        freeIds = ids;
        while (!ids.isEmpty() && getWord(ids.topInt()) != 0) {
            ids.popInt();
        }
        if (ids.isEmpty()) {
            // All IDs are listed, so this scan is repeated only when the directory has grown.
            for (int id = getDirectory().getCapacity() - 1; id >= 0; id--) {
                if (getWord(id) == 0) {
                    ids.add(id);
                }
            }
        }
        int id = ids.isEmpty() ? getDirectory().getCapacity() : ids.popInt();
        resizeRecord(id, byteCount);
        return id;
    }

    /** Does nothing if {@code id} has no record. Its address can still be read. */
    public void removeRecord(int id) {
        long word = getWord(id);
        if (word != 0) {
            getDirectory().setWord(id, 0);
            discardRecord(word);
            if (freeIds != null) {
                freeIds.add(id);
            }
        }
    }

    /**
     * Gives each of {@code targetIds} the record that {@code source} has at that index of {@code sourceIds}, if it has one.
     * It releases the addresses of both spaces as it goes.
     */
    public void copyRecords(RecordTable source, int[] sourceIds, int[] targetIds, int count) {
        long[] addresses = new long[COPIED_RECORDS_PER_BATCH];
        for (int start = 0; start < count; start += addresses.length) {
            int[] ids = Arrays.copyOfRange(sourceIds, start, Math.min(start + addresses.length, count));
            source.readRecords(ids, ids.length, addresses);
            Memory.prefetch(addresses, ids.length, 0);
            for (int i = 0; i < ids.length; i++) {
                int size = source.getRecordBytes(ids[i]);
                int id = targetIds[start + i];
                if (size > 0) {
                    Memory.copyBytes(addresses[i], moveRecord(id, getWord(id), size, 0, hotTail, null), size);
                }
            }
            source.space.releaseAddresses();
            space.releaseAddresses();
        }
    }

    /** Reads the directory of a restored table, or creates an empty one. */
    void openDirectory() {
        EntryLog journal = space.openLog(name + JOURNAL_SUFFIX);
        if (directory == null) {
            directory = new RecordDirectory(space, journal, restoredCapacity);
        }
    }

    /** Moves the records of sparse pages, in proportion to the garbage that has arisen. No address is in use. */
    void cleanPages() {
        int idLimit = directory == null ? 0 : directory.getCapacity();
        long visitCount =
                Math.min(idLimit, 1 + (long) ((double) CLEANING_SPEED * idLimit * newGarbageBytes / (liveBytes + 1)));
        List<DiskRead> reads = new ArrayList<>();
        int[] ids = new int[Long.SIZE];
        while (visitCount > 0) {
            int count = 0;
            for (; visitCount > 0 && count < ids.length; visitCount--, cleanerId++) {
                cleanerId = cleanerId < idLimit ? cleanerId : 0;
                ids[count] = cleanerId;
                count += sparsePages[getPageNumber(getDirectory().getWord(cleanerId))] ? 1 : 0;
            }
            prefetchMovingRecords(ids, 0, count, NO_ADDRESSES);
            for (int i = 0; i < count; i++) {
                long word = getDirectory().getWord(ids[i]);
                StatePage page = getPage(word);
                if (isSparse(page) && !page.isMissing()) {
                    moveRecord(ids[i], word, getSize(word), getSize(word), coldTail, reads);
                }
            }
        }
        newGarbageBytes = 0;
        cleaningRequested = false;
        finishReads(reads);
    }

    @Override
    Kind getKind() {
        return Kind.TABLE;
    }

    @Override
    Collection<StatePage> listPages() {
        return Arrays.stream(pages).filter(Objects::nonNull).toList();
    }

    @Override
    void unmapPage(StatePage page) {
        int number = (int) page.index;
        if (pages[number] == page) {
            readAddresses[number] = 0;
            writeAddresses[number] = 0;
        }
    }

    @Override
    void discardContents() {
        listPages().forEach(space::discardPage);
        Arrays.fill(pages, null);
        liveBytes = 0;
        if (directory != null) {
            directory.freeWords();
        }
    }

    @Override
    void dropParts() {
        space.openLog(name + JOURNAL_SUFFIX).drop();
    }

    @Override
    void prepareFreeze() {
        for (Tail tail : List.of(hotTail, coldTail)) {
            closeTail(tail);
            tail.previousBytes = tail.appendedBytes;
            tail.appendedBytes = 0;
        }
        Arrays.fill(writeAddresses, 0);
        if (directory != null) {
            directory.writeJournal();
        }
    }

    @Override
    void writeFields(ByteWriter target) {
        target.writeVarint(directory == null ? restoredCapacity : directory.getCapacity());
    }

    @Override
    void readFields(ByteReader source) {
        restoredCapacity = source.readVarintAsInt();
    }

    @Override
    FileGroup chooseFileGroup(StatePage page) {
        return space.isReadAtRestore() ? FileGroup.READ_AT_RESTORE : FileGroup.SHORT_LIVED;
    }

    @Override
    StatePage addRestoredPage(long index, int length, int pageLiveBytes) {
        while (pageNumberLimit < index) {
            freePageNumbers.add(pageNumberLimit++);
        }
        liveBytes += pageLiveBytes;
        StatePage page = addPage(pageNumberLimit++, length);
        sparsePages[(int) index] = pageLiveBytes < page.capacity / 2;
        return page;
    }

    private RecordDirectory getDirectory() {
        return Objects.requireNonNull(directory);
    }

    private long getWord(int id) {
        space.acquire();
        return getDirectory().getWord(Objects.checkIndex(id, Integer.MAX_VALUE));
    }

    /** Returns false if some page has no address in {@code pageAddresses}. Such a record gets one below {@link Memory#ZERO_BYTES}. */
    private boolean tryFindAddresses(int[] ids, int count, long[] pageAddresses, long[] addresses) {
        space.acquire();
        long wordsAddress = getDirectory().getAddress();
        long idLimit = getDirectory().getCapacity();
        for (int i = 0; i < count; i++) {
            addresses[i] =
                    Memory.getLong(wordsAddress + Math.min(Integer.toUnsignedLong(ids[i]), idLimit) * Long.BYTES);
        }
        long signBits = 0;
        for (int i = 0; i < count; i++) {
            long pageAddress = pageAddresses[getPageNumber(addresses[i])];
            addresses[i] = pageAddress + getOffset(addresses[i]);
            signBits |= pageAddress - 1;
        }
        return signBits >= 0;
    }

    /** Overlaps the cache misses of the records that have yet to be copied. It has no branch that depends on them. */
    private void prefetchMovingRecords(int[] ids, int start, int end, long[] addresses) {
        RecordDirectory words = getDirectory();
        long bits = 0;
        for (int i = start; i < end; i++) {
            long word = words.getWord(ids[i] & Integer.MAX_VALUE) & ((addresses[i] - Memory.ZERO_BYTES) >> 63);
            bits += Memory.getLong(readAddresses[getPageNumber(word)] + getOffset(word));
        }
        Memory.consumeBits(bits);
    }

    private long readUnmappedRecord(long word, @Nullable List<DiskRead> reads) {
        int number = getPageNumber(word);
        StatePage page = getPage(word);
        if (readAddresses[number] == 0
                && (page.isResident() || (long) page.countRecordRead() * READ_COST_BYTES >= page.length)) {
            readAddresses[number] = page.map(/* writable= */ false);
        }
        if (readAddresses[number] != 0) {
            return readAddresses[number] + getOffset(word);
        }
        long address = space.allocateScratch(getSize(word));
        copyRecord(word, address, getSize(word), reads);
        return address;
    }

    private long makeWritable(int id, long word, int initialBytes, @Nullable List<DiskRead> reads) {
        if (word == 0) {
            return resizeRecord(id, initialBytes);
        }
        StatePage page = getPage(word);
        if (page.frozen || !page.isResident()) {
            return moveRecord(id, word, getSize(word), getSize(word), hotTail, reads);
        }
        return mapWritable(page) + getOffset(word);
    }

    /** Gives {@code id} a new record of {@code size} that starts with {@code keptBytes} of that at {@code word}, and returns its address. */
    private long moveRecord(int id, long word, int size, int keptBytes, Tail tail, @Nullable List<DiskRead> reads) {
        StatePage page = tail.page != null && tail.page.length + size <= tail.page.capacity
                ? tail.page
                : allocatePage(size, tail);
        long address = mapWritable(page) + page.length;
        getDirectory().setWord(id, RecordDirectory.toWord(page.index << MAX_PAGE_SHIFT | page.length, size));
        page.appendEntry(size);
        liveBytes += size;
        tail.appendedBytes += size;
        if (word != 0) {
            copyRecord(word, address, keptBytes, reads);
            discardRecord(word);
        }
        return address;
    }

    /** Adds the copy to {@code reads} instead, if there are any and the page is not in memory. */
    private void copyRecord(long word, long targetAddress, int byteCount, @Nullable List<DiskRead> reads) {
        long pageAddress = readAddresses[getPageNumber(word)];
        if (pageAddress != 0) {
            Memory.copyBytes(pageAddress + getOffset(word), targetAddress, byteCount);
        } else if (reads == null || getPage(word).isResident() || getPage(word).isMissing()) {
            getPage(word).copyBytes(getOffset(word), targetAddress, byteCount);
        } else {
            reads.add(new DiskRead(getPage(word), word, targetAddress));
        }
    }

    /** Loads a page whole if that is cheaper than reading its records. */
    private void finishReads(List<DiskRead> reads) {
        if (reads.isEmpty()) {
            return;
        }
        PageReads pageReads = new PageReads(space.store);
        for (DiskRead read : reads) {
            StatePage page = read.page();
            if (++page.batchReadCount == Math.max(2, page.length / READ_COST_BYTES)) {
                pageReads.addPage(page);
            }
        }
        PageReads recordReads = new PageReads(space.store);
        for (DiskRead read : reads) {
            read.page().batchReadCount = 0;
            recordReads.addRecord(read.page(), getOffset(read.word()), read.targetAddress(), getSize(read.word()));
        }
        pageReads.finishReads();
        recordReads.finishReads();
    }

    private long mapWritable(StatePage page) {
        int number = (int) page.index;
        if (writeAddresses[number] == 0) {
            writeAddresses[number] = page.map(/* writable= */ true);
            readAddresses[number] = writeAddresses[number];
        }
        return writeAddresses[number];
    }

    /** A checkpoint closes the tail, so its size follows the bytes that are appended between two checkpoints. */
    private StatePage allocatePage(int size, Tail tail) {
        if (freePageNumbers.isEmpty() && pageNumberLimit == MAX_PAGE_COUNT) {
            throw new MemoryExhaustedException(
                    "a shard has more than %d pages in one table; add workers".formatted(MAX_PAGE_COUNT), List.of());
        }
        int number = freePageNumbers.isEmpty() ? pageNumberLimit++ : freePageNumbers.popInt();
        int pageBytes =
                computePageBytes(Math.min(liveBytes, 2 * Math.max(tail.appendedBytes, tail.previousBytes)), size);
        if (pageBytes == 0) {
            return addPage(number, size);
        }
        closeTail(tail);
        StatePage page = addPage(number, pageBytes);
        tail.page = page;
        return page;
    }

    private StatePage addPage(int number, int capacity) {
        if (number >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * number);
            readAddresses = Arrays.copyOf(readAddresses, pages.length);
            writeAddresses = Arrays.copyOf(writeAddresses, pages.length);
            sparsePages = Arrays.copyOf(sparsePages, pages.length);
        }
        StatePage page = new StatePage(this, number, capacity);
        pages[number] = page;
        sparsePages[number] = false;
        frameBytes += page.capacity;
        return page;
    }

    private void closeTail(Tail tail) {
        StatePage page = tail.page;
        tail.page = null;
        if (page != null) {
            newGarbageBytes += page.capacity - page.length;
            reviewPage(page);
        }
    }

    private void discardRecord(long word) {
        StatePage page = getPage(word);
        int size = getSize(word);
        page.noteDiscardedEntry(getOffset(word), size);
        page.liveBytes -= size;
        liveBytes -= size;
        newGarbageBytes += size;
        reviewPage(page);
        if (!cleaningRequested && frameBytes - liveBytes > liveBytes / 2 + 4L * computePageBytes(liveBytes)) {
            cleaningRequested = true;
            newGarbageBytes = size;
            space.requestCleaning(this);
        }
    }

    /** Follows a loss of live bytes. */
    private void reviewPage(StatePage page) {
        sparsePages[(int) page.index] = isSparse(page);
        if (page.liveBytes == 0 && page != hotTail.page && page != coldTail.page) {
            space.discardPage(page);
            pages[(int) page.index] = null;
            freePageNumbers.add((int) page.index);
            frameBytes -= page.capacity;
        }
    }

    /** Garbage on the disk costs less, and moving its neighbors more. */
    private boolean isSparse(StatePage page) {
        return page.liveBytes < page.capacity / (page.isResident() ? 2 : 4)
                && page != hotTail.page
                && page != coldTail.page;
    }

    private StatePage getPage(long word) {
        return Objects.requireNonNull(pages[getPageNumber(word)]);
    }
}
