package io.bullpen.runtime.over.history;

import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordArray;
import java.util.Arrays;

/** One word per key, which is 0 at first. It holds what can be computed from a {@link RowHistory}, at the cost of reading a frame. */
public sealed interface KeySlots {
    /** Opens slots that survive a plan change. If {@code stored}, they are also part of checkpoints. */
    static KeySlots open(OperatorState state, String name, boolean stored) {
        return stored ? new Stored(state.openArray(name, Long.BYTES)) : state.openCache(name, Cached::new);
    }

    /** Writes the slots of the first {@code count} of {@code keyIds}, which are below {@code keyLimit}, to {@code words}. */
    void loadSlots(int[] keyIds, int count, int keyLimit, long[] words);

    /** Is the inverse of {@link #loadSlots}, which must have preceded it. It overwrites {@code scratch}. */
    void storeSlots(int[] keyIds, int count, long[] words, long[] scratch);

    long getSlot(int keyId);

    void setSlot(int keyId, long word);

    /** Returns a number above all keys whose slots are not 0. */
    int getKeyLimit();

    long getHeapBytes();

    /** Sets all slots to 0, and frees their memory. */
    void clear();

    /** Slots on the heap, in pages that are allocated by their first write. */
    final class Cached implements KeySlots {
        private static final int PAGE_SHIFT = 8;
        private static final int PAGE_MASK = (1 << PAGE_SHIFT) - 1;
        private static final long[] ZERO_PAGE = new long[PAGE_MASK + 1];

        private long[][] pages = {};
        private long pageCount;

        @Override
        public void loadSlots(int[] keyIds, int count, int keyLimit, long[] words) {
            reserveKeys(keyLimit);
            long[][] allPages = pages;
            for (int i = 0; i < count; i++) {
                words[i] = allPages[keyIds[i] >> PAGE_SHIFT][keyIds[i] & PAGE_MASK];
            }
        }

        @Override
        public void storeSlots(int[] keyIds, int count, long[] words, long[] scratch) {
            for (int i = 0; i < count; i++) {
                getWritablePage(keyIds[i] >> PAGE_SHIFT)[keyIds[i] & PAGE_MASK] = words[i];
            }
        }

        @Override
        public long getSlot(int keyId) {
            return keyId < getKeyLimit() ? pages[keyId >> PAGE_SHIFT][keyId & PAGE_MASK] : 0;
        }

        @Override
        public void setSlot(int keyId, long word) {
            if (word != getSlot(keyId)) {
                reserveKeys(keyId + 1);
                getWritablePage(keyId >> PAGE_SHIFT)[keyId & PAGE_MASK] = word;
            }
        }

        @Override
        public int getKeyLimit() {
            return pages.length << PAGE_SHIFT;
        }

        @Override
        public long getHeapBytes() {
            return (long) pages.length * Integer.BYTES + pageCount * ZERO_PAGE.length * Long.BYTES;
        }

        @Override
        public void clear() {
            pages = new long[0][];
            pageCount = 0;
        }

        private void reserveKeys(int keyLimit) {
            if (keyLimit > getKeyLimit()) {
                int length = pages.length;
                pages = Arrays.copyOf(pages, Math.max(length + length / 2, (keyLimit >> PAGE_SHIFT) + 1));
                Arrays.fill(pages, length, pages.length, ZERO_PAGE);
            }
        }

        @SuppressWarnings("ReferenceEquality")
        private long[] getWritablePage(int index) {
            if (pages[index] == ZERO_PAGE) {
                pages[index] = new long[ZERO_PAGE.length];
                pageCount++;
            }
            return pages[index];
        }
    }

    /** Slots in the state store, for frames that would take long to read after a restore. */
    record Stored(RecordArray array) implements KeySlots {
        @Override
        public void loadSlots(int[] keyIds, int count, int keyLimit, long[] words) {
            array.ensureCapacity(keyLimit);
            array.writeRecords(keyIds, count, words);
            for (int i = 0; i < count; i++) {
                words[i] = Memory.getLong(words[i]);
            }
        }

        @Override
        public void storeSlots(int[] keyIds, int count, long[] words, long[] scratch) {
            array.writeRecords(keyIds, count, scratch);
            for (int i = 0; i < count; i++) {
                Memory.putLong(scratch[i], words[i]);
            }
        }

        @Override
        public long getSlot(int keyId) {
            return keyId < getKeyLimit() ? Memory.getLong(array.readRecord(keyId)) : 0;
        }

        @Override
        public void setSlot(int keyId, long word) {
            if (word != getSlot(keyId)) {
                array.ensureCapacity(keyId + 1);
                Memory.putLong(array.writeRecord(keyId), word);
            }
        }

        @Override
        public int getKeyLimit() {
            return array.getCapacity();
        }

        @Override
        public long getHeapBytes() {
            return 0;
        }

        @Override
        public void clear() {
            array.clear();
        }
    }
}
