package io.bullpen.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * One word per ID of a {@link RecordTable}, in a frame that is never evicted. A checkpoint has a journal of it: the words that
 * have changed are appended, until that would make the journal twice as large as a new one with all words.
 *
 * <pre>
 * journal entry: | byte count: int64 | groups |
 * group:         | first ID / 64: int64 | bitmap of 64 IDs: int64 | the word of each ID in the bitmap: int64 |
 * </pre>
 */
final class RecordDirectory {
    private static final int GROUPS_PER_ENTRY = 16;
    private static final int GROUP_HEADER_BYTES = 2 * Long.BYTES;
    private static final int MAX_ID_COUNT = 1 << 27;

    private final StateSpace space;
    private final EntryLog journal;
    private long address = Memory.ZEROS;

    /** A multiple of 64. One more word follows, and is 0. */
    private int capacity;

    private long[] changedIds = {};

    /** Reads the words that {@code journal} has. */
    RecordDirectory(StateSpace space, EntryLog journal) {
        this.space = space;
        this.journal = journal;
        for (long position = journal.getFirstPosition(); position != journal.getEndPosition(); ) {
            long entryAddress = journal.getAddress(position);
            int byteCount = (int) Memory.getLong(entryAddress);
            readGroups(entryAddress + Long.BYTES, entryAddress + byteCount);
            position = journal.getNextPosition(position, byteCount);
        }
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
        if (id >= capacity) {
            grow(id);
        }
        changedIds[id >> 6] |= 1L << id;
        Memory.putLong(address + (long) id * Long.BYTES, word);
    }

    /** Brings the journal up to date. {@code wordCount} words are not 0. */
    void writeJournal(int wordCount) {
        int groupCount = capacity / Long.SIZE;
        long changedBytes = countBytes(0, groupCount);
        if (changedBytes == 0) {
            return;
        }
        long completeBytes =
                (long) wordCount * Long.BYTES + (long) Math.min(wordCount, groupCount) * GROUP_HEADER_BYTES;
        if (journal.getLiveBytes() + changedBytes > 2 * completeBytes || 2 * changedBytes > completeBytes) {
            journal.discardBefore(journal.getEndPosition());
            Arrays.setAll(changedIds, group -> group < groupCount ? findPresentIds(group) : 0);
        }
        for (int start = 0; start < groupCount; start += GROUPS_PER_ENTRY) {
            writeGroups(start, Math.min(start + GROUPS_PER_ENTRY, groupCount));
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

    private long countBytes(int startGroup, int endGroup) {
        long byteCount = 0;
        for (int group = startGroup; group < endGroup; group++) {
            long bitmap = changedIds[group];
            byteCount += bitmap == 0 ? 0 : GROUP_HEADER_BYTES + (long) Long.bitCount(bitmap) * Long.BYTES;
        }
        return byteCount;
    }

    private void writeGroups(int startGroup, int endGroup) {
        int byteCount = Long.BYTES + (int) countBytes(startGroup, endGroup);
        if (byteCount == Long.BYTES) {
            return;
        }
        long target = journal.getAddress(journal.appendEntry(byteCount));
        Memory.putLong(target, byteCount);
        target += Long.BYTES;
        for (int group = startGroup; group < endGroup; group++) {
            long bitmap = changedIds[group];
            if (bitmap != 0) {
                Memory.putLong(target, group);
                Memory.putLong(target + Long.BYTES, bitmap);
                target += GROUP_HEADER_BYTES;
            }
            for (; bitmap != 0; bitmap &= bitmap - 1, target += Long.BYTES) {
                Memory.putLong(target, getWord(group * Long.SIZE + Long.numberOfTrailingZeros(bitmap)));
            }
            changedIds[group] = 0;
        }
    }

    private void readGroups(long start, long end) {
        for (long source = start; source < end; ) {
            int group = (int) Memory.getLong(source);
            long bitmap = Memory.getLong(source + Long.BYTES);
            for (source += GROUP_HEADER_BYTES; bitmap != 0; bitmap &= bitmap - 1, source += Long.BYTES) {
                setWord(group * Long.SIZE + Long.numberOfTrailingZeros(bitmap), Memory.getLong(source));
            }
            changedIds[group] = 0;
        }
    }

    private void grow(int id) {
        if (id >= MAX_ID_COUNT) {
            throw new MemoryExhaustedException(
                    "a shard has more than %d keys in one operator; add workers".formatted(MAX_ID_COUNT), List.of());
        }
        int minCapacity = (Math.clamp(capacity + capacity / 2L, id + 1, MAX_ID_COUNT) + Long.SIZE - 1) & -Long.SIZE;
        int frameBytes = FrameAllocator.computeFrameBytes((minCapacity + 1) * Long.BYTES);
        long newAddress = space.allocatePinnedFrame(frameBytes);
        long copiedBytes = (long) capacity * Long.BYTES;
        Memory.copyBytes(address, newAddress, copiedBytes);
        Memory.clearBytes(newAddress + copiedBytes, frameBytes - copiedBytes);
        freeWords();
        address = newAddress;
        capacity = (frameBytes / Long.BYTES - 1) & -Long.SIZE;
        changedIds = LongArrays.ensureCapacity(changedIds, capacity / Long.SIZE);
    }
}
