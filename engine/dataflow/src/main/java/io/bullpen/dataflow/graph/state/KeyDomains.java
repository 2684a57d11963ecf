package io.bullpen.dataflow.graph.state;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.state.StoredKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The {@link KeyDomain}s of one graph. It is used while the graph is built and restored. */
final class KeyDomains {
    private final Map<DomainId, KeyDomain> domains = new HashMap<>();

    /** For each table that nodes have brought into this graph, its first domain, and the copies for the others. */
    private final Map<StoredKeys, Map<KeyDomain, StoredKeys>> assignedKeys = new HashMap<>();

    /** {@code pool} stands for a fragment, whose operators run on one thread at a time. */
    private record DomainId(BufferPool pool, int stageIndex, List<Expression> keys, boolean isJoin) {}

    /**
     * Returns the domain of the nodes with the keys of {@code plan} that never run at the same time as a consumer of {@code input}. Joins
     * have an array over all keys, so they share a table only with each other, by the keys of their left inputs.
     */
    KeyDomain getDomain(NodeOutput input, PhysicalOperator.Stateful plan) {
        List<Expression> keys = plan instanceof PhysicalOperator.Join join
                ? join.listInputKeys(0)
                : KeyedPlan.of(plan).keys();
        return domains.computeIfAbsent(
                new DomainId(
                        input.getScope().getPool(), input.getStageIndex(), keys, plan instanceof PhysicalOperator.Join),
                _ -> new KeyDomain(keys.stream().map(Expression::type).toList()));
    }

    /** Returns a reference to {@code keys}, or to a copy if they belong to another domain. */
    StoredKeys assignKeys(StoredKeys keys, KeyDomain domain) {
        return assignedKeys
                .computeIfAbsent(keys, _ -> new HashMap<>(Map.of(domain, keys)))
                .compute(
                        domain,
                        (_, assigned) -> assigned == keys || (assigned != null && assigned.countMarkers() > 0)
                                ? assigned.retain()
                                : keys.copyKeys());
    }
}
