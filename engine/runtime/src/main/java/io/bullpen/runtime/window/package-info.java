/**
 * Window aggregation in two phases. A <em>pane</em> is an interval of event time that no window boundary divides, and
 * a <em>group</em> is the aggregate state of one key in one pane.
 *
 * <pre>
 * rows --> PaneAggregateOperator --partial aggregates--> WindowMergeOperator ------------------------> window results
 *                                  as ordinary columns,    write buffer --> StoredPanes --> WindowAssembler
 *                                  through any filters,    on the heap      immutable        BlockAggregates: long HOP
 *                                  joins and exchanges                      segments         WindowCache: CUMULATE, sets
 * </pre>
 *
 * Both operators keep their groups in a {@link io.bullpen.runtime.window.PaneTable}. A {@code RowGrouper} finds the
 * group of each input row. Behind a filter, a {@code SelectionGrouper} does so in the unfiltered batch instead, where
 * it shares most of that work with the panes of other filters. With many keys, a {@code RowDeferrer} keeps the rows of the rare ones in
 * {@code DeferredRows} until the buffer is flushed.
 */
package io.bullpen.runtime.window;
