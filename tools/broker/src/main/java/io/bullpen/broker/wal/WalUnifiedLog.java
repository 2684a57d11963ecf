package io.bullpen.broker.wal;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogOffsetsListener;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** The log of one partition, whose high watermark never passes what the write-ahead log has synced. */
final class WalUnifiedLog extends UnifiedLog {
    private final WalLocalLog segments;
    private final WriteAheadLog writeAheadLog;

    /** Takes over the state of {@code original}, which has just been opened. */
    WalUnifiedLog(
            UnifiedLog original,
            WalLocalLog segments,
            WriteAheadLog writeAheadLog,
            BrokerTopicStats statistics,
            int producerExpirationCheckMillis)
            throws IOException {
        super(
                original.logStartOffset(),
                segments,
                statistics,
                producerExpirationCheckMillis,
                original.leaderEpochCache(),
                original.producerStateManager(),
                original.topicId(),
                /* remoteStorageSystemEnable= */ false,
                LogOffsetsListener.NO_OP_OFFSETS_LISTENER);
        this.segments = segments;
        this.writeAheadLog = writeAheadLog;
    }

    @Override
    public Optional<LogOffsetMetadata> maybeIncrementHighWatermark(LogOffsetMetadata requested) throws IOException {
        LogOffsetMetadata syncedEnd = segments.getSyncedEnd();
        return super.maybeIncrementHighWatermark(
                requested.messageOffset <= syncedEnd.messageOffset ? requested : syncedEnd);
    }

    /** A compacted segment takes the name of an original, whose entries a replay must not write into it. */
    @Override
    public void replaceSegments(List<LogSegment> newSegments, List<LogSegment> oldSegments) throws IOException {
        writeAheadLog.awaitCheckpoint();
        super.replaceSegments(newSegments, oldSegments);
    }

    /** Returns true if the high watermark was below the synced end. */
    boolean raiseHighWatermark() throws IOException {
        return maybeIncrementHighWatermark(logEndOffsetMetadata()).isPresent();
    }
}
