package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.state.StatefulNode;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** The state that one plan node needs, which is all or a part of that of {@code node}. Any thread may read {@code sizes}. */
record StateUse(StatefulNode node, Supplier<Sizes> sizes) {
    record Sizes(long retainedBytes, long pinnedBytes, long heapBytes) {}

    /** Returns the use of {@code fraction} of {@code node}, which runs in the fragment of {@code gauges}. */
    static StateUse of(StatefulNode node, DoubleSupplier fraction, FragmentGauges gauges) {
        return new StateUse(node, gauges.addGauge(new Sizes(0, 0, 0), () -> {
            double used = fraction.getAsDouble();
            return new Sizes((long) (node.getRetainedBytes() * used), (long) (node.getPinnedBytes() * used), (long)
                    (node.getHeapBytes() * used));
        }));
    }
}
