package io.bullpen.dataflow.graph.fragment;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.RunningGroups;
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
 * Assigns the nodes of a plan to undivided fragments. Only an exchange can separate two nodes, and it belongs to the fragment of
 * its consumers. Each channel of source rows gets a fragment. Aggregates are few, so those that are exchanged share one per stage.
 */
final class ChannelFragments {
    /** Each fragment has its own buffers, so further channels share these. */
    private static final int MAX_CHANNEL_FRAGMENTS = 8;

    private final DisjointSets components = new DisjointSets();
    private final Map<String, Integer> depthsByNodeId = new HashMap<>();
    private final Set<String> aggregatedIds = new HashSet<>();
    private final Map<String, String> fragmentIdsByRoot = new HashMap<>();

    ChannelFragments(PhysicalPlan plan, int shardCount) {
        Map<Object, String> exchangeIdsByChannel = new HashMap<>();
        for (PhysicalNode node : plan.nodes()) {
            int depth = node.inputIds().stream().mapToInt(this::getDepth).max().orElse(0);
            if (node.operator() instanceof PhysicalOperator.Exchange exchange) {
                depth++;
                Object key = FragmentPlan.createChannelKey(exchange, node.getOnlyInputId(), shardCount);
                components.uniteSets(exchangeIdsByChannel.computeIfAbsent(key, _ -> node.id()), node.id());
            } else if (node.inputIds().isEmpty()) {
                components.uniteSets(plan.nodes().getFirst().id(), node.id());
            } else {
                node.inputIds().forEach(inputId -> components.uniteSets(inputId, node.id()));
            }
            depthsByNodeId.put(node.id(), depth);
            if (aggregatesRows(node.operator())
                    || (!node.inputIds().isEmpty() && aggregatedIds.containsAll(node.inputIds()))) {
                aggregatedIds.add(node.id());
            }
        }
        List<String> channelIds = new ArrayList<>();
        for (PhysicalNode node : plan.nodes()) {
            fragmentIdsByRoot.computeIfAbsent(components.findRoot(node.id()), _ -> nameFragment(node, channelIds));
        }
    }

    /** Returns an ID that usually stays the same when other queries come and go. */
    String getFragmentId(String nodeId) {
        return Objects.requireNonNull(fragmentIdsByRoot.get(components.findRoot(nodeId)));
    }

    /** Returns the most exchanges between a scan and the output of a node. */
    int getDepth(String nodeId) {
        return Objects.requireNonNull(depthsByNodeId.get(nodeId));
    }

    private static boolean aggregatesRows(PhysicalOperator operator) {
        return operator instanceof PhysicalOperator.PaneAggregate
                || operator instanceof PhysicalOperator.WindowMerge
                || operator instanceof PhysicalOperator.RankFilter
                || operator instanceof TopRows
                || operator instanceof SessionGroups
                || operator instanceof RunningGroups;
    }

    private String nameFragment(PhysicalNode first, List<String> channelIds) {
        if (first.inputIds().isEmpty()) {
            return FragmentPlan.SOURCE;
        }
        if (aggregatedIds.contains(first.id())) {
            return "stage " + getDepth(first.id());
        }
        channelIds.add(first.id());
        return channelIds.get((channelIds.size() - 1) % MAX_CHANNEL_FRAGMENTS);
    }
}
