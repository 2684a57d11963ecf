package io.bullpen.runtime.window.aggregate;

import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Runs;
import java.util.List;

/** The arguments of aggregate calls. It reduces each long run to one partial, if all accumulators can. */
final class ValueInput implements AggregateTable.Input {
    private final BatchAdder adder;
    private final BoundColumns columns;
    private final AggregateTable.Input runPartials;

    ValueInput(GroupStore store, List<SharedAccumulator> accumulators, InputBinder binder) {
        adder = new BatchAdder(store, InputKind.VALUES, accumulators);
        columns = new BoundColumns(adder.getColumns(), binder);
        runPartials = BatchAdder.bindOwnPartials(store, accumulators);
    }

    @Override
    public void addBatch(int[] groups, int rowCount) {
        adder.addBatch(columns.readVectors(), groups, rowCount);
    }

    @Override
    public void addRuns(int[] groups, Runs runs) {
        if (adder.tryReduceRuns(columns.readVectors(), runs)) {
            runPartials.addBatch(groups, runs.getCount());
        } else {
            AggregateTable.Input.super.addRuns(groups, runs);
        }
    }
}
