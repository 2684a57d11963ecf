package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.function.ToDoubleFunction;

/** The states that are a few numbers. */
final class NumericStates {
    private NumericStates() {}

    static class Count extends AggregateState {
        long count;

        @Override
        public void addRow(ArgumentRow row) {
            count++;
        }

        @Override
        public void removeRow(ArgumentRow row) {
            count--;
        }

        void writeCount(Vector target, int row) {
            target.getWords()[row] = count;
        }

        @Override
        public void writeTo(ByteWriter target) {
            target.writeVarint(count);
        }

        @Override
        public void addFrom(ByteReader source) {
            count += source.readVarint();
        }
    }

    /** SUM or AVG. */
    abstract static class Sum extends Count {
        static Sum create(StateContext context) {
            SqlType type = context.domains().getFirst().getType();
            return type.kind() == TypeKind.DOUBLE ? new DoubleSum() : new IntegerSum(type.scale());
        }

        abstract void writeQuotient(long divisor, Vector target, int row);

        final void writeSum(Vector target, int row) {
            writeQuotient(Math.min(count, 1), target, row);
        }

        final void writeAverage(Vector target, int row) {
            writeQuotient(count, target, row);
        }
    }

    static final class DoubleSum extends Sum {
        private final ExactSum sum = new ExactSum();

        @Override
        public void addRow(ArgumentRow row) {
            count++;
            sum.addRow(row);
        }

        @Override
        public void removeRow(ArgumentRow row) {
            count--;
            sum.subtract(row.getDouble());
        }

        @Override
        void writeQuotient(long divisor, Vector target, int row) {
            AggregateResults.writeDoubleQuotient(sum.roundToDouble(), divisor, target, row);
        }

        @Override
        public void writeTo(ByteWriter target) {
            super.writeTo(target);
            sum.writeTo(target);
        }

        @Override
        public void addFrom(ByteReader source) {
            super.addFrom(source);
            sum.addFrom(source);
        }

        @Override
        public long getRetainedBytes() {
            return OBJECT_BYTES + sum.getRetainedBytes();
        }
    }

    /** A 192-bit two's-complement sum, so that only the final value can overflow. */
    static class IntegerSum extends Sum {
        private final int scale;
        private long low;
        private long high;
        private long top;

        IntegerSum(int scale) {
            this.scale = scale;
        }

        @Override
        public void addRow(ArgumentRow row) {
            count++;
            addWords(row.low, row.high, row.high >> 63, 0);
        }

        @Override
        public void removeRow(ArgumentRow row) {
            count--;
            // Subtraction adds the complement and a carry.
            addWords(~row.low, ~row.high, ~row.high >> 63, 1);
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
        public void writeTo(ByteWriter target) {
            super.writeTo(target);
            target.writeVarint(low);
            target.writeVarint(high);
            target.writeVarint(top);
        }

        @Override
        public void addFrom(ByteReader source) {
            super.addFrom(source);
            addWords(source.readVarint(), source.readVarint(), source.readVarint(), 0);
        }

        private static long getCarry(long left, long right, long sum) {
            return ((left & right) | ((left | right) & ~sum)) >>> 63;
        }
    }

    /** The second argument of a row is the number of values in its first. */
    static final class SumOfSums extends IntegerSum {
        SumOfSums(StateContext context) {
            super(context.domains().getFirst().getType().scale());
        }

        @Override
        public void addRow(ArgumentRow row) {
            super.addRow(row);
            count += row.secondLow - 1;
        }

        @Override
        public void removeRow(ArgumentRow row) {
            super.removeRow(row);
            count -= row.secondLow - 1;
        }
    }

    static final class ExponentialAverage extends Count {
        private final ToDoubleFunction<ArgumentRow> smoothingFactor;
        private double average;

        ExponentialAverage(ToDoubleFunction<ArgumentRow> smoothingFactor) {
            this.smoothingFactor = smoothingFactor;
        }

        @Override
        public void addRow(ArgumentRow row) {
            double value = row.getDouble();
            double alpha = smoothingFactor.applyAsDouble(row);
            average = count++ == 0 ? value : alpha * value + (1 - alpha) * average;
        }

        void writeAverage(Vector target, int row) {
            if (count == 0) {
                target.setMark(row, Vector.NULL);
            } else {
                AggregateResults.writeDouble(average, target, row);
            }
        }

        @Override
        public void writeTo(ByteWriter target) {
            super.writeTo(target);
            target.writeLong(Double.doubleToRawLongBits(average));
        }

        @Override
        public void addFrom(ByteReader source) {
            if (count > 0) {
                throw new IllegalStateException("EMA cannot be computed in slices");
            }
            super.addFrom(source);
            average = Double.longBitsToDouble(source.readLong());
        }
    }
}
