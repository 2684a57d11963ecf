package io.bullpen.runtime;

import io.bullpen.data.Vector;

/** Access to one column of an operator's current batch. */
@FunctionalInterface
public interface ColumnReader {
    /** Returns the column, computing it at most once per batch. The caller neither changes nor retains it. */
    Vector read();
}
