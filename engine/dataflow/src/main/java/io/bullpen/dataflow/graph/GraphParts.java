package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.RowCounter;
import io.bullpen.dataflow.graph.output.OutputCollector;
import io.bullpen.dataflow.graph.state.GraphMemory;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Operator;
import java.util.List;
import java.util.Map;

/**
 * The wired operators of one task under one plan.
 *
 * @param unmanagedOperators those that cannot free their memory
 */
record GraphParts(
        TaskLocation location,
        List<SourceScan> scans,
        List<Stage> stages,
        OutputCollector outputs,
        RowCounter computedRows,
        GraphProfiler profiler,
        OperatorTimer timer,
        GraphMemory memory,
        List<Operator> unmanagedOperators,
        GraphState state,
        Map<Integer, QueryPath> pathsByQuery) {
    BufferPool getPool() {
        return scans.getFirst().getOutput().getScope().getPool();
    }
}
