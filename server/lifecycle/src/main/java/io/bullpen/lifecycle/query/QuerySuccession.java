package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SavedState;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.planner.Partitioning;
import io.bullpen.planner.StateReuse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Adds a version to a query, which continues the output as if it had always run. Its state comes from the first of these
 * that applies:
 *
 * <ol>
 *   <li>the operators of the last writer, if they hold all of it and are still in the plan;
 *   <li>the state that the last writer saved at its suspension, if that holds all of it;
 *   <li>the rows up to the next window boundary, if it has no frames, joins no streams, and the last writer is running;
 *   <li>a replay of the source, during which a running writer keeps the output.
 * </ol>
 *
 * <p>If it cannot take the output where a suspension has left that, a {@link DeferredSwitch} adds it.
 */
final class QuerySuccession {
    private final ChangeContext context;
    private final QueryEntry current;
    private final QueryDraft draft;
    private final QueryLineage lineage;
    private final QueryEntry writer;
    private final DataflowEntry dataflow;
    private final RetainedHistory history;
    private final StoppedWriters stoppedWriters;
    private final UnaryOperator<QueryEntry> ending;

    /** {@code remedy} tells the user how to continue if retention has removed records that the state needs. */
    QuerySuccession(ChangeContext context, QueryEntry current, QueryDraft draft, String remedy) {
        this(context, current, draft, remedy, UnaryOperator.identity());
    }

    /** {@code ending} gives the new version its end. */
    QuerySuccession(
            ChangeContext context,
            QueryEntry current,
            QueryDraft draft,
            String remedy,
            UnaryOperator<QueryEntry> ending) {
        this.ending = ending;
        this.context = context;
        this.current = current;
        this.draft = draft;
        lineage = QueryLineage.of(context.catalog(), current);
        writer = lineage.getLastWriter();
        dataflow = CatalogLookup.getDataflow(context.catalog(), writer);
        history = new RetainedHistory(context, lineage.getOrigin(), remedy);
        stoppedWriters = new StoppedWriters(context, lineage);
        Dataflows.checkHealthy(dataflow);
    }

    CompletableFuture<Catalog> continueWithState() {
        if (repeatsFailedReplacement()) {
            return replaySource(current.query().startNanos());
        }
        if (writer.hasRecordedEnd() && !hasPartialOutput()) {
            QueryEntry suspended = lineage.findPredecessor(draft.plan());
            long switchNanos = findResumptionNanos();
            if (switchNanos > suspended.getOutputEndNanos()) {
                if (!draft.plan().equals(current.query().plan())) {
                    CutTimes.checkZoneRules(suspended, draft.plan(), suspended.getOutputEndNanos());
                }
                long startNanos = CutTimes.findReplayStart(draft.plan(), findOriginNanos(), switchNanos);
                return new DeferredSwitch(context, suspended, createVersion(draft, switchNanos, List.of()), startNanos)
                        .recordVersions(stoppedWriters, history);
            }
        }
        if (hasPendingReset()) {
            return replaySource(findOriginNanos());
        }
        Optional<Partitioning> reusable = findReusablePartitioning(writer);
        if (reusable.isEmpty()) {
            return writer.hasRecordedEnd()
                            || !draft.plan().getTimeRequirements().dependsOnlyOnWindows()
                            || !draft.plan().listNodes(StreamJoinNode.class).isEmpty()
                    ? rebuildState()
                    : switchAtBoundary(UnaryOperator.identity());
        }
        QueryDraft successor = draft.withPartitioning(reusable.get());
        return tryTakeOver(
                successor,
                writer.endNanos(),
                () -> writer.transfer().savedAtEnd() && canEnterAt(writer.endNanos())
                        ? loadSavedState(successor)
                        : rebuildState());
    }

    /** Begins with empty frames, and after a gap if the output is suspended. */
    CompletableFuture<Catalog> continueWithoutState(Function<StreamEntry, StreamTail> tails) {
        if (!writer.hasRecordedEnd()) {
            return switchAtBoundary(QueryVersion::withReset);
        }
        stoppedWriters.checkOutputCommitted();
        return placeVersion(createVersion(draft, writer.getOutputEndNanos(), List.of())
                        .withReset())
                .startAtLatest(tails, CompletableFuture.allOf());
    }

