package io.bullpen.dataflow.step;

import io.bullpen.catalog.ShardMap;
import io.bullpen.dataflow.host.TaskLinks;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.dataflow.protocol.Announcement;
import io.bullpen.dataflow.protocol.CopyOutdatedException;
import io.bullpen.dataflow.protocol.ShuffleMessage;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMessage;
import io.bullpen.environment.Scope;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The shuffle of tasks in a single row. Each copy of a task sends one bundle per stage to every copy of every other task, and a receiver uses
 * the first complete one of each task. That is right because the rows of a stage depend only on its step, the log and the catalog.
 *
 * <p>Large output takes several <em>rounds</em>. Two copies divide it differently, so a receiver never mixes their rounds. A sender waits
 * between two rounds for the receipts of the owners that get more, and never for a replica.
 */
final class DirectShuffle implements Shuffle {
    private static final Comparator<StageKey> ORDER = Comparator.comparingLong(StageKey::step)
            .thenComparingInt(StageKey::sequencerNumber)
            .thenComparingInt(StageKey::stage);

    private final TaskLinks links;
    private final Scope scope;
    private final IntFunction<PageStore> pages;
    private final long maxBufferedBytes;
    private final NavigableMap<StageKey, Transfer> transfers = new TreeMap<>(ORDER);
    private Consumer<StageInput> receiver = _ -> {};
    private long startedStep;
    private long finishedStep;
    private long bufferedBytes;

    private record StageKey(long step, int sequencerNumber, int stage) {}

    /** The rounds that have arrived from one copy. */
    private record PartialInput(StageInput input, int roundCount) {}

    /** Both directions of one stage of one step. */
    private static final class Transfer {
        final StageKey key;
        final BitSet completeTasks = new BitSet();
        final Map<TaskId, PartialInput> partialInputs = new HashMap<>();
        final Map<TaskId, Integer> receivedRoundsByCopy = new HashMap<>();

        /** The parts of {@code completeTasks}, until they are passed on. */
        StageInput input;

        List<OutgoingMessages> output = List.of();

        /** The other tasks that get the next round. */
        Set<Integer> receivingTasks = Set.of();

        int sentRoundCount;

        Transfer(StageKey key) {
            this.key = key;
            input = new StageInput(key.step(), key.stage());
        }
    }

