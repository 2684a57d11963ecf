package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.planner.Planner;
import io.bullpen.runtime.Step;
import io.bullpen.session.lookup.CatalogLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One query, planned as for a cluster and run as a single task on the calling thread. */
public final class LocalDataflow {
    static final DataFormat OUTPUT_FORMAT = DataFormat.AVRO;

    private final TaskGraph graph;

    /** Creates a dataflow that joins the newest version of each reference table. */
    LocalDataflow(LogicalPlan plan, long startNanos, Catalog catalog) {
        this(plan, startNanos, computeReferenceRows(catalog, plan));
    }

    public LocalDataflow(LogicalPlan plan, long startNanos, Map<String, ReferenceRows> referenceRows) {
        StandingQuery query = new StandingQuery(
                0, "preview", plan, startNanos, Planner.chooseStrategy(plan, null, List.of()), OUTPUT_FORMAT, 1);
        graph = OperatorGraph.create(
                Planner.buildPlan(plan.getStreams(), List.of(query), PlanChoices.NONE), referenceRows, 0, 1);
    }

    /** Runs every stage for {@code step}, and returns its results and errors. */
    public List<TaskGraph.OutputChunk> runStep(Step step, List<? extends TaskGraph.SourceRows> rows) {
        TaskGraph.StageOutput output = graph.runSourceStage(step, rows);
        List<TaskGraph.OutputChunk> chunks = new ArrayList<>(output.takeChunks());
        for (int stage = 1; stage < graph.getStageCount(); stage++) {
            output = graph.runStage(stage, step, output.messages());
            chunks.addAll(output.takeChunks());
        }
        return chunks;
    }

    long getRetainedBytes() {
        return graph.getRetainedBytes();
    }

    private static Map<String, ReferenceRows> computeReferenceRows(Catalog catalog, LogicalPlan plan) {
        Map<String, ReferenceRows> rowsByTable = new TreeMap<>();
        for (ReferenceTable table : plan.listReferenceTables()) {
            rowsByTable.put(
                    table.name(),
                    CatalogLookup.requireReference(catalog, table.name()).computeRows(Long.MAX_VALUE));
        }
        return rowsByTable;
    }
}
