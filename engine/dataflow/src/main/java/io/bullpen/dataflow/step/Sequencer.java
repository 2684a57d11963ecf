package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.Resumption;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.dataflow.sink.CommitSchedule;
import io.bullpen.environment.Scope;
import io.bullpen.plan.logical.TimeRequirements;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides event order into steps for all tasks of a generation. A step ends no later than every reader's limit, the
 * next recorded cut, and the next position that an earlier generation committed.
 */
public final class Sequencer {
    /** The steps that may be in progress at once. More of them hide stragglers, and cost memory. */
    public static final int STEP_CREDITS = 3;

    /** A stage cannot be preempted, so a catch-up dataflow takes shorter steps than the primary that it delays. */
    private static final int CATCH_UP_BUDGET_DIVISOR = 4;

    private final Scope scope;
    private final DataflowEntry dataflow;
    private final Consumer<TaskMessage.StepStart> announcer;
    private final int intervalMillis;
    private final CutSchedule cuts;
    private final CheckpointTrigger checkpoints;
    private final NavigableSet<Position> committedPositions = new TreeSet<>();
    private final RowBudget rowBudget;
    private final SpanBudget spanBudget;

    private final CheckpointTimer timer;
    private final Resumption resumption;

    private SequencerRole role;
    private long catalogVersion;
    private long heldVersion = -1;
    private boolean requiresWholeTimestamps;
    private TaskMessage.@Nullable Progress progress;

    private long lastStep;
    private Position lastEnd;
    /** True if the plan at {@code lastEnd} has changed since the step that ended there was announced. */
    private boolean planOutdated;
    /** True if partial aggregates may remain from before {@code lastEnd}, because the step that ended there was no cut. */
    private boolean hasOpenPanes;

    /** True if the shards build a graph for the next step that is not empty. */
    private boolean needsGraph = true;

