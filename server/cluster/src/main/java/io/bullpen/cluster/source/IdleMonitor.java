package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Implements {@code 'idle-timeout'}: records the watermark advances of each stream's idle partitions. */
public final class IdleMonitor {
    static final int POLL_MILLIS = 1000;

    /** The pause after an update, as a multiple of its duration. Slow updates would otherwise starve statements and readers. */
    private static final int UPDATE_PAUSE_FACTOR = 3;

    private static final int MAX_UPDATE_PAUSE_MILLIS = 15_000;

    private final ClusterControl control;
    private final LogService log;
    private final Scope term;
    private final Map<StreamTable, StreamState> statesByTable = new HashMap<>();

    /** A stream has at most one listing and one update in progress, and waits for no other stream. */
    private final class StreamState {
        final IdlePartitions partitions = new IdlePartitions(term);
        final OutageTracker outages = new OutageTracker(term);
        CompletableFuture<?> listing = CompletableFuture.allOf();
        CompletableFuture<?> update = CompletableFuture.allOf();
        long nextUpdateMillis = Long.MIN_VALUE;

        void deferNextUpdate(long durationMillis) {
            nextUpdateMillis =
                    term.getElapsedMillis() + Math.min(UPDATE_PAUSE_FACTOR * durationMillis, MAX_UPDATE_PAUSE_MILLIS);
        }

        long listingMillis = Long.MIN_VALUE;
    }

    public IdleMonitor(ClusterControl control, LogService log, Scope term) {
        this.control = control;
        this.log = log;
        this.term = term;
    }

    public void start() {
        // A new leader cannot know whether an outage has just ended.
        for (StreamEntry stream : listMonitoredStreams()) {
            getState(stream).outages.onOutageEnd(0);
        }
        term.schedulePeriodically(POLL_MILLIS, () -> {
            List<StreamEntry> streams = listMonitoredStreams();
            statesByTable
                    .keySet()
                    .retainAll(streams.stream().map(StreamEntry::table).toList());
            streams.forEach(stream -> pollStream(stream, getState(stream)));
        });
    }

    private List<StreamEntry> listMonitoredStreams() {
        return control.getCatalog().streams().values().stream()
                .filter(stream -> stream.timing().idleTimeoutNanos() != null)
                .toList();
    }

    private StreamState getState(StreamEntry stream) {
        return statesByTable.computeIfAbsent(stream.table(), _ -> new StreamState());
    }

    private void pollStream(StreamEntry stream, StreamState state) {
        if (state.listing.isDone() && term.getElapsedMillis() >= state.listingMillis + log.getPollDelayMillis(0)) {
            state.listingMillis = term.getElapsedMillis();
            String topic = stream.table().topic();
            // Without enough in-sync replicas, Kafka lists offsets but refuses the producers' records.
            CompletableFuture<Optional<TopicDescription>> inSync =
                    log.describeTopic(topic).thenApply(found -> found.filter(TopicDescription::inSync));
            CompletableFuture<List<OffsetRange>> listing =
                    log.listOffsets(topic).thenCombine(inSync, (offsets, _) -> offsets);
            state.listing = listing;
            term.whenDone(
                    listing,
                    offsets -> {
                        inSync.join().ifPresent(found -> state.outages.onAnswer(found));
                        if (inSync.join().isEmpty() || state.outages.isRecovering()) {
                            state.partitions.restartTimeouts();
                        } else if (state.update.isDone()) {
                            state.update = checkStream(stream, state, offsets);
                        }
                    },
                    _ -> state.outages.onOutageEnd(0));
        }
    }

    private CompletableFuture<Catalog> checkStream(StreamEntry stream, StreamState state, List<OffsetRange> offsets) {
        StreamTable table = stream.table();
        List<Integer> dataflowIds = new ArrayList<>();
        List<TaskStatus.PartitionStatus> reports = new ArrayList<>();
        for (DataflowEntry dataflow : control.getCatalog().listDataflows(table.name())) {
            dataflowIds.add(dataflow.id());
            control.getStatus().listTasks(dataflow).forEach(task -> reports.addAll(task.partitions()));
        }
        List<SourcePoint> advances = state.partitions.computeAdvances(stream, offsets, reports);
        long startMillis = term.getElapsedMillis();
        if (advances.isEmpty() || startMillis < state.nextUpdateMillis) {
            return CompletableFuture.completedFuture(control.getCatalog());
        }
        // Unless the end is confirmed under the hold, a reader may have accepted a record that the advance makes late.
        return control.updateCatalog(
                        new ClusterControl.Hold.Readers(table.name()),
                        (catalog, _) -> log.listOffsets(table.topic()).thenApply(latest -> {
                            List<SourcePoint> confirmed = advances.stream()
                                    .filter(point -> point.offset()
                                            == latest.get(point.partition()).end())
                                    .toList();
                            boolean sameTable = dataflowIds.stream()
                                    .anyMatch(id -> catalog.dataflows().containsKey(id));
                            return sameTable
                                    ? List.of(new CatalogChange.AdvanceWatermarks(table.name(), confirmed))
                                    : List.of();
                        }))
                .whenCompleteAsync((_, _) -> state.deferNextUpdate(term.getElapsedMillis() - startMillis), term);
    }
}
