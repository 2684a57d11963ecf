package io.bullpen.dataflow.graph;

import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.stateless.LookupJoinOperator;
import java.util.List;
import java.util.stream.Stream;

/** The operators between the scan and a plan node that have state or drop rows. */
record QueryPath(List<StatefulOperator> statefulOperators, List<LookupJoinOperator> joins) {
    static final QueryPath EMPTY = new QueryPath(List.of(), List.of());

    QueryPath appendOperator(Operator operator) {
        return switch (operator) {
            case StatefulOperator stateful ->
                new QueryPath(
                        Stream.concat(statefulOperators.stream(), Stream.of(stateful))
                                .toList(),
                        joins);
            case LookupJoinOperator join ->
                new QueryPath(
                        statefulOperators,
                        Stream.concat(joins.stream(), Stream.of(join)).toList());
            default -> this;
        };
    }

    TaskGraph.QueryUsage measureUsage() {
        return new TaskGraph.QueryUsage(
                statefulOperators.stream()
                        .mapToLong(StatefulOperator::getRetainedBytes)
                        .sum(),
                joins.stream()
                        .map(LookupJoinOperator::sampleDroppedRows)
                        .filter(dropped -> dropped.rowCount() > 0)
                        .toList());
    }
}
