package io.bullpen.dataflow.step;

import io.bullpen.catalog.ShardMap;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.Announcement;
import io.bullpen.dataflow.protocol.StepHistory;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.sink.TaskSink;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/**
 * Joins the shards of one task to the other tasks and to the sink. It sends the output of a stage when all local shards have run
 * it, gives each of them its input for the next stage, and passes each query's results to the sink after its last stage. It runs on the
 * task's protocol thread.
 */
public final class StageExchange extends StageOutputs {
    private final ShardMap shardMap;
    private final int localShardCount;
    private final Scope scope;
    private final TaskSink sink;
    private final StepHistory history;
    private final Runnable progressListener;
    private final ObjIntConsumer<String> stopListener;
    private final TaskInbox inbox;
    private final SortedMap<Integer, InputReceiver> receiversByShard = new TreeMap<>();
    private final SortedMap<Long, OpenStep> openSteps = new TreeMap<>();

    private Position committed = Position.BEGINNING;
    private long finishedStep;
    private long finishedStepBytes;
    private long finishedNanos = Long.MIN_VALUE;

    /** Takes the input of the stage after the one that a shard has last run in {@code step}, by sending shard. */
    public interface InputReceiver {
        void acceptInput(long step, List<StageMessage> inputs);
    }

    private final class OpenStep {
        final int sequencerNumber;
        final TaskMessage.StepStart announcement;
        /** The output of the stage that the local shards are running, or that is being sent. */
        final List<OutgoingMessages> outgoing = new ArrayList<>();

        final long announcedMillis = scope.getElapsedMillis();
        final StepOutput output = new StepOutput();
        final CompletableFuture<Void> committed = new CompletableFuture<>();

        boolean inLastStage;
        /** The stages whose output has arrived from all shards, or {@code Integer.MAX_VALUE} after the last one. */
        int completeStageCount;

        long sentBytes;
        long receivedBytes;

        OpenStep(Announcement announced) {
            sequencerNumber = announced.sequencerNumber();
            announcement = announced.start();
        }

        void addChunk(int stage, int sender, PagedChunk chunk) {
            if (chunk.output() == PagedChunk.STOP_OUTPUT) {
                stopListener.accept(chunk.takeChunk().records().decodeUtf8(), chunk.queryId());
                return;
            }
            output.addChunk(stage, sender, chunk);
            receivedBytes += chunk.records().getLength();
        }
    }

    /** The first step follows {@code startStep}. {@code progressListener} runs after each finished step. {@code stopListener} takes the reason and the ID of a stopped query. */
    public StageExchange(
            TaskInbox inbox,
            Scope scope,
            TaskSink sink,
            long startStep,
            Runnable progressListener,
            ObjIntConsumer<String> stopListener) {
        finishedStep = startStep;
        this.stopListener = stopListener;
        TaskLinks links = inbox.getLinks();
        this.inbox = inbox;
        this.scope = scope;
        this.sink = sink;
        this.progressListener = progressListener;
        shardMap = links.getShardMap();
        localShardCount = shardMap.listShards(links.getTaskIndex()).size();
        history = new StepHistory(scope, localShardCount);
        inbox.getShuffle().setReceiver(this::onInput);
    }

    /** Each local shard must be added before the first step. {@code pages} holds the received output whose writer it is. */
    public void addShard(int shard, InputReceiver receiver, PageStore pages) {
        receiversByShard.put(shard, receiver);
        inbox.setPages(shard, pages);
    }

    /** Returns a future that completes when this task has committed the output of the step. */
    public CompletableFuture<Void> openStep(Announcement announced) {
        TaskMessage.StepStart start = announced.start();
        if (openSteps.isEmpty()) {
            // A replica begins after its checkpoint.
            finishedStep = start.step() - 1;
        }
        OpenStep step = new OpenStep(announced);
        openSteps.put(start.step(), step);
        history.onStepStart(start);
        return step.committed;
    }

    /** Tells a replica that no owner needs its output of the steps up to {@code position}. */
    public void onCommitted(Position position) {
        committed = position;
    }

    @Override
    public StepHistory getHistory() {
        return history;
    }