    /** {@code pages} takes a local shard. A replica fails if more than {@code maxBufferedBytes} of input wait for it. */
    DirectShuffle(TaskLinks links, Scope scope, IntFunction<PageStore> pages, long maxBufferedBytes) {
        this.links = links;
        this.scope = scope;
        this.pages = pages;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    @Override
    public void setReceiver(Consumer<StageInput> newReceiver) {
        receiver = newReceiver;
    }

    @Override
    public void sendOutput(Announcement step, int stage, List<OutgoingMessages> output, boolean needed) {
        startedStep = Math.max(startedStep, step.getStep());
        Transfer transfer = getTransfer(new StageKey(step.getStep(), step.sequencerNumber(), stage));
        transfer.output = output;
        if (needed) {
            transfer.receivingTasks = IntStream.range(0, links.getTaskCount())
                    .filter(task -> task != links.getTaskIndex())
                    .boxed()
                    .collect(Collectors.toCollection(TreeSet::new));
        } else {
            output.forEach(OutgoingMessages::discardChunks);
        }
        sendRound(transfer);
    }

    @Override
    public void deliverBundle(TaskId sender, TaskMessage.Bundle bundle) {
        scope.execute(() -> onBundle(sender, bundle));
    }

    void onReceipt(TaskId sender, TaskMessage.RoundReceipt receipt) {
        Transfer transfer = transfers.get(new StageKey(receipt.step(), receipt.sequencerNumber(), receipt.stage()));
        if (transfer != null) {
            transfer.receivedRoundsByCopy.put(sender, receipt.round() + 1);
            trySendRound(transfer);
        }
    }

    /** Follows a change of the owners. */
    void resumeRounds() {
        List.copyOf(transfers.values()).forEach(this::trySendRound);
    }

    /** Drops what has arrived and will arrive for the steps up to {@code step}. */
    void discardSteps(long step) {
        finishedStep = Math.max(finishedStep, step);
        while (!transfers.isEmpty() && transfers.firstKey().step() <= finishedStep) {
            Transfer transfer = transfers.pollFirstEntry().getValue();
            releaseInput(transfer.input);
            transfer.partialInputs.values().forEach(partial -> releaseInput(partial.input()));
        }
    }

    private Transfer getTransfer(StageKey key) {
        return transfers.computeIfAbsent(key, Transfer::new);
    }

    private void trySendRound(Transfer transfer) {
        if (!transfer.receivingTasks.isEmpty()
                && transfer.receivingTasks.stream()
                        .allMatch(task -> transfer.receivedRoundsByCopy.getOrDefault(links.getOwner(task), 0)
                                == transfer.sentRoundCount)) {
            sendRound(transfer);
        }
    }

    private void sendRound(Transfer transfer) {
        StageKey key = transfer.key;
        ShardMap shards = links.getShardMap();
        Map<Integer, List<ShuffleMessage>> messagesByTask = OutgoingMessages.takeRounds(transfer.output).stream()
                .collect(Collectors.groupingBy(message -> shards.getTask(message.receiver())));
        Set<Integer> continuedTasks = transfer.output.stream()
                .flatMap(output -> output.listWriters().stream())
                .map(shards::getTask)
                .collect(Collectors.toCollection(TreeSet::new));
        for (int task : transfer.receivingTasks) {
            links.sendToCopies(
                    task,
                    new TaskMessage.Bundle(
                            key.step(),
                            key.sequencerNumber(),
                            key.stage(),
                            transfer.sentRoundCount,
                            /* relayed= */ false,
                            continuedTasks.contains(task),
                            messagesByTask.getOrDefault(task, List.of())));
        }
        addMessages(
                transfer.input, messagesByTask.getOrDefault(links.getTaskIndex(), List.of()), /* pagesRows= */ false);
        transfer.sentRoundCount++;
        transfer.receivingTasks = continuedTasks;
        if (continuedTasks.isEmpty()) {
            transfer.output = List.of();
            completeTask(transfer, links.getTaskIndex());
        }
    }

    private void onBundle(TaskId sender, TaskMessage.Bundle bundle) {
        if (bundle.continued()) {
            links.sendMessage(
                    sender,
                    new TaskMessage.RoundReceipt(
                            bundle.step(), bundle.sequencerNumber(), bundle.stage(), bundle.round()));
        }
        if (bundle.step() <= finishedStep) {
            return;
        }
        Transfer transfer = getTransfer(new StageKey(bundle.step(), bundle.sequencerNumber(), bundle.stage()));
        PartialInput partial = transfer.partialInputs.getOrDefault(
                sender, new PartialInput(new StageInput(bundle.step(), bundle.stage()), 0));
        // A link that has failed may have lost a round.
        if (transfer.completeTasks.get(sender.index()) || bundle.round() != partial.roundCount()) {
            return;
        }
        addMessages(partial.input(), bundle.shuffleMessages(), bundle.step() > startedStep + Sequencer.STEP_CREDITS);
        if (bundle.continued()) {
            transfer.partialInputs.put(sender, new PartialInput(partial.input(), bundle.round() + 1));
        } else {
            transfer.partialInputs.remove(sender);
            transfer.input.addInput(partial.input());
            completeTask(transfer, sender.index());
        }
        if (bufferedBytes > maxBufferedBytes
                && !links.getOwner(links.getTaskIndex()).equals(links.getId())) {
            throw new CopyOutdatedException("the replica lags by %d bytes of input, and the limit is %d"
                    .formatted(bufferedBytes, maxBufferedBytes));
        }
    }

    private void completeTask(Transfer transfer, int task) {
        transfer.completeTasks.set(task);
        if (transfer.completeTasks.cardinality() == links.getTaskCount()) {
            StageInput input = transfer.input;
            transfer.input = new StageInput(input.getStep(), input.getStage());
            bufferedBytes -= input.getByteCount();
            receiver.accept(input);
        }
    }

    private void addMessages(StageInput input, List<ShuffleMessage> messages, boolean pagesRows) {
        bufferedBytes += ShuffleMessage.countBytes(messages);
        input.addMessages(messages, pages, pagesRows);
    }

    private void releaseInput(StageInput input) {
        bufferedBytes -= input.getByteCount();
        input.releasePages();
    }
}
