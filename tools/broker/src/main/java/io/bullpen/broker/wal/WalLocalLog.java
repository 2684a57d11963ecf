package io.bullpen.broker.wal;

import java.io.IOException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogSegment;

/** The segments of one partition. Each append is copied to the write-ahead log, under the lock of the partition's log. */
final class WalLocalLog extends LocalLog {
    private final Uuid topicId;
    private final WriteAheadLog writeAheadLog;
    private volatile LogOffsetMetadata syncedEnd;

    /** Takes over the segments of {@code original}, which must be synced. */
    WalLocalLog(LocalLog original, Uuid topicId, WriteAheadLog writeAheadLog) {
        super(
                original.dir(),
                original.config(),
                original.segments(),
                original.recoveryPoint(),
                original.logEndOffsetMetadata(),
                original.scheduler(),
                original.time(),
                original.topicPartition(),
                original.logDirFailureChannel());
        this.topicId = topicId;
        this.writeAheadLog = writeAheadLog;
        syncedEnd = original.logEndOffsetMetadata();
    }

    @Override
    public void append(long lastOffset, MemoryRecords records) throws IOException {
        LogSegment segment = segments().activeSegment();
        int position = segment.size();
        super.append(lastOffset, records);
        var entry =
                new WalEntry(topicId, topicPartition().partition(), segment.baseOffset(), position, records.buffer());
        writeAheadLog.submitAppend(new Append(this, segment, position, logEndOffsetMetadata(), entry.encodeBytes()));
    }

    /** Kafka's recovery would not notice a gap between a segment that has lost whole batches and its successor. */
    @Override
    public LogSegment roll(Long expectedNextOffset) {
        if (syncedEnd.messageOffset < logEndOffset()) {
            writeAheadLog.awaitSync();
        }
        try {
            // A replay takes a missing segment for deleted if it has a successor, so names become durable in order.
            Utils.flushDirIfExists(dir().toPath());
        } catch (IOException e) {
            logDirFailureChannel().maybeAddOfflineLogDir(parentDir(), "cannot sync " + dir(), e);
            throw new KafkaStorageException("cannot sync " + dir(), e);
        }
        return super.roll(expectedNextOffset);
    }

    /** Disables the sync that {@code flush.messages} requests, because the write-ahead log gives its guarantee. */
    @Override
    public long unflushedMessages() {
        return 0;
    }

    LogOffsetMetadata getSyncedEnd() {
        return syncedEnd;
    }

    void setSyncedEnd(LogOffsetMetadata end) {
        syncedEnd = end;
    }
}
