/**
 * The memory and the local disk of a worker, and the state store.
 *
 * <pre>
 * MemoryAccount --+-- Reservation, one per shard: the heap of buffers, key tables and output
 *                 '-- PageCache: the native frames of all shards
 *
 * StateStore, one per shard --+-- StateSpace, one per operator or key table --+-- RecordTable --+-- StatePage --+-- in a frame
 *                             '-- ...                                         +-- RecordArray   '-- ...         +-- in the SpillFile
 *                                                                             '-- EntryLog                      '-- in a PageFile
 * </pre>
 *
 * <p>A <em>page</em> has the same bytes in memory, on disk and in a checkpoint. A <em>frame</em> is the memory that holds a page.
 * Operators read and change pages in place, through addresses that are valid until their space releases them. The disk is a
 * cache, and its files disappear with the process.
 */
package io.bullpen.state;
