package io.bullpen.runtime.over.key;

/**
 * The keys of a snapshot or delta, in the order in which each of its sections lists them.
 *
 * @param keyIds IDs in this operator, or {@link #UNSELECTED} for a key that another task restores
 * @param appendedCounts the rows that each key has received since the previous snapshot or delta
 * @param complete true for a snapshot
 */
public record KeyChanges(int[] keyIds, long[] appendedCounts, boolean complete) {
    public static final int UNSELECTED = -1;

    public int size() {
        return keyIds.length;
    }

    public boolean isSelected(int index) {
        return keyIds[index] != UNSELECTED;
    }

    /** Returns how many of the last {@code retainedCount} rows of a key are new. */
    public int countNewRows(int index, int retainedCount) {
        return (int) Math.min(appendedCounts[index], retainedCount);
    }
}
