package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointSchedule;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.sink.CommitSchedule;
import io.bullpen.environment.Scope;
import io.bullpen.plan.logical.TimeRequirements;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides event order into steps for all tasks of a generation. A step ends no later than every reader's limit, the
 * next recorded cut, and the next position that an earlier generation committed.
 *
 * <p>In a standby, it also ends a step wherever the active generation may have committed, and never passes that
 * generation's last step. So a cut that is recorded under a hold of the active sequencer is above the standby too.
 */
public final class Sequencer {
    /** The steps that may be in progress at once. More of them hide stragglers, and cost memory. */
    public static final int STEP_CREDITS = 3;

    /** A stage cannot be preempted, so a catch-up dataflow takes shorter steps than the primary that it delays. */
    private static final int CATCH_UP_BUDGET_DIVISOR = 4;

    private final Scope scope;
    private final DataflowEntry dataflow;
    private final TaskSettings settings;
    private final Consumer<TaskMessage.StepStart> announcer;
    private final int intervalMillis;
    private final CheckpointTimer checkpoints;

    private final NavigableSet<Position> committedPositions = new TreeSet<>();
    private final RowBudget rowBudget;
    private final SpanBudget spanBudget;
    private NavigableSet<Long> cutTimes = new TreeSet<>();
    private boolean requiresWholeTimestamps;
    private CheckpointSchedule checkpointSchedule = new CheckpointSchedule(List.of());
    private Catalog catalog = Catalog.EMPTY;

    /** The position of a pending merge, which no step passes. */
    private Position stop = Position.atTime(Long.MAX_VALUE);

    /** True if the plan at {@code lastEnd} has changed since the step that ended there was announced. */
    private boolean planOutdated;

    private List<ReferenceEntry> joinedTables = List.of();

    /** True if partial aggregates may remain from before {@code lastEnd}, because the step that ended there was no cut. */
    private boolean hasOpenPanes;

    private Set<Long> suspensionTimes = Set.of();

    /** True while the tasks hold the state of a suspended query, which the next checkpoint stores. */
    private boolean holdsSuspendedState;

    private boolean checkpointRequested;
    private long heldVersion = -1;
    private long lastStep;
    private Position lastEnd;
    private long nextStepMillis;

    /** True if the next step has had to wait for rows. It is then not behind, even if they fill the row budget. */
    private boolean waitedForRows;

    private TaskMessage.@Nullable Progress progress;
    /** The active generation's committed position and later step ends, or null if this generation is the active one. */
    private @Nullable NavigableSet<Position> followedEnds;

    /**
     * Identifies a plan and the state that is saved on entering it.
     * A merge can add a query that is suspended there, and so changes {@code savedQueryIds} alone.
     */
    private record PlanVersion(List<Integer> queryIds, List<Integer> savedQueryIds, PlanChoices choices) {}

    /**
     * Continues from the recovery of the generation of {@code dataflow}, which is a standby unless it is active.
     *
     * @param intervalMillis the least time between steps without a backlog
     * @param busyMillis the time for which the mean shard of this task has computed
     */
    public Sequencer(
            Scope scope,
            DataflowEntry dataflow,
            TaskSettings settings,
            int intervalMillis,
            LongSupplier busyMillis,
            CheckpointTimer checkpoints,
            Consumer<TaskMessage.StepStart> announcer) {
        this.scope = scope;
        this.dataflow = dataflow;
        this.settings = settings;
        this.announcer = announcer;
        this.checkpoints = checkpoints;
        this.intervalMillis = intervalMillis;
        rowBudget = new RowBudget(settings, () -> scope.getElapsedMillis() - busyMillis.getAsLong());
        spanBudget = new SpanBudget(settings.maxStepBytes());
        Generation generation = Objects.requireNonNull(dataflow.generation());
        followedEnds = generation.active() ? null : new TreeSet<>();
        Generation.Recovery recovery = generation.recovery();
        lastEnd = recovery.checkpoint().position();
        nextStepMillis = scope.getElapsedMillis();
        committedPositions.addAll(recovery.outputs().positions());
    }

    public void start() {

        // A checkpoint can become due while no task has anything to report.
        scope.schedulePeriodically(intervalMillis, this::tryStartStep);
    }

