package io.bullpen.state;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The records or entries of a page, as far as its compression needs them: their sizes, and which were discarded before a checkpoint
 * had them. The first ones have one size, and only the later ones are listed. Lists are in units of 8 bytes.
 */
final class PageLayout {
    private static final int UNKNOWN_SIZE = Integer.MAX_VALUE;

    /** The note of a shorter entry would take too much of the heap for what it saves. */
    private static final int MIN_NOTED_BYTES = 32;

    /** The size of each entry before those of {@link #listedSizes}, or 0 if none has been added. */
    private int firstSize;

    private @Nullable CharArrayList listedSizes;
    private @Nullable CharArrayList discardedOffsets;

    /** Receives the entries of a page in their order. */
    @FunctionalInterface
    interface EntryVisitor {
        void visitEntry(int offset, int byteCount, boolean discarded);
    }

    void addEntry(int byteCount) {
        if (firstSize == 0) {
            firstSize = byteCount;
        } else if (listedSizes != null || byteCount != firstSize) {
            listedSizes = listedSizes == null ? new CharArrayList() : listedSizes;
            listedSizes.add((char) (byteCount / Long.BYTES));
        }
    }

    void discardEntry(int offset, int byteCount) {
        if (byteCount >= MIN_NOTED_BYTES) {
            discardedOffsets = discardedOffsets == null ? new CharArrayList() : discardedOffsets;
            discardedOffsets.add((char) (offset / Long.BYTES));
        }
    }

    /** Returns a layout with the lists of this one. This one then counts the present entries as one, unless they have one size. */
    PageLayout takeLists() {
        PageLayout taken = new PageLayout();
        taken.firstSize = firstSize;
        taken.listedSizes = listedSizes;
        taken.discardedOffsets = discardedOffsets;
        firstSize = listedSizes == null ? firstSize : UNKNOWN_SIZE;
        listedSizes = null;
        discardedOffsets = null;
        return taken;
    }

    /** Visits the entries in the first {@code length} bytes. Those whose sizes are unknown count as one. */
    void visitEntries(int length, EntryVisitor visitor) {
        BitSet discarded = new BitSet();
        for (int index = 0; discardedOffsets != null && index < discardedOffsets.size(); index++) {
            discarded.set(discardedOffsets.getChar(index));
        }
        CharArrayList sizes = listedSizes == null ? CharArrayList.of() : listedSizes;
        int offset = 0;
        int listStart = length - Long.BYTES * sizes.intStream().sum();
        while (offset < listStart) {
            int byteCount = firstSize == 0 ? listStart : Math.min(firstSize, listStart - offset);
            visitor.visitEntry(offset, byteCount, byteCount == firstSize && discarded.get(offset / Long.BYTES));
            offset += byteCount;
        }
        for (int index = 0; index < sizes.size(); index++) {
            int byteCount = sizes.getChar(index) * Long.BYTES;
            visitor.visitEntry(offset, byteCount, discarded.get(offset / Long.BYTES));
            offset += byteCount;
        }
    }
}
