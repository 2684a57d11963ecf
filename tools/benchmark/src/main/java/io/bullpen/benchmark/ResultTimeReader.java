package io.bullpen.benchmark;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Vector;
import io.bullpen.formats.RowDecoder;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads from a result record the watermark at which the row becomes final. */
public final class ResultTimeReader {
    private final RowDecoder decoder;
    private final Vector[] row;
    private final int columnIndex;
    private final long offsetNanos;

    private ResultTimeReader(LogicalPlan plan, DataFormat format, int columnIndex, long offsetNanos) {
        this.columnIndex = columnIndex;
        this.offsetNanos = offsetNanos;
        decoder = RowDecoder.createForResults(format, plan.columns());
        row = plan.columns().stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
    }

    /** Returns null if {@code plan} selects neither the event time nor a bound that determines the window's end. */
    public static @Nullable ResultTimeReader tryCreate(LogicalPlan plan, DataFormat format) {
        Map<String, Long> offsets = findTimeOffsets(plan.root());
        List<NamedExpression> columns = plan.root().columns();
        for (int index = 0; index < columns.size(); index++) {
            Long offsetNanos = offsets.get(columns.get(index).name());
            if (offsetNanos != null) {
                return new ResultTimeReader(plan, format, index, offsetNanos);
            }
        }
        return null;
    }

    public long readWatermarkNanos(ByteSlice value) {
        for (Vector column : row) {
            column.reset(1);
        }
        String problem = decoder.decodeRow(value.array(), value.offset(), value.length(), row, 0);
        if (problem != null) {
            throw new BenchmarkException("a result record cannot be decoded: " + problem);
        }
        return (Long) Objects.requireNonNull(row[columnIndex].getObject(0)) + offsetNanos;
    }

    /** Returns, by column of {@code node}, the distance in nanoseconds from its value to the watermark. */
    private static Map<String, Long> findTimeOffsets(LogicalNode node) {
        Map<String, Long> offsets = new HashMap<>();
        switch (node) {
            case ScanNode(StreamTable stream) ->
                offsets.put(stream.columns().get(stream.timeColumnIndex()).name(), 1L);
            case WindowAggregateNode aggregate -> {
                offsets.put(aggregate.windowEnd().name(), 0L);
                if (aggregate.window().kind() != Window.Kind.CUMULATE) {
                    offsets.put(
                            aggregate.windowStart().name(), aggregate.window().sizeNanos());
                }
            }
            case ChangesNode changes -> offsets.put(changes.changeTime().name(), 0L);
            case ProjectNode project -> {
                Map<String, Long> inputOffsets = findTimeOffsets(project.input());
                for (NamedExpression column : project.columns()) {
                    if (column.expression() instanceof ColumnReference input
                            && inputOffsets.containsKey(input.name())) {
                        offsets.put(column.name(), inputOffsets.get(input.name()));
                    }
                }
            }
            // A result of an inner interval join has the later of two times.
            case StreamJoinNode join
            when !join.outer() && !join.range().asOf() && join.range().getDelayNanos() > 0 -> {}
            case StreamJoinNode join ->
                findTimeOffsets(join.left())
                        .forEach((name, offsetNanos) ->
                                offsets.put(name, offsetNanos + join.range().getDelayNanos()));
            default -> offsets.putAll(findTimeOffsets(node.getInputs().getFirst()));
        }
        return offsets;
    }
}
