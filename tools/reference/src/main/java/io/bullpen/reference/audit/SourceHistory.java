package io.bullpen.reference.audit;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.reference.source.PartitionClassifier;
import io.bullpen.reference.source.RecordOutcome;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.RecordStore;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The retained records of one stream, and the points from which they can be classified again. */
final class SourceHistory {
    private static final int SEARCH_OFFSET_COUNT = 10_000;

    private final RecordStore store;
    private final StreamEntry stream;
    private final List<OffsetRange> stored;

    SourceHistory(RecordStore store, StreamEntry stream) {
        this.store = store;
        this.stream = stream;
        stored = stream.listReplayableOffsets(store.listOffsets(stream.table().topic()));
    }

    List<OffsetRange> getStoredOffsets() {
        return stored;
    }

    /** Passes each stored record in {@code range} with its outcome to {@code visitor}. {@code start} precedes it. */
    void classifyRange(SourcePoint start, OffsetRange range, BiConsumer<RecordOutcome, CommittedRecord> visitor) {
        PartitionClassifier classifier = createClassifier(start);
        scanRecords(start.partition(), start.offset(), range.end(), record -> {
            RecordOutcome outcome = classifier.classifyRecord(record);
            if (range.contains(record.offset())) {
                visitor.accept(outcome, record);
            }
        });
    }

    /** Returns the offset to which a reader that begins at {@code start} has read once its watermark is {@code timeNanos}. */
    long findReadOffset(SourcePoint start, long timeNanos) {
        PartitionClassifier classifier = createClassifier(start);
        AtomicLong readOffset = new AtomicLong(start.offset());
        long endOffset = stored.get(start.partition()).end();
        for (long offset = start.offset();
                offset < endOffset && classifier.getWatermarkNanos() < timeNanos;
                offset += SEARCH_OFFSET_COUNT) {
            scanRecords(start.partition(), offset, offset + SEARCH_OFFSET_COUNT, record -> {
                classifier.applyAdvances(record.offset());
                if (classifier.getWatermarkNanos() < timeNanos) {
                    classifier.classifyRecord(record);
                    readOffset.set(record.offset() + 1);
                }
            });
        }
        return readOffset.get();
    }

    /** Only the watermark at {@code start} is taken from the engine. */
    private PartitionClassifier createClassifier(SourcePoint start) {
        return new PartitionClassifier(
                stream.table(),
                stream.schemaHistory(),
                start.partition(),
                Stream.concat(stream.advances().stream(), Stream.of(start)).toList(),
                stream.arrivalBounds(),
                stream.listClockLeads());
    }

    /** A scan beyond the end of a truncated partition would wait for new records. */
    private void scanRecords(int partition, long startOffset, long endOffset, Consumer<CommittedRecord> visitor) {
        long storedEnd = Math.clamp(stored.get(partition).end(), startOffset, endOffset);
        if (startOffset < storedEnd) {
            store.scanRange(
                    new LogPartition(stream.table().topic(), partition),
                    new OffsetRange(startOffset, storedEnd),
                    visitor);
        }
    }
}
