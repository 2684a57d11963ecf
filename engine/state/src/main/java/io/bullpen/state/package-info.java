/**
 * The memory and the local disk of a worker, and the state store.
 *
 * <pre>
 * MemoryAccount --+-- Reservation, one per task --+-- StateStore --+-- StateLog --+-- pages in frames of the pool
 *                 '-- ...                         |                '-- ...        '-- pages in the SpillFile -- DiskAccount
 *                                                 '-- the arrays of operators, and output
 * </pre>
 *
 * <p>A <em>page</em> is a fixed-size part of a log, with the same bytes in memory and on disk. A <em>frame</em> is the memory
 * that holds a page. Users know addresses only, so any call may evict any page. The disk is a cache, and its files disappear
 * with the process.
 */
package io.bullpen.state;
