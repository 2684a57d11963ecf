package io.bullpen.dataflow.graph;

import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.edge.StageMessage;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.dataflow.graph.state.StoredState;
import io.bullpen.dataflow.memory.PageList;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scheduler;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.stateless.DroppedRows;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operators of one shard under one physical plan. One thread at a time calls it, and its {@link GraphContext} decides where they run.
 *
 * <p>Exchanges divide the plan into stages. Each stage processes the steps in order, and an earlier stage may be
 * several steps ahead of a later one. What stage {@code s} sends during a step is the input of stage {@code s + 1}
 * for that step, also when a shard sends to itself.
 *
 * <p>A method named {@code start...} returns at once, and a stage may be started again before it has finished. The other forms wait, so
 * they suit only a graph that runs on the calling thread.
 */
public interface TaskGraph {
    /** Returns the number of stages, which is the same in every task. */
    int getStageCount();

    /** Returns the rows per batch for which the buffers of this plan have room. */
    int getMaxBatchRows();

    /**
     * Starts stage 0 for one step. A shard that reads no partition has no rows and sends nothing.
     *
     * @param inputs is called on the source queue, and supplies an input for each scan in plan order
     */
    CompletableFuture<StageOutput> startSourceStage(Step step, Supplier<List<? extends SourceRows>> inputs);

    default StageOutput runSourceStage(Step step, List<? extends SourceRows> inputs) {
        return Futures.awaitResult(startSourceStage(step, () -> inputs));
    }

    /** Runs stage 0 of a plan with one scan. */
    default StageOutput runSourceStage(Step step, SourceRows rows) {
        return runSourceStage(step, List.of(rows));
    }

    /** Starts a later stage for one step, with the possibly empty message of each shard, by shard index. */
    CompletableFuture<StageOutput> startStage(int stage, Step step, List<StageMessage> messages);

    default StageOutput runStage(int stage, Step step, List<StageMessage> messages) {
        return Futures.awaitResult(startStage(stage, step, messages));
    }

    /**
     * Returns the state of {@code stage} after the step that it has started last, which is a cut. Those of a checkpoint's stages are
     * concatenated into one state file.
     */
    CompletableFuture<PageList> startWritingState(int stage);

    /** Returns the longest time for which {@link #startWritingState} has occupied a thread at once. */
    long getMaxFreezeNanos();

    default PageList writeState(int stage) {
        return Futures.awaitResult(startWritingState(stage));
    }

    /** Adds this task's keys from the state of one earlier task, and releases the rest. */
    void restoreState(StoredState stored);

    /** Returns a snapshot of the nodes {@code nodeIds} of one query, after all stages have finished a cut. */
    PageList writeQueryState(List<String> nodeIds);

    /**
     * Adds this task's keys from what {@link #writeQueryState} returned in one task to the nodes of query {@code queryId}.
     *
     * @param nodeIds the ID in this graph of each node that was written, including those that the query lacks
     */
    void restoreQueryState(int queryId, List<String> nodeIds, StoredState stored);

    /** Returns the ID of a stateful node of a query that has neither restored its state nor taken it from an earlier graph. */
    Optional<String> findNewNode(int queryId);

    /** Moves the state to a graph for another plan, after all stages have finished a cut. */
    TaskGraph switchPlan(PhysicalPlan plan, Map<String, ReferenceRows> referenceRows);

    /**
     * Compares the work of each fragment since the previous call with {@code threadWork}, and returns true if {@link #rebuildGraph} should
     * follow the next cut. {@link #switchPlan} applies the result too. <em>Work</em> is the sum of busy nanoseconds and computed rows.
     *
     * @param threadWork the work of the whole task in that time, divided by its {@code threadCount}
     */
    boolean reviseDivision(long threadWork, int threadCount);

    /** Returns true if the shards keep state for each other that no checkpoint has, so that all of them must begin with the same step. */
    boolean hasSlices();

    /** Is {@link #switchPlan} to the same plan. Other shards need not do the same. */
    TaskGraph rebuildGraph();

    /** Returns the counters of the operators between the scan and the output of a query, by node ID. */
    Map<String, OperatorProfile> profileQuery(int queryId);

    /** Returns the size of the state, in memory and on disk. */
    long getRetainedBytes();

    /** Reserves the buffers of stateless operators. */
    void reconcileMemory();

    /** Returns the usage of each query, by query ID. A shared operator counts for each of its queries. */
    Map<Integer, QueryUsage> measureQueries();

    /** Times the operators of the following stages with {@code clock}, or not at all if it is null. */
    void setTimingClock(@Nullable Scheduler clock);

    /** Returns the recently timed work by query ID, with each shared operator divided equally among its queries. */
    Map<Integer, Long> computeOperatorNanos();

    /**
     * The state of a query's operators, and the rows that its inner joins have dropped under the current plan.
     *
     * @param stateShareBytes as {@code stateBytes}, with each shared operator divided equally among its queries
     * @param pinnedShareBytes the memory of pages that no eviction can free, divided in the same way
     * @param heapShareBytes the heap that the operators cannot give back, divided in the same way
     */
    record QueryUsage(
            long stateBytes,
            long stateShareBytes,
            long pinnedShareBytes,
            long heapShareBytes,
            List<DroppedRows> droppedRows) {}

    /** The source rows of one step. */
    interface SourceRows {
        /** Loads the next batch and returns its row count, or 0 after the last batch. */
        int loadBatch();

        /** Returns a column of the loaded batch: those of the table, then the sequence. */
        Vector getColumn(int index);
    }

    /**
     * What a stage produced in one step. The caller owns all of the bytes.
     *
     * @param messages the possibly empty input of the next stage, by task index
     * @param computedRowCount the input rows of frames, windows and result encoders, once per operator
     * @param busyNanos the duration of all work items together
     */
    record StageOutput(List<StageMessage> messages, List<PagedChunk> chunks, long computedRowCount, long busyNanos) {
        /** Returns all chunks in memory, and releases their pages. */
        public List<OutputChunk> takeChunks() {
            return chunks.stream().map(PagedChunk::takeChunk).toList();
        }
    }
}
