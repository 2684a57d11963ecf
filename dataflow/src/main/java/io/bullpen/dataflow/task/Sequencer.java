package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.Position;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.logical.LogicalNode;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Divides event order into steps for all tasks of a generation. A step ends no later than every reader's limit, the
 * next recorded cut, and the next position that an earlier generation committed.
 */
final class Sequencer {
    /** The steps that may be in progress at once. More of them hide stragglers, and cost memory. */
    private static final int STEP_CREDITS = 3;

    private final TaskContext context;
    private final CheckpointCollector checkpoints;

    private final NavigableSet<Position> committedPositions = new TreeSet<>();
    private final RowBudget rowBudget;
    private NavigableSet<Long> cutTimes = new TreeSet<>();
    private boolean requiresWholeTimestamps;
    private long catalogVersion;
    private long heldVersion = -1;
    private long lastStep;
    private Position lastEnd;
    private long nextStepMillis;
    private TaskMessage.@Nullable Progress progress;

    Sequencer(TaskContext context, CheckpointCollector checkpoints) {
        this.context = context;
        this.checkpoints = checkpoints;
        rowBudget = new RowBudget(context.getSettings());
        lastEnd = context.getCheckpoint().position();
        nextStepMillis = context.scope().getElapsedMillis();
        context.generation().recovery().outputs().forEach(output -> committedPositions.add(output.position()));
    }

    void start() {

        // A checkpoint can become due while no task has anything to report.
        context.scope().schedulePeriodically(context.getSettings().checkpointIntervalMillis(), this::tryStartStep);
    }

    void onCatalog(Catalog catalog) {
        catalogVersion = catalog.version();
        cutTimes = catalog.listCutTimes(context.id().dataflowId());
        requiresWholeTimestamps = catalog.listQueries(context.id().dataflowId()).stream()
                .flatMap(entry -> entry.query().plan().listNodes().stream())
                .anyMatch(node -> node instanceof LogicalNode.Over over
                        && over.calls().stream().anyMatch(call -> call.frame().unit() == Frame.Unit.RANGE));
        tryStartStep();
    }

    /** Takes the combined progress of all tasks. */
    void onProgress(TaskMessage.Progress combined) {
        progress = combined;
        rowBudget.observeStep(combined.creditedStep(), combined.stepBytes());
        tryStartStep();
    }

    /** Starts no step until the catalog is newer than {@code version}, and returns the earliest time for a cut. */
    long holdSteps(long version) {
        heldVersion = Math.max(heldVersion, version);
        return lastStep == 0 ? Long.MIN_VALUE : lastEnd.timeNanos() + 1;
    }

    private void tryStartStep() {
        if (catalogVersion <= heldVersion
                || progress == null
                || progress.announcedStep() < lastStep
                || progress.creditedStep() + STEP_CREDITS <= lastStep) {
            return;
        }
        Position limit = progress.limit();
        boolean backlogged = progress.backlogged();
        if (!limit.isAbove(lastEnd)) {
            if (checkpoints.isDue(lastEnd)) {
                startStep(lastEnd, backlogged);
            }
            return;
        }
        Position boundary = findNextBoundary();
        if (limit.isAbove(boundary)) {
            startStep(boundary, false);
        } else if (backlogged || context.scope().getElapsedMillis() >= nextStepMillis) {
            startStep(alignToTimestamp(limit), backlogged);
        }
    }

    private Position findNextBoundary() {
        Position cut =
                Position.atTime(Objects.requireNonNullElse(cutTimes.higher(lastEnd.timeNanos()), Long.MAX_VALUE));
        return Position.min(cut, Objects.requireNonNullElse(committedPositions.higher(lastEnd), cut));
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
        boolean planChange = end.timeNanos() > lastEnd.timeNanos() && cutTimes.contains(end.timeNanos());
        boolean checkpoint = checkpoints.isDue(end);
        if (checkpoint) {
            checkpoints.openCheckpoint(end);
        }
        lastStep++;
        lastEnd = end;
        int nextRowBudget = rowBudget.startStep(lastStep, full);
        context.announceMessage(
                new TaskMessage.StepStart(lastStep, end, catalogVersion, checkpoint, planChange, nextRowBudget));
        int intervalMillis = context.getSettings().stepIntervalMillis();
        nextStepMillis = context.scope().getElapsedMillis() + intervalMillis;
        context.scope().schedule(intervalMillis, this::tryStartStep);
    }
}
