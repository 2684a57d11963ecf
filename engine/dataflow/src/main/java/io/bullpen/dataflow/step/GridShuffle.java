package io.bullpen.dataflow.step;

import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.Announcement;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The shuffle of tasks that form several rows, and have no replicas. Large output takes several <em>rounds</em>. A task sends one only
 * after it has received the previous one from all tasks, so no receiver has more than two in transit.
 */
final class GridShuffle implements Shuffle {
    private final GridRelay relay;
    private final IntFunction<PageStore> pages;
    private final Map<Long, OpenStage> stagesByStep = new HashMap<>();
    private Consumer<StageInput> receiver = _ -> {};

    private record OpenStage(List<OutgoingMessages> output, StageInput input) {}

    /** {@code pages} takes a local shard. */
    GridShuffle(TaskLinks links, Scope scope, IntFunction<PageStore> pages) {
        this.pages = pages;
        relay = new GridRelay(links, round -> scope.execute(() -> onRound(round)));
    }

    @Override
    public void setReceiver(Consumer<StageInput> newReceiver) {
        receiver = newReceiver;
    }

    @Override
    public void sendOutput(Announcement step, int stage, List<OutgoingMessages> output, boolean needed) {
        var open = new OpenStage(output, new StageInput(step.getStep(), stage));
        stagesByStep.put(step.getStep(), open);
        sendRound(open, 0);
    }

    @Override
    public void deliverBundle(TaskId sender, TaskMessage.Bundle bundle) {
        relay.onBundle(bundle);
    }

    private void sendRound(OpenStage open, int round) {
        List<ShuffleMessage> messages = OutgoingMessages.takeRounds(open.output());
        relay.sendMessages(
                open.input().getStep(),
                open.input().getStage(),
                round,
                messages,
                open.output().stream().anyMatch(OutgoingMessages::hasChunks));
    }

    /** A round includes this task's own part, so its stage is open. */
    private void onRound(TaskMessage.Bundle round) {
        OpenStage open = Objects.requireNonNull(stagesByStep.get(round.step()));
        open.input().addMessages(round.shuffleMessages(), pages, /* pagesRows= */ false);
        if (round.continued()) {
            sendRound(open, round.round() + 1);
        } else {
            stagesByStep.remove(round.step());
            receiver.accept(open.input());
        }
    }
}
