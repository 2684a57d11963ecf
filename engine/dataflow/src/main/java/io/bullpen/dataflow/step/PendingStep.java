package io.bullpen.dataflow.step;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Futures;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a shard has received and produced for one announced, unfinished step. */
final class PendingStep {
    private final TaskMessage.StepStart announcement;
    private final Step interval;
    private final CompletableFuture<Void> outputCommitted;
    private final List<CompletableFuture<PageList>> stateSections = new ArrayList<>();
    private List<SourcePoint> replayPoints = List.of();

    /** The input of the next stage by sender. Stage 0 needs none. */
    private List<StageMessage> stageInputs = List.of();

    private boolean hasAllInputs = true;

    private boolean rebuildsGraph;
    private boolean writesState;
    private int startedCount;
    private int finishedCount;

    /** The output of the stage that has started last, from its completion until it is passed on. */
    private TaskGraph.@Nullable StageOutput output;

    /** The result of the stage that has started last, or null if that is taken from the log. */
    private @Nullable CompletableFuture<TaskGraph.StageOutput> computation;

    PendingStep(TaskMessage.StepStart announcement, Position start, CompletableFuture<Void> outputCommitted) {
        this.outputCommitted = outputCommitted;
        this.announcement = announcement;
        interval = new Step(start, announcement.end(), announcement.isCut());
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

    /** Makes this shard alone replace its graph after the step. */
    void requestRebuild() {
        rebuildsGraph = true;
    }

    /** Returns true if no later step may start before this one has finished. */
    boolean endsGraph() {
        return rebuildsGraph || announcement.planChange();
    }

    int countStartedStages() {
        return startedCount;
    }

    /** Returns the number of stages whose output has been passed on. */
    int countFinishedStages() {
        return finishedCount;
    }

    boolean hasAllInputs() {
        return hasAllInputs;
    }

    /** Starts the next stage, and returns its input. */
    List<StageMessage> takeStageInputs() {
        List<StageMessage> inputs = stageInputs;
        stageInputs = List.of();
        hasAllInputs = false;
        startedCount++;
        return inputs;
    }

    void setComputation(@Nullable CompletableFuture<TaskGraph.StageOutput> started) {
        computation = started;
    }

    /** Returns the result of a stage that the graph has started, and whose output has not been passed on. */
    Optional<CompletableFuture<TaskGraph.StageOutput>> findComputation() {
        return Optional.ofNullable(computation);
    }

    void setOutput(TaskGraph.StageOutput newOutput) {
        output = newOutput;
    }

    boolean hasOutput() {
        return output != null;
    }

    /** Finishes the stage that has started last. */
    TaskGraph.StageOutput takeOutput() {
        TaskGraph.StageOutput taken = Objects.requireNonNull(output);
        output = null;
        computation = null;
        finishedCount++;
        return taken;
    }

    void setWritesState(boolean newWritesState) {
        writesState = newWritesState;
    }

    /** Returns true if this shard stores its state after the step, which it decides when it starts the step. */
    boolean writesState() {
        return writesState;
    }

    void addState(CompletableFuture<PageList> section) {
        stateSections.add(section);
    }

    List<CompletableFuture<PageList>> listStateSections() {
        return List.copyOf(stateSections);
    }

    boolean isStateWritten() {
        return stateSections.stream().allMatch(CompletableFuture::isDone);
    }

    /** Requires {@link #isStateWritten}. */
    PageList takeState() {
        PageList state = new PageList();
        stateSections.forEach(section -> state.addPages(Futures.awaitResult(section)));
        return state;
    }

    List<SourcePoint> getReplayPoints() {
        return replayPoints;
    }

    void setReplayPoints(List<SourcePoint> replayPoints) {
        this.replayPoints = replayPoints;
    }
}
