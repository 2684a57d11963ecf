package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.stateless.FilterOperator;
import io.bullpen.runtime.stateless.InnerJoinFilter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators between the scans and a plan node that have state or drop rows, and the last exchange. */
record QueryPath(
        List<StatefulNode> statefulNodes,
        List<InnerJoinFilter> joins,
        @Nullable ExchangeOperator lastExchange) {
    static final QueryPath EMPTY = new QueryPath(List.of(), List.of(), null);

    QueryPath uniteWith(QueryPath other) {
        return new QueryPath(
                Stream.concat(statefulNodes.stream(), other.statefulNodes.stream())
                        .distinct()
                        .toList(),
                Stream.concat(joins.stream(), other.joins.stream()).distinct().toList(),
                null);
    }

    QueryPath appendOperator(Operator operator) {
        return switch (operator) {
            case StatefulNode stateful ->
                new QueryPath(
                        Stream.concat(statefulNodes.stream(), Stream.of(stateful))
                                .toList(),
                        joins,
                        lastExchange);
            case FilterOperator filter ->
                new QueryPath(
                        statefulNodes,
                        Stream.concat(joins.stream(), Stream.ofNullable(filter.findInnerJoin()))
                                .toList(),
                        lastExchange);
            case ExchangeOperator exchange -> new QueryPath(statefulNodes, joins, exchange);
            default -> this;
        };
    }

    TaskGraph.QueryUsage measureUsage(Map<StatefulNode, Long> queryCounts) {
        long stateBytes = 0;
        long stateShareBytes = 0;
        long pinnedShareBytes = 0;
        for (StatefulNode operator : statefulNodes) {
            long operatorBytes = operator.getRetainedBytes();
            stateBytes += operatorBytes;
            stateShareBytes += operatorBytes / queryCounts.getOrDefault(operator, 1L);
            pinnedShareBytes += operator.getPinnedBytes() / queryCounts.getOrDefault(operator, 1L);
        }
        return new TaskGraph.QueryUsage(
                stateBytes,
                stateShareBytes,
                pinnedShareBytes,
                joins.stream()
                        .map(InnerJoinFilter::sampleDroppedRows)
                        .filter(dropped -> dropped.rowCount() > 0)
                        .toList());
    }
}
