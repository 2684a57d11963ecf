package io.bullpen.dataflow.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Position;
import io.bullpen.dataflow.archive.ArchiveTopic;
import io.bullpen.dataflow.archive.FallbackReader;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.sink.ReaderSink;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.QuotaBackoff;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.state.MemoryAccount;
import io.bullpen.state.StateStore;
import io.bullpen.statistics.RowSampler;
import io.bullpen.statistics.SampleReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches a task's partitions of one stream as its steps need them, and passes the records to a {@link RecordConsumer}. */
public final class SourceReader {
    private static final int FETCH_WAIT_MILLIS = 50;

    /** The records of a fetch beyond this many times its requested bytes are fetched again later. */
    private static final long MAX_DECOMPRESSION_RATIO = 16;

    /** Replaces that ratio while the memory account is full. */
    private static final long MIN_DECOMPRESSION_RATIO = 4;

    /** Under a quota, a partition that is this far above the last step leaves the bytes to those that hold the watermark. */
    private static final long MAX_THROTTLED_LEAD_NANOS = 1_000_000_000;

    private static final int QUOTA_CHECK_MILLIS = 1000;
    private static final int END_OFFSET_SAMPLE_MILLIS = 250;

    /** Decoding is shared once a partition's backlog exceeds this fraction of a step's rows. */
    private static final int HEAVY_BACKLOG_DIVISOR = 16;

    private final ShardAssignment task;
    private final TaskHost host;
    private final Scope scope;
    private final MemoryAccount.Reservation reservation;
    private final TaskCounters counters;
    private final DataflowInput input;
    private final StreamEntry stream;
    private final ReaderSink sink;
    private final Runnable progressListener;
    private final List<SourcePartition> partitions = new ArrayList<>();
    private final RecordClassifier classifier;
    private final SideOutputs sideOutputs;

    private final RowBuffer buffer;
    private final RecordConsumer consumer;
    private final QuotaBackoff catchUpBackoff;
    private final SharedDecoding sharedDecoding;
    private final PartitionCountGuard partitionCountGuard;
    private final ArchiveWait archiveWait;
    private @Nullable FallbackReader reader;
    private TruncationGuard truncationGuard;
    /** How far earlier generations have read, until the next fetch confirms it. */
    private @Nullable Map<Integer, ReadPosition> unconfirmedPositions;

    private long catalogVersion;
    private long heldVersion = -1;
    private boolean fetching;
    private boolean samplingEndOffsets;
    private long fetchStartMillis;
    private @Nullable Runnable heldFetch;

    /** The partition of the current fetch whose decoding is shared. */
    private @Nullable SourcePartition heavyPartition;

    public SourceReader(
            ShardAssignment task,
            TaskHost host,
            Scope scope,
            StateStore store,
            TaskCounters counters,
            DataflowInput input,
            StreamEntry stream,
            ReaderSink sink,
            Runnable progressListener) {
        this.task = task;
        this.host = host;
        this.scope = scope;
        reservation = store.getReservation();
        this.counters = counters;
        this.input = input;
        this.stream = stream;
        this.sink = sink;
        this.progressListener = progressListener;
        classifier = new RecordClassifier(stream);
        partitionCountGuard = new PartitionCountGuard(stream);
        archiveWait = new ArchiveWait(scope, host.getLog(), stream.table().topic());
        sharedDecoding = new SharedDecoding(stream, host.getSettings().maxFetchBytes());
        sideOutputs = new SideOutputs(task, host.getNamespace(), counters, input, stream, sink);
        inheritPositions(task.getGeneration().recovery());
        buffer = new RowBuffer(
                stream.table(),
                host.getSettings(),
                store,
                task.dataflow().listTables().size());
        catchUpBackoff = new QuotaBackoff(host.getLog());
        scope.schedulePeriodically(QUOTA_CHECK_MILLIS, this::tryFetch);
        scope.schedulePeriodically(END_OFFSET_SAMPLE_MILLIS, this::sampleEndOffsets);
        consumer = new RecordConsumer(
                task.getCheckpoint().position(),
                scope,
                counters,
                stream,
                classifier,
                buffer,
                sideOutputs,
                startSampler());
        List<SourcePoint> replayPoints = input.selectPoints(task.getCheckpoint().replayPoints());
        for (int index = 0; index < stream.partitionCount(); index++) {
            if (stream.getReaderShard(index, task.getShardCount()) == task.shard()) {
                SourcePoint start = SourcePoint.selectPoint(replayPoints, index);
                partitions.add(new SourcePartition(stream.table(), start, scope.getElapsedMillis()));
            }
        }
    }

