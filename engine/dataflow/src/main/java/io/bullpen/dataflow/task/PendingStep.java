package io.bullpen.dataflow.task;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a task has received and produced for one announced, unfinished step. */
final class PendingStep {
    private final TaskMessage.StepStart announcement;
    private final Step interval;
    private final List<Parcel> receivedOutput = new ArrayList<>();
    private final PageList state = new PageList();
    private List<SourcePoint> replayPoints = List.of();

    /** The input of the next stage by sender, or null until it has arrived. Stage 0 needs none. */
    private @Nullable List<ByteSlice> stageInputs = List.of();

    private int nextStage;
    private long receivedBytes;
    private long sentBytes;

    PendingStep(TaskMessage.StepStart announcement, Position start) {
        this.announcement = announcement;
        interval = new Step(start, announcement.end(), announcement.checkpoint() || announcement.planChange());
    }

    TaskMessage.StepStart getAnnouncement() {
        return announcement;
    }

    Step getInterval() {
        return interval;
    }

    /** Takes what the last stage that ran has produced for this task, in all tasks. */
    void addParcels(List<Parcel> parcels, int taskCount) {
        stageInputs = new ArrayList<>(Collections.nCopies(taskCount, ByteSlice.EMPTY));
        for (Parcel parcel : parcels) {
            stageInputs.set(parcel.sender(), parcel.rows());
            if (!parcel.chunks().isEmpty()) {
                receivedOutput.add(new Parcel(parcel.sender(), parcel.receiver(), ByteSlice.EMPTY, parcel.chunks()));
            }
        }
        receivedBytes += Parcel.countBytes(parcels);
    }

    /** Returns the index of the stage that runs next. The sink counts as the last stage. */
    int getNextStage() {
        return nextStage;
    }

    boolean hasAllInputs() {
        return stageInputs != null;
    }

    List<ByteSlice> getStageInputs() {
        return Objects.requireNonNull(stageInputs);
    }

    /** Returns the encoded rows in the order of their senders. */
    List<TaskGraph.OutputChunk> listChunks() {
        return receivedOutput.stream()
                .sorted(Comparator.comparingInt(Parcel::sender))
                .flatMap(parcel -> parcel.chunks().stream())
                .toList();
    }

    void addState(PageList section) {
        state.addPages(section);
    }

    void finishStage(long stageBytes) {
        sentBytes += stageBytes;
        stageInputs = null;
        nextStage++;
    }

    PageList getState() {
        return state;
    }

    long getByteCount() {
        return Math.max(sentBytes, receivedBytes);
    }

    List<SourcePoint> getReplayPoints() {
        return replayPoints;
    }

    void setReplayPoints(List<SourcePoint> replayPoints) {
        this.replayPoints = replayPoints;
    }
}
