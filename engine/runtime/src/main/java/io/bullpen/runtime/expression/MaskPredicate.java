package io.bullpen.runtime.expression;

import io.bullpen.runtime.RowMask;

/** A predicate that vector loops decide without computing a BOOLEAN column. */
@FunctionalInterface
interface MaskPredicate {
    /** Keeps the rows in which the predicate is TRUE. Returns false and changes nothing if it cannot, as when a row may be an error. */
    boolean tryKeepRows(RowMask mask);
}
