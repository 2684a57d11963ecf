package io.bullpen.runtime.over.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The last rows of each lane of one key, from the latest backwards, on their way between chunks and rings. */
final class LaneRows {
    /** The {@linkplain RowFormats reference} and the {@linkplain KeyRecord epoch} of each row. */
    final LongArrayList references = new LongArrayList();

    final LongArrayList epochs = new LongArrayList();
    private final IntArrayList laneEnds = new IntArrayList();

    /** At least the epoch of every row. */
    long latestEpoch;

    void reset(long newLatestEpoch) {
        references.clear();
        epochs.clear();
        laneEnds.clear();
        latestEpoch = newLatestEpoch;
    }

    void addRow(long reference, long epoch) {
        references.add(reference);
        epochs.add(epoch);
    }

    void finishLane() {
        laneEnds.add(references.size());
    }

    int getLaneCount() {
        return laneEnds.size();
    }

    /** Returns the index of the latest row of {@code lane}. A lane beyond the last one has no rows. */
    int getStart(int lane) {
        return lane == 0 ? 0 : getEnd(lane - 1);
    }

    int getEnd(int lane) {
        return lane < laneEnds.size() ? laneEnds.getInt(lane) : references.size();
    }

    /** Returns the first index from {@code start} to {@code end} whose row has an epoch below {@code startNanos}, or the end. */
    int findHiddenRow(int start, int end, long startNanos) {
        int index = end;
        while (index > start && epochs.getLong(index - 1) < startNanos) {
            index--;
        }
        return index;
    }
}
