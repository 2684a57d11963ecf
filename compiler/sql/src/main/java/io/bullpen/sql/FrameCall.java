package io.bullpen.sql;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.SortKey;
import java.util.List;
import java.util.stream.Stream;

/**
 * An {@code OVER} call on stored rows, which can have any order and any frame.
 *
 * @param constant the constant argument of {@code aggregate}, or the smoothing factor of {@code EMA}
 * @param reversed true if the sorted rows are visited from the last, which makes {@code LAG} a {@code LEAD}
 */
public record FrameCall(AggregateCall aggregate, double constant, Order order, Bounds bounds, boolean reversed) {
    /** Rows that tie keep the order of the input. */
    public record Order(List<Expression> partitionKeys, List<SortKey> sortKeys) {}

    /**
     * The inclusive distances from the current row to the ends of its frame, which are negative for preceding rows. In a {@code RANGE}
     * frame they are differences of the sort key, and 0 stands for the peers of the row.
     */
    public record Bounds(Frame.Unit unit, long start, long end) {
        public static final long UNBOUNDED_PRECEDING = -Frame.UNBOUNDED;
        public static final long UNBOUNDED_FOLLOWING = Frame.UNBOUNDED;
    }

    public List<Expression> listExpressions() {
        return Stream.of(
                        aggregate.listInputs(),
                        order.partitionKeys(),
                        order.sortKeys().stream().map(SortKey::expression).toList())
                .flatMap(List::stream)
                .toList();
    }
}
