package io.bullpen.broker.wal;

import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogSegment;

/**
 * A write at {@code position} of {@code segment} that waits for a sync.
 *
 * @param end the end of {@code log} after this write
 * @param entry the encoded {@link WalEntry}
 */
record Append(WalLocalLog log, LogSegment segment, int position, LogOffsetMetadata end, byte[] entry) {}
