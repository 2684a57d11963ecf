package io.bullpen.runtime.over.sum;

import io.bullpen.runtime.MaskKernels;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The digits of numbers in a {@link SumFormat}, as one array, or <em>lane</em>, per digit. */
public final class SumDigits {
    private final long[][] lanes = {{}, {}};

    /** Returns the lane of the digit at {@code index}, where 0 is the least significant. */
    public long[] getLane(int index) {
        return lanes[index];
    }

    /** Returns a lane with unspecified contents and room for a whole vector from the index {@code count}. */
    public long[] reserveLane(int index, int count) {
        lanes[index] = LongArrays.grow(lanes[index], count + MaskKernels.LONGS.length(), 0);
        return lanes[index];
    }

    /** Replaces the numbers by the first {@code count} of {@code rows} of {@code source}. */
    public void gatherRows(SumDigits source, int digitCount, int[] rows, int count) {
        for (int digit = 0; digit < digitCount; digit++) {
            long[] sourceLane = source.getLane(digit);
            long[] lane = reserveLane(digit, count);
            for (int i = 0; i < count; i++) {
                lane[i] = sourceLane[rows[i]];
            }
        }
    }
}
