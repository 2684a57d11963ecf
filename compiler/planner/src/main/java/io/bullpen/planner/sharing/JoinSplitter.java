package io.bullpen.planner.sharing;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Exchange;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies key splits to the ASOF joins of source rows. Each input of such a join gets an exchange of its own. The filters of
 * the input precede it, because a sender must know which right row is the last to pass them.
 */
final class JoinSplitter {
    private final List<KeySplit> splits;
    private final SequencedMap<String, PhysicalNode> nodesById = new LinkedHashMap<>();

    /** An input that consists of an {@code exchange} of the source rows {@code sourceId}, and then {@code filters}. */
    private record SourceInput(String sourceId, Exchange exchange, List<PhysicalNode> filters) {}

    private JoinSplitter(List<KeySplit> splits) {
        this.splits = splits;
    }

    static List<PhysicalNode> splitJoins(List<PhysicalNode> nodes, List<KeySplit> splits) {
        JoinSplitter splitter = new JoinSplitter(splits);
        for (PhysicalNode node : nodes) {
            splitter.nodesById.put(
                    node.id(),
                    node.operator() instanceof PhysicalOperator.Join join ? splitter.splitJoin(node, join) : node);
        }
        return splitter.listUsedNodes();
    }

    private PhysicalNode splitJoin(PhysicalNode node, PhysicalOperator.Join join) {
        List<SourceInput> inputs = node.inputIds().stream()
                .flatMap(id -> findSourceInput(id).stream())
                .toList();
        List<Expression> keys = Stream.of(0, 1)
                .flatMap(index -> join.listInputKeys(index).stream())
                .toList();
        Optional<Slicing> slicing = splits.stream()
                .flatMap(split ->
                        keys.stream().flatMap(key -> split.findSlicing(new Routing.ByHash(List.of(key))).stream()))
                .findFirst();
        // With any other bound, a left row can match a right row that is not the last of an earlier or later slice.
        boolean matchesLatest = join.range().asOf()
                && (join.range().upperNanos() == 0 || join.range().upperNanos() == -1);
        if (slicing.isEmpty()
                || !matchesLatest
                || inputs.size() != 2
                || keys.size() != 2
                || !keys.stream().allMatch(ColumnReference.class::isInstance)) {
            return node;
        }
        List<String> inputIds = new ArrayList<>();
        for (Slicing.JoinSide side : List.of(Slicing.JoinSide.LEFT, Slicing.JoinSide.RIGHT)) {
            var sliced = new Slicing(
                    (ColumnReference) keys.get(inputIds.size()),
                    slicing.get().keys(),
                    slicing.get().taskWeights(),
                    side);
            inputIds.add(addInput(node.id() + "$" + inputIds.size(), inputs.get(inputIds.size()), sliced));
        }
        return node.withInputs(inputIds);
    }

    private Optional<SourceInput> findSourceInput(String inputId) {
        List<PhysicalNode> filters = new ArrayList<>();
        PhysicalNode node = skipFilters(inputId, filters);
        return node.operator() instanceof Exchange exchange
                        && skipFilters(node.getOnlyInputId(), new ArrayList<>()).operator()
                                instanceof PhysicalOperator.Scan
                ? Optional.of(new SourceInput(node.getOnlyInputId(), exchange, filters))
                : Optional.empty();
    }

    /** Returns the nearest node at or before {@code nodeId} that is no filter or lookup join, and prepends those to {@code filters}. */
    private PhysicalNode skipFilters(String nodeId, List<PhysicalNode> filters) {
        PhysicalNode node = Objects.requireNonNull(nodesById.get(nodeId));
        if (!(node.operator() instanceof PhysicalOperator.RowWise)) {
            return node;
        }
        filters.addFirst(node);
        return skipFilters(node.getOnlyInputId(), filters);
    }

    private String addInput(String exchangeId, SourceInput input, Slicing slicing) {
        String inputId = input.sourceId();
        for (PhysicalNode filter : input.filters()) {
            inputId = addNode(exchangeId + "$" + filter.id(), inputId, filter.operator());
        }
        return addNode(
                exchangeId,
                inputId,
                new Exchange(input.exchange().routing(), input.exchange().order(), slicing));
    }

    private String addNode(String id, String inputId, PhysicalOperator operator) {
        nodesById.put(id, new PhysicalNode(id, List.of(inputId), operator));
        return id;
    }

    private List<PhysicalNode> listUsedNodes() {
        Set<String> usedIds = new HashSet<>();
        List<PhysicalNode> used = new ArrayList<>();
        for (PhysicalNode node : nodesById.reversed().values()) {
            if (usedIds.contains(node.id())
                    || node.inputIds().isEmpty()
                    || node.operator() instanceof PhysicalOperator.Output) {
                used.add(node);
                usedIds.addAll(node.inputIds());
            }
        }
        return used.reversed();
    }
}
