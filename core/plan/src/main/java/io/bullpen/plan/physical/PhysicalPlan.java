package io.bullpen.plan.physical;

import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The shared operators of all queries in a dataflow. Each node follows its inputs, so a scan is first. */
public record PhysicalPlan(List<PhysicalNode> nodes) {
    /** Returns the table of each scan, in plan order. */
    public List<StreamTable> listStreams() {
        return nodes.stream()
                .flatMap(node -> node.operator() instanceof PhysicalOperator.Scan scan
                        ? Stream.of(scan.table())
                        : Stream.empty())
                .toList();
    }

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
