package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.runtime.stateless.DroppedRows;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What one task has observed about individual queries. Both maps are by query ID, and normally empty.
 *
 * @param stateViolations for each query whose state exceeds its limit, the reason to suspend it
 */
public record QueryDiagnostics(Map<Integer, String> stateViolations, Map<Integer, List<DroppedRows>> droppedRows) {
    public static final QueryDiagnostics EMPTY = new QueryDiagnostics(Map.of(), Map.of());

    static QueryDiagnostics inspectGraph(TaskGraph graph, Catalog catalog, long defaultMaxStateBytes) {
        Map<Integer, String> stateViolations = new TreeMap<>();
        Map<Integer, List<DroppedRows>> droppedRows = new TreeMap<>();
        graph.measureQueries().forEach((queryId, usage) -> {
            long limitBytes = Optional.ofNullable(catalog.queries().get(queryId))
                    .map(entry -> entry.limits().maxStateBytes())
                    .orElse(defaultMaxStateBytes);
            if (usage.stateBytes() > limitBytes) {
                stateViolations.put(
                        queryId,
                        "its state in one task reached %d bytes, and 'max-state' is %d bytes"
                                .formatted(usage.stateBytes(), limitBytes));
            }
            if (!usage.droppedRows().isEmpty()) {
                droppedRows.put(queryId, usage.droppedRows());
            }
        });
        return new QueryDiagnostics(stateViolations, droppedRows);
    }
}
