package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Vector;
import io.bullpen.usercode.JavaCode;
import io.bullpen.usercode.JavaMethod;

/** The array that an ordered aggregate of an administrator updates with each row, and its last result. */
final class JavaState extends AggregateState {
    private final JavaMethod method;
    private final double[] values;
    private byte mark = Vector.NULL;
    private double result;

    JavaState(StateContext context) {
        method = JavaCode.resolveMethod((long) context.constant());
        values = method.createState();
    }

    @Override
    public void addRow(ArgumentRow row) {
        Object value = method.computeResult(values, new Object[] {row.getDouble(), row.getSecondDouble()});
        mark = value instanceof EvaluationError error ? Vector.toMark(error) : Vector.PRESENT;
        result = value instanceof Double number ? number : 0;
    }

    void writeResult(Vector target, int row) {
        if (mark == Vector.PRESENT) {
            AggregateResults.writeDouble(result, target, row);
        } else {
            target.setMark(row, mark);
        }
    }

    @Override
    public void writeTo(ByteWriter target) {
        target.writeByte(mark);
        target.writeLong(Double.doubleToRawLongBits(result));
        for (double value : values) {
            target.writeLong(Double.doubleToRawLongBits(value));
        }
    }

    @Override
    public void addFrom(ByteReader source) {
        if (mark != Vector.NULL) {
            throw new IllegalStateException("a Java aggregate cannot be computed in slices");
        }
        mark = source.readByte();
        result = Double.longBitsToDouble(source.readLong());
        for (int index = 0; index < values.length; index++) {
            values[index] = Double.longBitsToDouble(source.readLong());
        }
    }

    @Override
    public long getRetainedBytes() {
        return OBJECT_BYTES + (long) Double.BYTES * values.length;
    }
}