    private Optional<Partitioning> findReusablePartitioning(QueryEntry old) {
        Strategy strategy = draft.changesPartitioningOption(old)
                ? draft.partitioning().strategy()
                : old.query().strategy();
        return StateReuse.findPartitioning(old.query(), draft.plan(), strategy);
    }

    /** Returns true if the query was suspended before a replacement with empty state took the output. */
    private boolean hasPendingReset() {
        return current.getResetNanos() > writer.getResetNanos();
    }

    /** Returns true if a failure has left results after the writer's end in some partitions. */
    private boolean hasPartialOutput() {
        return writer.endNanos() < context.catalog().findEarliestEndNanos(writer.topic());
    }

    /** Returns true if the current version had written results from a state of its own when the query failed. */
    private boolean repeatsFailedReplacement() {
        return !current.hasOutput()
                && current.query().startNanos() != writer.query().startNanos()
                && hasPartialOutput();
    }

    /** A writer that has just resumed keeps the output until it has completed what its failure left. */
    private CompletableFuture<Catalog> recordAtCut(LongFunction<List<CatalogChange>> update) {
        long earliestNanos =
                writer.hasRecordedEnd() ? Long.MIN_VALUE : context.catalog().findEarliestEndNanos(writer.topic());
        return context.recordAtCut(dataflow.id(), (_, cutNanos) -> update.apply(Math.max(cutNanos, earliestNanos)));
    }

    private CompletableFuture<Catalog> switchAtBoundary(UnaryOperator<QueryVersion> adjustment) {
        return recordAtCut(cutNanos -> {
            CutTimes.Replacement times = CutTimes.planReplacement(writer, draft.plan(), cutNanos);
            QueryVersion version = createVersion(
                    draft, times.switchNanos(), List.of(CutTimes.endForSwitch(writer, times.switchNanos(), cutNanos)));
            return QueryVersion.listChanges(
                    List.of(adjustment.apply(version)), context, dataflow, _ -> times.startNanos());
        });
    }

    /** Continues in the writer's operators, or runs {@code alternative} if its dataflow has passed {@code latestNanos}. */
    private CompletableFuture<Catalog> tryTakeOver(
            QueryDraft successor, long latestNanos, Supplier<CompletableFuture<Catalog>> alternative) {
        if (context.control().getStatus().findCommittedNanos(dataflow) > latestNanos || !canEnterAt(latestNanos)) {
            return alternative.get();
        }
        return recordAtCut(cutNanos -> cutNanos > latestNanos ? List.of() : listTakeOver(successor, cutNanos))
                .thenCompose(
                        latest -> latest.queries().containsKey(context.catalog().nextId())
                                ? CompletableFuture.completedFuture(latest)
                                : alternative.get());
    }

    private List<CatalogChange> listTakeOver(QueryDraft successor, long cutNanos) {
        long entryNanos = Math.max(cutNanos, writer.getEntryNanos());
        long switchNanos = writer.hasRecordedEnd()
                ? findResumptionNanos()
                : CutTimes.findSwitchNanos(writer, successor.plan(), entryNanos);
        CatalogChange writerChange = CutTimes.endForSwitch(writer, switchNanos, cutNanos);
        // A writer that still enters the plan loads its source into the shared operators itself.
        SavedState source = writerChange instanceof CatalogChange.RemoveQuery
                ? writer.transfer().source()
                : null;
        QueryVersion version = createVersion(successor, switchNanos, List.of(writerChange));
        QueryEntry entry = version.toEntry(
                context.catalog().nextId(),
                dataflow,
                writer.query().startNanos(),
                context.catalog().listStartPoints(writer));
        List<CatalogChange> changes = new ArrayList<>(version.predecessorChanges());
        changes.add(entry.withState(
                entry.query().withOperatorsOf(writer.query()), entry.transfer().withEntry(entryNanos, source)));
        return changes;
    }

