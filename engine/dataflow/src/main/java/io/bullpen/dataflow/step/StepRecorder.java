package io.bullpen.dataflow.step;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.Resumption;
import io.bullpen.data.Position;
import io.bullpen.dataflow.protocol.StepJournal;
import io.bullpen.dataflow.protocol.TaskMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Keeps the steps that a task has been announced since the last complete checkpoint. */
public final class StepRecorder {
    /** Bounds the size of a {@link Resumption}. With a longer checkpoint interval, a failure restores all shards. */
    private static final int MAX_STEP_COUNT = 4096;

    private final Deque<Resumption.StepEnd> steps = new ArrayDeque<>();
    private final NavigableSet<Long> checkpointSteps = new TreeSet<>();

    private long firstStep;
    private Position checkpoint;
    private Position committed;

    public StepRecorder(Generation.Recovery recovery) {
        Resumption resumption = recovery.computeResumption();
        checkpoint = recovery.checkpoint().position();
        committed = resumption.getStart();
        firstStep = resumption.checkpointStep();
        checkpointSteps.add(firstStep);
        steps.addAll(resumption.steps());
    }

    /** Begins the journal of a replica, whose checkpoint at {@code position} is the end of {@code step}. */
    public void restartAt(long step, Position position) {
        checkpoint = position;
        committed = position;
        firstStep = step;
        checkpointSteps.clear();
        checkpointSteps.add(step);
        steps.clear();
        steps.add(new Resumption.StepEnd(position, /* cut= */ true));
    }

    public void onStepStart(TaskMessage.StepStart start) {
        committed = Position.max(committed, start.committed());
        if (start.step() == firstStep + steps.size()) {
            steps.add(new Resumption.StepEnd(start.end(), start.isCut()));
        }
        if (start.lastCheckpoint().isAbove(checkpoint)) {
            checkpoint = start.lastCheckpoint();
            copyJournal().findCheckpointStep(checkpoint).ifPresent(this::discardStepsBefore);
        }
        if (start.checkpoint()) {
            checkpointSteps.add(start.step());
        }
        discardStepsBefore(start.step() - MAX_STEP_COUNT);
    }

    /** Returns a step that no later generation repeats. */
    public long getFirstStep() {
        return firstStep;
    }

    /** Returns a position up to which all tasks have committed their output. */
    public Position getCommitted() {
        return committed;
    }

    public StepJournal copyJournal() {
        return new StepJournal(firstStep, List.copyOf(steps), List.copyOf(checkpointSteps));
    }

    private void discardStepsBefore(long step) {
        for (; firstStep < step; firstStep++) {
            steps.removeFirst();
        }
        checkpointSteps.headSet(firstStep).clear();
    }
}
