package io.bullpen.dataflow.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Position;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.dataflow.protocol.ShardAssignment;
import io.bullpen.dataflow.protocol.TaskCounters;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.sink.ReaderSink;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.state.StateStore;
import io.bullpen.statistics.RowSampler;
import io.bullpen.statistics.SampleReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads a shard's partitions of one stream: it fetches what its {@link FetchSchedule} selects, and passes the records to a {@link RecordConsumer}. */
public final class SourceReader {
    private static final int QUOTA_CHECK_MILLIS = 1000;

    private final ShardAssignment task;
    private final TaskHost host;
    private final Scope scope;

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

    private final SharedDecoding sharedDecoding;
    private final PartitionFetcher fetcher;
    private final FetchSchedule schedule;
    private final EndOffsetSampler endOffsetSampler;
    private final ArchiveWait archiveWait;

    /** True until a replica is promoted. */
    private boolean replica;

    private TruncationGuard truncationGuard;
    /** How far earlier generations have read, until the next fetch confirms it. */
    private @Nullable Map<Integer, ReadPosition> unconfirmedPositions;

    private long catalogVersion;
    private long heldVersion = -1;
    private boolean fetching;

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

        this.counters = counters;
        this.input = input;
        this.stream = stream;
        this.sink = sink;
        this.progressListener = progressListener;
        replica = task.isReplica();
        classifier = new RecordClassifier(stream);
        fetcher = new PartitionFetcher(host, scope, task.dataflow(), stream);
        endOffsetSampler =
                new EndOffsetSampler(scope, host.getLog(), stream.table().topic(), partitions);
        archiveWait = new ArchiveWait(scope, host.getLog(), stream.table().topic());
        sharedDecoding = new SharedDecoding(stream, host.getSettings(), host.getWorkQueue(task.id()));
        sideOutputs = new SideOutputs(task, host.getNamespace(), counters, input, stream, sink);
        inheritPositions(task.getGeneration().recovery());
        buffer = new RowBuffer(
                stream.table(),
                host.getSettings(),
                store,
                task.dataflow().listTables().size());
        schedule = new FetchSchedule(task, host, scope, store.getReservation(), buffer, partitions);
        scope.schedulePeriodically(QUOTA_CHECK_MILLIS, this::tryFetch);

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

    void takeOver(Generation.Recovery recovery) {
        replica = false;
        inheritPositions(recovery);
    }

    private void inheritPositions(Generation.Recovery recovery) {
        truncationGuard = new TruncationGuard(stream.table().topic(), input, recovery, replica);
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
            // Other threads decode the current fetch with the old history.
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

    void onStepAnnounced(Position end) {
        buffer.onStepAnnounced(end);
        truncationGuard.onStepAnnounced(end);
    }

    void setReleased(Position end) {
        partitions.forEach(partition -> partition.setReleased(end.roundUpToTime()));
    }

    boolean hasReadTo(Position end) {
        return partitions.stream().noneMatch(partition -> end.isAbove(Position.atTime(partition.getWatermarkNanos())));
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

    void tryFetch() {
        List<SourcePartition> selected = fetching || sink.isFull() ? List.of() : schedule.selectPartitions();
        if (selected.isEmpty()) {
            return;
        }
        fetching = true;
        fetchStartMillis = scope.getElapsedMillis();
        if (unconfirmedPositions == null) {
            fetchRecords(selected);
        } else {
            scope.whenDone(
                    fetcher.confirmPositions(partitions, unconfirmedPositions),
                    _ -> resumeFetching(),
                    this::onFetchFailure);
            unconfirmedPositions = null;
        }
    }

    private void fetchRecords(List<SourcePartition> selected) {
        heavyPartition = task.dataflow().primary() ? sharedDecoding.findHeavyPartition(partitions, selected) : null;
        CompletableFuture<List<FetchedRecords>> fetch = fetcher.fetchRecords(
                selected,
                partition -> schedule.getFetchBytes(partition.equals(heavyPartition)),
                schedule.computeWaitMillis(selected));
        scope.whenDone(
                heavyPartition == null
                        ? fetch
                        : sharedDecoding.shareFetch(
                                fetch,
                                heavyPartition.getIndex(),
                                selected.indexOf(heavyPartition),
                                classifier.getHistory()),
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

    private RowSampler startSampler() {
        int readerCount = Math.min(task.getShardCount(), stream.partitionCount());
        RowSampler sampler = new RowSampler(stream.table(), task.shard(), task.getShardCount(), readerCount);
        scope.schedulePeriodically(
                SampleReport.INTERVAL_MILLIS,
                () -> sampler.takeReport().ifPresent(report -> host.reportSample(task.id(), input.table(), report)));
        return sampler;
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
        long maxBytes = schedule.computeConsumedBytes();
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
        endOffsetSampler.startIfNeeded();
        scope.schedule(schedule.computePauseMillis(fetchStartMillis, behind), this::resumeFetching);
    }

    private void consumeRecords(SourcePartition partition, FetchedRecords fetched, long maxBytes) {
        partition.getReachability().onAnswer(scope.getElapsedMillis());
        SourcePoint start = partition.getPoint();
        if (fetched.nextOffset() > start.offset()) {
            schedule.onRecords();
        }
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
        if (replica) {
            truncationGuard.awaitOwner(partition.getIndex(), partition.getWatermarkNanos());
            return;
        }
        var _ = sink.requireReadPositions().thenRun(() -> {
            truncationGuard.onEpochStored(partition.getIndex(), leaderEpoch);
            progressListener.run();
        });
    }
}
