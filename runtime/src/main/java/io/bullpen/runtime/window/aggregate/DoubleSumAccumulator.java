package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.state.ExactSum;
import java.util.function.IntToLongFunction;

/** The exact sum of a DOUBLE argument. */
final class DoubleSumAccumulator extends ObjectAccumulator<ExactSum> {
    DoubleSumAccumulator(Expression argument) {
        super(argument, new GroupObjects<>(ExactSum::new, ExactSum::getRetainedBytes));
    }

    @Override
    void addValue(ExactSum sum, Vector values, int row) {
        sum.add(Double.longBitsToDouble(values.getWords()[row]));
    }

    @Override
    void serializeObject(ExactSum sum, ByteWriter target) {
        sum.writeTo(target);
    }

    @Override
    void addSerialized(ExactSum sum, ByteReader source) {
        sum.addFrom(source);
    }

    /** Writes each group's rounded sum divided by its divisor. */
    void writeQuotients(int[] groups, int rowCount, IntToLongFunction divisors, Vector target) {
        for (int row = 0; row < rowCount; row++) {
            ExactSum sum = objects.findObject(groups[row]);
            long divisor = divisors.applyAsLong(groups[row]);
            if (sum == null || divisor == 0) {
                target.setMark(row, Vector.NULL);
                continue;
            }
            double rounded = sum.roundToDouble();
            if (Double.isInfinite(rounded)) {
                target.setMark(row, Vector.toMark(EvaluationError.OVERFLOW));
            } else {
                target.getWords()[row] = Double.doubleToRawLongBits(rounded / (double) divisor);
            }
        }
    }
}
