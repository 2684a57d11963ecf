package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.sql.ComputedRows;
import io.bullpen.sql.FrameCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the OVER calls of one SELECT that need all rows before their first result. */
final class StoredFrames {
    private final BindingContext context;

    /** The named call for each distinct unnamed one. */
    private final Map<FrameCall, FrameCall> calls = new LinkedHashMap<>();

    private @Nullable QueryException refusal;

    StoredFrames(BindingContext context) {
        this.context = context;
    }

    /** Notes why a stream without bounds cannot have the next call. */
    void setRefusal(QueryException newRefusal) {
        refusal = newRefusal;
    }

    Expression addCall(OverCall call, FrameCall.Order order, FrameCall.Bounds bounds, boolean reversed) {
        AggregateCall aggregate = call.aggregate();
        double constant = call.getConstant();
        return calls.computeIfAbsent(new FrameCall(aggregate, constant, order, bounds, reversed), _ -> {
                    boolean counts = aggregate.function().hasTrait(AggregateDefinition.Trait.COUNTING);
                    ColumnReference result = context.createColumn("frame", aggregate.type(), !counts);
                    return new FrameCall(aggregate.withName(result.name()), constant, order, bounds, reversed);
                })
                .aggregate()
                .toReference();
    }

    /** Returns {@code relation} with the columns of the collected calls. */
    Relation appendTable(Relation relation) {
        if (refusal == null) {
            return relation;
        }
        ComputedTables tables = context.getComputedTables();
        LogicalNode input = tables.storeRows(relation, refusal).node();
        return tables.defineTable(relation.scope(), (required, _) -> {
            List<FrameCall> used = calls.values().stream()
                    .filter(call -> required.contains(call.aggregate().toReference()))
                    .toList();
            Set<ColumnReference> read = ComputedTables.uniteColumns(
                    required,
                    used.stream()
                            .flatMap(call -> call.listExpressions().stream())
                            .toList());
            used.forEach(call -> read.remove(call.aggregate().toReference()));
            return new ComputedRows.Frames(tables.resolvePlan(input, read, List.of()), used);
        });
    }
}
