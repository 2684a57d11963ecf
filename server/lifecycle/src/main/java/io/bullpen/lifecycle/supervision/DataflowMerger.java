package io.bullpen.lifecycle.supervision;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Merge;
import io.bullpen.catalog.OffsetSet;
import io.bullpen.catalog.PositionLog;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SideOutputOwnership;
import io.bullpen.cluster.adaptation.LatencyMonitor;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.data.Position;
import io.bullpen.environment.ExponentialBackoff;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges each catch-up dataflow into the primary dataflow of its streams, one at a time.
 *
 * <ol>
 *   <li>Under a hold of both, it records a pending {@link Merge} at the position of the one that is ahead.
 *   <li>Both stop there, and the catch-up dataflow takes a checkpoint. That commits all of its output.
 *   <li>One transaction records the checkpoint, moves the queries and removes the catch-up dataflow.
 *   <li>The primary's tasks add the state in that checkpoint to their own, and continue in the same generation.
 * </ol>
 *
 * <p>The primary waits in step 2, so a merge is deferred while its latency is high, and one that takes too long is
 * canceled and tried again later.
 */
final class DataflowMerger {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataflowMerger.class);
    private static final int POLL_MILLIS = 25;
    static final long MAX_LAG_NANOS = 500_000_000;
    /** How far the source may be ahead. Its results, and every cut, wait until the primary has reached the merge. */
    static final long MAX_LEAD_NANOS = 2_000_000_000;

    private static final int MAX_DEFERRAL_MILLIS = 180_000;
    private static final ExponentialBackoff TIMEOUT = new ExponentialBackoff(1000, 3);

    /** It quadruples when the timeout doubles, so failed attempts delay the primary for a falling share of the time. */
    private static final ExponentialBackoff RETRY_DELAY = new ExponentialBackoff(2000, 2 * TIMEOUT.maxDoublingCount());

    /** The time for which an isolated query must keep up, by the number of its earlier isolations. */
    private static final ExponentialBackoff PROBATION = new ExponentialBackoff(10_000, 9);

    private final ClusterControl control;
    private final NodeEnvironment environment;
    private final LatencyMonitor latency;
    private final Scope term;
    private final Map<Integer, Long> caughtUpMillisBySource = new HashMap<>();
    private final Map<Integer, Long> targetNanosBySource = new HashMap<>();
    private final Map<Integer, Long> canceledMillisBySource = new HashMap<>();
    private int failureCount;
    private long proposedMillis;
    private long nextAttemptMillis = Long.MIN_VALUE;

    DataflowMerger(ClusterControl control, NodeEnvironment environment, LatencyMonitor latency, Scope term) {
        this.control = control;
        this.environment = environment;
        this.latency = latency;
        this.term = term;
        proposedMillis = term.getElapsedMillis();
    }

    void start() {
        term.repeatWithDelay(POLL_MILLIS, this::advanceMerges);
    }

    private CompletableFuture<?> advanceMerges() {
        caughtUpMillisBySource
                .keySet()
                .retainAll(control.getCatalog().dataflows().keySet());
        targetNanosBySource.keySet().retainAll(caughtUpMillisBySource.keySet());
        canceledMillisBySource
                .keySet()
                .retainAll(control.getCatalog().dataflows().keySet());
        Collection<DataflowEntry> dataflows = control.getCatalog().dataflows().values();
        for (DataflowEntry primary : dataflows) {
            for (Merge merge : primary.merges()) {
                if (merge.isPending()) {
                    return resolveMerge(primary, merge);
                }
                if (isObsolete(merge, primary)) {
                    return removeMerge(primary, merge);
                }
            }
        }
        // A source whose merges keep failing would otherwise take every attempt.
        List<DataflowEntry> sources = dataflows.stream()
                .sorted(Comparator.comparingLong(
                        source -> canceledMillisBySource.getOrDefault(source.id(), Long.MIN_VALUE)))
                .toList();
        for (DataflowEntry source : sources) {
            for (DataflowEntry primary : dataflows) {
                if (term.getElapsedMillis() >= nextAttemptMillis
                        && canMerge(source, primary)
                        && !isDeferred(source, primary)
                        && pollPrimaryProgress(source, primary)) {
                    return proposeMerge(source.id(), primary.id());
                }
            }
        }
        return CompletableFuture.allOf();
    }

    private boolean canMerge(DataflowEntry source, DataflowEntry primary) {
        if (source.primary()
                || !primary.primary()
                || source.isSideOutputPass()
                || source.listTables().stream().anyMatch(source::ownsFutureOffsets)
                || !source.getGroup().equals(primary.getGroup())) {
            return false;
        }
        ClusterStatus status = control.getStatus();
        long sourceNanos = status.findCommittedNanos(source);
        return status.isRunning(source)
                && status.isRunning(primary)
                && sourceNanos >= primary.startNanos()
                && sourceNanos + MAX_LAG_NANOS >= status.findCommittedNanos(primary)
                && isWithinLead(source, sourceNanos, primary)
                // The checkpoint of the merge normally commits them, so only a retry waits for an earlier one.
                && (failureCount == 0 || hasCommittedSideOutputs(source, status.findCheckpoint(source)));
    }

    private boolean isWithinLead(DataflowEntry source, long sourceNanos, DataflowEntry primary) {
        return sourceNanos <= control.getStatus().findCommittedNanos(primary) + MAX_LEAD_NANOS
                || onlyReplacesQueriesOf(source, primary);
    }

    /** Such a rebuild has no results to delay, and must also replace a definition that is too slow to catch up. */
    private boolean onlyReplacesQueriesOf(DataflowEntry source, DataflowEntry primary) {
        Catalog catalog = control.getCatalog();
        return catalog.onlyRebuilds(source)
                && catalog.listQueries(source.id()).stream()
                        .anyMatch(entry ->
                                QueryLineage.of(catalog, entry).getLastWriter().dataflowId() == primary.id());
    }

    /**
     * Returns true once {@code primary} has reached the time that {@code source} had committed at the first call. A primary that
     * has only just stalled is within the lead, and its latency is still low.
     */
    private boolean pollPrimaryProgress(DataflowEntry source, DataflowEntry primary) {
        ClusterStatus status = control.getStatus();
        long targetNanos = targetNanosBySource.computeIfAbsent(source.id(), _ -> status.findCommittedNanos(source));
        if (status.findCommittedNanos(primary) < targetNanos && !onlyReplacesQueriesOf(source, primary)) {
            return false;
        }
        targetNanosBySource.remove(source.id());
        return true;
    }

    /** The deferral is limited, because the second pass over the stream may itself be what keeps the latency high. */
    private boolean isDeferred(DataflowEntry source, DataflowEntry primary) {
        long caughtUpMillis = caughtUpMillisBySource.computeIfAbsent(source.id(), _ -> term.getElapsedMillis());
        boolean hasHeadroom = latency.getEstimate(primary).isSettled()
                && latency.getEstimate(source).isLow();
        long isolationCount = countIsolations(source);
        if (isolationCount > 0) {
            return !hasHeadroom
                    || latency.getEstimate(source).getLowMillis() < PROBATION.computeMillis((int) isolationCount - 1);
        }
        return !hasHeadroom && term.getElapsedMillis() < caughtUpMillis + MAX_DEFERRAL_MILLIS;
    }

    /** Returns the most times that a query has been isolated, among those that are isolated in {@code source}. */
    private long countIsolations(DataflowEntry source) {
        Catalog catalog = control.getCatalog();
        return catalog.listQueries(source.id()).stream()
                .filter(entry -> catalog.findIsolation(entry).isPresent())
                .mapToLong(entry -> catalog.failures().stream()
                        .filter(failure ->
                                failure.causesIsolation() && failure.topic().equals(entry.topic()))
                        .count())
                .max()
                .orElse(0);
    }

    private static boolean hasCommittedSideOutputs(DataflowEntry source, ReplayMark checkpoint) {
        return source.sideOutputRanges().entrySet().stream()
                .allMatch(ranges -> checkpoint.getOffset(ranges.getKey()) >= new OffsetSet(ranges.getValue()).getEnd());
    }

    private CompletableFuture<?> proposeMerge(int sourceId, int primaryId) {
        return control.recordAtCut(
                dataflow -> dataflow.id() == sourceId || dataflow.id() == primaryId, (catalog, cutNanos) -> {
                    DataflowEntry source = catalog.dataflows().get(sourceId);
                    DataflowEntry primary = catalog.dataflows().get(primaryId);
                    if (source == null || primary == null) {
                        return List.of();
                    }
                    proposedMillis = term.getElapsedMillis();
                    long timeNanos = Math.max(cutNanos, Math.max(source.startNanos(), primary.startNanos()));
                    return List.of(
                            new DataflowChange.AddMerge(new Merge(sourceId, timeNanos, null)).forDataflow(primaryId));
                });
    }

    /** Reads the position topic, because a heartbeat would report the checkpoint up to 400 ms later. */
    private CompletableFuture<?> resolveMerge(DataflowEntry primary, Merge merge) {
        DataflowEntry source = control.getCatalog().dataflows().get(merge.sourceId());
        long timeoutMillis = TIMEOUT.computeMillis(failureCount);
        long remainingMillis = proposedMillis + timeoutMillis - term.getElapsedMillis();
        if (source == null || remainingMillis <= 0) {
            return cancelMerge(primary, merge);
        }
        // The reports that led to the proposal can be far below its cut.
        if (!isWithinLead(source, merge.timeNanos(), primary)) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<Optional<Generation.Recovery>> timeout = new CompletableFuture<>();
        term.schedule(remainingMillis, () -> timeout.complete(Optional.empty()));
        return PositionLog.readRecovery(
                        environment.log(),
                        environment.namespace(),
                        source.id(),
                        source.proposeGeneration(),
                        control.getCatalog().listQueries(source.id()))
                .thenApply(Optional::of)
                .applyToEither(
                        timeout,
                        last -> last.filter(recovery ->
                                recovery.checkpoint().position().equals(Position.atTime(merge.timeNanos()))))
                .thenComposeAsync(
                        recovery -> {
                            if (recovery.isEmpty()) {
                                return CompletableFuture.completedFuture(control.getCatalog());
                            }
                            return hasCommittedSideOutputs(source, toMark(merge, recovery.get()))
                                    ? completeMerge(primary, merge, recovery.get())
                                    : cancelMerge(primary, merge);
                        },
                        term);
    }

    private static ReplayMark toMark(Merge merge, Generation.Recovery source) {
        return new ReplayMark(
                merge.sourceId(), merge.timeNanos(), source.checkpoint().replayPoints());
    }

    private CompletableFuture<Catalog> cancelMerge(DataflowEntry primary, Merge merge) {
        LOGGER.info("Canceling the merge of dataflow {} into dataflow {}", merge.sourceId(), primary.id());
        nextAttemptMillis = term.getElapsedMillis() + RETRY_DELAY.computeMillis(2 * failureCount);
        failureCount++;
        canceledMillisBySource.put(merge.sourceId(), term.getElapsedMillis());
        boolean committed = control.getStatus().findCommittedNanos(primary) >= merge.timeNanos();
        return control.recordChanges(catalog -> {
            List<CatalogChange> changes =
                    new ArrayList<>(committed ? QuerySwitcher.listSwitchesAt(catalog, primary.id(), merge) : List.of());
            changes.add(new DataflowChange.RemoveMerge(merge.sourceId()).forDataflow(primary.id()));
            return changes;
        });
    }

    /** The source needs no fence: its output up to the checkpoint is committed, and it starts no further step. */
    private CompletableFuture<Catalog> completeMerge(DataflowEntry primary, Merge merge, Generation.Recovery source) {
        return control.recordChanges(catalog -> {
            DataflowEntry merged = catalog.dataflows().get(merge.sourceId());
            // A recovery that is in progress would replace the row counts that the merge adds.
            if (!catalog.listMerges(primary.id()).contains(merge)
                    || merged == null
                    || !hasCommittedSideOutputs(merged, toMark(merge, source))
                    || !catalog.isActive(
                            primary.id(),
                            Objects.requireNonNull(primary.generation()).number())) {
                return List.of();
            }
            LOGGER.info(
                    "Merging dataflow {} into dataflow {} after {} ms",
                    merge.sourceId(),
                    primary.id(),
                    term.getElapsedMillis() - proposedMillis);
            failureCount = 0;
            // Heartbeats have yet to show the latency that this merge causes.
            nextAttemptMillis = term.getElapsedMillis() + RETRY_DELAY.initialMillis();
            List<CatalogChange> changes =
                    new ArrayList<>(SideOutputOwnership.listDeparture(catalog, merged, owner -> !owner.primary()));
            changes.add(new CatalogChange.CompleteMerge(
                    primary.id(),
                    new Merge(merge.sourceId(), merge.timeNanos(), source.checkpoint()),
                    source.rowCounts()));
            return changes;
        });
    }

    private CompletableFuture<Catalog> removeMerge(DataflowEntry primary, Merge merge) {
        return control.recordChanges(catalog -> {
            DataflowEntry latest = catalog.dataflows().get(primary.id());
            return latest != null && isObsolete(merge, latest)
                    ? List.of(new DataflowChange.RemoveMerge(merge.sourceId()).forDataflow(primary.id()))
                    : List.of();
        });
    }

    private boolean isObsolete(Merge merge, DataflowEntry primary) {
        return control.getStatus().findCheckpoint(primary).timeNanos() > merge.timeNanos();
    }
}
