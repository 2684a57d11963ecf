package io.bullpen.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The named structures of one operator or key table. One thread at a time uses a space, and different spaces are independent.
 * From its first access until {@link #releaseAddresses}, none of its mapped pages loses its frame.
 */
public final class StateSpace implements AutoCloseable {
    private static final long LOCK_RETRY_NANOS = 1000;

    final StateStore store;

    /** Identifies the space among those of its store. */
    final int number;

    /** Is false if no checkpoint will have the space. */
    final boolean stored;

    private final Map<String, PagedStructure> structures = new LinkedHashMap<>();
    private final Set<String> unopenedNames = new HashSet<>();

    /** Is held by the user of the space, or briefly by a thread that unmaps pages or closes the store. */
    private final AtomicBoolean lock = new AtomicBoolean();

    private final Queue<StatePage> unmappingPages = new ConcurrentLinkedQueue<>();
    private final List<StatePage> discardedPages = new ArrayList<>();
    private final LongArrayList scratchFrames = new LongArrayList();
    private final List<RecordTable> uncleanTables = new ArrayList<>();
    private final List<Runnable> closeActions = new ArrayList<>(0);
    private @Nullable HashIndex hashIndex;
    private boolean acquired;
    private boolean freed;
    private boolean readAtRestore;
    private int ownerCount = 1;
    private long scratchAddress;
    private long scratchEnd;
    private long pinnedBytes;

    StateSpace(StateStore store, int number, boolean stored) {
        this.stored = stored;
        this.store = store;
        this.number = number;
    }

    public StateStore getStore() {
        return store;
    }

    public RecordTable openTable(String name) {
        RecordTable table = (RecordTable) openStructure(name, () -> new RecordTable(this, name));
        table.openDirectory();
        return table;
    }

    /** {@code recordBytes} must be that of an existing array. */
    public RecordArray openArray(String name, int recordBytes) {
        RecordArray array = (RecordArray) openStructure(name, () -> new RecordArray(this, name, recordBytes));
        if (array.getRecordBytes() != recordBytes) {
            throw new IllegalArgumentException(
                    "recordBytes is %d, but array %s has %d".formatted(recordBytes, name, array.getRecordBytes()));
        }
        return array;
    }

    public EntryLog openLog(String name) {
        return (EntryLog) openStructure(name, () -> new EntryLog(this, name));
    }

    /** Returns the one index of this space, which starts empty in each process. */
    public HashIndex getHashIndex() {
        if (hashIndex == null) {
            hashIndex = new HashIndex(this);
        }
        return hashIndex;
    }

    /** Runs {@code action} when the structures are freed, on any thread. */
    public void addCloseAction(Runnable action) {
        closeActions.add(action);
    }

    /** Declares that a restore reads all tables at once, so that their pages get files of their own. */
    public void markReadAtRestore() {
        readAtRestore = true;
    }

    public boolean hasStructure(String name) {
        return structures.containsKey(name);
    }

    /** Starts to record which structures are opened. */
    public void markStructuresUnopened() {
        unopenedNames.addAll(structures.keySet());
    }

    /** Deletes the structures that have not been opened since {@link #markStructuresUnopened}. */
    public void dropUnopenedStructures() {
        for (PagedStructure structure : listStructures()) {
            if (unopenedNames.remove(structure.name)) {
                structure.drop();
            }
        }
    }

    /** Returns the size of the contents, in memory and on disk. */
    public long getLiveBytes() {
        long byteCount = pinnedBytes;
        for (PagedStructure structure : structures.values()) {
            byteCount += structure.getLiveBytes();
        }
        return byteCount;
    }

    /** Returns the part of {@link #getLiveBytes} that cannot be evicted: the directories of the tables, and the index. */
    public long getPinnedBytes() {
        return pinnedBytes;
    }

    /** Invalidates all addresses. Pages are cleaned and evicted here, so it can wait for the disk. */
    public void releaseAddresses() {
        if (!acquired) {
            return;
        }
        try {
            while (!uncleanTables.isEmpty()) {
                uncleanTables.removeLast().cleanPages();
            }
        } finally {
            unlock();
        }
        store.evictPages();
    }

    /** Is {@link #releaseAddresses} after a failure. It does no other work, and throws nothing. */
    public void abandonAddresses() {
        if (acquired) {
            unlock();
        }
    }

    /** Adds an owner, and returns this space. */
    public StateSpace retain() {
        ownerCount++;
        return this;
    }

    /** Removes an owner, and returns true if that was the last, so that all structures have been deleted. */
    public boolean release() {
        if (--ownerCount > 0) {
            return false;
        }
        if (!acquired) {
            lock();
        }
        freeStructures();
        unlock();
        return true;
    }

    @Override
    public void close() {
        release();
    }

    /** Precedes each access to a page. */
    void acquire() {
        if (!acquired) {
            lock();
            if (freed) {
                unlock();
                throw new IllegalStateException("state space %d is closed".formatted(number));
            }
        }
    }

    boolean isReadAtRestore() {
        return readAtRestore;
    }

    List<PagedStructure> listStructures() {
        return List.copyOf(structures.values());
    }

    void addStructure(PagedStructure structure) {
        structures.put(structure.name, structure);
    }

    void removeStructure(PagedStructure structure) {
        structures.remove(structure.name, structure);
    }

    /** Releases the structure's reference to {@code page} once no address in it is in use. */
    void discardPage(StatePage page) {
        page.owner.unmapPage(page);
        discardedPages.add(page);
    }

    /** Returns the address of {@code byteCount} bytes that are freed with the addresses. */
    long allocateScratch(int byteCount) {
        if (scratchEnd - scratchAddress < byteCount) {
            int frameBytes = FrameAllocator.computeFrameBytes(Math.max(byteCount, store.getMaxPageBytes()));
            scratchAddress = store.allocateFrame(frameBytes);
            scratchEnd = scratchAddress + frameBytes;
            scratchFrames.add(scratchAddress);
        }
        scratchAddress += byteCount;
        return scratchAddress - byteCount;
    }

    long allocatePinnedFrame(int frameBytes) {
        pinnedBytes += frameBytes;
        store.getCache().addPinnedBytes(frameBytes);
        return store.allocateFrame(frameBytes);
    }

    void freePinnedFrame(long address) {
        int frameBytes = store.freeFrame(address);
        pinnedBytes -= frameBytes;
        store.getCache().addPinnedBytes(-frameBytes);
    }

    void requestCleaning(RecordTable table) {
        uncleanTables.add(table);
    }

    /** Unmaps {@code page} now, or when the user of the space releases its addresses. Any thread may call it. */
    void requestUnmapping(StatePage page) {
        unmappingPages.add(page);
        serveRequests();
    }

    /** Unmaps the requested pages, and frees the space if its store is closed, unless another thread has the lock and so will. */
    void serveRequests() {
        while ((!unmappingPages.isEmpty() || (store.isClosed() && store.hasSpace(this)))
                && lock.compareAndSet(false, true)) {
            if (store.isClosed()) {
                freeStructures();
                releaseDiscardedPages();
            }
            for (StatePage page = unmappingPages.poll(); page != null; page = unmappingPages.poll()) {
                page.owner.unmapPage(page);
                page.unmap();
            }
            lock.set(false);
        }
    }

    private PagedStructure openStructure(String name, Supplier<PagedStructure> factory) {
        acquire();
        unopenedNames.remove(name);
        return structures.computeIfAbsent(name, _ -> factory.get());
    }

    private void lock() {
        while (!lock.compareAndSet(false, true)) {
            LockSupport.parkNanos(LOCK_RETRY_NANOS);
        }
        acquired = true;
    }

    private void unlock() {
        releaseDiscardedPages();
        while (!scratchFrames.isEmpty()) {
            store.freeFrame(scratchFrames.popLong());
        }
        scratchEnd = scratchAddress;
        acquired = false;
        lock.set(false);
        serveRequests();
    }

    private void releaseDiscardedPages() {
        while (!discardedPages.isEmpty()) {
            StatePage page = discardedPages.removeLast();
            page.unmap();
            page.release();
        }
    }

    private void freeStructures() {
        if (!freed) {
            freed = true;
            structures.values().forEach(PagedStructure::discardContents);
            if (hashIndex != null) {
                hashIndex.freeSegments();
            }
            closeActions.forEach(Runnable::run);
            uncleanTables.clear();
            store.removeSpace(this);
        }
    }
}
