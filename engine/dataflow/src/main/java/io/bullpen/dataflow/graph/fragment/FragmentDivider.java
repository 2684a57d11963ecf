package io.bullpen.dataflow.graph.fragment;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Divides the consumers of a fragment's exchanges into parts of about equal loads. All parts read the same sorted rows, and each has
 * copies of the exchanges, filters and lookup joins that lead to its operators.
 *
 * <pre>
 * exchange --+--> filter --+--> frames          exchange/0 ----> filter/0 --> frames
 *            |             '--> pane A     ==>  exchange/1 -+--> filter/1 --> pane A
 *            '----------------> pane B                      '---------------> pane B
 * </pre>
 */
final class FragmentDivider {
    /** A unit with this fraction of a part's load is placed by its size. The others stay near those that share their filters. */
    private static final double LARGE_UNIT_FRACTION = 0.25;

    private final List<PhysicalNode> nodes;
    private final Map<String, List<PhysicalNode>> consumersByNodeId;
    private final Set<String> copiedIds = new HashSet<>();

    /** A unit is a set of nodes that must be in one part. */
    private final DisjointSets units = new DisjointSets();

    private final Map<String, Integer> partsByUnit = new HashMap<>();
    private final Map<String, BitSet> partsByCopiedId = new HashMap<>();

    /**
     * Divides {@code nodes}, which are one stage in plan order, into at most {@code partCount} parts.
     *
     * @param loadsByNodeId lacks the nodes that have not been measured
     */
    FragmentDivider(
            List<PhysicalNode> nodes,
            Map<String, List<PhysicalNode>> consumersByNodeId,
            Map<String, Double> loadsByNodeId,
            int partCount) {
        this.nodes = nodes;
        this.consumersByNodeId = consumersByNodeId;
        findUnits();
        SequencedMap<String, Double> loadsByUnit = new LinkedHashMap<>();
        nodes.stream()
                .filter(node -> node.operator() instanceof PhysicalOperator.Exchange)
                .forEach(exchange -> listUnits(exchange, loadsByUnit));
        for (PhysicalNode node : nodes) {
            loadsByUnit.computeIfPresent(
                    units.findRoot(node.id()), (_, load) -> load + loadsByNodeId.getOrDefault(node.id(), 0.0));
        }
        assignUnits(loadsByUnit, partCount);
        nodes.reversed().stream().filter(this::isCopied).forEach(this::collectParts);
    }

    /** Returns true if {@code node} has a copy in each of its {@link #listParts}, and otherwise is in only one. */
    boolean isCopied(PhysicalNode node) {
        return copiedIds.contains(node.id());
    }

    List<Integer> listParts(PhysicalNode node) {
        return isCopied(node)
                ? Objects.requireNonNull(partsByCopiedId.get(node.id())).stream()
                        .boxed()
                        .toList()
                : List.of(getPart(node.id()));
    }

    /** Returns the part in which the exchanges of later stages read the node {@code inputId}. */
    int getSenderPart(String inputId) {
        return getPart(nameSender(inputId));
    }

    private int getPart(String memberId) {
        return Objects.requireNonNull(partsByUnit.get(units.findRoot(memberId)));
    }

    /** All exchanges of one input share their sender and their channels, which must be the same in every shard. */
    private String nameSender(String inputId) {
        return copiedIds.contains(inputId) ? inputId + " sender" : inputId;
    }

    private void findUnits() {
        for (PhysicalNode node : nodes) {
            boolean stateless = node.operator() instanceof PhysicalOperator.Filter
                    || node.operator() instanceof PhysicalOperator.ErrorFilter
                    || node.operator() instanceof PhysicalOperator.LookupJoin;
            if (node.operator() instanceof PhysicalOperator.Exchange
                    || (stateless && copiedIds.contains(node.getOnlyInputId()))) {
                copiedIds.add(node.id());
                continue;
            }
            if (node.operator() instanceof PhysicalOperator.Over over) {
                units.uniteSets(node.id(), "group " + over.groupId());
            }
            node.inputIds().stream()
                    .filter(inputId -> !copiedIds.contains(inputId))
                    .forEach(inputId -> units.uniteSets(inputId, node.id()));
        }
    }

    /** Adds the units after the copied {@code node} in depth-first order, so that those with common filters are adjacent. */
    private void listUnits(PhysicalNode node, Map<String, Double> loadsByUnit) {
        for (PhysicalNode consumer : listConsumers(node)) {
            if (consumer.operator() instanceof PhysicalOperator.Exchange) {
                loadsByUnit.putIfAbsent(nameSender(node.id()), 0.0);
            } else if (isCopied(consumer)) {
                listUnits(consumer, loadsByUnit);
            } else {
                loadsByUnit.putIfAbsent(units.findRoot(consumer.id()), 0.0);
            }
        }
    }

    private void assignUnits(SequencedMap<String, Double> loadsByUnit, int partCount) {
        double meanLoad = loadsByUnit.values().stream().reduce(0.0, Double::sum) / partCount;
        double[] partLoads = new double[partCount];
        IntSupplier leastLoaded = () -> IntStream.range(0, partCount)
                .boxed()
                .min(Comparator.comparingDouble(part -> partLoads[part]))
                .orElseThrow();
        List<Map.Entry<String, Double>> largeUnits = loadsByUnit.entrySet().stream()
                .filter(unit -> unit.getValue() > LARGE_UNIT_FRACTION * meanLoad)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList();
        for (Map.Entry<String, Double> unit : largeUnits) {
            int part = leastLoaded.getAsInt();
            partsByUnit.put(unit.getKey(), part);
            partLoads[part] += unit.getValue();
        }
        int part = leastLoaded.getAsInt();
        for (Map.Entry<String, Double> unit : loadsByUnit.entrySet()) {
            if (!partsByUnit.containsKey(unit.getKey())) {
                part = partLoads[part] + unit.getValue() / 2 > meanLoad ? leastLoaded.getAsInt() : part;
                partsByUnit.put(unit.getKey(), part);
                partLoads[part] += unit.getValue();
            }
        }
    }

    private void collectParts(PhysicalNode node) {
        BitSet parts = new BitSet();
        for (PhysicalNode consumer : listConsumers(node)) {
            if (consumer.operator() instanceof PhysicalOperator.Exchange) {
                parts.set(getSenderPart(node.id()));
            } else {
                listParts(consumer).forEach(parts::set);
            }
        }
        partsByCopiedId.put(node.id(), parts);
    }

    private List<PhysicalNode> listConsumers(PhysicalNode node) {
        return consumersByNodeId.getOrDefault(node.id(), List.of());
    }
}
