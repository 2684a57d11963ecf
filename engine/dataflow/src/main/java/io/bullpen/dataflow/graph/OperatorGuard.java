package io.bullpen.dataflow.graph;

import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.StepListener;
import java.util.List;

/** Attributes the failures of one plan node to {@code queryIds}, the queries downstream of it. */
record OperatorGuard(List<Integer> queryIds) {
    void runAction(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | AssertionError | LinkageError | StackOverflowError failure) {
            throw attributeFailure(failure);
        }
    }

    BatchConsumer guardConsumer(BatchConsumer consumer) {
        return rowCount -> {
            try {
                consumer.acceptBatch(rowCount);
            } catch (RuntimeException | AssertionError | LinkageError | StackOverflowError failure) {
                throw attributeFailure(failure);
            }
        };
    }

    StepListener guardListener(StepListener listener) {
        return new StepListener() {
            @Override
            public void beginStep(Step step) {
                runAction(() -> listener.beginStep(step));
            }

            @Override
            public void finishStep(Step step) {
                runAction(() -> listener.finishStep(step));
            }

            @Override
            public long getIdleEndNanos() {
                return listener.getIdleEndNanos();
            }
        };
    }

    /** An operator calls those downstream of it, so the innermost guard knows the fewest queries. */
    private OperatorException attributeFailure(Throwable failure) {
        return failure instanceof OperatorException attributed ? attributed : new OperatorException(queryIds, failure);
    }
}
