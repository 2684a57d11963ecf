package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.Column;
import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The output of one join of stored rows to a reference table, computed by the workers' operator. Batch N of the input is a step at N nanoseconds. */
public final class LookupRows implements ResultCursor<List<@Nullable Object>> {
    private static final Column TIME_COLUMN = new Column("$batch", SqlType.ofTimestamp(9), false);

    private final List<Column> inputColumns;
    private final ResultCursor<List<@Nullable Object>> input;
    private final LogicalPlan plan;
    private final LocalDataflow dataflow;
    private final LocalOutput output;
    private final MemoryCharge memory;
    private List<List<@Nullable Object>> pendingRows = List.of();
    private long timeNanos;

    /** Creates a cursor that owns {@code input}, which replaces the input of {@code node}. */
    public LookupRows(
            LookupJoinNode node,
            List<Column> inputColumns,
            ResultCursor<List<@Nullable Object>> input,
            Catalog catalog,
            LongConsumer reservation) {
        this.memory = new MemoryCharge(QueryPreview.MAX_MEBIBYTES, "the joined rows", reservation);

        this.inputColumns = inputColumns;
        this.input = input;
        plan = buildPlan(node, inputColumns);
        dataflow = new LocalDataflow(plan, Long.MIN_VALUE, catalog);
        output = new LocalOutput(plan.columns(), LookupRows::failStatement);
    }

    public List<Column> getColumns() {
        return plan.columns();
    }

    @Override
    public List<List<@Nullable Object>> readBatch() throws InterruptedException {
        while (output.isEmpty()) {
            if (pendingRows.isEmpty()) {
                pendingRows = input.readBatch();
            }
            if (pendingRows.isEmpty()) {
                break;
            }
            int rowCount = Math.min(pendingRows.size(), Vector.BATCH_CAPACITY);
            runStep(pendingRows.subList(0, rowCount), timeNanos + 1);
            pendingRows = pendingRows.subList(rowCount, pendingRows.size());
        }
        return output.takeBatch();
    }

    @Override
    public void close() {
        input.close();
    }

    private void runStep(List<List<@Nullable Object>> rows, long endNanos) {
        List<Vector> vectors = new ArrayList<>(new ResultTable(inputColumns, rows).toVectors());
        vectors.add(Vector.of(TIME_COLUMN.type(), Collections.nCopies(rows.size(), timeNanos)));
        vectors.add(Vector.of(
                SqlType.BIGINT, LongStream.range(0, rows.size()).boxed().toList()));
        Step step = new Step(Position.atTime(timeNanos), Position.atTime(endNanos), false);
        dataflow.runWithinLimit(
                        QueryPreview.MAX_MEBIBYTES,
                        0,
                        () -> dataflow.runStep(step, List.of(new SingleBatch(vectors, rows.size()))))
                .forEach(output::addChunk);
        timeNanos = endNanos;
        memory.setBytes(dataflow.getRetainedBytes() + output.countBytes());
    }

    private static LogicalPlan buildPlan(LookupJoinNode join, List<Column> inputColumns) {
        List<Column> scanned =
                Stream.concat(inputColumns.stream(), Stream.of(TIME_COLUMN)).toList();
        LogicalNode scan = new ScanNode(new StreamTable(
                "",
                scanned,
                inputColumns.size(),
                0,
                "",
                DataFormat.JSON,
                null,
                null,
                null,
                Collections.emptySortedMap()));
        List<ColumnReference> results = new ArrayList<>();
        List<String> names = join.columnNames();
        inputColumns.forEach(column -> results.add(new ColumnReference(column.name(), column.type())));
        for (int index = 0; index < names.size(); index++) {
            results.add(new ColumnReference(
                    names.get(index), join.table().columns().get(index).type()));
        }
        LogicalNode operator = join.withInputs(List.of(scan));
        return new LogicalPlan(
                new ProjectNode(
                        operator,
                        results.stream()
                                .map(column -> new NamedExpression(column.name(), column))
                                .toList()),
                results.stream()
                        .map(column -> new Column(column.name(), column.type(), true))
                        .toList());
    }

    /** The other fields of an error record describe the synthetic event times, so only its reason is reported. */
    private static void failStatement(ErrorRecord record) {
        throw record.error().toException();
    }

    private static final class SingleBatch implements TaskGraph.SourceRows {
        private final List<Vector> columns;
        private int remainingRowCount;

        SingleBatch(List<Vector> columns, int rowCount) {
            this.columns = columns;
            this.remainingRowCount = rowCount;
        }

        @Override
        public int loadBatch() {
            int rowCount = remainingRowCount;
            remainingRowCount = 0;
            return rowCount;
        }

        @Override
        public Vector getColumn(int index) {
            return columns.get(index);
        }
    }
}