    public void onCatalog(Catalog newCatalog) {
        planOutdated |= lastStep > 0 && !computePlanVersion(newCatalog).equals(computePlanVersion(catalog));
        catalog = newCatalog;
        stop = Position.atTime(catalog.findStopNanos(dataflow.id()));
        catalog.listQueries(dataflow.id())
                .forEach(entry -> catalog.findFailure(entry.topic())
                        .ifPresent(failure -> committedPositions.addAll(failure.listBoundaries(entry))));
        cutTimes = catalog.listCutTimes(dataflow.id());
        joinedTables = catalog.listJoinedTables(catalog.listQueries(dataflow.id()).stream()
                .map(QueryEntry::query)
                .toList());
        suspensionTimes = catalog.listQueries(dataflow.id()).stream()
                .filter(entry -> entry.transfer().savedAtEnd())
                .map(QueryEntry::endNanos)
                .collect(Collectors.toSet());
        TimeRequirements requirements = TimeRequirements.combine(catalog.listQueries(dataflow.id()).stream()
                .map(entry -> entry.query().plan().getTimeRequirements())
                .toList());
        checkpointSchedule = CheckpointSchedule.forWindows(requirements.windows());
        spanBudget.setEnabled(requirements.multipliesRows());
        requiresWholeTimestamps =
                requirements.requiresWholeTimestamps() || dataflow.listTables().size() > 1;
        tryStartStep();
    }

    /** Takes the combined progress of all tasks. */
    public void onProgress(TaskMessage.Progress combined) {
        progress = combined;
        rowBudget.observeStep(combined.creditedStep(), combined.stepBytes());
        spanBudget.observeStep(combined.creditedStep(), combined.stepBytes());
        tryStartStep();
    }

    /** Starts no step until the catalog is newer than {@code version}, and returns the earliest time for a cut. */
    public long holdSteps(long version) {
        heldVersion = Math.max(heldVersion, version);
        return lastStep == 0 ? Long.MIN_VALUE : lastEnd.roundUpToTime();
    }

    public void requestCheckpoint() {
        checkpointRequested = true;
    }

    /** Lets a standby advance to the last of {@code steps}, once it has the catalog version that they assume. */
    public void followSteps(TaskMessage.ActiveSteps steps) {
        heldVersion = Math.max(heldVersion, steps.catalogVersion() - 1);
        followedEnds = new TreeSet<>(steps.stepEnds());
        followedEnds.add(steps.committed());
        tryStartStep();
    }

    /** Lets a standby choose its own steps, from the next catalog on. */
    public void takeOver(Generation.Recovery recovery) {
        followedEnds = null;
        committedPositions.addAll(recovery.outputs().positions());
        checkpoints.restartAt(recovery.checkpoint().position());
    }

    private PlanVersion computePlanVersion(Catalog source) {
        List<StandingQuery> queries = source.listRunningQueries(dataflow.id(), lastEnd.timeNanos());
        return new PlanVersion(
                queries.stream().map(StandingQuery::id).toList(),
                source.listAssignedQueries(dataflow.id(), lastEnd.timeNanos()).stream()
                        .filter(entry -> entry.isSavedAt(lastEnd.timeNanos()))
                        .map(entry -> entry.query().id())
                        .toList(),
                source.getPlan(dataflow.id()).getChoices(lastEnd.timeNanos()));
    }

    private void tryStartStep() {
        if (catalog.version() <= heldVersion
                || (followedEnds != null && followedEnds.higher(lastEnd) == null)
                || progress == null
                || (followedEnds == null && progress.standby())
                || progress.announcedStep() < lastStep
                || progress.creditedStep() + STEP_CREDITS <= lastStep) {
            return;
        }
        Position limit = progress.limit();
        boolean backlogged = progress.backlogged();
        waitedForRows |= !backlogged && progress.creditedStep() + 1 >= lastStep;
        if (planOutdated || !Position.min(limit, stop).isAbove(lastEnd)) {
            if (planOutdated || isCheckpointDue(lastEnd)) {
                startStep(lastEnd, false);
            }
            return;
        }
        if (hasOpenPanes && changesTableAt(lastEnd)) {
            // A join can follow a pane, whose rows must get the old version. One empty step serves all changes at this
            // time.
            announceStep(lastEnd, false);
            return;
        }
        Position boundary = findNextBoundary(progress.firstRowNanos());
        if (limit.isAbove(boundary)) {
            startStep(boundary, false);
        } else if (backlogged || (followedEnds == null ? isStepDue(limit) : limit.equals(boundary))) {
            // Rounding up could pass a position that was committed inside a timestamp before a RANGE frame existed.
            startStep(Position.min(alignToTimestamp(limit), boundary), backlogged);
        }
    }

    private boolean isStepDue(Position limit) {
        return CommitSchedule.passesWholeSecond(lastEnd, limit) || scope.getElapsedMillis() >= nextStepMillis;
    }

    private Position findNextBoundary(long firstRowNanos) {
        Position cut = Position.atTime(joinedTables.stream()
                .mapToLong(table -> table.findNextChangeNanos(lastEnd.timeNanos()))
                .reduce(Objects.requireNonNullElse(cutTimes.higher(lastEnd.timeNanos()), Long.MAX_VALUE), Math::min));
        // A merge is a cut of the primary alone. If its source passed it, both would commit the rows above it.
        Position boundary = Position.min(Position.min(cut, stop), spanBudget.findLatestEnd(lastEnd, firstRowNanos));
        if (followedEnds != null) {
            boundary = Position.min(boundary, Objects.requireNonNull(followedEnds.higher(lastEnd)));
        }
        return Position.min(boundary, Objects.requireNonNullElse(committedPositions.higher(lastEnd), boundary));
    }

