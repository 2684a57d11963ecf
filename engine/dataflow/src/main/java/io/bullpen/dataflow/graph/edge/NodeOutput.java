package io.bullpen.dataflow.graph.edge;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows that a plan node produces, as its consumers see them. It precedes the operator, which pushes batches to it. */
public final class NodeOutput {

    private final int stageIndex;
    private final ColumnLineage lineage;
    private final ExpressionScope scope;
    private @Nullable InputBinder source;

    private NodeOutput(int stageIndex, ColumnLineage lineage, Function<InputBinder, ExpressionScope> scopeFactory) {

        this.stageIndex = stageIndex;
        this.lineage = lineage;
        scope = scopeFactory.apply(this::bindSource);
    }

    public static NodeOutput ofScan(StreamTable table, BufferPool pool) {
        return new NodeOutput(0, ColumnLineage.ofScan(table), source -> new ExpressionScope(source, pool));
    }

    /** Returns the output of an {@code operator} that consumes these rows. */
    public NodeOutput deriveOutput(PhysicalOperator operator) {

        return deriveOutput(operator, scope.getPool());
    }

    /** Is {@link #deriveOutput(PhysicalOperator)} for consumers that use the buffers of {@code pool}. */
    public NodeOutput deriveOutput(PhysicalOperator operator, BufferPool pool) {
        return new NodeOutput(
                operator instanceof PhysicalOperator.Exchange ? stageIndex + 1 : stageIndex,
                lineage.deriveAfter(operator),
                source -> new ExpressionScope(source, pool));
    }

    /** Returns an output with the same columns, whose consumers run {@code stageOffset} stages later. */
    public NodeOutput deriveCopy(int stageOffset) {
        return new NodeOutput(stageIndex + stageOffset, lineage, scope::deriveScope);
    }

    /** Sets what resolves the node's columns, before any consumer binds one. */
    public void setSource(InputBinder source) {
        this.source = source;
    }

    public ExpressionScope getScope() {
        return scope;
    }

    /** Returns the stage in which the consumers run. */
    public int getStageIndex() {
        return stageIndex;
    }

    public ColumnLineage getLineage() {
        return lineage;
    }

    /** Resolves the event-time column as TIME, so that its words are gathered and exchanged only once. */
    private ColumnReader bindSource(Expression expression) {
        return expression.equals(lineage.timeAlias())
                ? scope.bind(PhysicalOperator.TIME)
                : Objects.requireNonNull(source).bind(expression);
    }
}
