package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;

/** Reads single values of one run's key by position, from the block or from the history. */
public final class RunCursor {
    private final KeyRuns runs;
    private final RingList rings;
    private final boolean wide;
    private final long[] blockWords;
    private final long[] blockLeadingWords;
    private final RingLane words;
    private final RingLane leadingWords;
    private int runStart;
    private int firstAddress;
    private int capacity;
    private int head;

    RunCursor(KeyRuns runs, ValueArray values, RingList rings, RingLane words, RingLane leadingWords) {
        this.runs = runs;
        this.rings = rings;
        this.words = words;
        this.leadingWords = leadingWords;
        wide = values.isWide();
        blockWords = values.getWords();
        blockLeadingWords = values.getLeadingWords();
    }

    public void seekRun(int run) {

        runStart = runs.getStart(run);
        firstAddress = rings.firstAddresses[run];
        capacity = rings.capacities[run];
        head = rings.heads[run];
    }

    public boolean isNull(int position) {
        return getLeadingWord(position) == ValueArray.NULL_WORD;
    }

    public long getWord(int position) {
        return position >= runStart ? blockWords[position] : words.getWord(getAddress(position));
    }

    /** Returns the high word of a value that is not NULL. */
    public long getHighWord(int position) {
        return wide ? getLeadingWord(position) : getWord(position) >> 63;
    }

    /** Overwrites a value of {@code target}, which is wide exactly if the history is. */
    public void copyValue(int position, ValueArray target, int index) {
        target.getWords()[index] = getWord(position);
        if (wide) {
            target.getLeadingWords()[index] = getLeadingWord(position);
        }
    }

    /** Copies the low words of {@code count} values from {@code position} to the start of {@code target}. */
    public void copyWords(int position, int count, long[] target) {
        int retainedCount = Math.clamp(runStart - (long) position, 0, count);
        if (retainedCount > 0) {
            int address = getAddress(position);
            int unwrappedCount = Math.min(retainedCount, firstAddress + capacity - address);
            words.loadWords(address, unwrappedCount, target, 0);
            words.loadWords(firstAddress, retainedCount - unwrappedCount, target, unwrappedCount);
        }
        if (retainedCount < count) {
            System.arraycopy(blockWords, position + retainedCount, target, retainedCount, count - retainedCount);
        }
    }

    private long getLeadingWord(int position) {
        return position >= runStart ? blockLeadingWords[position] : leadingWords.getWord(getAddress(position));
    }

    private int getAddress(int position) {
        return firstAddress + KeyRings.wrapIndex(head + position - runStart, capacity);
    }
}
