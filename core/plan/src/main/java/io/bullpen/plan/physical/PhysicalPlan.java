package io.bullpen.plan.physical;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shared operator tree of all queries in a dataflow. Each node follows its input, and the scan is first. */
public record PhysicalPlan(List<PhysicalNode> nodes) {
    /** Returns the consumers of each node in plan order, by node ID. */
    public Map<String, List<PhysicalNode>> groupConsumers() {
        Map<String, List<PhysicalNode>> consumers = new HashMap<>();
        for (PhysicalNode node : nodes) {
            node.inputIds()
                    .forEach(inputId -> consumers
                            .computeIfAbsent(inputId, _ -> new ArrayList<>())
                            .add(node));
        }
        return consumers;
    }
}
