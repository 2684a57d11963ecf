package io.bullpen.session.read;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.source.RowChunk;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.state.VectorCodec;
import io.bullpen.session.group.GroupTable;
import io.bullpen.session.value.BatchPipeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reduces source rows to what the coordinator needs. The plan is an aggregation or a projection over a {@link BatchPipeline}.
 *
 * <pre>
 * aggregation: the partial of a GroupTable
 * projection:  | batch* |      batch: | row count | bytes per decoded row | each projected column | times | sequences |
 * </pre>
 */
final class SegmentOutput {
    private final ByteWriter encodedRows = new ByteWriter();
    private final @Nullable GroupTable groups;
    private final ObjIntConsumer<Vector[]> pipeline;
    private final StreamTable table;
    private long decodedBytes;

    SegmentOutput(LogicalNode plan) {
        table = plan.findStream();
        if (plan instanceof WindowAggregateNode node) {
            GroupTable target = new GroupTable(node);
            groups = target;
            pipeline = BatchPipeline.createPipeline(
                    node.input(),
                    GroupTable.listInputs(node),
                    (inputs, rowCount) -> target.addRows(
                            inputs,
                            rowCount,
                            inputs[inputs.length - 2].getWords(),
                            inputs[inputs.length - 1].getWords()));
        } else {
            groups = null;
            pipeline = BatchPipeline.createPipeline(
                    plan, NamedExpression.toReferences(((ProjectNode) plan).columns()), this::writeRows);
        }
    }

    /** Returns a projection of the columns of {@code table} that {@code root} reads, without rows that its first filters remove. */
    static ProjectNode planRows(LogicalNode root, StreamTable table) {
        List<LogicalNode> readers = new ArrayList<>();
        collectReaders(root, table.name(), readers);
        List<Expression> reads = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>();
        boolean isInfallible =
                readers.stream().filter(ScanNode.class::isInstance).count() == 1;
        for (LogicalNode reader : readers) {
            switch (reader) {
                case ScanNode _ -> {}
                case FilterNode filter -> {
                    reads.add(filter.predicate());
                    if (isInfallible) {
                        Expressions.splitConjuncts(filter.predicate()).stream()
                                .filter(conjunct -> !Expressions.canFail(conjunct))
                                .forEach(conjuncts::add);
                    }
                    isInfallible &= !Expressions.canFail(filter.predicate());
                }
                case ProjectNode project -> project.columns().forEach(column -> reads.add(column.expression()));
                case WindowAggregateNode aggregate -> reads.addAll(GroupTable.listInputs(aggregate));
                default ->
                    table.columns().forEach(column -> reads.add(new ColumnReference(column.name(), column.type())));
            }
        }
        // Another operand of an AND can still fail if these are NULL.
        Expression predicate = new Call(
                ScalarFunction.COALESCE,
                List.of(Expressions.combineConjuncts(conjuncts), Literal.of(true, SqlType.BOOLEAN)),
                SqlType.BOOLEAN);
        Set<String> names = Expressions.collectColumns(reads).stream()
                .map(ColumnReference::name)
                .collect(Collectors.toSet());
        return new ProjectNode(
                new FilterNode(new ScanNode(table), isInfallible ? Expressions.combineConjuncts(conjuncts) : predicate),
                table.columns().stream()
                        .filter(column -> names.contains(column.name()))
                        .map(column ->
                                new NamedExpression(column.name(), new ColumnReference(column.name(), column.type())))
                        .toList());
    }

    /** Adds the scans of {@code stream} and the nodes that receive all of their columns, inputs first. Returns true if {@code node} outputs those. */
    private static boolean collectReaders(LogicalNode node, String stream, List<LogicalNode> readers) {
        boolean isReader = node instanceof ScanNode scan && scan.table().name().equals(stream);
        for (LogicalNode input : node.getInputs()) {
            isReader |= collectReaders(input, stream, readers);
        }
        if (isReader) {
            readers.add(node);
        }
        return isReader && (node instanceof ScanNode || node instanceof FilterNode);
    }

    /** Adds the {@code output} of the projection {@code plan} to {@code target}. The other columns are NULL. */
    static void readRows(ProjectNode plan, byte[] output, PendingRows target) {
        StreamTable table = plan.findStream();
        List<String> names = table.columns().stream().map(Column::name).toList();
        RowChunk staged = new RowChunk(table);
        for (ByteReader source = new ByteReader(ByteSlice.of(output)); source.getRemaining() > 0; ) {
            int rowCount = source.readVarintAsInt();
            int rowBytes = source.readVarintAsInt();
            staged.reset(rowCount, staged);
            Vector[] columns = staged.getColumns();
            Arrays.stream(columns).forEach(column -> Arrays.fill(column.useMarks(), 0, rowCount, Vector.NULL));
            plan.columns()
                    .forEach(column -> VectorCodec.readRows(source, columns[names.indexOf(column.name())], rowCount));
            VectorCodec.readRows(source, columns[table.timeColumnIndex()], rowCount);
            VectorCodec.readRows(source, columns[names.size()], rowCount);
            for (int row = 0; row < rowCount; row++) {
                target.addRow(staged, row, columns[names.size()].getWords()[row], rowBytes);
            }
        }
    }

    /** Takes the columns of a {@link RowChunk}. */
    void addRows(Vector[] columns, int rowCount) {
        Vector[] inputs = Arrays.copyOf(columns, columns.length + 1);
        inputs[columns.length - 1] = columns[table.timeColumnIndex()];
        inputs[columns.length] = columns[columns.length - 1];
        pipeline.accept(inputs, rowCount);
    }

    /** Returns the memory of the groups, or estimates that of the rows after {@link #readRows}. */
    long getUsedBytes() {
        return groups == null ? decodedBytes : groups.getRetainedBytes();
    }

    byte[] finishOutput() {
        if (groups != null) {
            groups.writePartial(encodedRows);
        }
        return encodedRows.toSlice().copyBytes();
    }

    private void writeRows(Vector[] columns, int rowCount) {
        ByteWriter batch = new ByteWriter();
        for (Vector column : columns) {
            VectorCodec.writeRows(batch, column, rowCount);
        }
        int rowBytes = Math.max(
                batch.getLength() / rowCount, Long.BYTES * (table.columns().size() + 1));
        encodedRows.writeVarint(rowCount);
        encodedRows.writeVarint(rowBytes);
        encodedRows.writeBytes(batch.getArray(), 0, batch.getLength());
        decodedBytes += (long) rowBytes * rowCount;
    }
}
