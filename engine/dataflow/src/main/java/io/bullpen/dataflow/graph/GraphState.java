package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.window.SharedKeyTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What the graph of the next plan takes over.
 *
 * @param statefulNodes by the ID of their state
 * @param groupIdsByNodeId the ID of the state of each OVER operator, which formats 1 to 3 stored under that of its node
 * @param keyTables the key tables of pane aggregates
 */
record GraphState(
        Map<String, StatefulNode> statefulNodes,
        Map<String, String> groupIdsByNodeId,
        Map<StageKeys, SharedKeyTable> keyTables) {
    /** Identifies a shared key table. Each stage of a fragment, for which {@code pool} stands, has its own. */
    record StageKeys(BufferPool pool, int stageIndex, List<ColumnReference> columns) {}

    static GraphState createEmpty() {
        return new GraphState(new LinkedHashMap<>(), new HashMap<>(), new HashMap<>());
    }
}
