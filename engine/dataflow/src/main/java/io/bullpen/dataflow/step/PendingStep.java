package io.bullpen.dataflow.step;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.runtime.Step;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a shard has received and produced for one announced, unfinished step. */
final class PendingStep {
    private final TaskMessage.StepStart announcement;
    private final Step interval;
    private final CompletableFuture<Void> outputCommitted;
    private final PageList state = new PageList();
    private List<SourcePoint> replayPoints = List.of();

    /** The input of the next stage by sender. Stage 0 needs none. */
    private List<StageMessage> stageInputs = List.of();

    private boolean hasAllInputs = true;

    private int nextStage;

    PendingStep(TaskMessage.StepStart announcement, Position start, CompletableFuture<Void> outputCommitted) {
        this.outputCommitted = outputCommitted;
        this.announcement = announcement;
        interval = new Step(
                start,
                announcement.end(),
                announcement.checkpoint() || announcement.planChange() || announcement.tableChange());
    }

    TaskMessage.StepStart getAnnouncement() {
        return announcement;
    }

    CompletableFuture<Void> getOutputCommitted() {
        return outputCommitted;
    }

    Step getInterval() {
        return interval;
    }

    /** Takes what the last stage that ran has produced for this shard, by sending shard. */
    void setStageInputs(List<StageMessage> inputs) {
        stageInputs = inputs;
        hasAllInputs = true;
    }

    /** Returns the index of the stage that runs next. */
    int getNextStage() {
        return nextStage;
    }

    boolean hasAllInputs() {
        return hasAllInputs;
    }

    List<StageMessage> getStageInputs() {
        return stageInputs;
    }

    void addState(PageList section) {
        state.addPages(section);
    }

    void finishStage() {
        stageInputs = List.of();
        hasAllInputs = false;
        nextStage++;
    }

    PageList getState() {
        return state;
    }

    List<SourcePoint> getReplayPoints() {
        return replayPoints;
    }

    void setReplayPoints(List<SourcePoint> replayPoints) {
        this.replayPoints = replayPoints;
    }
}
