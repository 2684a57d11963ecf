package io.bullpen.reference.source;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.reference.encoding.AvroScanner;
import io.bullpen.reference.encoding.SourceDecoder;
import io.bullpen.reference.execution.EventRow;
import io.bullpen.reference.execution.SourceSelector;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.TopicCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Classifies the records of one partition, and holds the selected rows until they are final. */
final class PartitionBuffer {
    /** Few enough boxed rows to stay in the processor's cache until the selector has seen them. */
    private static final int CHUNK_ROW_COUNT = 256;

    private static final int MAX_CHECKED_KEY_COUNT = 1 << 14;

    private final StreamTable table;
    private final int partition;
    private final SourceSelector selector;
    private final DeferredRows deferredRows;
    private final List<EventRow> rows = new ArrayList<>();
    private final List<RecordOutcome.Excluded> excludedRecords = new ArrayList<>();

    /** The hashes of partitioning values that belong to this partition. */
    private final Set<Long> checkedKeyHashes = new HashSet<>();

    private final boolean skipsRecords;

    private SourceSnapshot source;
    private SchemaHistory history;
    private long endOffset;
    private SourceDecoder sourceDecoder;
    private PartitionClassifier classifier;
    private long lastExcludedOffset = -1;

    /** At most about {@code maxBytes} of rows wait for the watermark of {@code partition}. */
    PartitionBuffer(SourceSnapshot source, int partition, SourceSelector selector, long maxBytes) {
        this.source = source;
        deferredRows = new DeferredRows(maxBytes);
        this.partition = partition;
        this.selector = selector;
        table = source.table();
        history = source.schemaHistory();
        endOffset = source.ranges().get(partition).end();
        classifier = new PartitionClassifier(
                table, history, partition, source.advances(), source.arrivalBounds(), source.clockLeads());
        sourceDecoder = new SourceDecoder(table, history);
        skipsRecords = AvroScanner.canScan(table) && !selector.equals(SourceSelector.ALL_ROWS);
    }

    /** Continues with {@code later}, after {@code cursor} has passed the last record of the previous input. */
    void extendSource(SourceSnapshot later, TopicCursor cursor) {
        cursor.seekPartition(partition, endOffset);
        source = later;
        history = later.schemaHistory();
        endOffset = later.ranges().get(partition).end();
        classifier = classifier.continueWith(later);
        sourceDecoder = new SourceDecoder(table, history);
    }

    long getWatermarkNanos() {
        return deferredRows.limitWatermark(classifier.getWatermarkNanos());
    }

    /** Moves {@code cursor} back if rows that were discarded have become final. */
    void rewindIfDue(TopicCursor cursor) {
        DeferredRows.Page page = deferredRows.beginReadIfDue(classifier.getWatermarkNanos());
        if (page != null) {
            List<SourcePoint> advances = new ArrayList<>(source.advances());
            advances.add(new SourcePoint(partition, page.offset(), page.watermarkNanos()));
            classifier = new PartitionClassifier(
                    table, history, partition, advances, source.arrivalBounds(), source.clockLeads());
            cursor.seekPartition(partition, page.offset());
        }
    }

    /** Returns true if at least {@code rowCount} rows wait only for the watermarks of other partitions. */
    boolean hasRowsBelowWatermark(int rowCount) {
        return rows.size() >= rowCount && rows.get(rowCount - 1).timeNanos() < getWatermarkNanos();
    }

    void applyFinalAdvances() {
        classifier.applyAdvances(endOffset);
    }

