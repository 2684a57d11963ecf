package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;

/** The moments of two arguments, and the exact sum of their products. */
final class PairMoments extends AggregateState {
    private final ExactMoments first;
    private final ExactMoments second;
    private final ExactSum products = new ExactSum();

    PairMoments(StateContext context) {
        first = new ExactMoments(context.domains().get(0).getType(), context.scratch());
        second = new ExactMoments(context.domains().get(1).getType(), context.scratch());
    }

    @Override
    public void addRow(ArgumentRow row) {
        addPair(row, 1);
    }

    @Override
    public void removeRow(ArgumentRow row) {
        addPair(row, -1);
    }

    @Override
    public void addState(AggregateState other) {
        PairMoments source = (PairMoments) other;
        first.addState(source.first);
        second.addState(source.second);
        products.add(source.products);
    }

    /** {@code correction} is 0 for a population, and 1 for a sample. */
    void writeCovariance(int correction, Vector target, int row) {
        first.writeCovariance(second, products, correction, target, row);
    }

    void writeCorrelation(Vector target, int row) {
        writeRatio(Math.sqrt(first.computeDeviation() * second.computeDeviation()), 1, target, row);
    }

    /** The second argument is the independent variable. */
    void writeSlope(Vector target, int row) {
        writeRatio(second.computeDeviation(), Double.POSITIVE_INFINITY, target, row);
    }

    @Override
    public void writeTo(ByteWriter target) {
        first.writeTo(target);
        second.writeTo(target);
        products.writeTo(target);
    }

    @Override
    public void addFrom(ByteReader source) {
        first.addFrom(source);
        second.addFrom(source);
        products.addFrom(source);
    }

    @Override
    public long getRetainedBytes() {
        return first.getRetainedBytes() + second.getRetainedBytes() + products.getRetainedBytes();
    }

    private void addPair(ArgumentRow row, int sign) {
        first.addValue(row.high, row.low, sign);
        second.addValue(row.secondHigh, row.secondLow, sign);
        // A DOUBLE is never -0.0, so its high word is also that of its significand.
        products.addWideProduct(
                sign,
                row.high,
                first.getSignificand(row.low),
                row.secondHigh,
                second.getSignificand(row.secondLow),
                first.getUnitExponent(row.low) + second.getUnitExponent(row.secondLow));
    }

    private void writeRatio(double divisor, double maxMagnitude, Vector target, int row) {
        if (divisor == 0) {
            target.setMark(row, Vector.NULL);
        } else if (Double.isFinite(divisor)) {
            double ratio = first.computeDeviation(second, products) / divisor;
            AggregateResults.writeDouble(Math.clamp(ratio, -maxMagnitude, maxMagnitude), target, row);
        } else {
            VectorRows.setError(target, row, EvaluationError.OVERFLOW);
        }
    }
}
