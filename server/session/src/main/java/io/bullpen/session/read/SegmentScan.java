package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.QueryException;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.dataflow.source.RowChunk;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.plan.table.StreamTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A worker's pass over one {@link RangeSegment}. It has no thread: the caller alternates between its fetches and {@link #consumeRecords}. */
final class SegmentScan {
    /** So many records before the segment give the watermark at its start, unless an earlier one was far ahead of them. */
    private static final int WARM_UP_RECORDS = 1000;

    private static final int BATCH_ROWS = 4096;
    private static final int BATCH_BYTES = 256 << 10;
    private static final int MIN_FETCH_BYTES = 64 << 10;
    private static final int MAX_FETCH_BYTES = 1 << 20;
    private static final int TYPICAL_RECORD_BYTES = 64;

    /** The memory of groups divided by their encoded size. */
    private static final int GROUP_EXPANSION = 8;

    private final RangeSegment segment;
    private final StreamTable table;
    private final int partition;
    private final long maxBytes;
    private final RecordClassifier classifier;
    private final PartitionWatermark watermark;
    private final SequenceLayout sequences;
    private final SegmentOutput output;
    private final RowChunk batch;

    /** Holds the rows of one record, if that can have several. */
    private final @Nullable RowChunk stagedChunk;

    private long nextOffset;
    private boolean hasStarted;
    private boolean isOutputComplete;
    private long startWatermarkNanos;
    private long minTimeNanos = Long.MAX_VALUE;
    private long maxTimeNanos = Long.MIN_VALUE;
    private RangeSegment.@Nullable Failure error;

    SegmentScan(RangeSegment segment, LogService log, Catalog catalog, long maxBytes) {
        this.segment = segment;
        this.maxBytes = Math.min(
                maxBytes,
                (long) segment.maxBytes() * (segment.plan() instanceof WindowAggregateNode ? GROUP_EXPANSION : 1));
        table = segment.plan().findStream();
        partition = segment.known().partition();
        var topic =
                new Topic(log, table.topic(), segment.topicId(), /* logAppendTime= */ false, segment.topicOffsets());
        PreviewInput input = PreviewInput.createForCurrentTopic(topic, table, catalog, segment.nowNanos());
        classifier = input.createClassifier();
        classifier.setHistory(segment.schemas());
        watermark = input.createWatermark(segment.known());
        sequences = SequenceLayout.of(table);
        output = new SegmentOutput(segment.plan());
        batch = new RowChunk(table);
        batch.reset(BATCH_ROWS, batch);
        stagedChunk = table.hasArrays() ? new RowChunk(table) : null;
        nextOffset = Math.max(segment.known().offset(), segment.offsets().start() - WARM_UP_RECORDS);
    }

    PartitionFetch createFetch() {
        return new PartitionFetch(
                new LogPartition(table.topic(), partition),
                segment.topicId(),
                nextOffset,
                Math.clamp(
                        (segment.offsets().end() - nextOffset) * TYPICAL_RECORD_BYTES,
                        MIN_FETCH_BYTES,
                        MAX_FETCH_BYTES),
                ReadPosition.UNKNOWN_EPOCH,
                segment.requiresAllRecords(),
                /* includesUncommitted= */ false,
                ReadPosition.UNKNOWN_FINGERPRINT);
    }

    /** Returns true if another fetch should follow. */
    boolean consumeRecords(FetchedRecords fetched) {
        long fetchOffset = nextOffset;
        long endOffset = segment.offsets().end();
        RecordCursor record = fetched.records();
        while (record.advance() && record.getOffset() < endOffset) {
            nextOffset = record.getOffset();
            if (!consumeRun(record)) {
                return false;
            }
        }
        nextOffset = Math.min(fetched.nextOffset(), endOffset);
        return nextOffset > fetchOffset && nextOffset < endOffset;
    }

    RangeSegment.Result finishScan() {
        noteStart();
        flushBatch();
        byte[] bytes = output.finishOutput();
        return new RangeSegment.Result(
                startWatermarkNanos,
                new SourcePoint(partition, nextOffset, watermark.getNanos()),
                minTimeNanos,
                maxTimeNanos,
                Math.max((double) output.getUsedBytes() / maxBytes, (double) bytes.length / segment.maxBytes()),
                bytes,
                error);
    }

