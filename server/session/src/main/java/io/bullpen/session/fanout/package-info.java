/**
 * Subscriptions. A coordinator reads and decodes each result partition once, whatever the number of its readers.
 *
 * <pre>
 * result topic - ResultFeed - ChunkCache -+- FeedCursor - SubscriptionRows - client
 *                (one thread) (bounded)   +- FeedCursor - an index
 *                                         '- FeedCursor, behind the cache: loads older chunks for all
 * </pre>
 *
 * A cursor is a vector of offsets and has no queue, so a slow client retains nothing and delays nobody. The feed wakes only the
 * cursors that have rows in a new chunk.
 */
package io.bullpen.session.fanout;