    void inheritPositions(Generation.Recovery recovery) {
        truncationGuard = new TruncationGuard(stream.table().topic(), input, recovery);
        unconfirmedPositions = input.selectValues(recovery.readPositions());
        List<SourcePoint> points = input.selectPoints(recovery.checkpoint().replayPoints());
        for (SourcePartition partition : partitions) {
            partition.inheritReplayPoint(SourcePoint.selectPoint(points, partition.getIndex()));
            int epoch = partition.getReadPosition().leaderEpoch();
            if (truncationGuard.admitEpoch(partition.getIndex(), epoch, Long.MIN_VALUE)) {
                storeEpoch(partition, epoch);
            }
        }
    }

    RowBuffer getBuffer() {
        return buffer;
    }

    void onCatalog(Catalog catalog) {
        catalogVersion = catalog.version();
        sideOutputs.onCatalog(catalog);
        partitions.forEach(partition -> partition.onCatalog(catalog, task.id().dataflowId()));
        SchemaHistory history = catalog.getStream(stream.table().name()).schemaHistory();
        if (!history.equals(classifier.getHistory())) {
            classifier.setHistory(history);
            // Other tasks decode the current fetch with the old history.
            heavyPartition = null;
            partitions.forEach(SourcePartition::stopAwaitingSchemas);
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

    Map<Integer, ReadPosition> collectReadPositions() {
        return partitions.stream()
                .collect(Collectors.toMap(
                        partition -> input.toPartitionId(partition.getIndex()), SourcePartition::getReadPosition));
    }

    boolean hasPartitions() {
        return !partitions.isEmpty();
    }

    long getFetchWaitMillis() {
        return fetching && heldFetch == null ? scope.getElapsedMillis() - fetchStartMillis : 0;
    }

    List<TaskStatus.PartitionStatus> sampleStatus() {

        return partitions.stream()
                .map(partition -> partition.sampleStatus(host.getClusterNanos(), scope.getElapsedMillis()))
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
        fetchStartMillis = scope.getElapsedMillis();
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
                                host.getSettings().maxFetchBytes()
                                        / (partition.equals(heavyPartition) ? 1 : partitions.size()))))
                .toList();

