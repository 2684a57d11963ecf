package io.bullpen.state;

import java.util.function.IntPredicate;

/**
 * IDs by their 32-bit hashes, in frames that are never evicted and that no checkpoint has. It consists of segments that grow
 * separately, so no insertion moves more than a small part of it. Its space frees it.
 *
 * <pre>
 * slot: | hash: 32 bits | ID + 1: 32 bits |     0 if it is empty
 * </pre>
 */
public final class HashIndex {
    public static final int NOT_FOUND = -1;

    private static final int SEGMENT_BITS = 5;
    private static final int MIN_SLOT_COUNT = FrameAllocator.MIN_FRAME_BYTES / Long.BYTES;

    private final StateSpace space;

    /** An empty segment is at {@link Memory#ZEROS}, and has the mask 0. */
    private final long[] addresses = new long[1 << SEGMENT_BITS];

    private final int[] masks = new int[1 << SEGMENT_BITS];
    private final int[] idCounts = new int[1 << SEGMENT_BITS];

    HashIndex(StateSpace space) {
        this.space = space;
    }

    /** Writes the first ID with each of {@code count} hashes to {@code ids}, or {@link #NOT_FOUND}. */
    public void findFirstIds(int[] hashes, int count, int[] ids) {
        prefetchSlots(hashes, count);
        for (int i = 0; i < count; i++) {
            ids[i] = findId(hashes[i], _ -> true);
        }
    }

    /** Returns the first ID with {@code hash} that {@code filter} accepts, or {@link #NOT_FOUND}. */
    public int findId(int hash, IntPredicate filter) {
        space.acquire();
        int segment = getSegment(hash);
        for (int slot = hash; ; slot++) {
            long entry = Memory.getLong(getSlotAddress(segment, slot));
            if (entry == 0 || ((int) (entry >>> Integer.SIZE) == hash && filter.test((int) entry - 1))) {
                return (int) entry - 1;
            }
        }
    }

    /** Makes an empty index large enough for {@code idCount} IDs. */
    public void reserveIds(int idCount) {
        space.acquire();
        int slotCount = Integer.highestOneBit((idCount >> SEGMENT_BITS) / 3 * 8);
        for (int segment = 0; slotCount > MIN_SLOT_COUNT && segment < masks.length; segment++) {
            rebuildSegment(segment, slotCount, _ -> true);
        }
    }

    /** Is {@link #addId} for each of {@code ids}, with overlapping cache misses. */
    public void addIds(int[] hashes, int[] ids) {
        prefetchSlots(hashes, ids.length);
        for (int i = 0; i < ids.length; i++) {
            addId(hashes[i], ids[i]);
        }
    }

    public void addId(int hash, int id) {
        space.acquire();
        int segment = getSegment(hash);
        if (idCounts[segment] >= masks[segment] - masks[segment] / 4) {
            rebuildSegment(segment, Math.max(MIN_SLOT_COUNT, 2 * (masks[segment] + 1)), _ -> true);
        }
        insertEntry(segment, (long) hash << Integer.SIZE | (id + 1));
    }

    /** Removes {@code id}, which has been added with {@code hash}. The entries that follow close the gap. */
    public void removeId(int hash, int id) {
        space.acquire();
        int segment = getSegment(hash);
        int gap = hash;
        while (Memory.getLong(getSlotAddress(segment, gap)) != ((long) hash << Integer.SIZE | (id + 1))) {
            if (Memory.getLong(getSlotAddress(segment, gap++)) == 0) {
                throw new IllegalArgumentException("the index has no ID %d with the hash %d".formatted(id, hash));
            }
        }
        for (int slot = gap + 1; Memory.getLong(getSlotAddress(segment, slot)) != 0; slot++) {
            long entry = Memory.getLong(getSlotAddress(segment, slot));
            int probeCount = (slot - (int) (entry >>> Integer.SIZE)) & masks[segment];
            if (probeCount >= slot - gap) {
                Memory.putLong(getSlotAddress(segment, gap), entry);
                gap = slot;
            }
        }
        Memory.putLong(getSlotAddress(segment, gap), 0);
        idCounts[segment]--;
    }

    /** Removes the IDs that {@code filter} rejects. */
    public void retainIds(IntPredicate filter) {
        space.acquire();
        for (int segment = 0; segment < masks.length; segment++) {
            if (masks[segment] > 0) {
                rebuildSegment(segment, masks[segment] + 1, filter);
            }
        }
    }

    /** Removes all IDs, and frees their memory. */
    public void clear() {
        space.acquire();
        freeSegments();
    }

    void freeSegments() {
        for (int segment = 0; segment < masks.length; segment++) {
            if (masks[segment] > 0) {
                space.freePinnedFrame(addresses[segment]);
            }
            addresses[segment] = Memory.ZEROS;
            masks[segment] = 0;
            idCounts[segment] = 0;
        }
    }

    public void prefetchSlots(int[] hashes, int count) {
        space.acquire();
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits += Memory.getLong(getSlotAddress(getSegment(hashes[i]), hashes[i]));
        }
        Memory.consumeBits(bits);
    }

    private void rebuildSegment(int segment, int slotCount, IntPredicate filter) {
        long previous = addresses[segment];
        int previousMask = masks[segment];
        addresses[segment] = space.allocatePinnedFrame(slotCount * Long.BYTES);
        Memory.clearBytes(addresses[segment], (long) slotCount * Long.BYTES);
        masks[segment] = slotCount - 1;
        idCounts[segment] = 0;
        for (long slot = 0; slot <= previousMask; slot++) {
            long entry = Memory.getLong(previous + slot * Long.BYTES);
            if (entry != 0 && filter.test((int) entry - 1)) {
                insertEntry(segment, entry);
            }
        }
        if (previousMask > 0) {
            space.freePinnedFrame(previous);
        }
    }

    private void insertEntry(int segment, long entry) {
        int slot = (int) (entry >>> Integer.SIZE);
        while (Memory.getLong(getSlotAddress(segment, slot)) != 0) {
            slot++;
        }
        Memory.putLong(getSlotAddress(segment, slot), entry);
        idCounts[segment]++;
    }

    private long getSlotAddress(int segment, int slot) {
        return addresses[segment] + (long) (slot & masks[segment]) * Long.BYTES;
    }

    private static int getSegment(int hash) {
        return hash >>> (Integer.SIZE - SEGMENT_BITS);
    }
}
