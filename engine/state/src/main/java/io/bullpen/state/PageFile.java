package io.bullpen.state;

import io.bullpen.data.ArrayPool;
import io.bullpen.data.ByteSlice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of a checkpoint, which is a concatenation of pages. A {@link StateFreezer} fills one for an upload, and a
 * {@link StateRestorer} lists the pages that are missing until it is loaded. Any thread may call it.
 */
public final class PageFile {
    private final StateStore store;
    private final int number;
    private final List<Extent> frozenPages = new ArrayList<>();
    private final List<StatePage> restoredPages = new ArrayList<>();
    private final AtomicInteger missingPageCount = new AtomicInteger();
    private final AtomicLong liveBytes = new AtomicLong();
    private final AtomicLong referencedBytes = new AtomicLong();
    private volatile @Nullable Runnable fetcher;
    private volatile boolean retired;
    private int frozenBytes;

    /** The size of all pages, once they have been taken or loaded. */
    private volatile int length;

    /** The first {@code length} bytes of {@code page}, which never change. */
    private record Extent(StatePage page, int length, PageLayout layout) {}

    /** Where a checkpoint has the first {@code length} bytes of a page. */
    record Location(PageFile file, int offset, int length) {}

    PageFile(StateStore store, int number) {
        this.store = store;
        this.number = number;
    }

    /** Returns the number by which the directories of this store's spaces name the file. */
    public int getNumber() {
        return number;
    }

    /** Returns the bytes of the records and entries that the checkpoints since the last call have named in this file. */
    public long takeLiveBytes() {
        return liveBytes.getAndSet(0);
    }

    /** Returns the fraction of the file whose pages still exist, and are in no later file. It is 1 until a restored file is loaded. */
    public double getReferencedFraction() {
        return length == 0 ? 1 : (double) referencedBytes.get() / length;
    }

    /** Returns true until the contents of a new file have been taken or released. */
    public synchronized boolean isFrozen() {
        return !frozenPages.isEmpty();
    }

    /** Returns the contents of a frozen file, and releases its pages. */
    public ByteSlice takeBytes() {
        return takeBytes(ArrayPool.NONE);
    }

    private synchronized ByteSlice takeBytes(ArrayPool pool) {
        if (frozenPages.isEmpty()) {
            throw new IllegalStateException("the pages of file %d have been released".formatted(number));
        }
        length = frozenBytes;
        byte[] bytes = pool.resizeArray(new byte[0], 0, length);
        int offset = 0;
        for (Extent extent : frozenPages) {
            extent.page().copyBytes(0, new ByteSlice(bytes, offset, extent.length()));
            offset += extent.length();
        }
        releasePages();
        return new ByteSlice(bytes, 0, length);
    }

    /** Is {@link #takeBytes} in the form that {@link PageFileCodec#decompressPages} reads. It takes a few milliseconds per MB. */
    public ByteSlice takeCompressedBytes() {
        List<Extent> extents;
        byte[] pages;
        synchronized (this) {
            extents = List.copyOf(frozenPages);
            pages = takeBytes(store.getArrayPool()).array();
        }
        PageFileCodec codec = new PageFileCodec();
        Map<PagedStructure, Integer> structureNumbers = new HashMap<>();
        for (Extent extent : extents) {
            int structureNumber = structureNumbers.computeIfAbsent(extent.page().owner, _ -> structureNumbers.size());
            codec.addPage(structureNumber, extent.length(), extent.layout());
        }
        ByteSlice compressed = codec.compressPages(pages);
        store.getArrayPool().releaseArray(pages);
        if (store.pollDecoderWarmUp(length)) {
            var _ = PageFileCodec.decompressPages(compressed);
        }
        return compressed;
    }

    /** Lets the store free the pages of a frozen file. */
    public synchronized void releasePages() {
        frozenPages.forEach(extent -> extent.page().release());
        frozenPages.clear();
        store.setFrozen(this, false);
    }

    /** Makes the next checkpoint write the pages of this file again, apart from those that are missing. */
    public void retire() {
        retired = true;
    }

    /** Returns true if a restore reads some of the missing pages before the first step. */
    public synchronized boolean isReadAtRestore() {
        return restoredPages.stream()
                .anyMatch(page -> page.owner.chooseFileGroup(page) == PagedStructure.FileGroup.READ_AT_RESTORE);
    }

    /** Returns true if all missing pages belong to logs that a restore does not read. */
    public synchronized boolean hasOnlyLogs() {
        return restoredPages.stream()
                .allMatch(page -> page.owner.chooseFileGroup(page) == PagedStructure.FileGroup.LONG_LIVED);
    }

    public boolean hasMissingPages() {
        return missingPageCount.get() > 0;
    }

    /** Lets the spaces be used before {@link #loadPages}. Each thread that then needs a missing page runs {@code loader}, which calls that. */
    public void setFetcher(Runnable loader) {
        fetcher = loader;
    }

    /** Is {@link #setFetcher} with a loader that reads {@code contents}. */
    public void setSource(Supplier<ByteSlice> contents) {
        setFetcher(() -> loadPages(contents.get()));
    }

    /** Gives the missing pages their bytes. It can be repeated after a {@link MemoryExhaustedException}. */
    public void loadPages(ByteSlice contents) {
        synchronized (this) {
            restoredPages.forEach(page -> page.fill(contents));
            restoredPages.clear();
            length = contents.length();
        }
        store.evictPages();
    }

    boolean isRetired() {
        return retired;
    }

    void addLiveBytes(long byteCount) {
        liveBytes.addAndGet(byteCount);
    }

    public synchronized int getFrozenBytes() {
        return frozenBytes;
    }

    /** Appends the bytes that {@code page} has now, and keeps it until they have been taken. */
    synchronized Location freezePage(StatePage page) {
        if (frozenPages.isEmpty()) {
            store.setFrozen(this, true);
        }
        page.retain();
        frozenPages.add(new Extent(page, page.length, page.layout.takeLists()));
        frozenBytes += page.length;
        return new Location(this, frozenBytes - page.length, page.length);
    }

    synchronized void addMissingPage(StatePage page) {
        missingPageCount.incrementAndGet();
        restoredPages.add(page);
    }

    void removeMissingPage() {
        missingPageCount.decrementAndGet();
    }

    void addReferencedBytes(int byteCount) {
        referencedBytes.addAndGet(byteCount);
    }

    void fetchPages() {
        Runnable loader = fetcher;
        if (loader == null) {
            throw new IllegalStateException("page file %d is neither loaded nor has a source".formatted(number));
        }
        loader.run();
    }
}