    /** Drops the rows at or above {@code limitNanos}, which can never become final. */
    void addRecords(RecordCursor records, long firstOffset, long limitNanos) {
        long initialWatermarkNanos = classifier.getWatermarkNanos();
        List<EventRow> selectedRows = new ArrayList<>();
        List<EventRow> chunk = new ArrayList<>();
        AvroScanner scanner = new AvroScanner(table);
        Supplier<EventRow> decoder = () -> decodeScannedRow(records, scanner.getTimeNanos());
        while (records.advance() && records.getOffset() < endOffset) {
            if (skipsRecords
                    && !history.isLegacyRecord(partition, records.getOffset())
                    && trySkipRecord(records, scanner, decoder)) {
                selector.onSkippedRow(scanner.getTimeNanos(), scanner.getColumnHashes());
                continue;
            }
            switch (classifier.classifyRecord(CommittedRecord.copyOf(records))) {
                case RecordOutcome.Accepted accepted -> {
                    for (EventRow row : accepted.rows()) {
                        if (row.timeNanos() < limitNanos) {
                            chunk.add(row);
                        }
                    }
                }
                case RecordOutcome.Excluded excluded -> {
                    if (records.getOffset() > lastExcludedOffset) {
                        lastExcludedOffset = records.getOffset();
                        excludedRecords.add(excluded);
                    }
                }
                case RecordOutcome.Heartbeat _ -> {}
            }
            if (chunk.size() == CHUNK_ROW_COUNT) {
                flushChunk(chunk, selectedRows);
            }
        }
        flushChunk(chunk, selectedRows);
        long maxTimeNanos = Long.MIN_VALUE;
        for (EventRow row : selectedRows) {
            maxTimeNanos = Math.max(maxTimeNanos, row.timeNanos());
            deferredRows.offerRow(row, rows);
        }
        rows.sort(EventRow.EVENT_ORDER);
        deferredRows.limitRows(
                new DeferredRows.Page(firstOffset, initialWatermarkNanos, maxTimeNanos),
                rows,
                classifier.getWatermarkNanos());
    }

    /** Removes and returns the rows below {@code watermarkNanos}, in event order. */
    List<EventRow> takeRows(long watermarkNanos) {
        List<EventRow> finalRows =
                rows.stream().takeWhile(row -> row.timeNanos() < watermarkNanos).toList();
        rows.subList(0, finalRows.size()).clear();
        return finalRows;
    }

    void drainExcludedRecords(List<RecordOutcome.Excluded> target) {
        target.addAll(excludedRecords);
        excludedRecords.clear();
    }

    private boolean trySkipRecord(RecordCursor record, AvroScanner scanner, Supplier<EventRow> decoder) {
        return record.getValueLength() <= PartitionClassifier.MAX_VALUE_BYTES
                && scanner.scanRecord(record.getValueArray(), record.getValueOffset(), record.getValueLength())
                && !selector.mayNeedRow(scanner.getTimeNanos(), scanner.getColumnHashes(), decoder)
                && isInItsPartition(scanner.getColumnHashes(), decoder)
                && classifier.tryAcceptTime(record.getOffset(), record.getTimestampMillis(), scanner.getTimeNanos());
    }

    private boolean isInItsPartition(long[] columnHashes, Supplier<EventRow> decoder) {
        SourcePartitioning partitioning = table.partitioning();
        if (partitioning == null) {
            return true;
        }
        long hash = columnHashes[partitioning.columnIndex()];
        if (checkedKeyHashes.size() == MAX_CHECKED_KEY_COUNT) {
            checkedKeyHashes.clear();
        }
        return checkedKeyHashes.contains(hash)
                || (classifier.belongsToPartition(decoder.get().values()[partitioning.columnIndex()], partitioning)
                        && checkedKeyHashes.add(hash));
    }

    private EventRow decodeScannedRow(RecordCursor record, long timeNanos) {
        try {
            @Nullable
            Object[] values = sourceDecoder
                    .decodeRows(partition, CommittedRecord.copyOf(record))
                    .getFirst();
            return EventRow.ofSource(timeNanos, partition, record.getOffset(), values);
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    "AvroScanner accepted the invalid record at offset " + record.getOffset(), failure);
        }
    }

    private void flushChunk(List<EventRow> chunk, List<EventRow> target) {
        if (selector.equals(SourceSelector.ALL_ROWS)) {
            // Many queries compare the same few strings, and would otherwise keep copies of them in their state.
            chunk.forEach(row -> Arrays.asList(row.values())
                    .replaceAll(value -> value instanceof String text ? text.intern() : value));
        }
        target.addAll(selector.selectRows(chunk));
        chunk.clear();
    }
}
