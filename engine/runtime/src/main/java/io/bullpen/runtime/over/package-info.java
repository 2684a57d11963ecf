/**
 * Evaluates OVER calls.
 *
 * <pre>
 * origin's batch --> SharedKeys, ValueReader    runs, key IDs and encoded values, once for all filters
 *                         | mask
 *            block --> OperatorKeys             a record per key
 *                      ArgumentSeries           one per argument
 *                        RowHistory             a ring of values per key, for all frames of the argument
 *                          SealedRows           the older rows of long frames, packed in a log of the state store
 *                        ExtremeHistory         a monotonic deque per key, for MIN or MAX of long frames
 *                        FrameColumn            one per call; computes the runs that are read
 *                          FrameBounds --> Frames --> FrameFunction
 * </pre>
 *
 * <p>A <em>block</em> is a batch or, if there is a RANGE frame, rows that include all of their peers. A <em>run</em> is the
 * adjacent rows of one key in a block. A <em>position</em> is a row index of the block, extended downward into the history
 * of a run's key: if a run starts at row 5, then its positions 4, 3, ..., -1, ... are the rows that the key had before.
 *
 * <p>A cache miss costs about twenty times as much alone as in a short loop over many keys. So the fixed-size state of
 * a key is one record of {@code KeyRecords}, and every first access to a record or a ring is in such a loop.
 */
package io.bullpen.runtime.over;
