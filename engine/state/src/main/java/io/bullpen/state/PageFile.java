package io.bullpen.state;

import io.bullpen.data.ByteSlice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of a checkpoint, which is a concatenation of pages. A {@link LogFreezer} fills one for an upload, and a
 * {@link LogRestorer} lists the pages that are missing until it is loaded. Only the thread of its store calls it.
 */
public final class PageFile {
    private final StateStore store;
    private final int number;
    private final List<Extent> frozenPages = new ArrayList<>();
    private final List<LogPage> restoredPages = new ArrayList<>();
    private @Nullable Supplier<ByteSlice> source;
    private int frozenBytes;
    private int missingPageCount;
    private long referencedBytes;
    private boolean retired;

    /** The first {@code length} bytes of {@code page}, which never change. */
    private record Extent(LogPage page, int length) {}

    /** Where a checkpoint has the first {@code length} bytes of a page. */
    record Location(PageFile file, int offset, int length) {}

    PageFile(StateStore store, int number) {
        this.store = store;
        this.number = number;
    }

    /** Returns the number by which the directories of this store's logs name the file. */
    public int getNumber() {
        return number;
    }

    /** Returns the bytes of the pages that still exist, and that no later file has. */
    public long getReferencedBytes() {
        return referencedBytes;
    }

    /** Returns true until the contents of a new file have been taken or released. */
    public boolean isFrozen() {
        return !frozenPages.isEmpty();
    }

    /** Returns the contents of a frozen file, and releases its pages. */
    public ByteSlice takeBytes() {
        byte[] bytes = new byte[frozenBytes];
        int offset = 0;
        for (Extent extent : frozenPages) {
            store.readPage(extent.page(), 0, bytes, offset, extent.length());
            offset += extent.length();
        }
        releasePages();
        return ByteSlice.of(bytes);
    }

    /** Lets the store free the pages of a frozen file. */
    public void releasePages() {
        frozenPages.forEach(extent -> store.releasePage(extent.page()));
        frozenPages.clear();
    }

    /** Makes the next checkpoint write the pages of this file again, apart from those that are missing. */
    public void retire() {
        retired = true;
    }

    public boolean hasMissingPages() {
        return missingPageCount > 0;
    }

    /** Lets the logs be used before {@link #loadPages}. The first access to a missing page then calls {@code contents}. */
    public void setSource(Supplier<ByteSlice> contents) {
        source = contents;
    }

    /** Gives the missing pages their bytes. It can be repeated after a {@link MemoryExhaustedException}. */
    public void loadPages(ByteSlice contents) {
        for (LogPage page : restoredPages) {
            if (page.missing && page.location != null) {
                removeMissingPage(page);
                store.fillPage(
                        page,
                        new ByteSlice(
                                contents.array(), contents.offset() + page.location.offset(), page.location.length()));
            }
        }
        restoredPages.clear();
    }

    boolean isRetired() {
        return retired;
    }

    int getFrozenBytes() {
        return frozenBytes;
    }

    /** Appends the first {@code length} bytes of {@code page}, and keeps it until they have been taken. */
    Location freezePage(LogPage page, int length) {
        page.referenceCount++;
        frozenPages.add(new Extent(page, length));
        frozenBytes += length;
        return new Location(this, frozenBytes - length, length);
    }

    void addMissingPage(LogPage page) {
        page.missing = true;
        missingPageCount++;
        restoredPages.add(page);
    }

    void removeMissingPage(LogPage page) {
        page.missing = false;
        missingPageCount--;
    }

    void addReferencedBytes(int byteCount) {
        referencedBytes += byteCount;
    }

    void fetchPages() {
        if (source == null) {
            throw new IllegalStateException("page file %d is neither loaded nor has a source".formatted(number));
        }
        loadPages(source.get());
    }
}
