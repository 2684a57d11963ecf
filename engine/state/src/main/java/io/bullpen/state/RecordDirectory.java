package io.bullpen.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One word per ID of a {@link RecordTable}, in a frame that is never evicted. A checkpoint has its {@link DirectoryJournal}.
 *
 * <pre>
 * word:     | number of the page: 24 bits | size / 8: 27 bits | offset / 8: 13 bits |     0 for no record
 * position: | number of the page | offset: 16 bits |
 * </pre>
 */
final class RecordDirectory {
    private static final int OFFSET_BITS = 13;
    private static final int PAGE_SHIFT = 40;
    static final int MAX_PAGE_COUNT = 1 << (Long.SIZE - PAGE_SHIFT);
    private static final int MAX_ID_COUNT = 1 << 27;

    /** A larger directory grows by a quarter instead of a half, because its unused end cannot be evicted. */
    private static final int MIN_SLOW_GROWTH_IDS = 1 << 16;

    private final StateSpace space;

    /** Is null in a space that no checkpoint has. */
    private final @Nullable DirectoryJournal journal;

    private long address = Memory.ZEROS;

    /** A multiple of 64. One more word follows, and is 0. */
    private int capacity;

    private int wordCount;

    /** Reads the words that {@code journalLog} has, whose IDs are below {@code initialCapacity}. */
    RecordDirectory(StateSpace space, EntryLog journalLog, int initialCapacity) {
        this.space = space;
        if (initialCapacity > 0) {
            grow(Math.min(initialCapacity, MAX_ID_COUNT) - 1);
        }
        journal = space.stored ? new DirectoryJournal(this, journalLog) : null;
        if (journal != null) {
            journal.readWords();
        }
    }

    static long toWord(long position, int size) {
        return position >>> PagedStructure.MAX_PAGE_SHIFT << PAGE_SHIFT
                | (long) size << (OFFSET_BITS - 3)
                | (position & (PagedStructure.MAX_PAGE_BYTES - 1)) >> 3;
    }

    static long getPosition(long word) {
        return (long) getPageNumber(word) << PagedStructure.MAX_PAGE_SHIFT | getOffset(word);
    }

    static int getPageNumber(long word) {
        return (int) (word >>> PAGE_SHIFT);
    }

    static int getOffset(long word) {
        return ((int) word & ((1 << OFFSET_BITS) - 1)) << 3;
    }

    static int getSize(long word) {
        return (int) ((word & ((1L << PAGE_SHIFT) - 1)) >>> OFFSET_BITS) << 3;
    }

    /** Returns the number of words that are not 0. */
    int countWords() {
        return wordCount;
    }

    int getCapacity() {
        return capacity;
    }

    /** Returns the address of the word of ID 0. It changes when the directory grows. */
    long getAddress() {
        return address;
    }

    /** Returns 0 if {@code id}, which is not negative, has no word. */
    long getWord(int id) {
        return Memory.getLong(address + (long) Math.min(id, capacity) * Long.BYTES);
    }

    void setWord(int id, long word) {
        putWord(id, word);
        if (journal != null) {
            journal.addChange(id);
        }
    }

    /** Is {@link #setWord} for a word that the journal has. */
    void putWord(int id, long word) {
        if (id >= capacity) {
            grow(id);
        }
        wordCount += (word == 0 ? 0 : 1) - (getWord(id) == 0 ? 0 : 1);
        Memory.putLong(address + (long) id * Long.BYTES, word);
    }

    /** Brings the journal up to date. */
    void writeJournal() {
        if (journal != null) {
            journal.finishCheckpoint();
        }
    }

    /** Returns the bitmap of the IDs from {@code 64 * group} on whose words are not 0. */
    long findPresentIds(int group) {
        long first = address + (long) group * Long.SIZE * Long.BYTES;
        long bitmap = 0;
        for (int bit = 0; bit < Long.SIZE; bit++) {
            long word = Memory.getLong(first + (long) bit * Long.BYTES);
            bitmap |= ((word | -word) >>> 63) << bit;
        }
        return bitmap;
    }

    /** Frees the words. The owner of the journal deletes that. */
    void freeWords() {
        if (address != Memory.ZEROS) {
            space.freePinnedFrame(address);
        }
        address = Memory.ZEROS;
        capacity = 0;
    }

    private void grow(int id) {
        if (id >= MAX_ID_COUNT) {
            throw new MemoryExhaustedException(
                    "a shard has more than %d keys in one operator; add workers".formatted(MAX_ID_COUNT), List.of());
        }
        int minCapacity =
                (Math.clamp(capacity + capacity / (capacity < MIN_SLOW_GROWTH_IDS ? 2L : 4L), id + 1, MAX_ID_COUNT)
                                + Long.SIZE
                                - 1)
                        & -Long.SIZE;
        int frameBytes = FrameAllocator.computeFrameBytes((minCapacity + 1) * Long.BYTES);
        long newAddress = space.allocatePinnedFrame(frameBytes);
        long copiedBytes = (long) capacity * Long.BYTES;
        Memory.copyBytes(address, newAddress, copiedBytes);
        Memory.clearBytes(newAddress + copiedBytes, frameBytes - copiedBytes);
        freeWords();
        address = newAddress;
        capacity = (frameBytes / Long.BYTES - 1) & -Long.SIZE;
    }
}
