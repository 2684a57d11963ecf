/**
 * Evaluates OVER calls.
 *
 * <pre>
 * block --> KeyRuns --> ArgumentSeries, one per argument
 *                         RowHistory    a ring of prefix sums per key, for all frames of the argument
 *                         FrameBounds   the first and last row of each row's frame
 *                         FrameColumn   one per call: a difference of prefix sums, or an accumulator per key
 * </pre>
 *
 * <p>A cache miss costs about twenty times as much alone as in a short loop over many keys. So the fixed-size state of
 * a key is one record of {@code KeyRecords}, and every first access to a record or a ring is in such a loop.
 *
 * <p>A <em>block</em> is a batch or, if there is a RANGE frame, a whole step. A <em>run</em> is the adjacent rows of one
 * key in a block. A <em>position</em> is a row index of the block, extended downward into the history of a run's key:
 * if a run starts at row 5, then its positions 4, 3, ..., -1, ... are the rows that the key had before the block.
 *
 * <p>A block of short runs computes an address per row in {@code BlockAddresses}. One of long runs, which is what frequent
 * keys yield, computes a few {@code RingSegments} per run instead.
 */
package io.bullpen.runtime.over;
