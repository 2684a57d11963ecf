/**
 * Moves the rows of a step between tasks.
 *
 * <pre>
 * sending stage:    batches --Router--> ExchangeSender --ColumnEncoder--> one message per task
 * receiving stage:  messages --ColumnDecoder--> ExchangeReceiver --RowSorter--> batches
 * </pre>
 *
 * <p>A <em>channel</em> is the sequence of messages of one exchange from one task to one task. Strings are sent once
 * per channel, so a receiver must get every message of a channel, in order.
 */
package io.bullpen.exchange;
