package io.bullpen.dataflow.graph.state;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.window.SharedKeyTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An operator whose memory grows with its keys. Its arrays never shrink, so it frees memory by giving its contents away
 * and continuing as a new instance, to which its consumers' readers then refer.
 */
public abstract sealed class ManagedOperator<T extends Operator> implements Operator permits SnapshotNode, PaneNode {
    private final Function<SharedKeyTable, T> factory;
    private final List<NamedExpression> sharedKeys;
    private final Map<ColumnReference, OperatorLinks.Link> outputs = new LinkedHashMap<>();
    private SharedKeyTable keyTable;
    private T instance;
    private @Nullable Step lastStep;
    private boolean stepFinished;

    GraphMemory.Charge charge;

    /** {@code keyTable} has the columns {@code sharedKeys}. An operator that keeps its keys itself ignores it. */
    ManagedOperator(
            Function<SharedKeyTable, T> factory,
            List<NamedExpression> sharedKeys,
            SharedKeyTable keyTable,
            GraphMemory memory) {
        this.factory = factory;
        this.sharedKeys = sharedKeys;
        this.keyTable = keyTable;
        instance = factory.apply(keyTable);
        charge = memory.addOperator(this);
    }

    public final T getInstance() {
        return instance;
    }

    final SharedKeyTable getKeyTable() {
        return keyTable;
    }

    final SharedKeyTable createKeyTable() {
        return new SharedKeyTable(sharedKeys);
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
    final void replaceInstance(SharedKeyTable newKeyTable) {
        instance.releaseSharedState();
        keyTable = newKeyTable;
        instance = factory.apply(keyTable);
        outputs.forEach((column, link) -> link.setReader(instance.bindOutput(column)));
        if (lastStep != null) {
            instance.beginStep(lastStep);
            if (stepFinished) {
                instance.finishStep(lastStep);
            }
        }
    }
}
