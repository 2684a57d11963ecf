package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.RowCounter;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputCollector;
import io.bullpen.dataflow.graph.output.OutputSharing;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.graph.state.SectionWriter;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.SerialQueue;
import io.bullpen.environment.WorkQueue;
import io.bullpen.exchange.RowChannel;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import io.bullpen.state.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operators of a shard that share buffers, and so run one after another. Each of its stages is one work item per step.
 * Different fragments share only what is immutable or thread-safe.
 */
final class Fragment {
    private final BufferPool pool;
    private final WorkQueue queue;
    private final LongSupplier nanoClock;
    private final StoppedQueries stoppedQueries;
    private final OperatorSampler sampler;
    private final List<OperatorGuard> guards = new ArrayList<>();
    private final FragmentGauges gauges = new FragmentGauges();
    private final StageList stages;
    private final Supplier<Long> stateGauge;
    private final OutputCollector outputs;
    private final OutputSharing outputSharing = new OutputSharing();
    private final OperatorTimer timer = new OperatorTimer();
    private final RowCounter computedRows = new RowCounter();

    /** The operators that cannot free their memory. */
    private final List<Operator> unmanagedOperators = new ArrayList<>();

    /** The channels whose rows this fragment sorts. */
    private final List<RowChannel> channels = new ArrayList<>();

    /** The nanoseconds and the computed rows since {@link #takeWork}. A simulated thread takes no time. */
    private final AtomicLong work = new AtomicLong();

    private Set<Integer> appliedStops = Set.of();

    private final AtomicLong maxFreezeNanos = new AtomicLong();

    /** {@code channelIndexes} numbers the channels of the whole graph. */
    Fragment(WorkQueue parentQueue, BufferPool pool, GraphContext context, IntSupplier channelIndexes) {
        this.pool = pool;
        queue = new SerialQueue(parentQueue);
        nanoClock = context.nanoClock();
        stoppedQueries = context.stoppedQueries();
        sampler = context.sampler();
        stages = new StageList(context.location(), channelIndexes);
        stateGauge = gauges.addGauge(0L, stages::measureStateBytes);
        outputs = new OutputCollector(context.pages(), context.committedOutputs());
    }

    BufferPool getPool() {
        return pool;
    }

    StageList getStages() {
        return stages;
    }

    OutputCollector getOutputs() {
        return outputs;
    }

    OutputSharing getOutputSharing() {
        return outputSharing;
    }

    OperatorTimer getTimer() {
        return timer;
    }

    RowCounter getComputedRows() {
        return computedRows;
    }

    FragmentGauges getGauges() {
        return gauges;
    }

    long measureStateBytes() {
        return stateGauge.get();
    }

    OperatorGuard createGuard(List<Integer> queryIds) {
        guards.add(new OperatorGuard(queryIds, timer, stoppedQueries));
        return guards.getLast();
    }

    /** Stops the operators of the queries that have been stopped since the last call. No operator may be within a batch. */
    void applyStops() {
        Set<Integer> stoppedIds = stoppedQueries.getQueryIds();
        if (stoppedIds.size() > appliedStops.size()) {
            appliedStops = stoppedIds;
            guards.forEach(guard -> guard.applyStops(stoppedIds));
        }
    }

    long takeWork() {
        return work.getAndSet(0);
    }

    void addUnmanagedOperator(Operator operator) {
        unmanagedOperators.add(operator);
    }

    void addChannel(RowChannel channel) {
        channels.add(channel);
    }

    /**
     * Runs {@code stage} for {@code step}, after its earlier steps.
     *
     * @param input passes the step's rows to the operators
     * @param clock times the operators, unless it is null
     */
    CompletableFuture<TaskGraph.StageOutput> startStage(
            Stage stage, Step step, Runnable input, @Nullable Scheduler clock) {
        return stage.appendWork(() -> {
            var run = new StageRun(stage);
            queue.executeItem(
                    step.end().timeNanos(),
                    () -> run.runPart(() -> {
                        timer.setClock(clock);
                        sampler.addTimer(timer);
                        outputs.beginStep(step.end());
                        stage.beginStep(step);
                        input.run();
                    }));
            return run.output;
        });
    }

