package io.bullpen.dataflow.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.dataflow.host.TaskContext;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.sink.TaskSink;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.QuotaBackoff;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.statistics.RowSampler;
import io.bullpen.statistics.SampleReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Fetches a task's partitions of one stream, maintains their watermarks, and puts the accepted rows in a {@link RowBuffer}. */
final class SourceReader {
    private static final int FETCH_WAIT_MILLIS = 50;

    /** The records of a fetch beyond this many times its requested bytes are fetched again later. */
    private static final long MAX_DECOMPRESSION_RATIO = 16;

    /** Replaces that ratio while the memory account is full. */
    private static final long MIN_DECOMPRESSION_RATIO = 4;

    private static final int BUFFER_CHECK_BYTES = 1 << 18;

    /** Under a quota, a partition that is this far above the last step leaves the bytes to those that hold the watermark. */
    private static final long MAX_THROTTLED_LEAD_NANOS = 1_000_000_000;

    private static final int QUOTA_CHECK_MILLIS = 1000;

    /** Decoding is shared once a partition's backlog exceeds this fraction of a step's rows. */
    private static final int HEAVY_BACKLOG_DIVISOR = 16;

    private final TaskContext context;
    private final DataflowInput input;
    private final StreamEntry stream;
    private final TaskSink sink;
    private final Runnable progressListener;
    private final List<SourcePartition> partitions = new ArrayList<>();
    private final RecordClassifier classifier;
    private final SideOutputs sideOutputs;

    private final RowBuffer buffer;
    private final RowSampler sampler;
    private final SequenceLayout sequences;
    private final QuotaBackoff catchUpBackoff;
    private final SharedDecoding sharedDecoding;
    private @Nullable LogReader reader;
    private TruncationGuard truncationGuard;
    /** How far earlier generations have read, until the next fetch confirms it. */
    private @Nullable Map<Integer, ReadPosition> unconfirmedPositions;

    private long catalogVersion;
    private long heldVersion = -1;
    private long maxFetchedTimeNanos;
    private long consumedBytes;
    private long undecidedOffset;
    private boolean fetching;
    private long fetchStartMillis;
    private @Nullable Runnable heldFetch;

    /** The partition of the current fetch whose decoding is shared. */
    private @Nullable SourcePartition heavyPartition;

    SourceReader(
            TaskContext context, DataflowInput input, StreamEntry stream, TaskSink sink, Runnable progressListener) {
        this.context = context;
        this.input = input;
        this.stream = stream;
        this.sink = sink;
        this.progressListener = progressListener;
        classifier = new RecordClassifier(stream);
        sharedDecoding = new SharedDecoding(stream, context.getSettings().maxFetchBytes());
        sequences = SequenceLayout.of(stream.table());
        sideOutputs = new SideOutputs(context, input, stream, sink);
        inheritPositions(context.generation().recovery());
        buffer = new RowBuffer(
                stream.table(),
                context.getSettings(),
                context.dataflow().listTables().size());
        context.scope().addCloseAction(buffer::close);
        catchUpBackoff = new QuotaBackoff(context.host().getLog());
        context.scope().schedulePeriodically(QUOTA_CHECK_MILLIS, this::tryFetch);
        sampler = new RowSampler(
                stream.table(),
                context.id().index(),
                context.getTaskCount(),
                Math.min(context.getTaskCount(), stream.partitionCount()));
        context.scope()
                .schedulePeriodically(
                        SampleReport.INTERVAL_MILLIS,
                        () -> sampler.takeReport()
                                .ifPresent(report -> context.host().reportSample(context.id(), input.table(), report)));
        List<SourcePoint> replayPoints =
                input.selectPoints(context.getCheckpoint().replayPoints());
        for (int index = 0; index < stream.partitionCount(); index++) {
            if (stream.getReaderTask(index, context.getTaskCount())
                    == context.id().index()) {
                SourcePoint start = SourcePoint.selectPoint(replayPoints, index);
                partitions.add(new SourcePartition(
                        stream.table(), start, context.scope().getElapsedMillis()));
            }
        }
    }

