package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.stateless.DroppedRows;
import io.bullpen.runtime.stateless.FilterOperator;
import io.bullpen.runtime.stateless.InnerJoinFilter;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators between the scans and a plan node that have state or drop rows, and the last exchange. */
record QueryPath(
        List<StateUse> states,
        List<Supplier<DroppedRows>> joins,
        @Nullable ExchangeOperator lastExchange) {
    static final QueryPath EMPTY = new QueryPath(List.of(), List.of(), null);

    QueryPath uniteWith(QueryPath other) {
        return new QueryPath(
                Stream.concat(states.stream(), other.states.stream()).distinct().toList(),
                Stream.concat(joins.stream(), other.joins.stream()).distinct().toList(),
                null);
    }

    /** {@code gauges} are those of the fragment in which {@code operator} runs. */
    QueryPath appendOperator(Operator operator, FragmentGauges gauges) {
        InnerJoinFilter join = operator instanceof FilterOperator filter ? filter.findInnerJoin() : null;
        if (join != null) {
            Supplier<DroppedRows> dropped = gauges.addGauge(join.sampleDroppedRows(), join::sampleDroppedRows);
            return new QueryPath(
                    states, Stream.concat(joins.stream(), Stream.of(dropped)).toList(), lastExchange);
        }
        return switch (operator) {
            case StatefulNode stateful -> appendState(StateUse.of(stateful, () -> 1, gauges));
            case ExchangeOperator exchange -> new QueryPath(states, joins, exchange);
            default -> this;
        };
    }

    QueryPath appendState(StateUse state) {
        return new QueryPath(Stream.concat(states.stream(), Stream.of(state)).toList(), joins, lastExchange);
    }

    /** Returns the nodes in the order in which the rows pass them. */
    List<StatefulNode> listStatefulNodes() {
        return states.stream().map(StateUse::node).distinct().toList();
    }

    TaskGraph.QueryUsage measureUsage(Map<StateUse, Long> queryCounts) {
        long stateBytes = 0;
        long stateShareBytes = 0;
        long pinnedShareBytes = 0;
        long heapShareBytes = 0;
        for (StateUse state : states) {
            StateUse.Sizes sizes = state.sizes().get();
            stateBytes += sizes.retainedBytes();
            stateShareBytes += sizes.retainedBytes() / queryCounts.getOrDefault(state, 1L);
            pinnedShareBytes += sizes.pinnedBytes() / queryCounts.getOrDefault(state, 1L);
            heapShareBytes += sizes.heapBytes() / queryCounts.getOrDefault(state, 1L);
        }
        return new TaskGraph.QueryUsage(
                stateBytes,
                stateShareBytes,
                pinnedShareBytes,
                heapShareBytes,
                joins.stream()
                        .map(Supplier::get)
                        .filter(dropped -> dropped.rowCount() > 0)
                        .toList());
    }
}