    public StepProgress sampleProgress() {
        if (openSteps.isEmpty()) {
            return new StepProgress(finishedNanos, finishedNanos, 0, 0, /* exchanging= */ false);
        }
        OpenStep oldest = openSteps.firstEntry().getValue();
        return new StepProgress(
                openSteps.lastEntry().getValue().announcement.end().timeNanos(),
                finishedNanos,
                openSteps.size(),
                scope.getElapsedMillis() - oldest.announcedMillis,
                /* exchanging= */ oldest.outgoing.size() == localShardCount);
    }

    public int countOpenSteps() {
        return openSteps.size();
    }

    public long getFinishedStep() {
        return finishedStep;
    }

    /** Returns the larger of the bytes that the task sent and received in its last finished step, per shard. */
    public long getFinishedStepBytes() {
        return finishedStepBytes;
    }

    @Override
    void addOutput(long stepNumber, int stage, boolean lastStage, OutgoingMessages output) {
        scope.execute(() -> {
            OpenStep step = getStep(stepNumber);
            output.getLocalChunks().forEach(chunk -> step.addChunk(stage, output.getSender(), chunk));
            step.sentBytes += output.getByteCount();
            step.inLastStage = lastStage;
            step.outgoing.add(output);
            if (step.outgoing.size() == localShardCount) {
                List<OutgoingMessages> outgoing = List.copyOf(step.outgoing);
                // An empty step at the committed position may be unfinished.
                inbox.getShuffle()
                        .sendOutput(
                                new Announcement(step.sequencerNumber, step.announcement),
                                stage,
                                outgoing,
                                !committed.isAbove(step.announcement.end()));
            }
        });
    }

    /** A step whose output takes fewer rounds can be complete before its predecessor. */
    private void finishSteps() {
        for (OpenStep step = openSteps.get(finishedStep + 1);
                step != null && step.completeStageCount == Integer.MAX_VALUE;
                step = openSteps.get(finishedStep + 1)) {
            openSteps.remove(++finishedStep);
            finishedNanos = step.announcement.end().timeNanos();
            inbox.discardSteps(finishedStep);
            finishedStepBytes = Math.max(step.sentBytes, step.receivedBytes) / localShardCount;
            commitOutput(step);
            progressListener.run();
        }
    }

    private void commitOutput(OpenStep step) {
        TaskMessage.StepStart announcement = step.announcement;
        var _ = sink.addStep(announcement.end(), step.output.listRemainingChunks())
                .thenAccept(step.committed::complete);
        history.finishStep(announcement.step(), step.committed);
        if (announcement.checkpoint()) {
            var _ = sink.requireReadPositions();
        }
        if (announcement.isUrgent()) {
            sink.expediteCommit();
        }
        sink.flush();
    }

    /** The input includes this task's own part, so its step is open, and all local shards have run its stage. */
    private void onInput(StageInput input) {
        OpenStep step = getStep(input.getStep());
        step.outgoing.clear();
        step.receivedBytes += input.countRowBytes();
        input.takeChunks((chunk, sender) -> step.addChunk(input.getStage(), sender, chunk));
        if (step.inLastStage) {
            step.completeStageCount = Integer.MAX_VALUE;
            finishSteps();
        } else {
            input.takeRows(receiversByShard.keySet(), shardMap.getShardCount())
                    .forEach((shard, rows) ->
                            Objects.requireNonNull(receiversByShard.get(shard)).acceptInput(input.getStep(), rows));
            step.completeStageCount++;
        }
        passResults();
    }

    /** Passes on the results of unfinished steps that follow all earlier results of their queries. */
    private void passResults() {
        int stageCount = Integer.MAX_VALUE;
        for (OpenStep step : openSteps.values()) {
            stageCount = Math.min(stageCount, step.completeStageCount);
            // After a plan change, a query may end in another stage, or have another version.
            if (!step.output.tryPassResults(stageCount, step.announcement.end(), sink)
                    || step.announcement.planChange()) {
                break;
            }
        }
        sink.flush();
    }

    private OpenStep getStep(long step) {
        return Objects.requireNonNull(openSteps.get(step));
    }
}
