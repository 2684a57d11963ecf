package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import java.util.Collection;

/** A named part of a {@link StateSpace}. The addresses that it returns are valid until {@link StateSpace#releaseAddresses}. */
public abstract sealed class PagedStructure permits RecordTable, RecordArray, EntryLog {
    static final int MAX_PAGE_SHIFT = 16;
    static final int MAX_PAGE_BYTES = 1 << MAX_PAGE_SHIFT;

    /** A structure has at least this many pages, unless they have the least size. */
    static final int PAGES_PER_STRUCTURE = 8;

    /** The most bytes of one record or entry. */
    public static final int MAX_RECORD_BYTES = 1 << 29;

    final StateSpace space;
    final String name;

    /** The index of a constant is stored. */
    enum Kind {
        TABLE,
        ARRAY,
        LOG
    }

    /** Pages of one group share files. */
    enum FileGroup {
        /** Journals and keys, without which no step can start. */
        READ_AT_RESTORE,

        /** Pages that will probably be superseded within a few checkpoints. */
        SHORT_LIVED,
        LONG_LIVED
    }

    PagedStructure(StateSpace space, String name) {
        this.space = space;
        this.name = name;
    }

    /** Returns the size of the contents, in memory and on disk. */
    public abstract long getLiveBytes();

    /** Deletes the structure, and frees its name. */
    public final void drop() {
        space.acquire();
        space.removeStructure(this);
        discardContents();
        dropParts();
    }

    /** Deletes the structures that only this one uses. */
    void dropParts() {}

    abstract Kind getKind();

    /** Returns the pages in the order of their indexes. */
    abstract Collection<StatePage> listPages();

    /** Forgets the address of {@code page}, which may no longer belong to this structure. */
    abstract void unmapPage(StatePage page);

    /** Frees everything. */
    abstract void discardContents();

    /** Precedes the freezing of all pages. It may append to logs. */
    void prepareFreeze() {}

    /** Returns the files to which {@code page} belongs when it is stored for the first time. */
    FileGroup chooseFileGroup(StatePage page) {
        return FileGroup.SHORT_LIVED;
    }

    /** Writes what the structure needs beside its pages. */
    abstract void writeFields(ByteWriter target);

    abstract void readFields(ByteReader source);

    /** Adds a missing page, after {@link #readFields} and in the order of {@link #listPages}. */
    abstract StatePage addRestoredPage(long index, int length, int liveBytes);

    /** Returns the size of a new page of a structure that has {@code byteCount} bytes, so that its unused end is small. */
    final int computePageBytes(long byteCount) {
        return Integer.highestOneBit(Math.clamp(
                byteCount / PAGES_PER_STRUCTURE, FrameAllocator.MIN_FRAME_BYTES, space.store.getMaxPageBytes()));
    }

    /** Returns the size of a page in which several items of {@code itemBytes} fit, or 0 if one should get a frame of its own size. */
    final int computePageBytes(long byteCount, int itemBytes) {
        int pageBytes = computePageBytes(byteCount);
        return itemBytes <= pageBytes / 4
                ? pageBytes
                : itemBytes <= 2 * FrameAllocator.MIN_FRAME_BYTES ? 4 * itemBytes : 0;
    }

    static int checkSize(int byteCount) {
        if (byteCount <= 0 || byteCount > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "byteCount is %d, but must be between 1 and %d".formatted(byteCount, MAX_RECORD_BYTES));
        }
        return Memory.alignSize(byteCount);
    }
}
