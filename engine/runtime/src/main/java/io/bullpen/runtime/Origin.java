package io.bullpen.runtime;

/**
 * An operator's input, as a subset of the batch that precedes its filters and joins. Work on that batch is done once
 * for all filters. Its other rows can hold any value, errors included.
 *
 * <p>The methods may be called at any time during that batch.
 */
public interface Origin {
    /** Returns the scope of the whole batch, which also resolves joined columns. */
    BatchScope getScope();

    /** Returns the subset, in the layout of {@link RowMask}. It is valid until the batch ends. */
    long[] readMask();

    int readRowCount();

    /** Returns the ascending indexes of the subset. They are valid until its consumers have returned. */
    int[] readRows();
}
