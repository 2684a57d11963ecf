/**
 * The operators that keep rows per key until an event time, and emit results at the ends of windows.
 *
 * <pre>
 * batch --> WholeKeyOperator --> WindowOutput --> batches of results
 *             RecordOperator     a record of rows per key: top rows, filled windows
 *             SessionBounds      the latest session of each key
 *             PendingKeys        the keys that the next snapshot of a changing result revises
 * </pre>
 */
package io.bullpen.runtime.keyed;
