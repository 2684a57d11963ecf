package io.bullpen.dataflow.step;

import io.bullpen.catalog.ShardMap;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.StepHistory;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.dataflow.sink.TaskSink;
import io.bullpen.environment.Scope;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;

/**
 * Joins the shards of one task to the other tasks and to the sink. It sends the output of a stage when all local shards have run
 * it, gives each of them its input for the next stage, and passes each query's results to the sink after its last stage. It runs on the
 * task's protocol thread.
 */
public final class StageExchange {
    private final ShardMap shardMap;
    private final int localShardCount;
    private final Scope scope;
    private final TaskSink sink;
    private final StepHistory history;
    private final Runnable progressListener;
    private final ObjIntConsumer<String> stopListener;
    private final Shuffle shuffle;
    private final SortedMap<Integer, LocalShard> shards = new TreeMap<>();
    private final SortedMap<Long, OpenStep> openSteps = new TreeMap<>();

    private long finishedStep;
    private long finishedStepBytes;
    private long finishedNanos = Long.MIN_VALUE;

    /** Takes the input of the stage after the one that a shard has last run in {@code step}, by sending shard. */
    public interface InputReceiver {
        void acceptInput(long step, List<StageMessage> inputs);
    }

    private record LocalShard(InputReceiver receiver, PageStore pages) {}

    private final class OpenStep {
        final TaskMessage.StepStart announcement;
        /** The output of the stage that the local shards are running, or that is being sent. */
        final List<OutgoingMessages> outgoing = new ArrayList<>();

        final long announcedMillis = scope.getElapsedMillis();
        final StepOutput output = new StepOutput();
        final CompletableFuture<Void> committed = new CompletableFuture<>();
        List<ShuffleMessage> firstRound = List.of();
        boolean inLastStage;
        /** The stages whose output has arrived from all shards, or {@code Integer.MAX_VALUE} after the last one. */
        int completeStageCount;

        long sentBytes;
        long receivedBytes;

        OpenStep(TaskMessage.StepStart announcement) {
            this.announcement = announcement;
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
            TaskLinks links,
            Scope scope,
            TaskSink sink,
            long startStep,
            Runnable progressListener,
            ObjIntConsumer<String> stopListener) {
        finishedStep = startStep;
        this.stopListener = stopListener;
        this.scope = scope;
        this.sink = sink;
        this.progressListener = progressListener;
        shardMap = links.getShardMap();
        localShardCount = shardMap.listShards(links.getTaskIndex()).size();
        history = new StepHistory(scope, localShardCount);
        shuffle = new Shuffle(links, round -> scope.execute(() -> onRound(round)));
    }

    /** Each local shard must be added before the first step. {@code pages} holds the received output whose writer it is. */
    public void addShard(int shard, InputReceiver receiver, PageStore pages) {
        shards.put(shard, new LocalShard(receiver, pages));
    }

    /** Returns a future that completes when this task has committed the output of the step. */
    public CompletableFuture<Void> openStep(TaskMessage.StepStart start) {
        OpenStep step = new OpenStep(start);
        openSteps.put(start.step(), step);
        history.onStepStart(start);
        return step.committed;
    }

    /** Any thread may call it. */
    public void onBundle(TaskMessage.Bundle bundle) {
        shuffle.onBundle(bundle);
    }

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

    /** Takes what a shard has produced in a stage, on the thread of that shard. */
    void addOutput(long stepNumber, int stage, boolean lastStage, OutgoingMessages output) {
        scope.execute(() -> {
            OpenStep step = getStep(stepNumber);
            output.getLocalChunks().forEach(chunk -> step.addChunk(stage, output.getSender(), chunk));
            step.sentBytes += output.getByteCount();
            step.inLastStage = lastStage;
            step.outgoing.add(output);
            if (step.outgoing.size() == localShardCount) {
                sendRound(stepNumber, stage, 0);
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

    private void sendRound(long stepNumber, int stage, int round) {
        List<OutgoingMessages> outgoing = getStep(stepNumber).outgoing;
        List<ShuffleMessage> messages = new ArrayList<>();
        outgoing.forEach(ofShard -> messages.addAll(ofShard.takeRound()));
        shuffle.sendMessages(
                stepNumber, stage, round, messages, outgoing.stream().anyMatch(OutgoingMessages::hasChunks));
    }

    /** A round includes this task's own part, so its step is open, and all local shards have run its stage. */
    private void onRound(TaskMessage.Bundle round) {
        OpenStep step = getStep(round.step());
        for (ShuffleMessage message : round.shuffleMessages()) {
            step.receivedBytes += message.rows().getByteCount();
            for (OutputChunk chunk : message.chunks()) {
                Page records = Objects.requireNonNull(shards.get(message.receiver()))
                        .pages()
                        .addSlice(chunk.records());
                step.addChunk(
                        round.stage(),
                        message.sender(),
                        new PagedChunk(chunk.queryId(), chunk.output(), chunk.rowCount(), records));
            }
        }
        if (round.round() == 0) {
            step.firstRound = round.shuffleMessages().stream()
                    .map(message -> new ShuffleMessage(message.sender(), message.receiver(), message.rows(), List.of()))
                    .toList();
        }
        if (round.continued()) {
            sendRound(round.step(), round.stage(), round.round() + 1);
        } else if (step.inLastStage) {
            step.completeStageCount = Integer.MAX_VALUE;
            finishSteps();
            passResults();
        } else {
            step.outgoing.clear();
            deliverRows(round.step(), step.firstRound);
            step.firstRound = List.of();
            step.completeStageCount++;
            passResults();
        }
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

    private void deliverRows(long stepNumber, List<ShuffleMessage> messages) {
        Map<Integer, List<ShuffleMessage>> messagesByReceiver =
                messages.stream().collect(Collectors.groupingBy(ShuffleMessage::receiver));
        shards.forEach((index, shard) -> {
            List<StageMessage> input =
                    new ArrayList<>(Collections.nCopies(shardMap.getShardCount(), StageMessage.EMPTY));
            messagesByReceiver
                    .getOrDefault(index, List.of())
                    .forEach(message -> input.set(message.sender(), message.rows()));
            shard.receiver().acceptInput(stepNumber, input);
        });
    }

    private OpenStep getStep(long step) {
        return Objects.requireNonNull(openSteps.get(step));
    }
}
