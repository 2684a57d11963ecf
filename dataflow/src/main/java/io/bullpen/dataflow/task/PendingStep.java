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
    private final Map<Integer, Integer> expectedCountsByStage = new HashMap<>();
    private final ByteWriter state = new ByteWriter(0);
    private List<SourcePoint> replayPoints = List.of();
    private int nextStage;
    private long receivedBytes;
    private long sentBytes;

    void addInput(int sender, TaskMessage.StageInput input) {
        getStageInputs(input.stage()).put(sender, input.rows());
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

    void expectInputs(int stage, int count) {
        expectedCountsByStage.put(stage, count);
    }

    /** Returns true if the next stage can run. The stage with index {@code sinkStage} is the sink. */
    boolean hasAllInputs(int sinkStage) {
        int receivedCount = nextStage == sinkStage
                ? chunksBySender.size()
                : getStageInputs(nextStage).size();
        return nextStage == 0 || receivedCount == expectedCountsByStage.getOrDefault(nextStage, -1);
    }

    private Map<Integer, ByteSlice> getStageInputs(int stage) {
        return inputsByStage.computeIfAbsent(stage, _ -> new TreeMap<>());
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
