package io.bullpen.dataflow.source;

import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.statistics.RowSampler;
import org.jspecify.annotations.Nullable;

/** Decodes fetched records, applies them to their partition's watermark, and divides them between the buffer and the side outputs. */
final class RecordConsumer {
    private static final int BUFFER_CHECK_BYTES = 1 << 18;

    /** The rows below this position are already in the restored state. */
    private final Position restored;

    private final Scheduler clock;
    private final TaskCounters counters;
    private final StreamEntry stream;
    private final RecordClassifier classifier;
    private final RowBuffer buffer;
    private final SideOutputs sideOutputs;
    private final RowSampler sampler;
    private final SequenceLayout sequences;
    private long maxFetchedTimeNanos;
    private long consumedBytes;
    private long undecidedOffset;

    RecordConsumer(
            Position restored,
            Scheduler clock,
            TaskCounters counters,
            StreamEntry stream,
            RecordClassifier classifier,
            RowBuffer buffer,
            SideOutputs sideOutputs,
            RowSampler sampler) {
        this.restored = restored;
        this.clock = clock;
        this.counters = counters;
        this.stream = stream;
        this.classifier = classifier;
        this.buffer = buffer;
        this.sideOutputs = sideOutputs;
        sequences = SequenceLayout.of(stream.table());
        this.sampler = sampler;
    }

    /** Returns the consumed part of {@code fetched}, which ends after about {@code maxBytes} or at a record that awaits the catalog. */
    FetchedRecords consumeRecords(
            SourcePartition partition, FetchedRecords fetched, long maxBytes, @Nullable SharedDecoding sharedDecoding) {
        consumedBytes = 0;
        long checkedBytes = 0;
        maxFetchedTimeNanos = Long.MIN_VALUE;
        sequences.checkRange(partition.getIndex(), fetched.nextOffset());
        RecordCursor record = fetched.records();
        for (long offset = partition.getPoint().offset(); ; offset = record.getOffset() + 1) {
            if (!record.advanceTo(
                    sharedDecoding == null ? offset : acceptSharedRuns(sharedDecoding, partition, offset))) {
                return fetched;
            }
            if (consumedBytes > maxBytes) {
                return fetched.truncateAt(record.getOffset());
            }
            if (consumedBytes > checkedBytes + BUFFER_CHECK_BYTES) {
                checkedBytes = consumedBytes;
                buffer.spillIfFull();
            }
            Vector[] columns = buffer.beginDecoding();
            int firstRow = buffer.getFirstDecodedRow();
            int maxCount =
                    Math.clamp(BUFFER_CHECK_BYTES / Math.max(1, record.getValueLength()), 1, buffer.getFreeRowCount());
            int count = classifier.decodeRecords(partition.getIndex(), record, maxCount, columns, firstRow);
            addCounts(partition, consumeDecodedRecords(partition, record, columns, firstRow, count));
            if (partition.isAwaitingCatalog()) {
                return fetched.truncateAt(undecidedOffset);
            }
        }
    }

    /** Returns the highest event time that the last {@link #consumeRecords} accepted. */
    long getMaxTimeNanos() {
        return maxFetchedTimeNanos;
    }

    /** Classifies {@code count} records from the cursor's current one on, and leaves the cursor at the last of them, or at the first that is undecided. */
    private RecordCounts consumeDecodedRecords(
            SourcePartition partition, RecordCursor record, Vector[] columns, int firstRow, int count) {

        PartitionWatermark watermark = partition.getWatermark();
        int acceptedCount = acceptOrdinaryRecords(partition, record, columns, firstRow, count - 1);
        int lateCount = 0;
        int rejectedCount = 0;

        int remainingCount = count - acceptedCount;
        int row = firstRow + acceptedCount;
        do {
            RecordClassifier.Kind kind = watermark.applyRecord(
                    classifier.classifyDecodedRecord(partition.getIndex(), record, columns, row), record, classifier);
            int rowCount = classifier.getRowCount();
            if (kind == RecordClassifier.Kind.ROW) {
                long sequence = sequences.toSequence(partition.getIndex(), record.getOffset());
                if (rowCount > 1) {
                    acceptArrayRows(columns, row, sequence, record.getValueLength());
                } else if (!restored.isAbove(classifier.getTimeNanos(), sequence)) {
                    acceptRow(columns, row, classifier.getTimeNanos(), sequence, record.getValueLength());
                }
                acceptedCount++;
            } else if (kind == RecordClassifier.Kind.LATE) {
                sideOutputs.addLate(partition, record, classifier.getMinTimeNanos());
                lateCount++;
            } else if (kind == RecordClassifier.Kind.UNDECIDED || kind == RecordClassifier.Kind.EARLY) {
                undecidedOffset = record.getOffset();
                partition.awaitDecision(kind, clock.getElapsedMillis());
                break;
            } else if (kind == RecordClassifier.Kind.UNKNOWN_SCHEMA) {
                undecidedOffset = record.getOffset();
                partition.awaitSchemas(classifier.collectUnknownSchemaIds(partition.getIndex(), record));
                break;
            } else if (kind != RecordClassifier.Kind.HEARTBEAT) {
                sideOutputs.addRejected(partition, record, kind, classifier.getDetail());
                partition.setLastRejection(classifier.getDetail());
                rejectedCount++;
            }
            consumedBytes += record.getValueLength();
            row += rowCount;
        } while (--remainingCount > 0 && record.advance());
        return new RecordCounts(acceptedCount, lateCount, rejectedCount);
    }

