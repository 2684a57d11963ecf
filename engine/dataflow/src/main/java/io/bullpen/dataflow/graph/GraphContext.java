package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.output.CommittedOutputs;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.environment.WorkQueue;
import io.bullpen.exchange.ExchangeResources;
import java.util.function.LongSupplier;

/**
 * What all graphs of one shard use, whatever their plan.
 *
 * @param exchanges is shared with the other shards of the task
 * @param sourceQueue runs the fragment that reads the source rows
 * @param queue runs the other fragments
 * @param nanoClock measures the duration of a work item, on its thread
 */
public record GraphContext(
        TaskLocation location,
        PageStore pages,
        ExchangeResources exchanges,
        WorkQueue sourceQueue,
        WorkQueue queue,
        LongSupplier nanoClock,
        StoppedQueries stoppedQueries,
        OperatorSampler sampler,
        CommittedOutputs committedOutputs) {
    /** Creates the context of graphs whose queries are never stopped. */
    public GraphContext(
            TaskLocation location,
            PageStore pages,
            ExchangeResources exchanges,
            WorkQueue sourceQueue,
            WorkQueue queue,
            LongSupplier nanoClock) {
        this(
                location,
                pages,
                exchanges,
                sourceQueue,
                queue,
                nanoClock,
                new StoppedQueries(),
                new OperatorSampler(),
                new CommittedOutputs());
    }

    /** Returns the context of graphs that do all of their work on the calling thread. */
    public static GraphContext ofCallingThread(TaskLocation location, PageStore pages, ExchangeResources exchanges) {
        WorkQueue queue = WorkQueue.ofExecutor(Runnable::run);
        return new GraphContext(location, pages, exchanges, queue, queue, () -> 0);
    }

    long getThreadShareBytes() {
        return pages.getReservation().getThreadShareBytes();
    }
}
