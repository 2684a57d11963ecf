package io.bullpen.benchmark;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Vector;
import io.bullpen.formats.RowDecoder;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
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
        Map<String, Long> offsets = findTimeOffsets(plan);
        List<NamedExpression> columns = plan.root().columns();
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).expression() instanceof ColumnReference input && offsets.containsKey(input.name())) {
                return new ResultTimeReader(plan, format, index, offsets.get(input.name()));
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

    /** Returns, by input column of the root, the distance in nanoseconds from its value to the watermark. */
    private static Map<String, Long> findTimeOffsets(LogicalPlan plan) {
        for (LogicalNode node : plan.listNodes().reversed()) {
            if (node instanceof LogicalNode.WindowAggregate aggregate) {
                String end = aggregate.windowEnd().name();
                return aggregate.window().kind() == Window.Kind.CUMULATE
                        ? Map.of(end, 0L)
                        : Map.of(
                                end,
                                0L,
                                aggregate.windowStart().name(),
                                aggregate.window().sizeNanos());
            }
        }
        StreamTable stream = plan.findStream();
        return Map.of(stream.columns().get(stream.timeColumnIndex()).name(), 1L);
    }
}
