package io.bullpen.catalog;

import io.bullpen.catalog.QueryState.Event;
import io.bullpen.data.Stored;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One version of a query. Its results are those of its plan over the rows from its start time, and it writes those from
 * {@code outputStartNanos} to {@code endNanos}. Replacing or resuming a query adds a version with the same topic.
 *
 * @param endNanos the cut at which it is dropped, replaced or suspended, or {@link #NO_END} or {@link #PENDING_END}
 * @param options the {@code WITH} clause as written
 * @param outputStartNanos the event time below which its predecessor has the output, or {@link #NO_OUTPUT}
 * @param startPoints for each partition, a point no later than its first row; empty for those of its dataflow
 * @param suspension why it has ended without a successor although it was not dropped, or null
 * @param insufficientThreadCount if it is suspended for lack of room on the workers, the threads that those had; otherwise 0
 * @param firstVersionId identifies the query across its versions; 0 if the release that created the query did not store it
 */
@Stored("QueryEntry")
public record QueryEntry(
        @Stored("query") StandingQuery query,
        @Stored("dataflowId") int dataflowId,
        @Stored("endNanos") long endNanos,
        @Stored("topic") String topic,
        @Stored("sql") String sql,
        @Stored("owner") String owner,
        @Stored("options") SortedMap<String, String> options,
        @Stored("limits") QueryLimits limits,
        @Stored("outputStartNanos") long outputStartNanos,
        @Stored("startPoints") List<SourcePoint> startPoints,
        @Stored("suspension") @Nullable String suspension,

        @Stored(value = "transfer", defaultJson = StateTransfer.NONE_JSON)
        StateTransfer transfer,

        @Stored(value = "insufficientThreadCount", defaultJson = "0")
        int insufficientThreadCount,

        @Stored(value = "firstVersionId", defaultJson = "0") int firstVersionId)
        implements CatalogChange {
    public static final long NO_END = Long.MAX_VALUE;

    /** The end of a version that is no longer current, until the coordinator records its cut. */
    public static final long PENDING_END = NO_END - 1;

    /** The output start of a version that is rebuilding its state beside its predecessor, or ended before its output began. */
    public static final long NO_OUTPUT = Long.MAX_VALUE;

    /** Decodes the stored fields, which have had this meaning since format 1. */
    public QueryState getState() {
        if (suspension != null) {
            return new QueryState.Suspended(suspension);
        }
        if (isActive()) {
            return hasOutput() ? new QueryState.Running() : new QueryState.Rebuilding();
        }
        return hasRecordedEnd() ? new QueryState.Ended(endNanos) : new QueryState.Retiring();
    }

    public QueryEntry applyEvent(Event event) {
        return switch (event) {
            case Event.TakeOutput(long startNanos) -> withOutputStart(startNanos);
            case Event.ReleaseOutput _ -> withOutputStart(NO_OUTPUT);
            case Event.Interrupt(long cutNanos, String reason) -> withEnd(cutNanos, isCurrent() ? reason : null);
            case Event.Suspend(String reason) -> withEnd(Math.min(endNanos, PENDING_END), reason);
            case Event.Retire _ -> withEnd(Math.min(endNanos, PENDING_END), null);
            case Event.End(long cutNanos) -> withEnd(cutNanos, null);
            case Event.MoveEnd(long cutNanos) -> withEnd(cutNanos, suspension);
        };
    }

    /** Returns true if it is running or rebuilding. */
    public boolean isActive() {
        return endNanos == NO_END;
    }

    public boolean isSuspended() {
        return suspension != null;
    }

    /** Returns true if it is retiring or suspended, and the coordinator has yet to record its end. */
    public boolean awaitsEnd() {
        return endNanos == PENDING_END;
    }

    /** Returns true if this version is neither dropped nor succeeded by another. */
    public boolean isCurrent() {
        return isActive() || isSuspended();
    }

    public boolean hasRecordedEnd() {
        return endNanos < PENDING_END;
    }

    public boolean hasOutput() {
        return outputStartNanos != NO_OUTPUT;
    }

    public boolean isRebuilding() {
        return getState() instanceof QueryState.Rebuilding;
    }

    /** Returns the event time at which it enters the plan. */
    public long getEntryNanos() {
        return Math.max(query.startNanos(), transfer.entryNanos());
    }

    /** Returns the end of its interval of the output, which is empty if it ends before its output starts. */
    public long getOutputEndNanos() {
        return Math.max(endNanos, outputStartNanos);
    }

    /** Returns {@link StateTransfer#resetNanos}, or {@code Long.MIN_VALUE} if that is unknown. */
    public long getResetNanos() {
        return Objects.requireNonNullElse(transfer.resetNanos(), Long.MIN_VALUE);
    }

    /** Returns {@link StateTransfer#switchNanos} while this version is rebuilding, or else {@code Long.MAX_VALUE}. */
    public long getPlannedSwitchNanos() {
        return isRebuilding() ? Objects.requireNonNullElse(transfer.switchNanos(), Long.MAX_VALUE) : Long.MAX_VALUE;
    }

    public boolean runsAt(long timeNanos) {
        return getEntryNanos() <= timeNanos && timeNanos < endNanos;
    }

    public boolean isSavedAt(long timeNanos) {
        return transfer.savedAtEnd() && timeNanos == endNanos;
    }

    /** Returns true if no recovery from a checkpoint at {@code checkpointNanos} runs this version or saves its state. */
    public boolean isFinishedAt(long checkpointNanos) {
        return hasRecordedEnd() && endNanos <= checkpointNanos && !isSavedAt(checkpointNanos);
    }

    /** Returns the change that ends it by {@code cutNanos}, which no step has passed, or removes it if it would never run. */
    public CatalogChange endBy(long cutNanos) {
        if (cutNanos <= getEntryNanos()) {
            return new CatalogChange.RemoveQuery(query.id());
        }
        return cutNanos > endNanos
                ? retire()
                : applyEvent(new Event.End(cutNanos)).withStateSavedAtEnd(false);
    }

    public QueryEntry retire() {
        return applyEvent(new Event.Retire());
    }

    public QueryEntry withStateSavedAtEnd(boolean saved) {
        return withState(query, transfer.withSavedAtEnd(saved, /* newCopiedAtEnd= */ false));
    }

    public QueryEntry withStateCopiedAtEnd() {
        return withState(query, transfer.withSavedAtEnd(/* newSavedAtEnd= */ true, /* newCopiedAtEnd= */ true));
    }

    private QueryEntry withEnd(long newEndNanos, @Nullable String newSuspension) {
        return copyWith(copy -> {
            copy.endNanos = newEndNanos;
            copy.suspension = newSuspension;
            copy.insufficientThreadCount = 0;
        });
    }

    public QueryEntry withInsufficientThreadCount(int threadCount) {
        return copyWith(copy -> copy.insufficientThreadCount = threadCount);
    }

    private QueryEntry withOutputStart(long newOutputStartNanos) {
        return copyWith(copy -> copy.outputStartNanos = newOutputStartNanos);
    }

    public QueryEntry withState(StandingQuery newQuery, StateTransfer newTransfer) {
        return copyWith(copy -> {
            copy.query = newQuery;
            copy.transfer = newTransfer;
        });
    }

    public QueryEntry withDefinition(String newSql, SortedMap<String, String> newOptions, QueryLimits newLimits) {
        return copyWith(copy -> {
            copy.sql = newSql;
            copy.options = newOptions;
            copy.limits = newLimits;
        });
    }

    QueryEntry withQuery(StandingQuery newQuery) {
        return copyWith(copy -> copy.query = newQuery);
    }

    public QueryEntry withDataflow(int newDataflowId, List<SourcePoint> newStartPoints) {
        return copyWith(copy -> {
            copy.dataflowId = newDataflowId;
            copy.startPoints = newStartPoints;
        });
    }

    private QueryEntry copyWith(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new QueryEntry(
                copy.query,
                copy.dataflowId,
                copy.endNanos,
                topic,
                copy.sql,
                owner,
                copy.options,
                copy.limits,
                copy.outputStartNanos,
                copy.startPoints,
                copy.suspension,
                copy.transfer,
                copy.insufficientThreadCount,
                firstVersionId);
    }

    /** The components that can change. */
    private final class Copy {
        StandingQuery query = query();
        int dataflowId = dataflowId();
        long endNanos = endNanos();
        String sql = sql();
        SortedMap<String, String> options = options();
        QueryLimits limits = limits();
        long outputStartNanos = outputStartNanos();
        List<SourcePoint> startPoints = startPoints();

        @Nullable
        String suspension = suspension();

        StateTransfer transfer = transfer();
        int insufficientThreadCount = insufficientThreadCount();
    }
}
