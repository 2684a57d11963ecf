package io.bullpen.dataflow.graph;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.stateless.LookupTable;
import io.bullpen.runtime.window.SharedKeyTable;
import java.util.List;
import java.util.Map;

/**
 * The wired operators of one task under one plan.
 *
 * @param unmanagedOperators those that cannot free their memory
 * @param statefulNodes by node ID; the next plan takes over their state
 * @param lookupTables the joined tables, which the next plan reuses if their rows are unchanged
 * @param keyTables the key tables of window operators, which the next plan keeps using
 */
record GraphParts(
        int taskIndex,
        int taskCount,
        List<SourceScan> scans,
        List<Stage> stages,
        OutputCollector outputs,
        RowCounter computedRows,
        GraphProfiler profiler,
        OperatorTimer timer,
        GraphMemory memory,
        List<Operator> unmanagedOperators,
        Map<String, StatefulNode> statefulNodes,
        Map<ReferenceTable, LookupTable> lookupTables,
        Map<StageKeys, SharedKeyTable> keyTables,
        Map<Integer, QueryPath> pathsByQuery) {
    BufferPool getPool() {
        return scans.getFirst().getOutput().getScope().getPool();
    }

    /** Identifies a shared key table. Each stage has its own, because a task has other keys after an exchange. */
    record StageKeys(int stageIndex, List<ColumnReference> columns) {}
}
