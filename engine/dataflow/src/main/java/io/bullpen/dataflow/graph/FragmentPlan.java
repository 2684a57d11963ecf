package io.bullpen.dataflow.graph;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.SessionGroups;
import io.bullpen.plan.physical.TopRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Assigns the nodes of a plan to {@link Fragment}s. Only an exchange can separate two nodes, and it belongs to the fragment of its
 * consumers. The assignment affects no state and no message.
 *
 * <p>Each channel of source rows gets a fragment. Aggregates are few, so those that are exchanged share one fragment per stage.
 */
final class FragmentPlan {
    static final String SOURCE = "source";

    /** Each fragment has its own buffers, so further channels share these. */
    private static final int MAX_CHANNEL_FRAGMENTS = 8;

    private final Map<String, String> parentsByNodeId = new HashMap<>();
    private final Map<String, String> fragmentIdsByRoot = new HashMap<>();

    FragmentPlan(PhysicalPlan plan, int shardCount) {
        Map<Object, String> exchangeIdsByChannel = new HashMap<>();
        Map<String, Integer> depthsByNodeId = new HashMap<>();
        Set<String> aggregatedIds = new HashSet<>();
        for (PhysicalNode node : plan.nodes()) {
            int depth = node.inputIds().stream()
                    .mapToInt(id -> depthsByNodeId.getOrDefault(id, 0))
                    .max()
                    .orElse(0);
            if (node.operator() instanceof PhysicalOperator.Exchange exchange) {
                depth++;
                Object key = ExchangeBuilder.createChannelKey(exchange, node.getOnlyInputId(), shardCount);
                uniteNodes(exchangeIdsByChannel.computeIfAbsent(key, _ -> node.id()), node.id());
            } else if (node.inputIds().isEmpty()) {
                uniteNodes(plan.nodes().getFirst().id(), node.id());
            } else {
                node.inputIds().forEach(inputId -> uniteNodes(inputId, node.id()));
            }
            depthsByNodeId.put(node.id(), depth);
            if (aggregatesRows(node.operator())
                    || (!node.inputIds().isEmpty() && aggregatedIds.containsAll(node.inputIds()))) {
                aggregatedIds.add(node.id());
            }
        }
        nameFragments(plan, depthsByNodeId, aggregatedIds);
    }

    /** Returns an ID that usually stays the same when other queries come and go. */
    String getFragmentId(String nodeId) {
        return Objects.requireNonNull(fragmentIdsByRoot.get(findRoot(nodeId)));
    }

    /** Returns the IDs in plan order, which begins with {@link #SOURCE}. */
    List<String> listFragmentIds(PhysicalPlan plan) {
        return plan.nodes().stream()
                .map(node -> getFragmentId(node.id()))
                .distinct()
                .toList();
    }

    private static boolean aggregatesRows(PhysicalOperator operator) {
        return operator instanceof PhysicalOperator.PaneAggregate
                || operator instanceof PhysicalOperator.WindowMerge
                || operator instanceof PhysicalOperator.RankFilter
                || operator instanceof TopRows
                || operator instanceof SessionGroups;
    }

    private void nameFragments(PhysicalPlan plan, Map<String, Integer> depthsByNodeId, Set<String> aggregatedIds) {
        List<String> channelIds = new ArrayList<>();
        for (PhysicalNode node : plan.nodes()) {
            fragmentIdsByRoot.computeIfAbsent(findRoot(node.id()), _ -> {
                if (node.inputIds().isEmpty()) {
                    return SOURCE;
                }
                if (aggregatedIds.contains(node.id())) {
                    return "stage " + depthsByNodeId.get(node.id());
                }
                channelIds.add(node.id());
                return channelIds.get((channelIds.size() - 1) % MAX_CHANNEL_FRAGMENTS);
            });
        }
    }

    private void uniteNodes(String firstId, String secondId) {
        String firstRoot = findRoot(firstId);
        String secondRoot = findRoot(secondId);
        if (!firstRoot.equals(secondRoot)) {
            parentsByNodeId.put(secondRoot, firstRoot);
        }
    }

    private String findRoot(String nodeId) {
        String root = nodeId;
        for (String parent = root; parent != null; parent = parentsByNodeId.get(root)) {
            root = parent;
        }
        return root;
    }
}
