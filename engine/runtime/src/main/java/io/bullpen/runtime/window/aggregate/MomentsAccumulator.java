package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.state.ExactMoments;
import io.bullpen.runtime.state.ExactSum;

/** The state of VAR_POP and VAR_SAMP. */
final class MomentsAccumulator extends ObjectAccumulator<ExactMoments> {
    private final int scale;

    MomentsAccumulator(Expression argument) {
        super(argument, new GroupObjects<>(ExactMoments::new, ExactMoments::getRetainedBytes));
        scale = argument.type().scale();
    }

    @Override
    public void addValues(Vector[] inputs, GroupedRows batch) {
        for (int i = 0; i < batch.size(); i++) {
            int row = batch.rows()[i];
            if (inputs[0].getMark(row) == Vector.PRESENT) {
                objects.getOrCreateObject(batch.groups()[i]).addValue(inputs[0], row, 1);
            }
        }
    }

    @Override
    void addObject(ExactMoments target, ExactMoments source) {
        target.add(source);
    }

    @Override
    void serializeState(int group, ByteWriter target) {
        objects.getOrCreateObject(group).writeTo(target);
    }

    @Override
    void addSerialized(int group, ByteReader source) {
        objects.getOrCreateObject(group).addFrom(source);
    }

    void writeVariances(int[] groups, int rowCount, AggregateFunction function, Vector target) {
        ExactSum scratch = new ExactSum();
        for (int row = 0; row < rowCount; row++) {
            objects.getOrCreateObject(groups[row]).writeVariance(function, scale, scratch, target, row);
        }
    }
}
