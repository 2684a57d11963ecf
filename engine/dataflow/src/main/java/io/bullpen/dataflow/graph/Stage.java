package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.state.SectionWriter;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.runtime.StageChannel;
import io.bullpen.runtime.StageLink;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.StepListener;
import io.bullpen.state.StateStore;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operators of one fragment that run between two rounds of messages. */
final class Stage {
    private final List<StepListener> listeners = new ArrayList<>();

    /** Most listeners ignore most steps, and visiting one costs several cache misses. */
    private final LongArrayList idleEndNanos = new LongArrayList();

    private final List<StatefulNode> statefulNodes = new ArrayList<>();
    private final ExchangeGroup exchanges;
    private final Int2ObjectMap<StageChannel> inputsByChannel = new Int2ObjectLinkedOpenHashMap<>();

    private final IntSet joinedChannels = new IntAVLTreeSet();
    private final List<Stage> dependencies = new ArrayList<>();

    /** The work that was appended last. Unlike the other fields, it belongs to the thread that drives the graph. */
    private CompletableFuture<?> lastWork = CompletableFuture.allOf();

    private @Nullable Step currentStep;
    private int finishedCount;

    private record Actions(Consumer<Step> beginAction, Runnable finishAction) implements StepListener {
        @Override
        public void beginStep(Step step) {
            beginAction.accept(step);
        }

        @Override
        public void finishStep(Step step) {
            finishAction.run();
        }
    }

    Stage(TaskLocation location) {
        exchanges = new ExchangeGroup(location);
    }

    /** Adds a listener after its input, so that it finishes a step after the input has emitted its last rows. */
    void addListener(StepListener listener) {
        listeners.add(listener);
        idleEndNanos.add(Long.MIN_VALUE);
    }

    /** Runs {@code action} in each step, after the operators added so far have finished it and before the others do. */
    void addFinishAction(Runnable action) {
        addActions(_ -> {}, action);
    }

    /** Is {@link #addFinishAction} with a further action at the beginning of each step. */
    void addActions(Consumer<Step> beginAction, Runnable finishAction) {
        addListener(new Actions(beginAction, finishAction));
    }

    /** Returns the link to {@code receiver}, which is the next stage of any fragment. */
    StageLink linkTo(Stage receiver, IntSupplier channelIndexes) {
        return channel -> {
            int channelIndex = channelIndexes.getAsInt();
            receiver.addInput(channelIndex, channel);
            return exchanges.addChannel(channelIndex, channel);
        };
    }

    /** Makes the work of this stage wait for what was appended to {@code other} before. */
    void addDependency(Stage other) {
        dependencies.add(other);
    }

    void addInput(int channelIndex, StageChannel channel) {
        inputsByChannel.put(channelIndex, channel);
    }

    /** Makes this stage take the frames of those channels that feed joins in ascending order of their sizes. */
    void addJoinedChannel(int channelIndex) {
        joinedChannels.add(channelIndex);
    }

    /** Passes each of this stage's channels its frames, if it has any. */
    void receiveFrames(Int2ObjectMap<List<StageChannel.Frame>> framesByChannel) {
        int[] joinedBySize = joinedChannels.toIntArray();
        IntArrays.stableSort(
                joinedBySize,
                (first, second) ->
                        Long.compare(countBytes(framesByChannel.get(first)), countBytes(framesByChannel.get(second))));
        int joinedCount = 0;
        for (Int2ObjectMap.Entry<StageChannel> input : Int2ObjectMaps.fastIterable(inputsByChannel)) {
            boolean isJoined = joinedChannels.contains(input.getIntKey());
            int channelIndex = isJoined ? joinedBySize[joinedCount++] : input.getIntKey();
            List<StageChannel.Frame> frames = framesByChannel.get(channelIndex);
            if (frames != null) {
                (isJoined ? inputsByChannel.get(channelIndex) : input.getValue()).receiveFrames(frames);
            }
        }
    }

    /** Calls {@code starter} once all earlier work of this stage and its dependencies has succeeded. */
    <T> CompletableFuture<T> appendWork(Supplier<CompletableFuture<T>> starter) {
        CompletableFuture<?> ready = lastWork;
        for (Stage dependency : dependencies) {
            ready = CompletableFuture.allOf(ready, dependency.lastWork);
        }
        CompletableFuture<T> work = ready.thenCompose(_ -> starter.get());
        lastWork = CompletableFuture.allOf(work);
        return work;
    }

    void addStatefulNode(StatefulNode node) {
        statefulNodes.add(node);
    }

    long measureStateBytes() {
        return statefulNodes.stream().mapToLong(StatefulNode::getRetainedBytes).sum();
    }

    SectionWriter createSectionWriter(StateStore store) {
        return SectionWriter.forCheckpoint(statefulNodes, store);
    }

    Step getStep() {
        return Objects.requireNonNull(currentStep);
    }

    /** Returns the channels that end this stage. */
    ExchangeGroup getExchanges() {
        return exchanges;
    }

    void beginStep(Step step) {
        currentStep = step;
        finishedCount = 0;
        for (int i = 0; i < listeners.size(); i++) {
            if (needsStep(i, step)) {
                listeners.get(i).beginStep(step);
            }
        }
    }

    /** Returns false if a listener has yielded. The next call continues with that one. */
    boolean tryFinishStep() {
        Step step = getStep();
        for (; finishedCount < listeners.size(); finishedCount++) {
            if (needsStep(finishedCount, step)) {
                StepListener listener = listeners.get(finishedCount);
                if (!listener.tryFinishStep(step)) {
                    return false;
                }
                idleEndNanos.set(finishedCount, listener.getIdleEndNanos());
            }
        }
        return true;
    }

    private static long countBytes(@Nullable List<StageChannel.Frame> frames) {
        return frames == null
                ? 0
                : frames.stream().mapToLong(StageChannel.Frame::getByteCount).sum();
    }

    private boolean needsStep(int listenerIndex, Step step) {
        return step.cut() || step.end().timeNanos() >= idleEndNanos.getLong(listenerIndex);
    }
}
