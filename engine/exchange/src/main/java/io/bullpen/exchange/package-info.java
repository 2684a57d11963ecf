/**
 * Moves the rows of a step between tasks, and emits them in tiles.
 *
 * <pre>
 * sending stage, once per input:      batch --RowPacker--> WordArrays
 *                once per channel:    RowRouter --> a RowBlock per task: by reference within a worker, and otherwise a frame
 * receiving stage, once per channel:  RowBlocks --> ReceivedRows --TimeSorter--> event order
 *                  once per key set:  KeySorter --> ExchangeReceiver --RowUnpacker--> tiles
 * </pre>
 *
 * <p>A <em>channel</em> serves the exchanges with one input and one routing. A string is sent to a task once for all channels of
 * an input, so a receiver must get every frame, in order.
 */
package io.bullpen.exchange;
