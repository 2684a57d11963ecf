package io.bullpen.dataflow.task;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.dataflow.graph.TaskGraph;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a task has received and produced for one unfinished step. Inputs may arrive before the announcement. */
final class PendingStep {
    private final Map<Integer, SortedMap<Integer, ByteSlice>> inputsByStage = new HashMap<>();
    private final SortedMap<Integer, List<TaskGraph.OutputChunk>> chunksBySender = new TreeMap<>();
    private final ByteWriter state = new ByteWriter(0);
    private List<SourcePoint> replayPoints = List.of();
    private int nextStage;
    private long receivedBytes;
    private long sentBytes;

    void addInput(int sender, TaskMessage.StageInput input) {
        inputsByStage.computeIfAbsent(input.stage(), _ -> new TreeMap<>()).put(sender, input.rows());
        receivedBytes += input.rows().length();
    }

    void addChunks(int sender, List<TaskGraph.OutputChunk> chunks) {
        chunksBySender.put(sender, chunks);
        receivedBytes += countBytes(chunks);
    }

    static long countBytes(List<TaskGraph.OutputChunk> chunks) {
        return chunks.stream().mapToLong(chunk -> chunk.records().length()).sum();
    }

    int getNextStage() {
        return nextStage;
    }

    int countStageInputs() {
        return inputsByStage
                .getOrDefault(nextStage, Collections.emptySortedMap())
                .size();
    }

    int countSinkInputs() {
        return chunksBySender.size();
    }

    /** Removes the inputs of the next stage, and returns them by sender. */
    List<ByteSlice> takeStageInputs(int taskCount) {
        List<ByteSlice> inputs = new ArrayList<>(Collections.nCopies(taskCount, ByteSlice.EMPTY));
        Objects.requireNonNull(inputsByStage.remove(nextStage)).forEach(inputs::set);
        return inputs;
    }

    /** Returns the encoded rows in the order of their senders. */
    List<TaskGraph.OutputChunk> listChunks() {
        return chunksBySender.values().stream().flatMap(List::stream).toList();
    }

    void finishStage(ByteSlice stageState, long stageBytes) {
        state.writeBytes(stageState.array(), stageState.offset(), stageState.length());
        sentBytes += stageBytes;
        nextStage++;
    }

    ByteSlice getState() {
        return state.toSlice();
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
