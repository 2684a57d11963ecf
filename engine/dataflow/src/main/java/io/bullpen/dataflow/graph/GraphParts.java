package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.fragment.DivisionChooser;
import io.bullpen.dataflow.graph.fragment.FragmentPlan;
import io.bullpen.dataflow.graph.state.GraphMemory;
import io.bullpen.plan.table.ReferenceRows;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;

/**
 * The wired operators of one shard under one plan.
 *
 * @param channels the result of {@link ExchangeBuilder#describeChannels}
 * @param fragmentsById begins with the fragment of the scans
 */
record GraphParts(
        GraphContext context,
        FragmentPlan plan,
        Map<String, ReferenceRows> referenceRows,
        DivisionChooser divisions,
        List<?> channels,
        List<SourceScan> scans,
        SequencedMap<String, Fragment> fragmentsById,
        GraphProfiler profiler,
        GraphMemory memory,
        GraphState state,
        Map<Integer, QueryPath> pathsByQuery) {
    SequencedCollection<Fragment> getFragments() {
        return fragmentsById.sequencedValues();
    }
}
