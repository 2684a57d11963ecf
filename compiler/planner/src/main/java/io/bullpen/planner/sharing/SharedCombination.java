package io.bullpen.planner.sharing;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.planner.normalization.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A join or a union under construction. It has the columns of all its queries, and a join has the widest of their ranges. */
final class SharedCombination {
    private final PlanNode node;
    private final List<Map<String, NamedExpression>> inputColumnsByName = new ArrayList<>();
    private final Map<String, AggregateCall> rangeCallsByName = new TreeMap<>();
    private PhysicalOperator.Combining operator;

    SharedCombination(Segment.Combination segment, List<PlanNode> inputs) {
        operator = segment.operator();
        inputs.forEach(_ -> inputColumnsByName.add(new TreeMap<>()));
        node = PlanNode.createCombination(segment.stateId(), inputs, this::buildOperator, segment.provided());
    }

    PlanNode getNode() {
        return node;
    }

    void addConsumer(PhysicalOperator.Combining required) {
        for (int index = 0; index < inputColumnsByName.size(); index++) {
            for (NamedExpression column : required.inputColumns().get(index)) {
                inputColumnsByName.get(index).put(column.name(), column);
            }
        }
        if (required instanceof PhysicalOperator.Join join) {
            join.rangeCalls().forEach(call -> rangeCallsByName.put(call.name(), call));
        }
        if (operator instanceof PhysicalOperator.Join join
                && required instanceof PhysicalOperator.Join other
                && other.range().lowerNanos() < join.range().lowerNanos()) {
            operator = other;
        }
    }

    private PhysicalOperator buildOperator() {
        PhysicalOperator.Combining combined = operator instanceof PhysicalOperator.Join join
                ? join.withRangeCalls(List.copyOf(rangeCallsByName.values()))
                : operator;
        return combined.withInputColumns(inputColumnsByName.stream()
                .map(columns -> List.copyOf(columns.values()))
                .toList());
    }
}