    void inheritPositions(Generation.Recovery recovery) {
        truncationGuard = new TruncationGuard(stream.table().topic(), input, recovery);
        unconfirmedPositions = input.selectValues(recovery.readPositions());
        List<SourcePoint> points = input.selectPoints(recovery.checkpoint().replayPoints());
        partitions.forEach(
                partition -> partition.inheritReplayPoint(SourcePoint.selectPoint(points, partition.getIndex())));
    }

    RowBuffer getBuffer() {
        return buffer;
    }

    void onCatalog(Catalog catalog) {
        catalogVersion = catalog.version();
        sideOutputs.onCatalog(catalog);
        partitions.forEach(partition -> partition.onCatalog(catalog));
        SchemaHistory history = catalog.getStream(stream.table().name()).schemaHistory();
        if (!history.equals(classifier.getHistory())) {
            classifier.setHistory(history);
            // Other tasks decode the current fetch with the old history.
            heavyPartition = null;
            partitions.forEach(partition -> partition.awaitSchemas(List.of()));
        }
        Runnable released = heldFetch;
        if (released != null && catalogVersion > heldVersion) {
            heldFetch = null;
            released.run();
        }
    }

    void holdRecords(long version) {
        heldVersion = Math.max(heldVersion, version);
    }

    long getWatermarkNanos() {
        return partitions.stream()
                .mapToLong(partition ->
                        truncationGuard.limitWatermark(partition.getIndex(), partition.getWatermarkNanos()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    List<SourcePoint> advanceReplayPoints(Position released) {
        return input.qualifyPoints(partitions.stream()
                .map(partition -> partition.advanceReplayPoint(released))
                .toList());
    }

    boolean hasPartitions() {
        return !partitions.isEmpty();
    }

    long getFetchWaitMillis() {
        return fetching && heldFetch == null ? context.scope().getElapsedMillis() - fetchStartMillis : 0;
    }

    List<TaskStatus.PartitionStatus> sampleStatus() {

        return partitions.stream()
                .map(partition -> partition.sampleStatus(context.scope()))
                .toList();
    }

    /** Fetches the partitions that the next steps need. The others are ahead, and their backlog stays in the log. */
    void tryFetch() {
        if (fetching || sink.isFull()) {
            return;
        }
        long horizonNanos = findHorizonNanos();
        List<SourcePartition> selected = partitions.stream()
                .filter(partition -> partition.getWatermarkNanos() <= horizonNanos && !partition.isAwaitingCatalog())
                .toList();
        if (selected.isEmpty()) {
            return;
        }
        fetching = true;
        fetchStartMillis = context.scope().getElapsedMillis();
        if (unconfirmedPositions != null) {
            confirmPositions(unconfirmedPositions);
            unconfirmedPositions = null;
            return;
        }
        heavyPartition = findHeavyPartition(selected);
        List<PartitionFetch> requests = selected.stream()
                .map(partition -> createFetch(
                        partition,
                        partition.getReadPosition(),
                        Math.max(
                                1,
                                context.getSettings().maxFetchBytes()
                                        / (partition.equals(heavyPartition) ? 1 : partitions.size()))))
                .toList();

        CompletableFuture<List<FetchedRecords>> fetch = getReader().fetch(requests, FETCH_WAIT_MILLIS);
        context.scope()
                .whenDone(
                        heavyPartition == null
                                ? fetch
                                : shareDecoding(fetch, heavyPartition.getIndex(), selected.indexOf(heavyPartition)),
                        results -> onFetched(selected, results),
                        this::onFetchFailure);
    }

    /** Returns the partition of {@code selected} that has most of this reader's backlog, if that is large. */
    private @Nullable SourcePartition findHeavyPartition(List<SourcePartition> selected) {
        if (!context.dataflow().primary() || stream.table().hasArrays()) {
            return null;
        }
        long minBacklog = Math.max(
                partitions.stream().mapToLong(SourcePartition::getBacklog).sum() / 3 * 2,
                context.getSettings().maxStepRows() / HEAVY_BACKLOG_DIVISOR);
        return selected.stream()
                .filter(partition -> partition.getBacklog() > minBacklog)
                .findFirst()
                .orElse(null);
    }

    /** Offers the records at {@code resultIndex} to the other threads as soon as they arrive, because this one may be busy. */
    private CompletableFuture<List<FetchedRecords>> shareDecoding(
            CompletableFuture<List<FetchedRecords>> fetch, int partition, int resultIndex) {
        SchemaHistory history = classifier.getHistory();
        return fetch.thenApply(results -> {
            if (sharedDecoding.offerBatches(partition, results.get(resultIndex).records(), history)) {
                context.host().runInOtherTasks(context.id(), sharedDecoding::decodeBatches);
            }
            return results;
        });
    }

    private long findHorizonNanos() {
        long horizonNanos =
                buffer.findHorizonNanos(2 * context.pages().getReservation().getAvailableFraction());
        return context.host().getLog().isFetchQuotaExceeded()
                        && !context.dataflow().isSideOutputPass()
                ? Math.min(
                        horizonNanos,
                        Math.max(
                                        buffer.getAnnouncedNanos(),
                                        context.getCheckpoint().position().timeNanos())
                                + MAX_THROTTLED_LEAD_NANOS)
                : horizonNanos;
    }

    /**
     * Confirms that the log still has what earlier generations read. A replay would not notice that a partition was
     * truncated and has grown again, and would skip the new records at the old offsets.
     */
    private void confirmPositions(Map<Integer, ReadPosition> inherited) {
        List<PartitionFetch> requests = partitions.stream()
                .map(partition -> createFetch(
                        partition, inherited.getOrDefault(partition.getIndex(), partition.getReadPosition()), 1))
                .toList();
        context.scope().whenDone(getReader().fetch(requests, 0), _ -> resumeFetching(), this::onFetchFailure);
    }

    /** A task without partitions opens no reader. */
    private LogReader getReader() {
        if (reader == null) {
            reader = new FallbackReader(
                    context.host().getLog(),
                    new ArchiveTopic(context.host()
                            .getNamespace()
                            .getArchiveTopic(context.dataflow().getArchiveId())),
                    input);
            context.scope().addCloseAction(reader::close);
        }
        return reader;
    }

    private PartitionFetch createFetch(SourcePartition partition, ReadPosition position, int maxBytes) {
        return new PartitionFetch(
                new LogPartition(stream.table().topic(), partition.getIndex()),
                stream.topicId(),
                position.offset(),
                maxBytes,
                position.leaderEpoch());
    }

    private void resumeFetching() {
        fetching = false;
        tryFetch();
    }

    private void onFetchFailure(Throwable failure) {
        context.scope().fail(MissingData.translateFailure("source records", failure));
    }

    private void onFetched(List<SourcePartition> selected, List<FetchedRecords> results) {
        if (catalogVersion <= heldVersion) {
            heldFetch = () -> onFetched(selected, results);
            return;
        }
        long startMillis = context.scope().getElapsedMillis();
        long fetchBytes = context.getSettings().maxFetchBytes();
        long maxBytes = Math.clamp(
                context.pages().getReservation().getFreeBytes() / 2,
                MIN_DECOMPRESSION_RATIO * fetchBytes,
                MAX_DECOMPRESSION_RATIO * fetchBytes);
        boolean behind = false;
        for (int index = 0; index < selected.size(); index++) {
            FetchedRecords fetched = results.get(index);
            behind |= selected.get(index).getPoint().offset() < fetched.nextOffset()
                    && fetched.nextOffset() < fetched.endOffset();
            consumeRecords(
                    selected.get(index),
                    fetched,
                    maxBytes
                            / (selected.get(index).equals(heavyPartition)
                                    ? Math.min(2, selected.size())
                                    : selected.size()));
        }
        sharedDecoding.finishFetch();
        buffer.spillIfFull();
        context.addToMetric(TaskMetric.BUSY_MILLIS, context.scope().getElapsedMillis() - startMillis);
        sink.flush();
        progressListener.run();
        // At the end of the log, an immediate fetch would pay a request's cost for a few records.
        long nextFetchMillis = behind ? fetchStartMillis : fetchStartMillis + context.getFetchIntervalMillis();
        long pauseMillis = behind && !context.dataflow().primary() ? catchUpBackoff.computePauseMillis() : 0;
        context.scope()
                .schedule(
                        Math.max(pauseMillis, nextFetchMillis - context.scope().getElapsedMillis()),
                        this::resumeFetching);
    }

    private void consumeRecords(SourcePartition partition, FetchedRecords fetched, long maxBytes) {
        consumedBytes = 0;
        long checkedBytes = 0;
        FetchedRecords consumed = fetched;
        SourcePoint start = partition.getPoint();
        maxFetchedTimeNanos = Long.MIN_VALUE;
        sequences.checkRange(partition.getIndex(), fetched.nextOffset());
        RecordCursor record = fetched.records();
        partition.getWatermark().setClock(context.scope().getEpochNanos());
        long nextOffset = start.offset();
        while (!partition.isAwaitingCatalog()
                && record.advanceTo(
                        partition.equals(heavyPartition) ? acceptSharedRuns(partition, nextOffset) : nextOffset)) {
            if (consumedBytes > maxBytes) {
                consumed = fetched.truncateAt(record.getOffset());
                break;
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
            nextOffset = record.getOffset() + 1;
        }
        consumed = partition.isAwaitingCatalog() ? fetched.truncateAt(undecidedOffset) : consumed;
        boolean newEpoch = truncationGuard.admitFetch(start, consumed, classifier.getHistory());
        partition.finishFetch(start, maxFetchedTimeNanos, consumed);
        sink.setReadPosition(input.toPartitionId(partition.getIndex()), partition.getReadPosition());
        if (newEpoch) {
            int epoch = fetched.lastLeaderEpoch();
            var _ = sink.requireReadPositions()
                    .thenRun(() -> truncationGuard.onEpochStored(partition.getIndex(), epoch));
        }
    }

    /** Classifies {@code count} records from the cursor's current one on, and leaves the cursor at the last of them, or at the first that is undecided. */
    private RecordCounts consumeDecodedRecords(
            SourcePartition partition, RecordCursor record, Vector[] columns, int firstRow, int count) {
        Position restored = context.getCheckpoint().position();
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
            } else if (kind == RecordClassifier.Kind.UNDECIDED) {
                undecidedOffset = record.getOffset();
                partition.awaitBound();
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
    private long acceptSharedRuns(SourcePartition partition, long firstOffset) {
        long offset = firstOffset;
        for (RunDecoder.Run run = sharedDecoding.findRun(offset); run != null; ) {
            int firstRow = (int) (offset - run.firstOffset());
            int copiedCount = Math.min(run.recordCount() - firstRow, buffer.getFreeRowCount());
            Vector[] columns = buffer.beginDecoding();
            run.copyRows(firstRow, copiedCount, columns, buffer.getFirstDecodedRow());
            int count = acceptPunctualRows(partition, offset, columns, copiedCount, run.meanValueBytes());
            addCounts(partition, new RecordCounts(count, 0, 0));
            context.addToMetric(TaskMetric.SHARED_RECORDS, count);
            offset += count;
            run = count == copiedCount ? sharedDecoding.findRun(offset) : null;
        }
        return offset;
    }

    /** Accepts the buffer's next decoded rows, which are of ordinary records, until a special rule applies to one. */
    private int acceptPunctualRows(
            SourcePartition partition, long firstOffset, Vector[] columns, int maxCount, int meanValueBytes) {
        if (partition.getWatermarkNanos() <= context.getCheckpoint().position().timeNanos()) {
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
        context.addToMetric(TaskMetric.ACCEPTED_RECORDS, counts.accepted());
    }

    private void acceptArrayRows(Vector[] columns, int firstRow, long firstSequence, int recordBytes) {
        long[] times = columns[stream.table().timeColumnIndex()].getWords();
        int rowCount = classifier.getRowCount();
        for (int index = 0; index < rowCount; index++) {
            long timeNanos = times[firstRow + index];
            if (!context.getCheckpoint().position().isAbove(timeNanos, firstSequence + index)) {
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
