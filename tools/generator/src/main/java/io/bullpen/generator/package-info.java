/**
 * The synthetic feed. The records of each partition, and their order, are a pure function of the options.
 *
 * <pre>
 * Market --trades of one tick--> DelayQueue --trades due--> FeedEncoder --bytes--> LogAppender
 *  every trade of the feed        only those of the shard's partitions, driven by FeedShard
 * </pre>
 *
 * A <em>tick</em> is one millisecond, counted from the start of the feed. A <em>shard</em> is one thread of one
 * instance, and the only writer of its partitions of one stream. Until it is encoded, the event of any stream is a trade.
 */
package io.bullpen.generator;
