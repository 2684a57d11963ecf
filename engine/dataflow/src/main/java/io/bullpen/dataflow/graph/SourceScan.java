package io.bullpen.dataflow.graph;

import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.BufferPool;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Pushes the source rows of a step into the graph. It copies them only to divide a batch. */
final class SourceScan {
    private final StreamTable table;
    private final NodeOutput output;
    private TaskGraph.@Nullable SourceRows currentRows;
    private int firstRow;

    SourceScan(StreamTable table, BufferPool pool) {
        this.table = table;
        output = NodeOutput.ofScan(table, pool);
        output.setSource(column -> {
            int columnIndex = findColumnIndex((ColumnReference) column);
            Vector copy = new Vector(column.type());
            return () -> readColumn(columnIndex, copy);
        });
    }

    NodeOutput getOutput() {
        return output;
    }

    void emitRows(TaskGraph.SourceRows rows) {
        currentRows = rows;
        for (int rowCount = rows.loadBatch(); rowCount > 0; rowCount = rows.loadBatch()) {
            int maxRowCount = output.getScope().getMaxRowCount();
            for (firstRow = 0; firstRow < rowCount; firstRow += maxRowCount) {
                output.getScope().acceptBatch(Math.min(maxRowCount, rowCount - firstRow));
            }
        }
        currentRows = null;
    }

    private Vector readColumn(int columnIndex, Vector copy) {
        Vector column = Objects.requireNonNull(currentRows).getColumn(columnIndex);
        if (firstRow == 0) {
            return column;
        }
        copy.reset(0);
        copy.appendRange(0, column, firstRow, output.getScope().getRowCount());
        return copy;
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
