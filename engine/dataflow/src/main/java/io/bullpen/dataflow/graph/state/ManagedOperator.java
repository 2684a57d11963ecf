package io.bullpen.dataflow.graph.state;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator whose memory grows with its keys. Its arrays never shrink, so it frees memory by giving its contents away
 * and continuing as a new instance, to which its consumers' readers then refer.
 */
public abstract sealed class ManagedOperator<T extends Operator> implements Operator permits SnapshotNode {
    private final Supplier<T> factory;
    private final Map<ColumnReference, OperatorLinks.Link> outputs = new LinkedHashMap<>();
    private T instance;
    private @Nullable Step lastStep;
    private boolean stepFinished;

    GraphMemory.Charge charge;

    ManagedOperator(Supplier<T> factory, GraphMemory memory) {
        this.factory = factory;
        instance = factory.get();
        charge = memory.addOperator(this);
    }

    public final T getInstance() {
        return instance;
    }

    @Override
    public final ColumnReader bindOutput(ColumnReference column) {
        return outputs.computeIfAbsent(column, _ -> new OperatorLinks.Link(instance.bindOutput(column)));
    }

    @Override
    public void beginStep(Step step) {
        lastStep = step;
        stepFinished = false;
        instance.beginStep(step);
    }

    @Override
    public void finishStep(Step step) {
        instance.finishStep(step);
        stepFinished = true;
    }

    @Override
    public final long getIdleEndNanos() {
        return instance.getIdleEndNanos();
    }

    /** Moves the operator to another graph, whose consumers bind their columns anew. */
    final void moveToGraph(GraphMemory memory) {
        outputs.clear();
        charge = memory.addOperator(this);
    }

    /** Continues with an empty instance, at the same point of the same step. */
    final void replaceInstance() {
        instance.releaseSharedState();
        instance = factory.get();
        outputs.forEach((column, link) -> link.setReader(instance.bindOutput(column)));
        if (lastStep != null) {
            instance.beginStep(lastStep);
            if (stepFinished) {
                instance.finishStep(lastStep);
            }
        }
    }
}
