package io.bullpen.dataflow.step;

import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.memory.Page;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.StepHistory;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The steps and the inputs that the owner of a shard has forwarded to its follower. They wait in pages until the follower has
 * restored its state and reached them. Its own output is in its {@link StageLog}, and is sent nowhere. It runs on the protocol thread.
 */
public final class FollowedSteps extends StageOutputs {
    private final Scope scope;
    private final PageStore pages;
    private final int shardCount;
    private final StepHistory history;
    private final NavigableMap<Long, FollowedStep> steps = new TreeMap<>();
    private final Deque<FollowedStep> uncommittedSteps = new ArrayDeque<>();

    private @Nullable Receiver receiver;
    private @Nullable Position firstCheckpoint;
    private Position committed = Position.BEGINNING;
    private long receivedStep = -1;
    private long openedStep;

    /** The follower. */
    public interface Receiver extends StageExchange.InputReceiver {
        /** {@code outputCommitted} completes when the owners have committed the step. */
        void openStep(TaskMessage.StepStart start, CompletableFuture<Void> outputCommitted);
    }

    private static final class FollowedStep {
        final TaskMessage.StepStart start;
        /** The input of each further stage, by sending shard. */
        final Deque<Map<Integer, Page>> inputs = new ArrayDeque<>();

        final CompletableFuture<Void> committed = new CompletableFuture<>();
        boolean awaitsInput;
        boolean finished;

        FollowedStep(TaskMessage.StepStart start) {
            this.start = start;
        }
    }

    public FollowedSteps(Scope scope, PageStore pages, int shardCount) {
        this.scope = scope;
        this.pages = pages;
        this.shardCount = shardCount;
        history = new StepHistory(scope, 1);
    }

    /** The first messages may have preceded the follower, but a later gap fails it. */
    public void onStepStart(TaskMessage.StepStart start) {
        if (receivedStep >= 0 && start.step() != receivedStep + 1) {
            throw new IllegalStateException("step %d follows step %d".formatted(start.step(), receivedStep));
        }
        receivedStep = start.step();
        committed = start.committed();
        if (firstCheckpoint == null && start.checkpoint()) {
            firstCheckpoint = start.end();
        }
        if (firstCheckpoint != null) {
            steps.put(start.step(), new FollowedStep(start));
            advanceSteps();
        }
    }

    /** Takes the input of the next stage of step {@code stepNumber}. */
    public void onInput(long stepNumber, List<ShuffleMessage> messages) {
        FollowedStep step = steps.get(stepNumber);
        if (step != null) {
            Map<Integer, Page> input = new TreeMap<>();
            messages.forEach(message ->
                    input.put(message.sender(), pages.addSlice(message.rows().requireEncoded())));
            step.inputs.add(input);
            deliverInput(step);
        }
    }

    public @Nullable Position getFirstCheckpoint() {
        return firstCheckpoint;
    }

    /** Discards the steps up to the complete checkpoint at {@code position}, and returns its step, or nothing if that has yet to arrive. */
    public OptionalLong skipToCheckpoint(Position position) {
        OptionalLong found = steps.values().stream()
                .filter(step -> step.start.checkpoint() && step.start.end().equals(position))
                .mapToLong(step -> step.start.step())
                .max();
        found.ifPresent(checkpointStep -> {
            Map<Long, FollowedStep> skipped = steps.headMap(checkpointStep, true);
            skipped.values()
                    .forEach(step -> step.inputs.forEach(input -> input.values().forEach(Page::release)));
            skipped.clear();
            openedStep = checkpointStep;
        });
        return found;
    }

    /** Must follow {@link #skipToCheckpoint}. */
    public void start(Receiver follower) {
        receiver = follower;
        advanceSteps();
    }

    public boolean isCurrent() {
        return receiver != null && steps.size() <= Sequencer.STEP_CREDITS;
    }

    @Override
    public StepHistory getHistory() {
        return history;
    }

    @Override
    void addOutput(long stepNumber, int stage, boolean lastStage, OutgoingMessages output) {
        output.releaseChunks();
        scope.execute(() -> {
            FollowedStep step = Objects.requireNonNull(steps.get(stepNumber));
            step.finished = lastStage;
            step.awaitsInput = !lastStage;
            deliverInput(step);
            advanceSteps();
        });
    }

    private void deliverInput(FollowedStep step) {
        if (step.awaitsInput && !step.inputs.isEmpty()) {
            step.awaitsInput = false;
            List<StageMessage> input = new ArrayList<>(Collections.nCopies(shardCount, StageMessage.EMPTY));
            step.inputs.remove().forEach((sender, page) -> input.set(sender, new StageMessage(page.takeBytes())));
            Objects.requireNonNull(receiver).acceptInput(step.start.step(), input);
        }
    }

    private void advanceSteps() {
        while (!steps.isEmpty() && steps.firstEntry().getValue().finished) {
            FollowedStep step = steps.pollFirstEntry().getValue();
            history.finishStep(step.start.step(), step.committed);
            uncommittedSteps.add(step);
        }
        while (!uncommittedSteps.isEmpty()
                && !uncommittedSteps.element().start.end().isAbove(committed)) {
            uncommittedSteps.remove().committed.complete(null);
        }
        while (receiver != null
                && openedStep < receivedStep
                && openedStep + 1 < steps.firstKey() + Sequencer.STEP_CREDITS) {
            FollowedStep step = Objects.requireNonNull(steps.get(++openedStep));
            history.onStepStart(step.start);
            receiver.openStep(step.start, step.committed);
        }
    }
}
