package io.bullpen.dataflow.graph;

import io.bullpen.data.QueryException;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.StepListener;
import io.bullpen.state.MemoryExhaustedException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Attributes the failures and the time of one plan node to {@code queryIds}, the queries downstream of it. When all of those are
 * {@linkplain StoppedQueries stopped}, the node gets no more rows. That is valid input, so what it shares with other nodes stays intact.
 */
final class OperatorGuard {
    private final List<Integer> queryIds;
    private final OperatorTimer timer;
    private final StoppedQueries stoppedQueries;
    private final List<Runnable> stopActions = new ArrayList<>();
    private boolean stopped;

    OperatorGuard(List<Integer> queryIds, OperatorTimer timer, StoppedQueries stoppedQueries) {
        this.queryIds = queryIds;
        this.timer = timer;
        this.stoppedQueries = stoppedQueries;
    }

    List<Integer> queryIds() {
        return queryIds;
    }

    void addStopAction(Runnable action) {
        stopActions.add(action);
    }

    /** Stops the node if {@code stoppedIds} include all of its queries. No operator of its fragment may be within a batch. */
    void applyStops(Set<Integer> stoppedIds) {
        if (!stopped && !queryIds.isEmpty() && stoppedIds.containsAll(queryIds)) {
            stopped = true;
            stopActions.forEach(Runnable::run);
        }
    }

    void runAction(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | AssertionError | LinkageError | VirtualMachineError failure) {
            throw attributeFailure(failure);
        }
    }

    /** Guards work that continues when the node is stopped, because other nodes may need it. */
    BatchConsumer guardConsumer(BatchConsumer consumer) {
        return guardBatches(consumer, /* stoppable= */ false);
    }

    BatchConsumer guardStoppableConsumer(BatchConsumer consumer) {
        return guardBatches(consumer, /* stoppable= */ true);
    }

    StepListener guardListener(StepListener listener) {
        return guardSteps(listener, null);
    }

    StepListener guardStoppableListener(StepListener listener) {
        return guardSteps(listener, listener instanceof StatefulNode node ? node : null);
    }

    private BatchConsumer guardBatches(BatchConsumer consumer, boolean stoppable) {
        OperatorTimer.Counter counter = timer.getCounter(queryIds);
        return rowCount -> {
            if (stopped && stoppable) {
                return;
            }
            OperatorTimer.Counter caller = timer.switchCounter(counter);
            try {
                consumer.acceptBatch(rowCount);
            } catch (RuntimeException | AssertionError | LinkageError | VirtualMachineError failure) {
                stopOrThrow(failure, stoppable && consumer instanceof StatefulNode node ? node : null);
            } finally {
                timer.switchCounter(caller);
            }
        };
    }

    /** Only its own stage stops {@code node}, so a checkpoint lacks its state only if that stage's output reports the stop. */
    private StepListener guardSteps(StepListener listener, @Nullable StatefulNode node) {
        OperatorTimer.Counter counter = timer.getCounter(queryIds);
        return new StepListener() {
            @Override
            public void beginStep(Step step) {
                runAction(() -> listener.beginStep(step));
            }

            @Override
            public boolean tryFinishStep(Step step) {
                if (stopped && node != null) {
                    node.stop();
                }
                OperatorTimer.Counter caller = timer.switchCounter(counter);
                try {
                    boolean finished = listener.tryFinishStep(step);
                    timer.setYieldedCounter(finished ? null : counter);
                    return finished;
                } catch (RuntimeException | AssertionError | LinkageError | VirtualMachineError failure) {
                    stopOrThrow(failure, node);
                    return true;
                } finally {
                    timer.switchCounter(caller);
                }
            }

            @Override
            public long getIdleEndNanos() {
                return listener.getIdleEndNanos();
            }
        };
    }

    /** A node checks its limits between two calls. Any other failure may have interrupted work that other queries share. */
    private void stopOrThrow(Throwable failure, @Nullable StatefulNode node) {
        RuntimeException attributed = attributeFailure(failure);
        if (node == null
                || !(failure instanceof QueryException)
                || !stoppedQueries.tryStopQueries(queryIds, String.valueOf(attributed.getMessage()))) {
            throw attributed;
        }
        node.stop();
    }

    /** An operator calls those downstream of it, so the innermost guard knows the fewest queries. No query causes an I/O failure. */
    private RuntimeException attributeFailure(Throwable failure) {
        return failure instanceof OperatorException
                        || failure instanceof MemoryExhaustedException
                        || failure instanceof UncheckedIOException
                ? (RuntimeException) failure
                : new OperatorException(queryIds, failure);
    }
}
