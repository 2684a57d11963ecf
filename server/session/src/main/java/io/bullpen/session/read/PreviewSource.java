package io.bullpen.session.read;

import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.PartitionWatermark;
import io.bullpen.dataflow.source.RecordClassifier;
import io.bullpen.dataflow.source.RowChunk;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.formats.confluent.RegistryClient;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SequenceLayout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Reads offset ranges of a stream into {@link PendingRows}, without the records that a dataflow rejects or finds late. */
final class PreviewSource implements AutoCloseable {
    /** An open transaction hides the records after its first, and a preview waits only briefly for it. */
    private static final int MAX_EMPTY_FETCHES = 10;
    /** With more pending rows than this, only the partitions that hold back the watermark are read. */
    private static final long READ_AHEAD_BYTES = 8 << 20;

    private final PreviewInput input;
    private final TopicReader reader;
    private final RecordClassifier classifier;
    private final PendingRows rows;
    private final RowChunk stagedChunk;
    private final SequenceLayout sequences;
    private final long startNanos;
    private final PartitionWatermark[] watermarks;
    private final long[] maxTimes;
    private int emptyFetchCount;

    /** Creates a source that omits the rows before {@code startNanos}. */
    PreviewSource(PreviewInput input, List<OffsetRange> ranges, long startNanos) {
        this.startNanos = startNanos;
        classifier = new RecordClassifier(
                input.catalog().getStream(input.table().name()).withTable(input.table()));
        this.input = input;
        rows = new PendingRows(input.table());
        stagedChunk = new RowChunk(input.table());
        sequences = SequenceLayout.of(input.table());
        watermarks = new PartitionWatermark[ranges.size()];
        Arrays.setAll(watermarks, input::createWatermark);
        maxTimes = new long[ranges.size()];
        Arrays.fill(maxTimes, Long.MIN_VALUE);
        reader = new TopicReader(input.topic(), ranges);
    }

    PendingRows getRows() {
        return rows;
    }

    boolean isFinished() {
        return reader.isFinished() || emptyFetchCount == MAX_EMPTY_FETCHES;
    }

    /** Returns the time below which no further row is accepted. */
    long computeWatermark() {
        return IntStream.range(0, isFinished() ? 0 : watermarks.length)
                .filter(partition -> !reader.isFinished(partition))
                .mapToLong(partition -> watermarks[partition].getNanos())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the highest time of a row, or {@code Long.MIN_VALUE} if the partition had none. */
    long getMaxTimeNanos(int partition) {
        return maxTimes[partition];
    }

    void fetchRows() throws InterruptedException {
        long threshold = rows.getByteCount() < READ_AHEAD_BYTES ? Long.MAX_VALUE : computeWatermark();
        emptyFetchCount = reader.fetchRecords(partition -> watermarks[partition].getNanos() <= threshold)
                ? 0
                : emptyFetchCount + 1;
        for (RecordCursor record = reader.readRecord(); record != null; record = reader.readRecord()) {
            addRecord(reader.getPartition(), record);
        }
    }

    @Override
    public void close() {
        reader.close();
    }

    private void addRecord(int partition, RecordCursor record) throws InterruptedException {
        Vector[] columns = stagedChunk.beginStaging(rows.openChunk());
        RecordClassifier.Kind kind = watermarks[partition].applyRecord(
                classifier.classifyRecord(partition, record, columns, 0), record, classifier);
        if (kind == RecordClassifier.Kind.UNKNOWN_SCHEMA) {
            RegistryClient registry = new RegistryClient(
                    input.topic().log().getRegistryTransport(),
                    input.table(),
                    input.table().format());
            SchemaHistory found = Topic.awaitResponse(
                    registry.resolveSchemas(List.of(RecordClassifier.readSchemaId(record)), partition, Long.MAX_VALUE));
            classifier.setHistory(classifier.getHistory().plus(found));
            addRecord(partition, record);
            return;
        }
        if (kind == RecordClassifier.Kind.ROW) {
            long timeNanos = rows.addRecord(
                    stagedChunk,
                    classifier.getRowCount(),
                    sequences.toSequence(partition, record.getOffset()),
                    record.getValueLength(),
                    startNanos);
            maxTimes[partition] = Math.max(maxTimes[partition], timeNanos);
        }
    }
}
