package io.bullpen.cluster.source;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.protocol.NodeMessage;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogService;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Searches for future records on a worker that no leader probes, and keeps their {@link ClockLead}s for the next leader's {@link
 * FutureRecordMonitor}. It belongs to the worker's control thread.
 */
public final class FallbackLeadSearch {
    private static final int PROBE_TIMEOUT_MILLIS = 2000;

    private final LogService log;
    private final Scope scope;
    private final Supplier<Catalog> catalog;
    private final LongSupplier clockNanos;
    private final Executor scanThread;
    private final Map<String, StreamSearch> searchesByTable = new TreeMap<>();
    private long lastProbeMillis;

    private record StreamSearch(StreamEntry stream, FutureRecordSearch search, PendingLeads leads) {}

    public FallbackLeadSearch(
            LogService log, Scope scope, Supplier<Catalog> catalog, LongSupplier clockNanos, Executor scanThread) {
        this.log = log;
        this.scope = scope;
        this.catalog = catalog;
        this.clockNanos = clockNanos;
        this.scanThread = scanThread;
        lastProbeMillis = scope.getElapsedMillis();
    }

    /** Every worker searches, so each does so less often in a larger cluster. */
    public void start() {
        scope.repeatForEach(
                () -> log.getPollDelayMillis(FutureRecordMonitor.POLL_MILLIS * (hasLeader() ? 1 : countWorkers())),
                () -> hasLeader() ? List.<String>of() : catalog.get().streams().keySet(),
                table -> searchStream(catalog.get().getStream(table)));
    }

    public List<NodeMessage.FoundLeads> listReports() {
        List<NodeMessage.FoundLeads> reports = new ArrayList<>();
        searchesByTable.forEach((table, found) -> reports.add(new NodeMessage.FoundLeads(
                table, found.stream().topicId(), found.leads().listLeads())));
        reports.removeIf(report -> report.leads().isEmpty());
        return reports;
    }

    /** Ends the search. The caller has sent the {@link #listReports} to the leader of the probe. */
    public void onProbe() {
        lastProbeMillis = scope.getElapsedMillis();
        searchesByTable.clear();
    }

    private boolean hasLeader() {
        return scope.getElapsedMillis() - lastProbeMillis < PROBE_TIMEOUT_MILLIS;
    }

    private long countWorkers() {
        return Math.max(
                1,
                catalog.get().dataflows().values().stream()
                        .flatMap(dataflow -> dataflow.listCopies().stream())
                        .flatMap(copy -> copy.tasks().stream())
                        .map(Generation.TaskSlot::workerId)
                        .distinct()
                        .count());
    }

    /** A record beyond the skew gets a lead only where no reader can request its bound. */
    private CompletableFuture<?> searchStream(StreamEntry stream) {
        String table = stream.table().name();
        if (stream.table().maxFutureSkewNanos() == null) {
            return CompletableFuture.allOf();
        }
        StreamSearch current = searchesByTable.computeIfAbsent(
                table,
                _ -> new StreamSearch(
                        stream, new FutureRecordSearch(log, scanThread, clockNanos, stream), new PendingLeads()));
        Catalog known = catalog.get();
        boolean unread = known.listDataflows(table).isEmpty();
        return current.search()
                .findLeads(
                        current.leads().applyTo(stream),
                        partition ->
                                ReadFrontier.ofLeads(known, table, partition).offset())
                .thenAcceptAsync(
                        results -> results.stream()
                                .flatMap(found -> unread
                                        ? Stream.of(found.withinSkew(), found.beyondSkew(), found.unfetched())
                                        : Stream.of(found.withinSkew()))
                                .filter(Objects::nonNull)
                                .forEachOrdered(observed ->
                                        current.leads().addObservation(stream, observed, scope.getElapsedMillis())),
                        scope);
    }
}
