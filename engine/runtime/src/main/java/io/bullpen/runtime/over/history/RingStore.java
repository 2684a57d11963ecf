package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.key.KeyRecords;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The lanes of a history, and the allocation of their addresses. A page is divided into <em>slots</em> of one capacity, and
 * no two capacities round up to the same power of two. Growth adds a page and copies nothing.
 */
final class RingStore {
    /** Always holds NULL, and is no slot. */
    static final int NULL_ADDRESS = 0;

    /** Receives the words that a loop without branches must not store. */
    static final int DISCARD_ADDRESS = 1;

    /** The first of the words that the constructor reserves. */
    static final int RESERVED_ADDRESS = 2;

    private static final int MAX_PAGE_WORDS = 1 << RingLane.PAGE_SHIFT;
    private static final int MIN_PAGE_WORDS = 64;
    private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - 1 - RingLane.PAGE_SHIFT);

    /** Pages are released once that frees this fraction of all words. */
    private static final int RELEASE_DIVISOR = 8;

    private final SizeClass[] sizeClasses = new SizeClass[Ring.COUNT_BITS + 1];
    private final List<SizeClass> classesByPage = new ArrayList<>();
    private final IntArrayList freePages = new IntArrayList();

    /** The lane of the low words, and that of the high words once there are any. */
    private RingLane[] lanes = {new RingLane()};

    private static final class SizeClass {
        final IntArrayList pages = new IntArrayList();
        final IntArrayList freeSlots = new IntArrayList();
        int capacity;
        int slotCount;
    }

    RingStore(int reservedWordCount) {
        Arrays.setAll(sizeClasses, _ -> new SizeClass());
        classesByPage.add(sizeClasses[0]);
        lanes[0].resizePage(0, RESERVED_ADDRESS + reservedWordCount);
        lanes[0].setWord(NULL_ADDRESS, ValueArray.NULL_WORD);
    }

    RingLane[] getLanes() {
        return lanes;
    }

    void addHighWords() {
        lanes = new RingLane[] {lanes[0], lanes[0].deriveHighWords()};
    }

    int allocateSlot(int capacity) {
        SizeClass sizeClass = findSizeClass(capacity);
        if (sizeClass.freeSlots.isEmpty()) {
            addPage(sizeClass, capacity);
        }
        return sizeClass.freeSlots.popInt();
    }

    void freeSlot(int address, int capacity) {
        if (address != NULL_ADDRESS) {
            findSizeClass(capacity).freeSlots.push(address);
        }
    }

    void copyWords(int address, int targetAddress, int count) {
        for (RingLane lane : lanes) {
            lane.copyWords(address, targetAddress, count);
        }
    }

    /**
     * Releases the last pages of each capacity if many slots are free, and moves their other slots to earlier pages.
     *
     * @param fields those of {@code records} whose bits of {@link Ring#getAddress} refer to all allocated slots
     */
    void releasePages(KeyRecords records, IntList fields) {
        long wordCount = 0;
        long releasedCount = 0;
        for (SizeClass sizeClass : sizeClasses) {
            wordCount += (long) sizeClass.slotCount * sizeClass.capacity;
            releasedCount += countReleasedWords(sizeClass);
        }
        if (releasedCount <= wordCount / RELEASE_DIVISOR + records.size()) {
            return;
        }
        BitSet releasedPages = new BitSet();
        for (SizeClass sizeClass : sizeClasses) {
            for (long count = countReleasedWords(sizeClass); count > 0; ) {
                int page = sizeClass.pages.popInt();
                releasedPages.set(page);
                count -= lanes[0].getPageLength(page);
                sizeClass.slotCount -= lanes[0].getPageLength(page) / sizeClass.capacity;
            }
            sizeClass.freeSlots.removeIf(address -> releasedPages.get(address >>> RingLane.PAGE_SHIFT));
        }
        fields.forEach(field -> moveSlots(records, field, releasedPages));
        releasedPages.stream().forEach(page -> {
            Arrays.stream(lanes).forEach(lane -> lane.resizePage(page, 0));
            classesByPage.get(page).freeSlots.trim();
            freePages.push(page);
        });
    }

    long getRetainedBytes() {
        long byteCount = 0;
        for (RingLane lane : lanes) {
            byteCount += lane.getRetainedBytes();
        }
        return byteCount;
    }

    private SizeClass findSizeClass(int capacity) {
        return sizeClasses[Integer.SIZE - Integer.numberOfLeadingZeros(capacity - 1)];
    }

    /** A page adds a quarter to the slots of its capacity, so that an operator with few keys stays small. */
    private void addPage(SizeClass sizeClass, int capacity) {
        int wordCount = Math.clamp((long) sizeClass.slotCount * capacity / 4, MIN_PAGE_WORDS, MAX_PAGE_WORDS);
        int slotCount = Math.max(1, wordCount / capacity);
        if (freePages.isEmpty()) {
            if (classesByPage.size() == MAX_PAGE_COUNT) {
                throw new ArithmeticException("the rings of one argument exceed " + MAX_PAGE_COUNT + " pages");
            }
            freePages.push(classesByPage.size());
            classesByPage.add(sizeClass);
        }
        int page = freePages.popInt();
        classesByPage.set(page, sizeClass);
        for (RingLane lane : lanes) {
            lane.resizePage(page, slotCount * capacity);
        }
        sizeClass.pages.push(page);
        sizeClass.capacity = capacity;
        sizeClass.slotCount += slotCount;
        for (int slot = slotCount - 1; slot >= 0; slot--) {
            sizeClass.freeSlots.push((page << RingLane.PAGE_SHIFT) + slot * capacity);
        }
    }

    /** Returns the length of the most last pages that have no more slots than are free. */
    private long countReleasedWords(SizeClass sizeClass) {
        long freeCount = (long) sizeClass.freeSlots.size() * sizeClass.capacity;
        long releasedCount = 0;
        for (int i = sizeClass.pages.size() - 1; i >= 0; i--) {
            int length = lanes[0].getPageLength(sizeClass.pages.getInt(i));
            if (releasedCount + length > freeCount) {
                break;
            }
            releasedCount += length;
        }
        return releasedCount;
    }

    private void moveSlots(KeyRecords records, int field, BitSet releasedPages) {
        for (int keyId = 0; keyId < records.size(); keyId++) {
            long word = records.getField(keyId, field);
            int address = Ring.getAddress(word);
            if (releasedPages.get(address >>> RingLane.PAGE_SHIFT)) {
                SizeClass sizeClass = classesByPage.get(address >>> RingLane.PAGE_SHIFT);
                int targetAddress = sizeClass.freeSlots.popInt();
                copyWords(address, targetAddress, sizeClass.capacity);
                records.setField(keyId, field, word - address + targetAddress);
            }
        }
    }
}
