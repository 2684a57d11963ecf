package io.bullpen.dataflow.graph;

import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.window.PaneAggregateOperator;
import io.bullpen.runtime.window.SharedKeyTable;

/** A pane aggregate that emits its partial aggregates early, as at a cut, when the panes of its task are too large. */
final class PaneNode extends ManagedOperator<PaneAggregateOperator> {
    private final Stage stage;
    private boolean emitsEarly = true;

    PaneNode(
            PhysicalOperator.PaneAggregate plan,
            SharedKeyTable keyTable,
            InputBinder input,
            BatchConsumer downstream,
            Stage stage,
            GraphMemory memory) {
        super(keys -> new PaneAggregateOperator(plan, keys, input, downstream), plan.keys(), keyTable, memory);
        this.stage = stage;
    }

    /** Makes the node emit only at the ends of panes and at cuts. */
    void disableEarlyEmission() {
        emitsEarly = false;
    }

    @Override
    public void acceptBatch(int rowCount) {
        getInstance().acceptBatch(rowCount);
        reserveMemory();
    }

    @Override
    public void finishStep(Step step) {
        super.finishStep(step);
        reserveMemory();
    }

    @Override
    public long getRetainedBytes() {
        return getInstance().getRetainedBytes();
    }

    private void reserveMemory() {
        charge.reserveMemory();
        if (emitsEarly && charge.exceedsPaneShare()) {
            Step cut = new Step(stage.getStep().start(), stage.getStep().end(), /* cut= */ true);
            getInstance().beginStep(cut);
            getInstance().finishStep(cut);
            charge.replaceInstance();
        }
    }
}
