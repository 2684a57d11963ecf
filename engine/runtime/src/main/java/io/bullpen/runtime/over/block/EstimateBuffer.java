package io.bullpen.runtime.over.block;

import io.bullpen.runtime.Estimates;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;

/** The reusable array of some {@link Estimates}. */
public final class EstimateBuffer {
    private double[] values = {};

    /** Returns an array with unspecified contents and at least {@code count} elements. */
    public double[] reserveValues(int count) {
        values = DoubleArrays.grow(values, count, 0);
        return values;
    }

    /** Returns the first {@code count} of {@code rows} of {@code source}. */
    public Estimates gatherRows(Estimates source, int[] rows, int count) {
        double[] target = reserveValues(count);
        for (int i = 0; i < count; i++) {
            target[i] = source.values()[rows[i]];
        }
        return new Estimates(target, source.relativeError(), source.absoluteError());
    }
}