    private long lastBuildStep;
    private boolean pausedAtCuts;
    private boolean hasJoiningReplica;
    private long nextStepMillis;
    /** True if the next step has had to wait for rows. It is then not behind, even if they fill the row budget. */
    private boolean waitedForRows;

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
            CheckpointTimer timer,
            Consumer<TaskMessage.StepStart> announcer) {
        this.scope = scope;
        this.dataflow = dataflow;
        this.announcer = announcer;
        cuts = new CutSchedule(dataflow.id());
        checkpoints = new CheckpointTrigger(dataflow, settings.checkpointIntervalMillis(), timer, cuts);
        this.intervalMillis = intervalMillis;
        rowBudget = new RowBudget(
                settings,
                () -> scope.getElapsedMillis() - (dataflow.primary() ? busyMillis.getAsLong() : 0),
                !dataflow.primary());
        spanBudget = new SpanBudget(settings.maxStepBytes());
        Generation generation = Objects.requireNonNull(dataflow.generation());
        role = generation.active() ? new SequencerRole.Active() : new SequencerRole.Following(new TreeSet<>());
        Generation.Recovery recovery = generation.recovery();
        this.timer = timer;
        resumption = recovery.computeResumption();
        lastStep = resumption.startStep();
        lastEnd = resumption.getStart();
        hasOpenPanes = !resumption.getStep(lastStep).cut();
        // A restored shard builds its graph for the first repeated step.
        needsGraph = resumption.getLastStep() == 0;
        lastBuildStep = needsGraph ? 0 : Math.min(lastStep + 1, resumption.getLastStep());
        nextStepMillis = scope.getElapsedMillis();
        committedPositions.addAll(recovery.outputs().positions());
    }

    public void start() {

        // A checkpoint can become due while no task has anything to report.
        scope.schedulePeriodically(intervalMillis, this::tryStartStep);
    }

    public void onCatalog(Catalog catalog) {
        // Resumed shards have their graphs before the first announcement.
        planOutdated |= (lastStep > 0 || resumption.getLastStep() > 0)
                && catalogVersion > 0
                && cuts.hasOtherPlanAt(Position.max(lastEnd, resumption.getEnd()), catalog);
        catalogVersion = catalog.version();
        cuts.onCatalog(catalog);
        List<QueryEntry> entries = catalog.listQueries(dataflow.id());
        entries.forEach(entry -> catalog.findFailure(entry.topic())
                .ifPresent(failure -> committedPositions.addAll(failure.listBoundaries(entry))));
        TimeRequirements requirements = TimeRequirements.combine(entries.stream()
                .map(entry -> entry.query().plan().getTimeRequirements())
                .toList());
        checkpoints.onCatalog(catalog, requirements);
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

    /** While {@code paused}, no step starts that needs a new graph. */
    public void setPausedAtCuts(boolean paused) {
        pausedAtCuts = paused;
    }

    /** Returns the last step for which the shards build a graph. */
    public long getLastBuildStep() {
        return lastBuildStep;
    }

    /** While {@code joining}, a replica may start from any checkpoint. */
    void setJoining(boolean joining) {
        hasJoiningReplica = joining;
    }

    /**
     * Returns true if a replica could start after the {@code last} step, which this sequencer has announced or adopted. Otherwise one of the next
     * steps allows that, even without rows.
     */
    boolean admitReplica(TaskMessage.StepStart last) {
        boolean needsRebuild = !last.planChange() && cuts.slicesRowsAt(lastEnd);
        planOutdated |= needsRebuild && last.checkpoint();
        return last.isCut() && !needsRebuild;
    }

    /** Makes the next possible step a checkpoint. */
    public void expediteCheckpoint() {
        checkpoints.expediteCheckpoint();
    }

    public void requestCheckpoint() {
        checkpoints.requestCheckpoint();
    }

    /** Lets a standby advance to the last of {@code steps}, once it has the catalog version that they assume. */
    public void followSteps(TaskMessage.ActiveSteps steps) {
        heldVersion = Math.max(heldVersion, steps.catalogVersion() - 1);
        NavigableSet<Position> ends = new TreeSet<>(steps.stepEnds());
        ends.add(steps.committed());
        role = new SequencerRole.Following(ends);
        tryStartStep();
    }

    /** Lets a standby choose its own steps, from the next catalog on. */
    public void takeOver(Generation.Recovery recovery) {
        role = new SequencerRole.Active();
        committedPositions.addAll(recovery.outputs().positions());
        checkpoints.restartAt(recovery.checkpoint().position());
    }

    /** Continues after the {@code last} step of a sequencer that has been replaced. It must follow the first catalog. */
    public void continueAfter(TaskMessage.StepStart last) {
        lastStep = last.step();
        lastEnd = last.end();
        lastBuildStep = lastStep;
        hasOpenPanes = !last.isCut();
        // The predecessor may not have seen a change at the end of its last step.
        planOutdated = !last.planChange() && cuts.changesPlanAt(lastEnd);
        rowBudget.continueWith(last.nextRowBudget());
    }

    private void tryStartStep() {
        if (lastStep < resumption.getLastStep()) {
            repeatSteps();
            return;
        }
        if (catalogVersion <= heldVersion
                || progress == null
                || progress.announcedStep() < lastStep
                || progress.creditedStep() + STEP_CREDITS <= lastStep
                || !roleAllowsStep(progress)) {
            return;
        }
        boolean active = role instanceof SequencerRole.Active;
        Position limit = progress.limit();
        boolean backlogged = progress.backlogged();
        waitedForRows |= !backlogged && progress.creditedStep() + 1 >= lastStep;
        if (planOutdated || !Position.min(limit, cuts.getStop()).isAbove(lastEnd)) {
            if (planOutdated || (active && checkpoints.isDue(lastEnd, lastEnd))) {
                startStep(lastEnd, false);
            }
            return;
        }
        if (pausedAtCuts && needsGraph) {
            return;
        }
        if (hasOpenPanes && cuts.changesTableAt(lastEnd)) {
            // A join can follow a pane, whose rows must get the old version.
            // One empty step serves all changes at this time.
            announceStep(lastEnd, false);
            return;
        }
        Position boundary = findNextBoundary(progress.firstRowNanos());
        if (limit.isAbove(boundary)) {
            startStep(boundary, false);
        } else if (backlogged || (active ? isStepDue(limit) : limit.equals(boundary))) {
            // Rounding up could pass a position that was committed inside a timestamp before a RANGE frame existed.
            startStep(Position.min(alignToTimestamp(limit), boundary), backlogged);
        }
    }

    /** Announces the steps of the previous generation again. Each shard waits for its own readers, and no cut can precede their ends. */
    private void repeatSteps() {
        while (progress != null
                && lastStep < Math.min(resumption.getLastStep(), progress.creditedStep() + STEP_CREDITS)) {
            Resumption.StepEnd step = resumption.getStep(++lastStep);
            lastEnd = step.end();
            hasOpenPanes = !step.cut();
            announcer.accept(new TaskMessage.StepStart(
                    lastStep,
                    lastEnd,
                    catalogVersion,
                    /* checkpoint= */ false,
                    /* planChange= */ false,
                    /* tableChange= */ step.cut(),
                    /* backlogged= */ true,
                    rowBudget.startStep(lastStep, /* full= */ false),
                    timer.getCompletePosition(),
                    progress.committed()));
        }
    }

    private boolean roleAllowsStep(TaskMessage.Progress combined) {
        return switch (role) {
            case SequencerRole.Active _ -> !combined.standby();
            case SequencerRole.Following(NavigableSet<Position> ends) -> ends.higher(lastEnd) != null;
        };
    }

    private boolean isStepDue(Position limit) {
        return CommitSchedule.passesWholeSecond(lastEnd, limit) || scope.getElapsedMillis() >= nextStepMillis;
    }

    private Position findNextBoundary(long firstRowNanos) {
        Position boundary = Position.min(cuts.findNextCut(lastEnd), spanBudget.findLatestEnd(lastEnd, firstRowNanos));
        if (role instanceof SequencerRole.Following(NavigableSet<Position> ends)) {
            boundary = Position.min(boundary, Objects.requireNonNull(ends.higher(lastEnd)));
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

    private void startStep(Position end, boolean full) {
        announceStep(end, full);
        int delayMillis = computeDelayMillis(end);
        nextStepMillis = scope.getElapsedMillis() + delayMillis;
        scope.schedule(delayMillis, this::tryStartStep);
    }

    private void announceStep(Position end, boolean full) {
        // While a table changes between all steps, each is a cut in advance, and none needs an empty successor.
        boolean tableChange = cuts.changesTableAt(end) || cuts.changesTableAt(lastEnd);
        boolean planChange = planOutdated || cuts.changesPlanWithin(lastEnd, end);
        planOutdated = false;
        checkpoints.onStep(lastEnd, end);
        boolean checkpoint =
                role instanceof SequencerRole.Active && checkpoints.tryOpenCheckpoint(lastStep + 1, lastEnd, end);
        // A join broadcasts the state of split keys in the first step of a graph, and no checkpoint has those copies.
        planChange |= checkpoint && hasJoiningReplica && cuts.slicesRowsAt(end);
        lastStep++;
        lastBuildStep = needsGraph && end.isAbove(lastEnd) ? lastStep : lastBuildStep;
        needsGraph = planChange || (needsGraph && lastBuildStep < lastStep);
        spanBudget.startStep(
                lastStep, lastEnd, end, Objects.requireNonNull(progress).firstRowNanos());
        lastEnd = end;
        int nextRowBudget =
                Math.ceilDiv(rowBudget.startStep(lastStep, full), dataflow.primary() ? 1 : CATCH_UP_BUDGET_DIVISOR);
        announcer.accept(new TaskMessage.StepStart(
                lastStep,
                end,
                catalogVersion,
                checkpoint,
                planChange,
                tableChange,
                full && !waitedForRows,
                nextRowBudget,
                timer.getCompletePosition(),
                Objects.requireNonNull(progress).committed()));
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
