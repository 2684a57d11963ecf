package io.bullpen.dataflow.step;

import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskGrid;
import io.bullpen.dataflow.protocol.TaskMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One task's part in moving the shuffle messages of a stage to their receivers, in the two hops of the {@link TaskGrid}. In each
 * hop, a task sends every neighbor exactly one bundle, even an empty one, so counting bundles shows when a hop is
 * complete.
 *
 * <p>A bundle is handled by the thread that delivers it, so a relay never waits for a stage of the relaying task, and that
 * task's thread wakes once per round.
 */
final class GridRelay {
    private final TaskLinks links;
    private final TaskGrid grid;
    private final Consumer<TaskMessage.Bundle> receiver;
    private final List<Integer> relaysByColumn;
    private final List<Integer> columnTasks;
    private final int senderCount;
    private final Map<Hop, List<TaskMessage.Bundle>> arrivedBundles = new HashMap<>();

    private record Hop(long step, int stage, int round, boolean relayed) {}

    /** Passes {@code receiver} one bundle per step, stage and round, with everything that all tasks have sent to this one. */
    GridRelay(TaskLinks links, Consumer<TaskMessage.Bundle> receiver) {
        this.links = links;
        this.receiver = receiver;
        grid = links.getGrid();
        int task = links.getTaskIndex();
        relaysByColumn = IntStream.range(0, grid.columnCount())
                .mapToObj(column -> grid.findRelay(task, column))
                .toList();
        columnTasks = grid.listColumn(grid.getColumn(task));
        senderCount = grid.countSenders(task);
    }

    /** Sends a round of the output of {@code stage}. Every task sends each round, until none is {@code continued}. */
    void sendMessages(long step, int stage, int round, List<ShuffleMessage> shuffleMessages, boolean continued) {
        sendHop(
                new Hop(step, stage, round, /* relayed= */ false),
                continued,
                shuffleMessages,
                relaysByColumn,
                shard -> grid.getColumn(links.getShardMap().getTask(shard)));
    }

    /** Any thread may call it. */
    void onBundle(TaskMessage.Bundle bundle) {
        Hop hop = new Hop(bundle.step(), bundle.stage(), bundle.round(), bundle.relayed());
        List<TaskMessage.Bundle> bundles;
        synchronized (arrivedBundles) {
            bundles = arrivedBundles.computeIfAbsent(hop, _ -> new ArrayList<>());
            bundles.add(bundle);
            if (bundles.size() < (hop.relayed() ? columnTasks.size() : senderCount)) {
                return;
            }
            arrivedBundles.remove(hop);
        }
        List<ShuffleMessage> shuffleMessages = new ArrayList<>();
        bundles.forEach(each -> shuffleMessages.addAll(each.shuffleMessages()));
        boolean continued = bundles.stream().anyMatch(TaskMessage.Bundle::continued);
        if (hop.relayed()) {
            receiver.accept(new TaskMessage.Bundle(
                    hop.step(),
                    links.getId().generation(),
                    hop.stage(),
                    hop.round(),
                    /* relayed= */ true,
                    continued,
                    shuffleMessages));
        } else {
            sendHop(
                    new Hop(hop.step(), hop.stage(), hop.round(), /* relayed= */ true),
                    continued,
                    shuffleMessages,
                    columnTasks,
                    shard -> grid.getRow(links.getShardMap().getTask(shard)));
        }
    }

    /** {@code neighborIndex} maps the receiving shard of a shuffle message to the neighbor through which it is reached. */
    private void sendHop(
            Hop hop,
            boolean continued,
            List<ShuffleMessage> shuffleMessages,
            List<Integer> neighbors,
            IntUnaryOperator neighborIndex) {
        List<List<ShuffleMessage>> shuffleMessagesByNeighbor = Stream.<List<ShuffleMessage>>generate(ArrayList::new)
                .limit(neighbors.size())
                .toList();
        for (ShuffleMessage shuffleMessage : shuffleMessages) {
            shuffleMessagesByNeighbor
                    .get(neighborIndex.applyAsInt(shuffleMessage.receiver()))
                    .add(shuffleMessage);
        }
        for (int index = 0; index < neighbors.size(); index++) {
            var bundle = new TaskMessage.Bundle(
                    hop.step(),
                    links.getId().generation(),
                    hop.stage(),
                    hop.round(),
                    hop.relayed(),
                    continued,
                    shuffleMessagesByNeighbor.get(index));
            if (neighbors.get(index) == links.getTaskIndex()) {
                onBundle(bundle);
            } else {
                links.sendMessage(neighbors.get(index), bundle);
            }
        }
    }
}
