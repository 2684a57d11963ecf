package io.bullpen.dataflow.graph;

import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.HashMap;
import java.util.Map;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;

/** Finds the outputs of a graph under construction that can use {@link SharedRecords}. */
final class OutputSharing {
    private final Map<String, FilteredRows> filtersByNodeId = new HashMap<>();
    private final Map<SharedRecords.Layout, SharedRecords> recordsByLayout = new HashMap<>();

    private record FilteredRows(NodeOutput input, FilterOperator filter) {}

    void addFilter(PhysicalNode node, NodeOutput input, FilterOperator filter) {
        filtersByNodeId.put(node.id(), new FilteredRows(input, filter));
    }

    /** Returns a consumer that writes what {@code unshared} does, and shares the encoding where that is possible. */
    BatchConsumer shareOutput(PhysicalNode node, PhysicalOperator.Output plan, OutputBuffers buffers, ResultOutput unshared) {
        FilteredRows filtered = filtersByNodeId.get(node.inputId());
        if (filtered == null || plan.query().partitionCount() > 1) {
            return unshared;
        }
        SharedRecords.Layout layout = SharedRecords.Layout.of(filtered.input(), plan);
        return layout.isShareable()
                ? recordsByLayout.computeIfAbsent(layout, SharedRecords::new).addQuery(filtered.filter(), buffers, unshared)
                : unshared;
    }
}
