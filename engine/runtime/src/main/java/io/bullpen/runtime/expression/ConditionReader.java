package io.bullpen.runtime.expression;

import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.RowMask;
/** A BOOLEAN column that a filter can read as a mask, without a word per row. */
interface ConditionReader extends ColumnReader {
/** Selects the TRUE rows. Returns false if the batch needs {@link #read}, as one with an error always does. */
boolean trySelectTrue(RowMask mask);
}
