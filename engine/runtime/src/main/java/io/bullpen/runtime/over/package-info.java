/**
 * Evaluates OVER calls. The operators with one key set and input form a group, whatever their filters, and share its state.
 *
 * <pre>
 * tile --> FrameGroup --> HistoryAppender --> RowHistory       the rows of a key once, with a bit per row and filter
 *   |                                             |
 *   '--> filters --> OverOperator --> FrameCursor --> leaving rows --> SlidingSum, SlidingAccumulators, CursorValue
 *                                 --> ExtremeDeques ---------------> DequeExtreme
 *                                 --> CumulativeStates ------------> CumulativeFunction
 * </pre>
 *
 * <p>A <em>tile</em> is a batch before the filters, and a <em>run</em> is the rows of one key in it. The first operator that gets rows
 * of a tile makes the group append the rows of all. Cursors and sums can be computed from a history, so only those of long
 * frames are stored.
 *
 * <p>A cache miss costs about twenty times as much alone as in a short loop over many keys. So every first access to a record, a
 * slot or a chunk is in such a loop.
 */
package io.bullpen.runtime.over;
