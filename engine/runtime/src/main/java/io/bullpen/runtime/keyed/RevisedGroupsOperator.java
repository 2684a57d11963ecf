package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.keyed.revised.RevisedAggregates;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.RowFormat;
import io.bullpen.runtime.window.aggregate.GroupedRows;

/** Runs {@link RunningGroups} on the rows of {@link LatestRows}. */
final class RevisedGroupsOperator extends RunningGroupsOperator {
    private final ColumnReader weightColumn;
    private final RevisedAggregates aggregates;

    RevisedGroupsOperator(RunningGroups plan, InputBinder input, BatchConsumer downstream) {
        super(plan, input, downstream);
        weightColumn = input.bind(LatestRows.WEIGHT);
        aggregates = new RevisedAggregates(plan.calls(), plan.order(), input);
    }

    @Override
    RowFormat getFormat() {
        return aggregates.getFormat();
    }

    @Override
    void openStructures(OperatorState opened) {
        super.openStructures(opened);
        aggregates.openStructures(opened);
    }

    @Override
    long[] readWeights() {
        return weightColumn.read().getWords();
    }

    @Override
    void addGroupRows(GroupedRows batch) {
        aggregates.addRows(batch, readWeights());
    }

    @Override
    void computeResults(int callIndex, int[] keyIds, int count, Vector target) {
        aggregates.computeResults(callIndex, keyIds, count, target);
    }

    @Override
    void removeAggregates(int keyId) {
        aggregates.removeGroup(keyId);
    }

    @Override
    void copyAggregates(OperatorState source, RowFormat sourceFormat, int[] sourceIds, int[] targetIds) {
        aggregates.copyGroups(source, sourceFormat, sourceIds, targetIds);
    }
}
