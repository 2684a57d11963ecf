package io.bullpen.dataflow.graph.state;

import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import io.bullpen.state.StateStore;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The input and the downstream of a stateful operator. They can be replaced, so the operator can outlive its plan. */
public final class OperatorLinks implements InputBinder, BatchConsumer {
    private final Map<Expression, Link> links = new LinkedHashMap<>();
    private final StateStore store;
    private NodeOutput input;
    private BatchConsumer downstream;

    public OperatorLinks(NodeOutput input, BatchConsumer downstream, StateStore store) {
        this.store = store;
        this.input = input;
        this.downstream = downstream;
    }

    NodeOutput getInput() {
        return input;
    }

    @Override
    public ColumnReader bind(Expression expression) {
        return links.computeIfAbsent(expression, _ -> new Link(input.getScope().bind(expression)));
    }

    @Override
    public BufferPool getPool() {
        return input.getScope().getPool();
    }

    @Override
    public StateStore getStore() {
        return store;
    }

    @Override
    public Origin getOrigin() {
        return input.getScope().getOrigin();
    }

    @Override
    public void acceptBatch(int rowCount) {
        downstream.acceptBatch(rowCount);
    }

    /** Returns false, and changes nothing, if the operator has bound a column that {@code newInput} no longer has, or other buffers. */
    boolean tryReattach(NodeOutput newInput, BatchConsumer newDownstream) {
        Set<ColumnReference> required = new HashSet<>(Expressions.collectColumns(links.keySet()));
        required.retainAll(input.getLineage().computedColumns());
        if (!getPool().equals(newInput.getScope().getPool())
                || !newInput.getLineage().computedColumns().containsAll(required)) {
            return false;
        }
        input = newInput;
        downstream = newDownstream;
        links.forEach((expression, link) -> link.reader = newInput.getScope().bind(expression));
        return true;
    }

    /** A reader whose source can be replaced. */
    static final class Link implements ColumnReader {
        private ColumnReader reader;

        Link(ColumnReader reader) {
            this.reader = reader;
        }

        void setReader(ColumnReader reader) {
            this.reader = reader;
        }

        @Override
        public Vector read() {
            return reader.read();
        }

        @Override
        public void gatherRows(int[] rows, int count, Vector target) {
            reader.gatherRows(rows, count, target);
        }

        @Override
        public boolean canSkipRows() {
            return reader.canSkipRows();
        }

        @Override
        public boolean canEstimate() {
            return reader.canEstimate();
        }

        @Override
        public @Nullable Estimates readEstimates() {
            return reader.readEstimates();
        }
    }
}
