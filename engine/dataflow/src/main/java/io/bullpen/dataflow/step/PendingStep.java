package io.bullpen.dataflow.step;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a task has received and produced for one announced, unfinished step. */
final class PendingStep {
    private final TaskMessage.StepStart announcement;
    private final Step interval;
    private final SortedMap<Integer, List<PagedChunk>> chunksBySender = new TreeMap<>();
    private final PageList state = new PageList();
    private List<SourcePoint> replayPoints = List.of();

    /** The input of the next stage by sender. Stage 0 needs none. */
    private List<StageMessage> stageInputs = List.of();

    private boolean hasAllInputs = true;
    private @Nullable OutgoingMessages outgoing;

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

    /** Takes one round of what the last stage that ran has produced for this task, in all tasks. */
    void addRound(TaskMessage.Bundle bundle, int taskCount, PageStore store) {
        if (bundle.round() == 0) {
            stageInputs = new ArrayList<>(Collections.nCopies(taskCount, StageMessage.EMPTY));
            bundle.shuffleMessages()
                    .forEach(shuffleMessage -> stageInputs.set(shuffleMessage.sender(), shuffleMessage.rows()));
        }
        for (ShuffleMessage shuffleMessage : bundle.shuffleMessages()) {
            for (OutputChunk chunk : shuffleMessage.chunks()) {
                chunksBySender
                        .computeIfAbsent(shuffleMessage.sender(), _ -> new ArrayList<>())
                        .add(new PagedChunk(
                                chunk.queryId(), chunk.output(), chunk.rowCount(), store.addSlice(chunk.records())));
            }
        }
        hasAllInputs = !bundle.continued();
        receivedBytes += ShuffleMessage.countBytes(bundle.shuffleMessages());
    }

    /** Returns the index of the stage that runs next. The sink counts as the last stage. */
    int getNextStage() {
        return nextStage;
    }

    boolean hasAllInputs() {
        return hasAllInputs;
    }

    List<StageMessage> getStageInputs() {
        return stageInputs;
    }

    /** Returns the encoded rows in the order of their senders. */
    List<PagedChunk> listChunks() {
        return chunksBySender.values().stream().flatMap(List::stream).toList();
    }

    void addState(PageList section) {
        state.addPages(section);
    }

    OutgoingMessages getOutgoing() {
        return Objects.requireNonNull(outgoing);
    }

    /** {@code loadedBytes} of evicted state count as sent, so that they limit the rows of later steps too. */
    void finishStage(OutgoingMessages shuffleMessages, long loadedBytes) {
        outgoing = shuffleMessages;
        sentBytes += shuffleMessages.getByteCount() + loadedBytes;
        stageInputs = List.of();
        hasAllInputs = false;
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
