package io.bullpen.dataflow.step;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.memory.ByteLog;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * What the stages of one shard have produced since the last complete checkpoint. With it, the shard takes part in the repeated steps
 * of a {@link Resumption} without computing them, and supplies the input of the shards that have been restored.
 *
 * <pre>
 *            for another worker                      for this worker
 * messages   copied, until a checkpoint is complete  by reference, until the receiver has run the step
 * results    copied, until all tasks have committed  by reference, until this task has committed
 * </pre>
 */
public final class StageLog {
    /** The copies may take this fraction of a thread's share of the pages. Beyond that, the oldest steps are discarded. */
    private static final int SHARE_DIVISOR = 2;

    private final PageStore pages;
    private final ByteLog messageCopies;
    private final ByteLog chunkCopies;
    private final NavigableMap<Long, LoggedStep> steps = new TreeMap<>();
    private final Map<Integer, Long> sharedSteps = new TreeMap<>();

    /** The log has every stage that the shard has finished in later steps. */
    private long loggedStep;

    /** The step up to which no message is kept by reference. */
    private long consumedStep;

    /** The step up to which no result is kept as a copy. */
    private long committedStep;

    /** The last step that the previous generation has left. Nothing is discarded for lack of room until it has been repeated. */
    private long repeatedStep;

    private static final class LoggedStep {
        final Position end;
        final List<SourcePoint> replayPoints;
        final List<LoggedStage> stages = new ArrayList<>();

        LoggedStep(Position end, List<SourcePoint> replayPoints) {
            this.end = end;
            this.replayPoints = replayPoints;
        }
    }

    private static final class LoggedStage {
        final Int2ObjectMap<ByteLog.Entry> copiedMessages = new Int2ObjectOpenHashMap<>();
        final Int2ObjectMap<StageMessage> sharedMessages = new Int2ObjectOpenHashMap<>();
        final List<CopiedChunk> copiedChunks = new ArrayList<>();
        final List<PagedChunk> sharedChunks = new ArrayList<>();
    }

    private record CopiedChunk(int queryId, int output, int rowCount, ByteLog.Entry records) {}

    public StageLog(PageStore pages, long startStep) {
        this.pages = pages;
        messageCopies = new ByteLog(pages.getStateStore());
        chunkCopies = new ByteLog(pages.getStateStore());
        loggedStep = startStep;
    }

    long getLoggedStep() {
        return loggedStep;
    }

    /** Returns the last step with a message that was kept by reference, by receiver. */
    Map<Integer, Long> copySharedSteps() {
        return new TreeMap<>(sharedSteps);
    }

    boolean hasStage(long step, int stage) {
        LoggedStep logged = steps.get(step);
        return step > loggedStep && logged != null && stage < logged.stages.size();
    }

    /** Returns the replay points after {@code step}, whose first stage the log must have. */
    List<SourcePoint> getReplayPoints(long step) {
        return getStep(step).replayPoints;
    }

    /** Returns the replay points after all steps, of all partitions. */
    Stream<SourcePoint> streamReplayPoints() {
        return steps.values().stream().flatMap(step -> step.replayPoints.stream());
    }

    /** Adds the next stage of {@code step}, without its results. {@code isLocal} selects the shards of this worker. */
    void addStage(PendingStep step, List<StageMessage> messages, IntPredicate isLocal) {
        long number = step.getAnnouncement().step();
        boolean discardable = consumedStep >= repeatedStep;
        if (discardable && pages.getStateStore().getCache().isWriteFailing()) {
            discardSteps(number);
        }
        if (number <= loggedStep) {
            return;
        }
        var stage = new LoggedStage();
        steps.computeIfAbsent(number, _ -> new LoggedStep(step.getInterval().end(), step.getReplayPoints()))
                .stages
                .add(stage);
        for (int receiver = 0; receiver < messages.size(); receiver++) {
            StageMessage message = messages.get(receiver);
            if (message.isEmpty()) {
                continue;
            }
            if (isLocal.test(receiver) || !message.sharedFrames().isEmpty()) {
                stage.sharedMessages.put(receiver, message);
                sharedSteps.merge(receiver, number, Math::max);
            } else {
                stage.copiedMessages.put(receiver, messageCopies.appendBytes(message.bytes()));
            }
        }
        long maxBytes = pages.getStateStore().getPageShareBytes() / SHARE_DIVISOR;
        while (discardable
                && loggedStep < number
                && messageCopies.getAllocatedBytes() + chunkCopies.getAllocatedBytes() > maxBytes) {
            discardSteps(loggedStep + 1);
        }
    }

