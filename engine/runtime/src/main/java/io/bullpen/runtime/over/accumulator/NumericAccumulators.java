package io.bullpen.runtime.over.accumulator;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.state.AggregateResults;
import io.bullpen.runtime.state.ExactMoments;
import io.bullpen.runtime.state.ExactSum;

/** The accumulators whose state is a few numbers. */
final class NumericAccumulators {
    private NumericAccumulators() {}

    static class Count extends FrameAccumulator.Persistent {
        long count;

        @Override
        void addValue(long valueHigh, long valueLow, int sign) {
            count += sign;
        }

        @Override
        public void writeResult(Vector target, int row) {
            target.getWords()[row] = count;
        }

        @Override
        public void writeState(ByteWriter target, boolean complete) {
            target.writeVarint(count);
        }

        @Override
        public void readState(ByteReader source) {
            count = source.readVarint();
        }

        @Override
        public void appendState(ByteReader source) {
            count += source.readVarint();
        }
    }

    /** SUM or AVG. */
    abstract static class Sum extends Count {
        private final AggregateFunction function;

        Sum(AggregateFunction function) {
            this.function = function;
        }

        abstract void writeQuotient(long divisor, Vector target, int row);

        @Override
        public final void writeResult(Vector target, int row) {
            writeQuotient(function == AggregateFunction.AVG ? count : Math.min(count, 1), target, row);
        }
    }

    static final class DoubleSum extends Sum {
        private final ExactSum sum = new ExactSum();

        DoubleSum(AggregateFunction function) {
            super(function);
        }

        @Override
        void addValue(long valueHigh, long valueLow, int sign) {
            count += sign;
            sum.add(sign * Double.longBitsToDouble(valueLow));
        }

        @Override
        void writeQuotient(long divisor, Vector target, int row) {
            AggregateResults.writeDoubleQuotient(sum.roundToDouble(), divisor, target, row);
        }

        @Override
        public void writeState(ByteWriter target, boolean complete) {
            super.writeState(target, complete);
            sum.writeTo(target);
        }

        @Override
        public void readState(ByteReader source) {
            super.readState(source);
            sum.clear();
            sum.addFrom(source);
        }

        @Override
        public void appendState(ByteReader source) {
            super.appendState(source);
            sum.addFrom(source);
        }

        @Override
        public long getRetainedBytes() {
            return OBJECT_BYTES + sum.getRetainedBytes();
        }
    }

    /** A 192-bit two's-complement sum, so that only the final value can overflow. */
    static final class IntegerSum extends Sum {
        private final int scale;
        private long low;
        private long high;
        private long top;

        IntegerSum(AggregateFunction function, int scale) {
            super(function);
            this.scale = scale;
        }

        @Override
        void addValue(long valueHigh, long valueLow, int sign) {
            count += sign;
            // Subtraction adds the complement and a carry.
            long complement = sign >> 1;
            long addendHigh = valueHigh ^ complement;
            addWords(valueLow ^ complement, addendHigh, addendHigh >> 63, -complement);
        }

        private void addWords(long addendLow, long addendHigh, long addendTop, long carry) {
            long newLow = low + addendLow + carry;
            long newHigh = high + addendHigh + getCarry(low, addendLow, newLow);
            top += addendTop + getCarry(high, addendHigh, newHigh);
            low = newLow;
            high = newHigh;
        }

        @Override
        void writeQuotient(long divisor, Vector target, int row) {
            AggregateResults.writeIntegerQuotient(top - (high >> 63), high, low, scale, divisor, target, row);
        }

        @Override
        public void writeState(ByteWriter target, boolean complete) {
            super.writeState(target, complete);
            target.writeVarint(low);
            target.writeVarint(high);
            target.writeVarint(top);
        }

        @Override
        public void readState(ByteReader source) {
            super.readState(source);
            low = source.readVarint();
            high = source.readVarint();
            top = source.readVarint();
        }

        @Override
        public void appendState(ByteReader source) {
            super.appendState(source);
            addWords(source.readVarint(), source.readVarint(), source.readVarint(), 0);
        }

        private static long getCarry(long left, long right, long sum) {
            return ((left & right) | ((left | right) & ~sum)) >>> 63;
        }
    }

    static final class Variance extends FrameAccumulator.Persistent {
        private final ExactMoments moments = new ExactMoments();
        private final AggregateFunction function;
        private final SqlType type;
        private final ExactSum scratch;

        Variance(AggregateFunction function, SqlType type, ExactSum scratch) {
            this.function = function;
            this.type = type;
            this.scratch = scratch;
        }

        @Override
        void addValue(long valueHigh, long valueLow, int sign) {
            if (type.kind() == TypeKind.DOUBLE) {
                moments.addDouble(Double.longBitsToDouble(valueLow), sign);
            } else {
                moments.addInteger(valueHigh, valueLow, sign);
            }
        }

        @Override
        public void writeResult(Vector target, int row) {
            moments.writeVariance(function, type.scale(), scratch, target, row);
        }

        @Override
        public void writeState(ByteWriter target, boolean complete) {
            moments.writeTo(target);
        }

        @Override
        public void readState(ByteReader source) {
            moments.clear();
            appendState(source);
        }

        @Override
        public void appendState(ByteReader source) {
            moments.addFrom(source);
        }

        @Override
        public long getRetainedBytes() {
            return OBJECT_BYTES + moments.getRetainedBytes();
        }
    }

    static final class ExponentialAverage extends Count {
        private final double alpha;
        private double average;

        ExponentialAverage(double alpha) {
            this.alpha = alpha;
        }

        @Override
        void addValue(long valueHigh, long valueLow, int sign) {
            double value = Double.longBitsToDouble(valueLow);
            average = count++ == 0 ? value : alpha * value + (1 - alpha) * average;
        }

        @Override
        public void writeResult(Vector target, int row) {
            if (count == 0) {
                target.setMark(row, Vector.NULL);
            } else {
                AggregateResults.writeDouble(average, target, row);
            }
        }

        @Override
        public void writeState(ByteWriter target, boolean complete) {
            super.writeState(target, complete);
            target.writeLong(Double.doubleToRawLongBits(average));
        }

        @Override
        public void readState(ByteReader source) {
            super.readState(source);
            average = Double.longBitsToDouble(source.readLong());
        }

        @Override
        public void appendState(ByteReader source) {
            throw new IllegalStateException("EMA cannot be computed in slices");
        }
    }
}
