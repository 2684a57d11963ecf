/**
 * Moves the rows of a step between tasks.
 *
 * <pre>
 * sending stage:    batches --Router--> ExchangeSender --ColumnEncoder--> frames
 * receiving stage:  frames --ColumnDecoder--> ExchangeReceiver --RowSorter--> batches
 * </pre>
 *
 * <p>A <em>channel</em> is the sequence of frames of one exchange from one task to one task. Strings are sent once
 * per channel, so a receiver must get every frame of a channel, in order.
 */
package io.bullpen.exchange;
