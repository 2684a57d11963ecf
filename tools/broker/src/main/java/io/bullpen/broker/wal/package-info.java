/**
 * Makes a single broker durable with one sync for all concurrent appends, instead of Kafka's three for each one.
 *
 * <pre>
 * request thread      append to the segment file (page cache), and queue a copy
 * wal-writer          append all queued copies to the write-ahead log, and sync it
 * wal-publisher       raise the high watermarks, which answers producers and consumers
 * wal-checkpoint      sync the segments of a full write-ahead file, and delete that file
 * next start          copy the entries back to their positions, before Kafka's own recovery
 * </pre>
 *
 * <p>The write-ahead log thus has the role of a follower: Kafka neither acknowledges nor serves a record above the high
 * watermark. Replay relies on one invariant: bytes that a write-ahead file contains never change in their segment. A
 * single replica is never truncated, and compaction waits for a checkpoint.
 */
package io.bullpen.broker.wal;
