package io.bullpen.dataflow.graph.fragment;

import io.bullpen.plan.physical.PhysicalNode;
import java.util.List;
import java.util.Map;

/**
 * The fragments of one shard that are too large for one thread. A <em>load</em> is the number of threads that something would occupy if
 * its task occupied all.
 *
 * @param loadsByNodeId has the nodes of only those fragments
 */
public record Division(Map<String, Double> loadsByNodeId, int threadCount) {
    public static final Division NONE = new Division(Map.of(), 1);

    /** Leaves room for the work that each part repeats, and for the errors of the measurement. */
    private static final double PART_LOAD = 0.6;

    /** Returns the number of parts for a fragment of {@code nodes}. */
    int countParts(List<PhysicalNode> nodes) {
        double load = nodes.stream()
                .mapToDouble(node -> loadsByNodeId.getOrDefault(node.id(), 0.0))
                .sum();
        return (int) Math.clamp(Math.ceil(load / PART_LOAD), 1, threadCount);
    }
}
