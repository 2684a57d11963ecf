package io.bullpen.dataflow.graph.state;

import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.window.PaneAggregateOperator;
import io.bullpen.runtime.window.SharedKeyTable;
import java.util.function.Supplier;

/** A pane aggregate that emits its partial aggregates early, as at a cut, when the panes of its task are too large. */
public final class PaneNode extends ManagedOperator<PaneAggregateOperator> {
    private final Supplier<Step> currentStep;
    private boolean emitsEarly = true;

    public PaneNode(
            PhysicalOperator.PaneAggregate plan,
            SharedKeyTable keyTable,
            InputBinder input,
            BatchConsumer downstream,
            Supplier<Step> currentStep,
            GraphMemory memory) {
        super(keys -> new PaneAggregateOperator(plan, keys, input, downstream), plan.keys(), keyTable, memory);
        this.currentStep = currentStep;
    }

    /** Notes that its rows wait for a later stage. */
    public void markQueued() {
        charge.markQueued();
    }

    /** Makes the node emit only at the ends of panes and at cuts. */
    public void disableEarlyEmission() {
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
            Step cut = new Step(currentStep.get().start(), currentStep.get().end(), /* cut= */ true);
            getInstance().beginStep(cut);
            getInstance().finishStep(cut);
            charge.replaceInstance();
        }
    }
}
