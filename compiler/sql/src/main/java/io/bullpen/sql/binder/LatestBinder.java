package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Binds {@code LATEST(TABLE t, DESCRIPTOR(keys) [, DESCRIPTOR(time), horizon])}. */
final class LatestBinder {
    static final String FUNCTION = "LATEST";

    private LatestBinder() {}

    /** {@code sourceBinder} binds the table argument of {@code call}. */
    static Relation bindLatest(BindingContext context, SqlCall call, Function<SqlNode, Relation> sourceBinder) {
        if (call.operandCount() != 2 && call.operandCount() != 4) {
            throw createSignatureError(context, call);
        }
        Relation source = sourceBinder.apply(SqlNodes.unwrapCall(call.operand(0), SqlKind.EXPLICIT_TABLE));
        WindowTableBinder.requireGrouped(context, call, source);
        if (source.isStored() || !context.allowsRevisedRows()) {
            throw context.createUnsupportedError(
                    call, "LATEST needs a stream and EMIT CHANGES; use DISTINCT ON for stored rows or a bounded range");
        }
        List<Expression> keys = bindDescriptor(context, call, 1, source);
        Expression time = null;
        long horizonNanos = 0;
        if (call.operandCount() == 4) {
            List<Expression> times = bindDescriptor(context, call, 2, source);
            if (times.size() != 1
                    || times.getFirst().type().kind() != TypeKind.TIMESTAMP
                    || times.getFirst().type().isTime()) {
                throw context.createError(
                        call.operand(2),
                        SqlState.DATATYPE_MISMATCH,
                        "the second DESCRIPTOR of LATEST must name one TIMESTAMP column");
            }
            time = times.getFirst();
            horizonNanos = new ExpressionBinder(context, NameScope.EMPTY)
                    .bindExpression(
                            call.<SqlNode>operand(3),
                            interval -> WindowTableBinder.requireLength(interval, "the horizon of LATEST", 1));
        }
        return source.withWindow(null)
                .withNode(new LatestNode(
                        source.node(), keys, List.copyOf(source.scope().collectColumns()), time, horizonNanos));
    }

    /** Refuses a {@code plan} in which the rows of LATEST reach anything but an aggregation with EMIT CHANGES. */
    static LogicalPlan requireAggregated(BindingContext context, SqlNode query, LogicalPlan plan) {
        long allowedCount = ChangesNode.findIn(plan).flatMap(ChangesNode::findLatest).stream()
                .count();
        if (plan.listNodes(LatestNode.class).size() > allowedCount) {
            throw context.createUnsupportedError(
                    query,
                    "the rows of LATEST can only be filtered, joined to reference tables and aggregated; end the query with"
                            + " GROUP BY keys EMIT CHANGES EVERY INTERVAL '1' SECOND");
        }
        return plan;
    }

    private static List<Expression> bindDescriptor(
            BindingContext context, SqlCall call, int operandIndex, Relation source) {
        if (!(call.operand(operandIndex) instanceof SqlCall descriptor
                && SqlNodes.getFunctionName(descriptor).equals("DESCRIPTOR")
                && descriptor.operandCount() > 0)) {
            throw createSignatureError(context, call);
        }
        var binder = new ExpressionBinder(context, source.scope());
        return descriptor.getOperandList().stream()
                .map(column -> binder.bindExpression(column, Coercions::requireStorable))
                .distinct()
                .toList();
    }

    private static QueryException createSignatureError(BindingContext context, SqlCall call) {
        return context.createError(
                call,
                SqlState.UNDEFINED_FUNCTION,
                "the arguments of LATEST are invalid; write LATEST(TABLE t, DESCRIPTOR(keys) [, DESCRIPTOR(time_column), horizon])");
    }
}