    /** Adds results to a stage, and returns what the caller passes on instead of {@code chunk}. */
    PagedChunk addChunk(long step, int stage, PagedChunk chunk, boolean hasLocalWriter) {
        if (!hasStage(step, stage)) {
            return chunk;
        }
        LoggedStage logged = getStep(step).stages.get(stage);
        if (hasLocalWriter) {
            logged.sharedChunks.add(chunk);
            return new PagedChunk(
                    chunk.queryId(),
                    chunk.output(),
                    chunk.rowCount(),
                    chunk.records().createView());
        }
        logged.copiedChunks.add(new CopiedChunk(
                chunk.queryId(),
                chunk.output(),
                chunk.rowCount(),
                chunkCopies.appendBytes(chunk.records().readBytes())));
        return chunk;
    }

    /** Returns the messages of a stage for the shards that {@code isNeeded} selects, and takes its results out of the log. */
    TaskGraph.StageOutput takeOutput(long step, int stage, int shardCount, IntPredicate isNeeded) {
        LoggedStage logged = getStep(step).stages.get(stage);
        List<StageMessage> messages = new ArrayList<>(Collections.nCopies(shardCount, StageMessage.EMPTY));
        logged.sharedMessages.forEach(messages::set);
        logged.copiedMessages.forEach((receiver, entry) -> {
            if (isNeeded.test(receiver)) {
                messages.set(receiver, new StageMessage(messageCopies.readBytes(entry)));
            }
        });
        List<PagedChunk> chunks = new ArrayList<>(logged.sharedChunks);
        logged.sharedChunks.clear();
        for (CopiedChunk chunk : logged.copiedChunks) {
            Page records = pages.addPage(chunkCopies.readBytes(chunk.records()));
            chunks.add(new PagedChunk(chunk.queryId(), chunk.output(), chunk.rowCount(), records));
        }
        discardCopiedChunks(logged);
        return new TaskGraph.StageOutput(messages, chunks, 0, 0);
    }

    /** Follows this task's commit of {@code step}, after which no sink reads the results up to it. */
    void releaseSharedChunks(long step) {
        LoggedStep logged = steps.get(step);
        if (logged != null) {
            logged.stages.forEach(StageLog::releaseSharedChunks);
        }
    }

    /** Begins a generation after {@code startStep}. The sink of the previous one has stopped. */
    void resumeAfter(long startStep) {
        List.copyOf(steps.headMap(startStep, true).keySet()).forEach(this::releaseSharedChunks);
        repeatedStep = steps.isEmpty() ? 0 : steps.lastKey();
        consumedStep = Math.min(consumedStep, startStep);
        committedStep = Math.min(committedStep, startStep);
    }

    /** Notes that all shards have run all stages up to {@code consumed}, and that all output up to {@code committed} is committed. */
    void onProgress(long consumed, Position committed) {
        for (var step : steps.subMap(consumedStep, false, Math.max(consumedStep, consumed), true)
                .values()) {
            step.stages.forEach(stage -> stage.sharedMessages.clear());
        }
        consumedStep = Math.max(consumedStep, consumed);
        for (var step : steps.tailMap(committedStep, false).entrySet()) {
            if (step.getValue().end.isAbove(committed)) {
                break;
            }
            step.getValue().stages.forEach(this::discardCopiedChunks);
            committedStep = step.getKey();
        }
    }

    /** Discards the steps up to {@code lastStep}, also those that have not been added yet. Results that the sink reads remain. */
    void discardSteps(long lastStep) {
        if (lastStep <= loggedStep) {
            return;
        }
        loggedStep = lastStep;
        steps.headMap(lastStep, true).values().removeIf(step -> {
            for (LoggedStage stage : step.stages) {
                stage.copiedMessages.values().forEach(messageCopies::discardEntry);
                stage.copiedMessages.clear();
                stage.sharedMessages.clear();
                discardCopiedChunks(stage);
            }
            return step.stages.stream().allMatch(stage -> stage.sharedChunks.isEmpty());
        });
    }

    private void discardCopiedChunks(LoggedStage stage) {
        stage.copiedChunks.forEach(chunk -> chunkCopies.discardEntry(chunk.records()));
        stage.copiedChunks.clear();
    }

    private static void releaseSharedChunks(LoggedStage stage) {
        stage.sharedChunks.forEach(chunk -> chunk.records().release());
        stage.sharedChunks.clear();
    }

    private LoggedStep getStep(long step) {
        return Objects.requireNonNull(steps.get(step));
    }
}
