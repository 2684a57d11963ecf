package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.BufferPool;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pushes the source rows of a step into the graph, without copying them. */
final class SourceScan {
    private final StreamTable table;
    private final NodeOutput output;
    private TaskGraph.@Nullable SourceRows currentRows;

    SourceScan(StreamTable table, BufferPool pool) {
        this.table = table;
        output = NodeOutput.ofScan(table, pool);
        output.setSource(column -> {
            int columnIndex = findColumnIndex((ColumnReference) column);
            return () -> Objects.requireNonNull(currentRows).getColumn(columnIndex);
        });
    }

    NodeOutput getOutput() {
        return output;
    }

    void emitRows(TaskGraph.SourceRows rows) {
        currentRows = rows;
        for (int rowCount = rows.loadBatch(); rowCount > 0; rowCount = rows.loadBatch()) {
            output.getScope().acceptBatch(rowCount);
        }
        currentRows = null;
    }

    private int findColumnIndex(ColumnReference column) {
        if (column.equals(PhysicalOperator.TIME)) {
            return table.timeColumnIndex();
        }
        if (column.equals(PhysicalOperator.SEQUENCE)) {
            return table.columns().size();
        }
        return IntStream.range(0, table.columns().size())
                .filter(index -> table.columns().get(index).name().equals(column.name()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "table %s has no column %s".formatted(table.name(), column.name())));
    }
}
