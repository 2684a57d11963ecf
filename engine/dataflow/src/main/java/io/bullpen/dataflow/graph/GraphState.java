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
 * @param statefulNodes by node ID
 * @param keyTables the key tables of pane aggregates
 */
record GraphState(Map<String, StatefulNode> statefulNodes, Map<StageKeys, SharedKeyTable> keyTables) {
    /** Identifies a shared key table. Each stage of a fragment, for which {@code pool} stands, has its own. */
    record StageKeys(BufferPool pool, int stageIndex, List<ColumnReference> columns) {}

    static GraphState createEmpty() {
        return new GraphState(new LinkedHashMap<>(), new HashMap<>());
    }
}