    /** Ends a step inside a timestamp only if that timestamp alone exceeds the row budget. */
    private Position alignToTimestamp(Position limit) {
        Position timestampStart = Position.atTime(limit.timeNanos());
        if (timestampStart.isAbove(lastEnd)) {
            return timestampStart;
        }
        return requiresWholeTimestamps ? Position.atTime(limit.timeNanos() + 1) : limit;
    }

    /**
     * A pending merge and a suspension need a checkpoint at once. None is inside a timestamp, because a failed query ends at a whole
     * one, and keeps its state only if the last checkpoint is there.
     */
    private boolean isCheckpointDue(Position end) {
        if (followedEnds != null || end.roundUpToTime() > end.timeNanos()) {
            return false;
        }
        if (holdsSuspendedState || (end.equals(stop) && !dataflow.primary())) {
            return checkpoints.isDue(end, 0);
        }
        return checkpoints.isDue(
                end, checkpointSchedule.adjustInterval(getCheckpointIntervalMillis(end), lastEnd, end));
    }

    /** A cut since the last checkpoint limits the interval, because statements wait for dropped queries to be removed. */
    private long getCheckpointIntervalMillis(Position end) {
        long defaultMillis = settings.checkpointIntervalMillis();
        long intervalMillis = catalog.listStreams(dataflow).stream()
                .map(StreamEntry::timing)
                .mapToLong(timing -> timing.checkpointIntervalNanos() == null
                        ? Math.max(defaultMillis, checkpoints.getAffordableIntervalMillis())
                        : TimeUnit.NANOSECONDS.toMillis(timing.checkpointIntervalNanos()))
                .min()
                .orElseThrow();
        Long lastCutNanos = cutTimes.floor(end.timeNanos());
        boolean passedCut =
                lastCutNanos != null && lastCutNanos > checkpoints.getPosition().timeNanos();
        return passedCut || checkpointRequested ? Math.min(intervalMillis, defaultMillis) : intervalMillis;
    }

    private boolean changesTableAt(Position position) {
        long timeNanos = position.timeNanos();
        return timeNanos > Long.MIN_VALUE
                && position.roundUpToTime() == timeNanos
                && joinedTables.stream().anyMatch(table -> table.findLastChangeNanos(timeNanos) == timeNanos);
    }

    private void startStep(Position end, boolean full) {
        announceStep(end, full);
        int delayMillis = computeDelayMillis(end);
        nextStepMillis = scope.getElapsedMillis() + delayMillis;
        scope.schedule(delayMillis, this::tryStartStep);
    }

    private void announceStep(Position end, boolean full) {
        // While a table changes between all steps, each is a cut in advance, and none needs an empty successor.
        boolean tableChange = changesTableAt(end) || changesTableAt(lastEnd);
        boolean planChange =
                planOutdated || (end.timeNanos() > lastEnd.timeNanos() && cutTimes.contains(end.timeNanos()));
        planOutdated = false;
        holdsSuspendedState |= end.isAbove(lastEnd) && suspensionTimes.contains(lastEnd.timeNanos());
        boolean checkpoint = isCheckpointDue(end);
        if (checkpoint) {
            checkpoints.openCheckpoint(end);
            holdsSuspendedState = false;
            checkpointRequested = false;
        }
        lastStep++;
        spanBudget.startStep(
                lastStep, lastEnd, end, Objects.requireNonNull(progress).firstRowNanos());
        lastEnd = end;
        int nextRowBudget =
                Math.ceilDiv(rowBudget.startStep(lastStep, full), dataflow.primary() ? 1 : CATCH_UP_BUDGET_DIVISOR);
        announcer.accept(new TaskMessage.StepStart(
                lastStep,
                end,
                catalog.version(),
                checkpoint,
                planChange,
                tableChange,
                full && !waitedForRows,
                nextRowBudget));
        waitedForRows = false;
        hasOpenPanes = !checkpoint && !planChange && !tableChange;
    }

    /** The last step of a second waits a little longer for its end, or the results of windows would queue behind it. */
    private int computeDelayMillis(Position start) {
        int extendedMillis = Math.clamp(intervalMillis * 5L / 4, 0, Integer.MAX_VALUE);
        int remainingMillis = 1000 - Math.floorMod(TimeUnit.NANOSECONDS.toMillis(start.timeNanos()), 1000);
        return remainingMillis < extendedMillis ? extendedMillis : intervalMillis;
    }
}