    /** Returns the state of {@code stage} between the last step that it has started and its next one. That takes several work items. */
    CompletableFuture<PageList> startWritingState(Stage stage, StateStore store) {
        return stage.appendWork(() -> {
            CompletableFuture<PageList> section = new CompletableFuture<>();
            writeNextPart(stage.createSectionWriter(store), section);
            return section;
        });
    }

    /** Returns the longest work item of {@link #startWritingState} so far. */
    long getMaxFreezeNanos() {
        return maxFreezeNanos.get();
    }

    /** Returns a gauge of the memory of the buffers and caches. It clears the caches if they exceed {@code maxCacheBytes}. */
    Supplier<Long> addBufferGauge(long maxCacheBytes) {
        return gauges.addGauge(0L, () -> reconcileBuffers(maxCacheBytes));
    }

    private void writeNextPart(SectionWriter writer, CompletableFuture<PageList> section) {
        var _ = queue.submitItem(Long.MIN_VALUE + 1, () -> {
                    long startNanos = nanoClock.getAsLong();
                    Optional<PageList> written = gauges.runExclusively(writer::writeNextPart);
                    maxFreezeNanos.accumulateAndGet(nanoClock.getAsLong() - startNanos, Math::max);
                    written.ifPresentOrElse(section::complete, () -> writeNextPart(writer, section));
                    return written;
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        section.completeExceptionally(failure);
                    }
                });
    }

    private long reconcileBuffers(long maxCacheBytes) {
        long cacheBytes =
                unmanagedOperators.stream().mapToLong(Operator::getCacheBytes).sum()
                        + channels.stream().mapToLong(RowChannel::getCacheBytes).sum();
        if (cacheBytes > maxCacheBytes) {
            unmanagedOperators.forEach(Operator::clearCaches);
            channels.forEach(RowChannel::clearCaches);
        }
        return pool.getStringResults().getRetainedBytes()
                + unmanagedOperators.stream()
                        .mapToLong(Operator::getRetainedBytes)
                        .sum()
                + channels.stream().mapToLong(RowChannel::getRetainedBytes).sum();
    }

    /** One step of one stage. It takes several work items if an operator yields its thread during a pass over state on disk. */
    private final class StageRun {
        private final Stage stage;
        private final CompletableFuture<TaskGraph.StageOutput> output = new CompletableFuture<>();
        private long busyNanos;

        StageRun(Stage stage) {
            this.stage = stage;
        }

        void runPart(Runnable beginning) {
            try {
                gauges.runExclusively(() -> tryFinishStep(beginning))
                        .ifPresentOrElse(
                                output::complete,
                                // No other stage may use the buffers before this one has finished, so it has the lowest
                                // rank.
                                () -> queue.executeItem(Long.MIN_VALUE, () -> runPart(() -> {})));
            } catch (RuntimeException | Error failure) {
                sampler.removeTimer(timer);
                stages.runFailureActions();
                output.completeExceptionally(failure);
            }
        }

        private Optional<TaskGraph.StageOutput> tryFinishStep(Runnable beginning) {
            long startNanos = nanoClock.getAsLong();
            applyStops();
            beginning.run();
            if (!stage.tryFinishStep()) {
                busyNanos += nanoClock.getAsLong() - startNanos;
                return Optional.empty();
            }
            List<PagedChunk> chunks = outputs.takeChunks();
            List<StageMessage> messages = stage.getExchanges().takeMessages();
            busyNanos += nanoClock.getAsLong() - startNanos;
            work.addAndGet(busyNanos + computedRows.getCount());
            sampler.removeTimer(timer);
            return Optional.of(new TaskGraph.StageOutput(messages, chunks, computedRows.takeCount(), busyNanos));
        }
    }
}
