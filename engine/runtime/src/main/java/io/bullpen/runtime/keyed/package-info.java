/**
 * The operators that keep rows per key until an event time, and emit results at the ends of windows.
 *
 * <pre>
 * batch --> WholeKeyOperator --> WindowOutput --> batches of results
 *             RowTable           rows by key; compaction, snapshots and deltas
 * </pre>
 */
package io.bullpen.runtime.keyed;