    private CompletableFuture<Catalog> loadSavedState(QueryDraft successor) {
        if (context.control().isDryRun() && !stoppedWriters.expectsSavedState(writer)) {
            // A takeover at the writer's end has the effect that loading its state will have.
            return context.recordChanges(listTakeOver(successor, writer.endNanos()));
        }
        return stoppedWriters
                .readSavedState(writer)
                .thenCompose(saved -> history.findPointsAfter(saved)
                        .thenCompose(points -> context.recordAtCut(
                                new ClusterControl.Hold.Nothing(),
                                (latest, _) -> CompletableFuture.completedFuture(listLoad(
                                        successor,
                                        saved,
                                        Dataflows.createDataflow(
                                                latest,
                                                latest.nextId() + 1,
                                                dataflow.getGroup(),
                                                writer.endNanos(),
                                                points))))));
    }

    private List<CatalogChange> listLoad(QueryDraft successor, SavedState saved, DataflowEntry catchUp) {
        QueryVersion version = createVersion(successor, findResumptionNanos(), List.of());
        List<CatalogChange> changes = new ArrayList<>(version.predecessorChanges());
        changes.add(catchUp);
        changes.add(version.toRestoredEntry(context.catalog().nextId(), catchUp, context.catalog(), writer, saved));
        return changes;
    }

    /** Returns the time from which the new version counts rows. */
    private long findOriginNanos() {
        QueryEntry origin = draft.plan().equals(writer.query().plan()) ? writer : lineage.getOrigin();
        return Math.max(origin.query().startNanos(), current.getResetNanos());
    }

    /** A writer that has seen no row yet has no state to rebuild. */
    private CompletableFuture<Catalog> rebuildState() {
        long originNanos = findOriginNanos();
        return writer.getEntryNanos() == originNanos && writer.transfer().source() == null
                ? tryTakeOver(draft, originNanos, () -> replaySource(originNanos))
                : replaySource(originNanos);
    }

    private CompletableFuture<Catalog> replaySource(long originNanos) {
        long earliestSwitchNanos;
        if (writer.hasRecordedEnd()) {
            stoppedWriters.checkOutputCommitted();
            earliestSwitchNanos = findResumptionNanos();
        } else {
            long checkpointNanos = stoppedWriters.findCheckpointNanos(writer);
            CutTimes.checkZoneRules(writer, draft.plan(), checkpointNanos);
            earliestSwitchNanos = CutTimes.findSwitchNanos(writer, draft.plan(), checkpointNanos);
        }
        long startNanos = CutTimes.findReplayStart(draft.plan(), originNanos, earliestSwitchNanos);
        QueryPlacement placement = placeVersion(
                createVersion(draft, writer.hasRecordedEnd() ? earliestSwitchNanos : QueryEntry.NO_OUTPUT, List.of()));
        return history.findPointsAt(startNanos).thenCompose(points -> placement.startAtPoints(startNanos, points));
    }

    private QueryPlacement placeVersion(QueryVersion version) {
        return new QueryPlacement(context, dataflow.getGroup(), List.of(version));
    }

    /**
     * {@code writerChanges} come last, so they prevail if the writer is the current version. A version that is already
     * retired is not recorded again, because a merge may have moved it.
     */
    private QueryVersion createVersion(
            QueryDraft definition, long outputStartNanos, List<CatalogChange> writerChanges) {
        return QueryVersion.createSuccessor(
                        current,
                        definition,
                        outputStartNanos,
                        Stream.concat(
                                        Stream.of(current.retire()).filter(retired -> !retired.equals(current)),
                                        writerChanges.stream())
                                .toList())
                .withEnding(ending);
    }

    /** Returns false if a version that enters the plan at {@code timeNanos} would owe earlier results. */
    private boolean canEnterAt(long timeNanos) {
        return !writer.hasRecordedEnd() || timeNanos <= findResumptionNanos();
    }

    private long findResumptionNanos() {
        if (hasPartialOutput()) {
            // The version repeats what had the output from here before the failure.
            return writer.getOutputEndNanos();
        }
        QueryEntry suspended = lineage.findPredecessor(draft.plan());
        if (hasPendingReset()) {
            long plannedNanos = CutTimes.planReplacement(suspended, draft.plan(), current.getResetNanos())
                    .switchNanos();
            return CutTimes.findSwitchNanos(suspended, draft.plan(), Math.max(plannedNanos, suspended.endNanos()));
        }
        return CutTimes.findResumptionNanos(
                lineage.mergeLastWriters(suspended),
                draft.plan(),
                findReusablePartitioning(suspended).isPresent());
    }
}
