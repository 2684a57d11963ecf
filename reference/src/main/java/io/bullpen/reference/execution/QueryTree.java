package io.bullpen.reference.execution;

import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs queries over one stream. A query is a path from the root to a leaf. Queries have a node in common only if their
 * start times, their end times and their plans up to that node are equal.
 */
public final class QueryTree {
    private final RowOperators operators;
    private final Parallelism parallelism;
    private final Map<Object, Node> scans = new LinkedHashMap<>();

    private record Node(RowOperator operator, long endNanos, Consumer<RowOutput> listener, Map<Object, Node> children) {
        Node(RowOperator operator, long endNanos, Consumer<RowOutput> listener) {
            this(operator, endNanos, listener, new LinkedHashMap<>());
        }
    }

    private record NodeIdentity(LogicalNode node, long startNanos, long endNanos) {}

    public QueryTree(Map<String, ReferenceEntry> references, Parallelism parallelism) {
        this.operators = new RowOperators(references);
        this.parallelism = parallelism;
    }

    /** Adds a query that sees the rows from {@code startNanos}, and whose watermark stops at {@code endNanos}. */
    public void addQuery(LogicalPlan plan, long startNanos, long endNanos, Consumer<RowOutput> listener) {
        Map<Object, Node> level = scans;
        for (LogicalNode node : plan.listNodes()) {
            level = level.computeIfAbsent(
                            new NodeIdentity(node, startNanos, endNanos),
                            _ -> new Node(operators.createOperator(node, startNanos), endNanos, _ -> {}))
                    .children();
        }
        level.put(new Object(), new Node(RowOperators.createResultCheck(), endNanos, listener));
    }

    /** Takes all remaining rows below {@code watermarkNanos} in event order, and calls each query's listener once. */
    public void processRows(List<EventRow> rows, long watermarkNanos) {
        runNodes(scans.values(), new RowOutput(rows, List.of()), watermarkNanos);
    }

    private void runNodes(Collection<Node> nodes, RowOutput input, long watermarkNanos) {
        parallelism.forEach(nodes, node -> {
            RowOutput output = new RowOutput(new ArrayList<>(), new ArrayList<>(input.removedRows()));
            node.operator().processRows(input.rows(), Math.min(watermarkNanos, node.endNanos()), output);
            node.listener().accept(output);
            runNodes(node.children().values(), output, watermarkNanos);
        });
    }
}
