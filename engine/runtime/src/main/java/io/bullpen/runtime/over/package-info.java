/**
 * Evaluates OVER calls. The operators with one key set and input form a group, whatever their filters, and share its state.
 *
 * <pre>
 * tile --> FrameGroup --> HistoryAppender --> RowHistory       chunks with the rows of a key once, and a bit per row and filter;
 *   |                                             |            or, for frequent keys of short ROWS frames, a ring per filter
 *   '--> filters --> OverOperator --> FrameCursor --> leaving rows --> SlidingSum, SlidingAccumulators, CursorValue
 *                                 --> ExtremeDeques ---------------> DequeExtreme
 *                                 --> CumulativeStates ------------> CumulativeFunction
 * </pre>
 *
 * <p>A <em>tile</em> is a batch before the filters, and a <em>run</em> is the rows of one key in it. The first operator that gets rows
 * of a tile makes the group append the rows of all to the chunks. Rings and deques get an operator's rows after its functions have run.
 * Cursors and sums can be computed from a history, so only those of long
 * frames are stored.
 *
 * <p>A cache miss costs about ten times as much alone as in a short loop over many keys. So every first access to a record, a
 * slot or a chunk is in such a loop, over a block of runs whose lines stay in the cache until they are used.
 */
package io.bullpen.runtime.over;
