/**
 * The memory and the local disk of a worker.
 *
 * <pre>
 * MemoryAccount --+-- Reservation, one per task --+-- operators, with the peak of the largest
 *                 '-- ...                         '-- PageStore --+-- pages in memory
 * DiskAccount ----------------------------------------------------'-- pages in one file
 * </pre>
 *
 * <p>A <em>page</em> is an immutable byte sequence that waits to be used: evicted keys, encoded output, or a part of a
 * state file. The disk is a cache of what Kafka holds, and its files disappear with the process.
 */
package io.bullpen.dataflow.memory;
