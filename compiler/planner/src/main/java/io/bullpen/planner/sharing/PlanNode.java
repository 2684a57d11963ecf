package io.bullpen.planner.sharing;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Exchange;
import io.bullpen.plan.physical.PhysicalOperator.MergeOrder;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.normalization.Digest;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.StreamProperties;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node of the plan under construction. Adding an operator that a node already feeds returns the existing child. */
final class PlanNode {

    private final String id;

    /** Evaluated when the tree is complete, because each query may add calls to a shared operator. */
    private final Supplier<PhysicalOperator> operator;

    private final StreamProperties provided;
    private final Map<String, PlanNode> children = new LinkedHashMap<>();
    private final List<PlanNode> exchanges = new ArrayList<>();

    /** The inputs of a join or a union, which is the child of none of them. */
    private List<PlanNode> combinedInputs = List.of();

    private boolean scan;
    private boolean feedsCombination;

    /** The node that produces these rows in the finished plan, where a filter may precede its exchange. */
    private String outputId;

    private PlanNode(String id, Supplier<PhysicalOperator> operator, StreamProperties provided) {
        this.id = id;
        outputId = id;
        this.operator = operator;
        this.provided = provided;
    }

    static PlanNode createScan(String id, StreamTable table) {
        PlanNode node = new PlanNode(id, () -> new PhysicalOperator.Scan(table), StreamProperties.ofSource(table));
        node.scan = true;
        return node;
    }

    static PlanNode createCombination(
            String id, List<PlanNode> inputs, Supplier<PhysicalOperator> operator, StreamProperties provided) {
        PlanNode node = new PlanNode(id, operator, provided);
        node.combinedInputs = inputs;
        inputs.forEach(input -> input.feedsCombination = true);
        return node;
    }

    String getId() {
        return id;
    }

    StreamProperties getProvided() {
        return provided;
    }

    /** Returns the children that are exchanges. Those that merge by fewer keys are first, because their order suits more panes. */
    List<PlanNode> getExchanges() {
        return exchanges;
    }

    /** Returns a child exchange with the given properties, preferably one that merges by exactly {@code keys}. */
    Optional<PlanNode> findExchange(Routing routing, @Nullable MergeOrder order, List<Expression> keys) {
        return exchanges.stream()
                .filter(exchange ->
                        exchange.provided.findMismatch(routing, order).isEmpty())
                .min(Comparator.comparing(exchange -> !exchange.mergesBy(keys)));
    }

    int countConsumers() {
        return children.size();
    }

    boolean hasChild(PhysicalOperator stateless) {
        return children.containsKey(deriveChildId(stateless));
    }

    PlanNode addChild(String childId, Supplier<PhysicalOperator> childOperator, StreamProperties childProvided) {
        return children.computeIfAbsent(childId, _ -> new PlanNode(childId, childOperator, childProvided));
    }

    /** Adds a stateless operator that preserves distribution and order. */
    PlanNode addOperator(PhysicalOperator stateless) {
        return addChild(deriveChildId(stateless), () -> stateless, provided);
    }

    PlanNode addPipeline(RowPipeline pipeline) {
        PlanNode node = this;
        for (PhysicalOperator stateless : pipeline.listOperators()) {
            node = node.addOperator(stateless);
        }
        return node;
    }

    PlanNode addExchange(Exchange exchange) {
        PlanNode child = addChild(deriveChildId(exchange), () -> exchange, provided.deriveAfterExchange(exchange));
        if (!exchanges.contains(child)) {
            exchanges.add(child);
            exchanges.sort(Comparator.comparingInt(PlanNode::countOrderKeys));
        }
        return child;
    }

    /** Returns this node if it provides the given properties, and otherwise an exchange that does. */
    PlanNode enforceProperties(Routing routing, @Nullable MergeOrder order) {
        return provided.findMismatch(routing, order).map(this::addExchange).orElse(this);
    }

    /**
     * Adds {@code pipeline} and establishes the given properties. Source rows are exchanged before the pipeline where
     * possible, so that one exchange serves all filters.
     */
    PlanNode addRoutedPipeline(RowPipeline pipeline, Segment.Input required) {
        return scan && required.canPrecede(pipeline)
                ? reuseExchange(required).addPipeline(pipeline)
                : addPipeline(pipeline).reuseExchange(required);
    }

    /** Appends the tree of this scan, join or union in preorder. The trees that hold its inputs must precede it. */
    void collectNodes(List<PhysicalNode> nodes) {
        collectNodes(combinedInputs.stream().map(input -> input.outputId).toList(), /* sharesChannel= */ false, nodes);
    }

    private void collectNodes(List<String> inputIds, boolean sharesChannel, List<PhysicalNode> nodes) {
        PhysicalOperator built = operator.get();
        List<String> currentInputIds = inputIds;
        Collection<PlanNode> consumers = children.values();
        // A filter that is the only consumer of an exchange shares nothing by following it.
        if (built instanceof Exchange && !sharesChannel && !feedsCombination && consumers.size() == 1) {
            PlanNode consumer = consumers.iterator().next();
            if (consumer.operator.get() instanceof PhysicalOperator.Filter filter) {
                nodes.add(new PhysicalNode(consumer.id, inputIds, filter));
                currentInputIds = List.of(consumer.id);
                consumer.outputId = id;
                consumers = consumer.children.values();
            }
        }
        nodes.add(new PhysicalNode(id, currentInputIds, built));
        for (PlanNode consumer : consumers) {
            consumer.collectNodes(List.of(id), hasSharedChannel(consumer), nodes);
        }
    }

    private boolean hasSharedChannel(PlanNode child) {
        return exchanges.contains(child)
                && exchanges.stream()
                                .filter(other -> other.getChannelKey().equals(child.getChannelKey()))
                                .count()
                        > 1;
    }

    private boolean mergesBy(List<Expression> keys) {
        return provided.order() != null && provided.order().keys().equals(keys);
    }

    private int countOrderKeys() {
        return provided.order() == null
                ? Integer.MAX_VALUE
                : provided.order().keys().size();
    }

    private Object getChannelKey() {
        return ((Exchange) operator.get()).createChannelKey("");
    }

    /** An existing exchange is free, and the filters after it can be shared. */
    private PlanNode reuseExchange(Segment.Input required) {
        return findExchange(required.placement(), required.order(), required.keys())
                .orElseGet(() -> enforceProperties(required.placement(), required.order()));
    }

    private String deriveChildId(PhysicalOperator stateless) {
        return Digest.createName("node", id, stateless);
    }
}
