package io.bullpen.runtime.window;

import io.bullpen.data.Vector;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.tile.TileRuns;
import io.bullpen.runtime.window.aggregate.MaskedRuns;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The runs of a batch that are long enough for {@link MaskedRuns}, as segments, and a mask of their rows. */
final class LongRuns {
    private final int[] wordIndexes = new int[MaskedRuns.MAX_SEGMENT_COUNT];
    private final long[] bits = new long[MaskedRuns.MAX_SEGMENT_COUNT];
    private final int[] runIndexes = new int[MaskedRuns.MAX_SEGMENT_COUNT];
    private final long[] rows = new long[RowMask.countWords(Vector.BATCH_CAPACITY)];

    /** Is empty between calls. */
    private final BitSet longRunKeys = new BitSet();

    private int segmentCount;
    private @Nullable Boolean sharesKeys;

    void findRuns(TileRuns runs) {
        int runCount = runs.readRunCount();
        int[] starts = runs.readStarts();
        Arrays.fill(rows, 0, RowMask.countWords(starts[runCount]), 0);
        segmentCount = 0;
        sharesKeys = null;
        for (int run = 0; run < runCount; run++) {
            if (starts[run + 1] - starts[run] >= MaskedRuns.MIN_RUN_LENGTH) {
                addRun(run, starts[run], starts[run + 1]);
            }
        }
    }

    boolean isEmpty() {
        return segmentCount == 0;
    }

    MaskedRuns.Segments getSegments() {
        return new MaskedRuns.Segments(wordIndexes, bits, runIndexes, segmentCount);
    }

    long[] getRows() {
        return rows;
    }

    /** Returns true if a key has both a long and a short run, which no tile does. */
    boolean sharesKeysWithShortRuns(TileRuns runs, int[] runKeyIds) {
        if (sharesKeys == null) {
            for (int i = 0; i < segmentCount; i++) {
                longRunKeys.set(runKeyIds[runIndexes[i]]);
            }
            int[] starts = runs.readStarts();
            boolean found = false;
            for (int run = 0, count = runs.readRunCount(); run < count; run++) {
                found |= longRunKeys.get(runKeyIds[run]) && starts[run + 1] - starts[run] < MaskedRuns.MIN_RUN_LENGTH;
            }
            longRunKeys.clear();
            sharesKeys = found;
        }
        return sharesKeys;
    }

    private void addRun(int run, int start, int end) {
        int firstSegment = segmentCount;
        for (int index = start / Long.SIZE; index * Long.SIZE < end; index++) {
            wordIndexes[segmentCount] = index;
            runIndexes[segmentCount] = run;
            bits[segmentCount++] = -1;
        }
        bits[firstSegment] &= -1L << start;
        bits[segmentCount - 1] &= -1L >>> -end;
        for (int i = firstSegment; i < segmentCount; i++) {
            rows[wordIndexes[i]] |= bits[i];
        }
    }
}
