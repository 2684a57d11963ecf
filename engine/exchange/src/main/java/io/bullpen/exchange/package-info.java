/**
 * Moves the rows of a step between shards, and emits them in tiles.
 *
 * <pre>
 * sending stage, once per input:      batch --ExchangeSender--> packed words, with the task's string codes
 *                once per channel:    RowRouter --> a RowBlock per shard: by reference within a task, and otherwise a frame
 * receiving stage, once per channel:  RowBlocks --> ReceivedRows --TimeSorter--> event order
 *                  once per key set:  RowOrder --> SortedRows
 *                  once per thread:   ChannelReader --ExchangeReceiver--> tiles
 * </pre>
 *
 * <p>A <em>channel</em> serves the exchanges with one input and one routing. No block depends on an earlier one.
 */
package io.bullpen.exchange;
