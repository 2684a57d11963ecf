package io.bullpen.session.read;

import io.bullpen.dataflow.graph.OperatorGraph;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.planner.Planner;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One query, planned as for a cluster and run as a single task on the calling thread. */
public final class LocalDataflow {
    static final DataFormat OUTPUT_FORMAT = DataFormat.AVRO;

    private final TaskGraph graph;

    public LocalDataflow(LogicalPlan plan, long startNanos, Map<String, ReferenceRows> referenceRows) {
        StandingQuery query = new StandingQuery(
                0, "preview", plan, startNanos, Planner.chooseStrategy(plan, null, List.of()), OUTPUT_FORMAT, 1);
        graph = OperatorGraph.create(Planner.buildPlan(plan.findStream(), List.of(query)), referenceRows, 0, 1);
    }

    /** Runs every stage for {@code step}, and returns its results and errors. */
    public List<TaskGraph.OutputChunk> runStep(Step step, TaskGraph.SourceRows rows) {
        TaskGraph.StageOutput output = graph.runSourceStage(step, rows);
        List<TaskGraph.OutputChunk> chunks = new ArrayList<>(output.chunks());
        for (int stage = 1; stage < graph.getStageCount(); stage++) {
            output = graph.runStage(stage, step, output.messages());
            chunks.addAll(output.chunks());
        }
        return chunks;
    }

    long getRetainedBytes() {
        return graph.getRetainedBytes();
    }
}
