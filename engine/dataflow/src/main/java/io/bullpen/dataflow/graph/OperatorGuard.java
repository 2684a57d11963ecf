package io.bullpen.dataflow.graph;

import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.StepListener;
import io.bullpen.state.MemoryExhaustedException;
import java.io.UncheckedIOException;
import java.util.List;

/** Attributes the failures and the time of one plan node to {@code queryIds}, the queries downstream of it. */
record OperatorGuard(List<Integer> queryIds, OperatorTimer timer) {
    void runAction(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | AssertionError | LinkageError | VirtualMachineError failure) {
            throw attributeFailure(failure);
        }
    }

    BatchConsumer guardConsumer(BatchConsumer consumer) {
        OperatorTimer.Counter counter = timer.getCounter(queryIds);
        return rowCount -> {
            OperatorTimer.Counter caller = timer.switchCounter(counter);
            try {
                consumer.acceptBatch(rowCount);
            } catch (RuntimeException | AssertionError | LinkageError | VirtualMachineError failure) {
                throw attributeFailure(failure);
            } finally {
                timer.switchCounter(caller);
            }
        };
    }

    StepListener guardListener(StepListener listener) {
        OperatorTimer.Counter counter = timer.getCounter(queryIds);
        return new StepListener() {
            @Override
            public void beginStep(Step step) {
                runAction(() -> listener.beginStep(step));
            }

            @Override
            public boolean tryFinishStep(Step step) {
                OperatorTimer.Counter caller = timer.switchCounter(counter);
                try {
                    return listener.tryFinishStep(step);
                } catch (RuntimeException | AssertionError | LinkageError | VirtualMachineError failure) {
                    throw attributeFailure(failure);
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

    /** An operator calls those downstream of it, so the innermost guard knows the fewest queries. No query causes an I/O failure. */
    private RuntimeException attributeFailure(Throwable failure) {
        return failure instanceof OperatorException
                        || failure instanceof MemoryExhaustedException
                        || failure instanceof UncheckedIOException
                ? (RuntimeException) failure
                : new OperatorException(queryIds, failure);
    }
}