        CompletableFuture<List<FetchedRecords>> fetch = fetchConfirmed(requests);
        scope.whenDone(
                heavyPartition == null
                        ? fetch
                        : shareDecoding(fetch, heavyPartition.getIndex(), selected.indexOf(heavyPartition)),
                results -> {
                    for (int index = 0; index < selected.size(); index++) {
                        selected.get(index)
                                .getEndOffsetHistory()
                                .addSample(results.get(index).endOffset(), fetchStartMillis, scope.getElapsedMillis());
                    }
                    onFetched(selected, results);
                },
                failure -> archiveWait.onFailure(failure, this::resumeFetching, this::onFetchFailure));
    }

    private CompletableFuture<List<FetchedRecords>> fetchConfirmed(List<PartitionFetch> requests) {
        FallbackReader source = getReader();
        CompletableFuture<List<FetchedRecords>> fetch = source.fetch(requests, FETCH_WAIT_MILLIS);
        return requests.getFirst().partition().index() == PartitionCountGuard.GUARDED_PARTITION
                ? fetch.thenCompose(results -> partitionCountGuard
                        .confirmRecords(source, requests.getFirst(), results.getFirst())
                        .thenApply(first -> Stream.concat(
                                        Stream.of(first), results.stream().skip(1))
                                .toList()))
                : fetch;
    }

    /** Extends the {@link EndOffsetHistory} of the partitions that await a bound or a lead. The next period repeats a failed request. */
    private void sampleEndOffsets() {
        List<SourcePartition> due = partitions.stream()
                .filter(SourcePartition::needsEndOffsetSamples)
                .toList();
        if (samplingEndOffsets || due.isEmpty()) {
            return;
        }
        samplingEndOffsets = true;
        long requestMillis = scope.getElapsedMillis();
        scope.whenDone(
                host.getLog().listAvailableOffsets(stream.table().topic()),
                retained -> {
                    samplingEndOffsets = false;
                    for (SourcePartition partition : due) {
                        OffsetRange range = retained.get(partition.getIndex());
                        if (range != null) {
                            partition
                                    .getEndOffsetHistory()
                                    .addSample(range.end(), requestMillis, scope.getElapsedMillis());
                        }
                    }
                },
                _ -> samplingEndOffsets = false);
    }

    /** Returns the partition of {@code selected} that has most of this reader's backlog, if that is large. */
    private @Nullable SourcePartition findHeavyPartition(List<SourcePartition> selected) {
        if (!task.dataflow().primary() || stream.table().hasArrays()) {
            return null;
        }
        long minBacklog = Math.max(
                partitions.stream().mapToLong(SourcePartition::getBacklog).sum() / 3 * 2,
                host.getSettings().maxStepRows() / HEAVY_BACKLOG_DIVISOR);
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
                sharedDecoding.startDecoders(host.getWorkQueue(task.id()));
            }
            return results;
        });
    }

    private RowSampler startSampler() {
        int readerCount = Math.min(task.getShardCount(), stream.partitionCount());
        RowSampler sampler = new RowSampler(stream.table(), task.shard(), task.getShardCount(), readerCount);
        scope.schedulePeriodically(
                SampleReport.INTERVAL_MILLIS,
                () -> sampler.takeReport().ifPresent(report -> host.reportSample(task.id(), input.table(), report)));
        return sampler;
    }

    private long findHorizonNanos() {
        long horizonNanos = buffer.findHorizonNanos(2 * reservation.getAvailableFraction());
        return host.getLog().isFetchQuotaExceeded() && !task.dataflow().isSideOutputPass()
                ? Math.min(
                        horizonNanos,
                        Math.max(
                                        buffer.getAnnouncedNanos(),
                                        task.getCheckpoint().position().timeNanos())
                                + MAX_THROTTLED_LEAD_NANOS)
                : horizonNanos;
    }

    /**
     * Confirms that the log still has what earlier generations read. A replay would not notice that a partition was
     * truncated and has grown again, and would skip the new records at the old offsets.
     */
    private void confirmPositions(Map<Integer, ReadPosition> inherited) {
        List<PartitionFetch> requests = partitions.stream()
                .map(partition -> PartitionFetch.createProbe(
                        new LogPartition(stream.table().topic(), partition.getIndex()),
                        stream.topicId(),
                        inherited.getOrDefault(partition.getIndex(), partition.getReadPosition())))
                .toList();
        scope.whenDone(getReader().confirmPositions(requests), _ -> resumeFetching(), this::onFetchFailure);
    }

    /** A task without partitions opens no reader. */
    private FallbackReader getReader() {
        if (reader == null) {
            reader = new FallbackReader(
                    host.getLog(),
                    new ArchiveTopic(
                            host.getNamespace().getArchiveTopic(task.dataflow().getArchiveId())),
                    task.dataflow().getArchiveInput(input.table()));
            scope.addCloseAction(reader::close);
        }
        return reader;
    }

    private PartitionFetch createFetch(SourcePartition partition, ReadPosition position, int maxBytes) {
        return new PartitionFetch(
                        new LogPartition(stream.table().topic(), partition.getIndex()),
                        stream.topicId(),
                        position.offset(),
                        maxBytes,
                        position.leaderEpoch())
                .withLastFingerprint(position.fingerprint());
    }

    private void resumeFetching() {
        fetching = false;
        tryFetch();
    }

    private void onFetchFailure(Throwable failure) {
        scope.fail(MissingData.translateFailure("source records", failure));
    }

    private void onFetched(List<SourcePartition> selected, List<FetchedRecords> results) {
        if (catalogVersion <= heldVersion) {
            heldFetch = () -> onFetched(selected, results);
            return;
        }
        long startMillis = scope.getElapsedMillis();
        long fetchBytes = host.getSettings().maxFetchBytes();
        long maxBytes = Math.clamp(
                reservation.getFreeBytes() / 2,
                MIN_DECOMPRESSION_RATIO * fetchBytes,
                MAX_DECOMPRESSION_RATIO * fetchBytes);
        boolean behind = false;
        for (int index = 0; index < selected.size(); index++) {
            FetchedRecords fetched = results.get(index);
            selected.get(index).setClock(host.getClusterNanos(), scope.getElapsedMillis());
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
        counters.addAmount(TaskMetric.BUSY_MILLIS, scope.getElapsedMillis() - startMillis);
        sink.flush();
        progressListener.run();
        buffer.requireEviction();
        // At the end of the log, an immediate fetch would pay a request's cost for a few records.
        long nextFetchMillis = behind
                ? fetchStartMillis
                : fetchStartMillis
                        + host.getSettings()
                                .computeFetchIntervalMillis(
                                        task.getGeneration().tasks().size());
        long pauseMillis = behind && !task.dataflow().primary() ? catchUpBackoff.computePauseMillis() : 0;
        scope.schedule(Math.max(pauseMillis, nextFetchMillis - scope.getElapsedMillis()), this::resumeFetching);
    }

    private void consumeRecords(SourcePartition partition, FetchedRecords fetched, long maxBytes) {
        partition.getReachability().onAnswer(scope.getElapsedMillis());
        SourcePoint start = partition.getPoint();
        FetchedRecords consumed = consumer.consumeRecords(
                partition, fetched, maxBytes, partition.equals(heavyPartition) ? sharedDecoding : null);
        boolean newEpoch = truncationGuard.admitFetch(start, consumed, classifier.getHistory());
        partition.finishFetch(start, consumer.getMaxTimeNanos(), consumed);
        sink.setReadPosition(input.toPartitionId(partition.getIndex()), partition.getReadPosition());
        if (newEpoch) {
            storeEpoch(partition, fetched.lastLeaderEpoch());
        }
    }

    private void storeEpoch(SourcePartition partition, int leaderEpoch) {
        var _ = sink.requireReadPositions().thenRun(() -> {
            truncationGuard.onEpochStored(partition.getIndex(), leaderEpoch);
            progressListener.run();
        });
    }
}
