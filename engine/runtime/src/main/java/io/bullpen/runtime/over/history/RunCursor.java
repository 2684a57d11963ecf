package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the values of one run's key by position: from the block, from the ring, or from the sealed rows. */
public final class RunCursor {
    private final KeyRuns runs;
    private final RingList rings;
    private final ValueArray block;
    private final RingLane[] lanes;
    private final RingLane lowWords;
    private final @Nullable SealedRows sealedRows;
    private final int reader;
    private int keyId;
    private int runStart;
    private int ringStart;
    private int firstAddress;
    private int capacity;
    private int head;

    // The positions from the start to the end of the segment have consecutive addresses.
    private int segmentStart;
    private int segmentEnd;
    private int segmentOffset;

    RunCursor(
            KeyRuns runs,
            ValueArray block,
            RingList rings,
            RingLane[] lanes,
            @Nullable SealedRows sealedRows,
            int reader) {
        this.runs = runs;
        this.block = block;
        this.rings = rings;
        this.lanes = lanes;
        this.sealedRows = sealedRows;
        this.reader = reader;
        lowWords = lanes[0];
    }

    public void seekRun(int run) {
        keyId = runs.getKeyId(run);
        runStart = runs.getStart(run);
        ringStart = runStart - rings.ringSizes[run];
        firstAddress = rings.firstAddresses[run];
        capacity = rings.capacities[run];
        head = rings.heads[run];
        segmentEnd = Integer.MIN_VALUE;
    }

    public boolean isNull(int position) {
        return getLeadingWord(position) == ValueArray.NULL_WORD;
    }

    public long getWord(int position) {
        return position >= runStart ? block.getWords()[position] : lowWords.getWord(loadAddress(position));
    }

    /** Returns the high word of a value that is not NULL. */
    public long getHighWord(int position) {
        return block.isWide() ? getLeadingWord(position) : getWord(position) >> 63;
    }

    /** Overwrites a value of {@code target}, which is wide exactly if the history is. */
    public void copyValue(int position, ValueArray target, int index) {
        target.getWords()[index] = getWord(position);
        if (block.isWide()) {
            target.getLeadingWords()[index] = getLeadingWord(position);
        }
    }

    /** Is {@link #copyValue} for {@code count} consecutive positions. */
    public void copyValues(int position, int count, ValueArray target, int index) {
        int next = position;
        for (int end = Math.min(position + count, runStart); next < end; ) {
            int address = loadAddress(next);
            int copiedCount = Math.min(segmentEnd, end) - next;
            for (int lane = 0; lane < lanes.length; lane++) {
                lanes[lane].loadWords(address, copiedCount, target.getLane(lane), index + next - position);
            }
            next += copiedCount;
        }
        if (next < position + count) {
            target.copyValues(block, next, index + next - position, position + count - next);
        }
    }

    /** Returns the address of {@code position} if {@code count} values of the history are adjacent from there, and otherwise -1. */
    int findAdjacentValues(int position, int count) {
        int address = position < runStart ? loadAddress(position) : -1;
        return position + count <= segmentEnd ? address : -1;
    }

    private long getLeadingWord(int position) {
        return position >= runStart
                ? block.getLeadingWords()[position]
                : lanes[lanes.length - 1].getWord(loadAddress(position));
    }

    private int loadAddress(int position) {
        if (position < segmentStart || position >= segmentEnd) {
            loadSegment(position);
        }
        return position + segmentOffset;
    }

    private void loadSegment(int position) {
        int address;
        if (position >= ringStart) {
            address = firstAddress + Ring.wrapIndex(head + position - runStart, capacity);
            segmentEnd = Math.min(position + firstAddress + capacity - address, runStart);
        } else {
            address = Objects.requireNonNull(sealedRows).loadAddress(keyId, reader, ringStart - position);
            segmentEnd = position + ((ringStart - position - 1) & (ChunkCodec.CHUNK_ROWS - 1)) + 1;
        }
        segmentStart = position;
        segmentOffset = address - position;
    }
}