    /** Consumes {@code record} and the successors that are decoded with it. Returns false if the scan ends before one of them. */
    private boolean consumeRun(RecordCursor record) {
        noteStart();
        if (hasPassedTimes() || isOutputComplete) {
            return false;
        }
        Vector[] columns = stagedChunk == null ? batch.getColumns() : stagedChunk.beginStaging(batch);
        int firstRow = stagedChunk == null ? batch.getRowCount() : 0;
        int count = classifier.decodeRecords(partition, record, computeMaxRunLength(record), columns, firstRow);
        for (int index = addOrdinaryRows(record, count - 1); index < count; index++) {
            nextOffset = Math.min(record.getOffset(), segment.offsets().end());
            if (nextOffset == segment.offsets().end()
                    || hasPassedTimes()
                    || !consumeRecord(record, columns, firstRow + index)) {
                return false;
            }
            var _ = index + 1 < count && record.advance();
        }
        flushIfFull();
        return true;
    }

    private int computeMaxRunLength(RecordCursor record) {
        if (!hasStarted || stagedChunk != null) {
            return 1;
        }
        return Math.clamp(
                Math.min(segment.offsets().end() - nextOffset, BATCH_BYTES / Math.max(1, record.getValueLength())),
                1,
                BATCH_ROWS - batch.getRowCount());
    }

    private boolean hasPassedTimes() {
        return hasStarted && watermark.getNanos() > segment.times().lastNanos();
    }

    /** Adds up to {@code maxCount} leading records to which no special rule applies. Returns their number, and leaves the cursor after them. */
    private int addOrdinaryRows(RecordCursor record, int maxCount) {
        if (maxCount == 0) {
            return 0;
        }
        int firstRow = batch.getRowCount();
        int ordinaryCount = classifier.countOrdinaryRecords(partition, record, batch.getColumns(), firstRow, maxCount);
        long[] times = batch.getColumns()[table.timeColumnIndex()].getWords();
        int containedCount = 0;
        while (containedCount < ordinaryCount && segment.times().contains(times[firstRow + containedCount])) {
            containedCount++;
        }
        int count = watermark.applyPunctualRows(record.getOffset(), times, firstRow, containedCount);
        if (count > 0) {
            for (int row = firstRow; row < firstRow + count; row++) {
                includeTime(times[row]);
            }
            batch.acceptRows(
                    count, sequences.toSequence(partition, record.getOffset()), classifier.getMeanValueBytes());
            classifier.skipRecords(count);
            record.advanceTo(record.getOffset() + count);
        }
        return count;
    }

    /** Returns false if {@code record}, which is decoded from {@code firstRow} on, needs a decision of the coordinator. */
    private boolean consumeRecord(RecordCursor record, Vector[] columns, int firstRow) {
        RecordClassifier.Kind kind = watermark.applyRecord(
                classifier.classifyDecodedRecord(partition, record, columns, firstRow), record, classifier);
        if (kind == RecordClassifier.Kind.ROW && hasStarted) {
            addRows(record, columns[table.timeColumnIndex()].getWords(), firstRow);
        }
        return kind != RecordClassifier.Kind.UNKNOWN_SCHEMA
                && kind != RecordClassifier.Kind.EARLY
                && kind != RecordClassifier.Kind.UNDECIDED;
    }

    private void noteStart() {
        if (!hasStarted && nextOffset >= segment.offsets().start()) {
            hasStarted = true;
            watermark.applyAdvances(segment.offsets().start());
            startWatermarkNanos = watermark.getNanos();
        }
    }

    private void addRows(RecordCursor record, long[] times, int firstRow) {
        long sequence = sequences.toSequence(partition, record.getOffset());
        int rowCount = classifier.getRowCount();
        for (int row = 0; row < rowCount; row++) {
            long timeNanos = times[firstRow + row];
            includeTime(timeNanos);
            if (segment.times().contains(timeNanos)) {
                if (stagedChunk != null) {
                    flushIfFull();
                    batch.copyRow(stagedChunk, row);
                } else if (firstRow > batch.getRowCount()) {
                    batch.moveRow(firstRow);
                }
                batch.acceptRow(timeNanos, sequence + row, record.getValueLength() / rowCount);
            }
        }
    }

    private void includeTime(long timeNanos) {
        minTimeNanos = Math.min(minTimeNanos, timeNanos);
        maxTimeNanos = Math.max(maxTimeNanos, timeNanos);
    }

    private void flushIfFull() {
        if (batch.getRowCount() == BATCH_ROWS || batch.getByteCount() >= BATCH_BYTES) {
            flushBatch();
        }
    }

    private void flushBatch() {
        try {
            if (batch.getRowCount() > 0 && error == null) {
                output.addRows(batch.getColumns(), batch.getRowCount());
            }
        } catch (QueryException failure) {
            error = new RangeSegment.Failure(failure.getState(), Objects.requireNonNull(failure.getMessage()));
        }
        batch.reset(BATCH_ROWS, batch);
        isOutputComplete = error != null || output.getUsedBytes() >= maxBytes;
    }
}
