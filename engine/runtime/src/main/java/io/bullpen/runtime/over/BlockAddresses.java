package io.bullpen.runtime.over;

/**
 * Translates the positions of a block into addresses of a history. It repeats the description of a key's ring for each
 * row of the run, so the work per frame has no branch and no indirect load, and the JIT compiler vectorizes it.
 */
final class BlockAddresses {
    private static final int RUN_INTS = 5;

    private final RowIndexes rowIndexes = new RowIndexes();
    private int[] runDescriptions = {};
    private int[] runStarts = {};
    private int[] firstRetained = {};

    /** The position at the ring's first address. Earlier positions are at the end of the ring. */
    private int[] wrapPositions = {};

    private int[] firstAddresses = {};
    private int[] capacities = {};
    private int[] addresses = {};
    private int rowCount;

    void describeBlock(KeyRuns runs, KeyRings rings) {
        reserveRows(runs.rowCount);
        int[] descriptions = runDescriptions;
        for (int run = 0; run < runs.runCount; run++) {
            int keyId = runs.runKeyIds[run];
            int start = runs.runStarts[run];
            descriptions[run * RUN_INTS] = start;
            descriptions[run * RUN_INTS + 1] = start - rings.getSize(keyId);
            descriptions[run * RUN_INTS + 2] = start - rings.getHeadIndex(keyId);
            descriptions[run * RUN_INTS + 3] = rings.getFirstAddress(keyId);
            descriptions[run * RUN_INTS + 4] = rings.getCapacity(keyId);
        }
        repeatDescriptions(runs.getRunsByRow());
    }

    /** Returns, for each row, the position of the oldest row that its key retains. */
    int[] getFirstRetained() {
        return firstRetained;
    }

    /**
     * Returns, in a reused array, the address of the entry that precedes each row's element of {@code positions}. The
     * entries that precede the rows of the block start at {@code blockAddress}.
     */
    int[] translatePositions(int[] positions, int blockAddress) {
        for (int row = 0; row < rowCount; row++) {
            int index = positions[row] - wrapPositions[row];
            addresses[row] = firstAddresses[row] + index + (capacities[row] & (index >> 31));
        }
        for (int row = 0; row < rowCount; row++) {
            int retainedMask = (positions[row] - runStarts[row]) >> 31;
            addresses[row] = (addresses[row] & retainedMask) | ((blockAddress + positions[row]) & ~retainedMask);
        }
        return addresses;
    }

    /** Returns, in the same array, the address at which each row is appended. A long run overwrites its own rows. */
    int[] computeAppendAddresses() {
        int[] rowEnds = rowIndexes.listRows(1, rowCount);
        for (int row = 0; row < rowCount; row++) {
            int index = rowEnds[row] - wrapPositions[row];
            // Unlike the remainder of integers, the quotient of doubles is vectorized.
            addresses[row] = firstAddresses[row] + index - capacities[row] * (int) ((double) index / capacities[row]);
        }
        return addresses;
    }

    private void reserveRows(int count) {
        rowCount = count;
        if (addresses.length < count) {
            int capacity = Math.max(count, 2 * addresses.length);
            runDescriptions = new int[capacity * RUN_INTS];
            runStarts = new int[capacity];
            firstRetained = new int[capacity];
            wrapPositions = new int[capacity];
            firstAddresses = new int[capacity];
            capacities = new int[capacity];
            addresses = new int[capacity];
        }
    }

    private void repeatDescriptions(int[] runsByRow) {
        for (int row = 0; row < rowCount; row++) {
            int description = runsByRow[row] * RUN_INTS;
            runStarts[row] = runDescriptions[description];
            firstRetained[row] = runDescriptions[description + 1];
            wrapPositions[row] = runDescriptions[description + 2];
            firstAddresses[row] = runDescriptions[description + 3];
            capacities[row] = runDescriptions[description + 4];
        }
    }
}