    /** Accepts up to {@code maxCount} leading records together. Returns their number, and leaves the cursor after them. */
    private int acceptOrdinaryRecords(
            SourcePartition partition, RecordCursor record, Vector[] columns, int firstRow, int maxCount) {
        int ordinaryCount = classifier.countOrdinaryRecords(partition.getIndex(), record, columns, firstRow, maxCount);
        int count = acceptPunctualRows(
                partition, record.getOffset(), columns, ordinaryCount, classifier.getMeanValueBytes());
        if (count > 0) {
            classifier.skipRecords(count);
            record.advanceTo(record.getOffset() + count);
        }
        return count;
    }

    /** Accepts what other threads have decoded from {@code firstOffset} on, and returns the offset after that. */
    private long acceptSharedRuns(SharedDecoding sharedDecoding, SourcePartition partition, long firstOffset) {
        long offset = firstOffset;
        for (RunDecoder.Run run = sharedDecoding.findRun(offset); run != null; ) {
            int firstRow = (int) (offset - run.firstOffset());
            int copiedCount = Math.min(run.recordCount() - firstRow, buffer.getFreeRowCount());
            Vector[] columns = buffer.beginDecoding();
            run.copyRows(firstRow, copiedCount, columns, buffer.getFirstDecodedRow());
            int count = acceptPunctualRows(partition, offset, columns, copiedCount, run.meanValueBytes());
            addCounts(partition, new RecordCounts(count, 0, 0));
            counters.addAmount(TaskMetric.SHARED_RECORDS, count);
            offset += count;
            run = count == copiedCount ? sharedDecoding.findRun(offset) : null;
        }
        return offset;
    }

    /** Accepts the buffer's next decoded rows, which are of ordinary records, until a special rule applies to one. */
    private int acceptPunctualRows(
            SourcePartition partition, long firstOffset, Vector[] columns, int maxCount, int meanValueBytes) {
        if (partition.getWatermarkNanos() <= restored.timeNanos()) {
            return 0;
        }
        int firstRow = buffer.getFirstDecodedRow();
        long[] times = columns[stream.table().timeColumnIndex()].getWords();
        int count = partition.getWatermark().applyPunctualRows(firstOffset, times, firstRow, maxCount);
        long maxTimeNanos = maxFetchedTimeNanos;
        for (int index = 0; index < count; index++) {
            maxTimeNanos = Math.max(maxTimeNanos, times[firstRow + index]);
        }
        maxFetchedTimeNanos = maxTimeNanos;
        sampler.sampleRows(columns, firstRow, count, Position.toSequence(partition.getIndex(), firstOffset));
        buffer.acceptRows(count, sequences.toSequence(partition.getIndex(), firstOffset), meanValueBytes);
        consumedBytes += (long) count * meanValueBytes;
        return count;
    }

    private void addCounts(SourcePartition partition, RecordCounts counts) {
        partition.addCounts(counts);
        counters.addAmount(TaskMetric.ACCEPTED_RECORDS, counts.accepted());
    }

    private void acceptArrayRows(Vector[] columns, int firstRow, long firstSequence, int recordBytes) {
        long[] times = columns[stream.table().timeColumnIndex()].getWords();
        int rowCount = classifier.getRowCount();
        for (int index = 0; index < rowCount; index++) {
            long timeNanos = times[firstRow + index];
            if (!restored.isAbove(timeNanos, firstSequence + index)) {
                acceptRow(columns, firstRow + index, timeNanos, firstSequence + index, recordBytes / rowCount);
            }
        }
    }

    private void acceptRow(Vector[] columns, int row, long timeNanos, long sequence, int rowBytes) {
        if (sampler.countRow()) {
            sampler.sampleRow(
                    columns, row, Position.toSequence(sequences.getPartition(sequence), sequences.getOffset(sequence)));
        }
        buffer.acceptRow(row, timeNanos, sequence, rowBytes);
        maxFetchedTimeNanos = Math.max(maxFetchedTimeNanos, timeNanos);
    }
}
