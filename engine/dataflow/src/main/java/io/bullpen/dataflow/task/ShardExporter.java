package io.bullpen.dataflow.task;

import io.bullpen.dataflow.graph.StoppedQueries;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.host.TaskHost;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.ShardMove;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Forwards the steps and the inputs of the shards that are about to leave a task to their followers. It runs on the protocol thread. */
final class ShardExporter {
    private final TaskId task;
    private final TaskHost host;
    private final TaskLinks links;
    private final StoppedQueries stoppedQueries;

    private @Nullable ShardMove move;
    private Set<Integer> shards = Set.of();
    /** The first step that was announced during the move. The inputs of earlier ones can have rows that were passed by reference. */
    private long firstStep = Long.MAX_VALUE;

    ShardExporter(TaskId task, TaskHost host, TaskLinks links, StoppedQueries stoppedQueries) {
        this.task = task;
        this.host = host;
        this.links = links;
        this.stoppedQueries = stoppedQueries;
    }

    /** Begins {@code next} unless that has begun, or ends the current move if it is null. */
    void setMove(@Nullable ShardMove next) {
        if (next != null && move != null && next.number() == move.number()) {
            move = next;
            return;
        }
        move = next;
        firstStep = Long.MAX_VALUE;
        shards = links.getShardMap().listShards(task.index()).stream()
                .filter(shard -> next != null && next.destinations().containsKey(shard))
                .collect(Collectors.toCollection(TreeSet::new));
        links.setExportedShards(shards);
    }

    boolean isSwitchImminent() {
        return move != null && move.imminent();
    }

    void onStepStart(TaskMessage.StepStart start) {
        firstStep = Math.min(firstStep, start.step());
        shards.forEach(shard -> sendMessage(shard, start));
    }

    /** Takes the input of a stage of {@code shard}, by sending shard. */
    void onInput(int shard, long step, List<StageMessage> inputs) {
        if (!stoppedQueries.getPendingReasons().isEmpty()) {
            // The input may lack the rows of a stopped query, which the follower would not know.
            shards = Set.of();
        }
        if (shards.contains(shard) && step >= firstStep) {
            List<ShuffleMessage> messages = IntStream.range(0, inputs.size())
                    .filter(sender -> !inputs.get(sender).isEmpty())
                    .mapToObj(sender -> new ShuffleMessage(sender, shard, inputs.get(sender), List.of()))
                    .toList();
            sendMessage(
                    shard,
                    new TaskMessage.Bundle(
                            step,
                            /* sequencerNumber= */ 0,
                            /* stage= */ 0,
                            /* round= */ 0,
                            /* relayed= */ true,
                            /* continued= */ false,
                            messages));
        }
    }

    private void sendMessage(int shard, TaskMessage message) {
        ShardMove current = Objects.requireNonNull(move);
        host.sendMessage(
                Objects.requireNonNull(current.destinations().get(shard)), current.getFollowerId(shard), task, message);
    }
}
