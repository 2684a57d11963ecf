package io.bullpen.runtime.join;

import static io.bullpen.data.SaturatingMath.addSaturated;

/** Selects the right rows of an ASOF join that a left row matches. Of each run's expiring rows it also selects the last, for later ones. */
final class AsOfPruner implements RowPruner {
    /** Loading the left rows of a key takes longer than storing this many right rows. */
    private static final int MAX_UNPRUNED_ROWS = 4;

    private final KeyRows leftRows;
    private final KeyRows.Cursor probe;
    private final long upperNanos;
    private long firstRetainedNanos;

    /** A left row matches the last right row up to {@code upperNanos} after it. */
    AsOfPruner(JoinInput left, long upperNanos) {
        this.upperNanos = upperNanos;
        leftRows = new KeyRows(left);
        probe = leftRows.new Cursor();
    }

    @Override
    public void beginRows(long startNanos, long newFirstRetainedNanos) {
        firstRetainedNanos = newFirstRetainedNanos;
    }

    @Override
    public int selectRows(KeyRuns runs, long[] times, int[] rows) {
        int[] starts = runs.getStarts();
        int[] keyIds = runs.getKeyIds();
        leftRows.getInput().getLog().prefetchKeys(keyIds, runs.getCount());
        int count = 0;
        for (int run = 0; run < runs.getCount(); run++) {
            int row = starts[run];
            int end = starts[run + 1];
            int lastExpiring = end - 1;
            while (lastExpiring > row && times[lastExpiring] >= firstRetainedNanos) {
                lastExpiring--;
            }
            if (lastExpiring - row >= MAX_UNPRUNED_ROWS) {
                count = selectMatches(keyIds[run], times, row, lastExpiring, rows, count);
                row = lastExpiring;
            }
            for (; row < end; row++) {
                rows[count++] = row;
            }
        }
        return count;
    }

    @Override
    public long getHeapBytes() {
        return leftRows.getHeapBytes();
    }

    /** Appends the matched rows from {@code start} to before {@code last} to the first {@code firstIndex} of {@code rows}, and returns their end. */
    private int selectMatches(int keyId, long[] times, int start, int last, int[] rows, int firstIndex) {
        long startNanos = addSaturated(times[start], -upperNanos);
        long endNanos = addSaturated(times[last], -upperNanos);
        leftRows.loadKey(keyId, startNanos, endNanos);
        probe.moveToStart();
        probe.skipBefore(startNanos);
        int count = firstIndex;
        for (int row = start; probe.getTimeNanos() < endNanos; ) {
            long matchNanos = addSaturated(probe.getTimeNanos(), upperNanos);
            while (times[row + 1] <= matchNanos) {
                row++;
            }
            rows[count++] = row++;
            probe.skipBefore(addSaturated(times[row], -upperNanos));
        }
        return count;
    }
}
