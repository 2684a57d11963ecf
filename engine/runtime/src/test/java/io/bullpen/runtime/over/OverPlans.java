package io.bullpen.runtime.over;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Builds the plans of the tests. */
final class OverPlans {
    static final ColumnReference KEY = new ColumnReference("key", SqlType.VARCHAR);

    static final List<ColumnReference> ARGUMENTS = Stream.of(
                    SqlType.DOUBLE,
                    SqlType.INT,
                    SqlType.BIGINT,
                    SqlType.ofDecimal(18, 4),
                    SqlType.ofDecimal(38, 8),
                    SqlType.BOOLEAN,
                    SqlType.VARCHAR)
            .map(type -> new ColumnReference(type.toString(), type))
            .toList();
    static final int NUMERIC_ARGUMENT_COUNT = 5;
    static final ColumnReference INTEGER = ARGUMENTS.get(2);
    static final ColumnReference TEXT = ARGUMENTS.getLast();

    private OverPlans() {}

    static int countKeysWithState(FrameGroup group) {
        BitSet keyIds = new BitSet();
        group.markLiveKeys(keyIds);
        return keyIds.cardinality();
    }

    static PhysicalOperator.StartedCall createCall(
            AggregateFunction function, ColumnReference argument, Frame frame, long startNanos) {
        return createCall("", function, argument, frame, startNanos);
    }

    /** {@code filterName} distinguishes the equal calls of different operators. */
    static PhysicalOperator.StartedCall createCall(
            String filterName, AggregateFunction function, ColumnReference argument, Frame frame, long startNanos) {
        SqlType type = switch (function) {
            case COUNT, COUNT_DISTINCT -> SqlType.BIGINT;
            case VAR_POP, VAR_SAMP -> SqlType.DOUBLE;
            case SUM ->
                switch (argument.type().kind()) {
                    case DOUBLE -> SqlType.DOUBLE;
                    case DECIMAL -> SqlType.ofDecimal(38, argument.type().scale());
                    default -> SqlType.BIGINT;
                };
            case AVG ->
                argument.type().equals(SqlType.DOUBLE)
                        ? SqlType.DOUBLE
                        : SqlType.ofDecimal(38, Math.max(6, argument.type().scale()));
            default -> argument.type();
        };
        String name = filterName + " " + function + " " + argument + " " + frame + " " + startNanos;
        return new PhysicalOperator.StartedCall(
                new OverCall(
                        new AggregateCall(name, function, argument, type),
                        frame,
                        function == AggregateFunction.EMA ? 0.3 : 0),
                startNanos);
    }

    /** Returns a plan without a placement, which the operator does not read. */
    static PhysicalOperator.Over createPlan(List<Expression> keys, Collection<PhysicalOperator.StartedCall> calls) {
        return new PhysicalOperator.Over(keys, List.copyOf(calls), null, Long.MAX_VALUE, "group", Map.of());
    }
}
