package io.bullpen.runtime.over.accumulator;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.over.history.ArgumentValues;

/** MIN, MAX or FIRST_VALUE of an unbounded frame. */
final class RunningSelection extends FrameAccumulator.Persistent {
    private static final byte EMPTY = -1;

    private final ArgumentValues values;

    /** The sign of the comparison with which a value replaces the selected one, or 0 if none does. */
    private final int direction;

    private byte mark = EMPTY;
    private long high;
    private long low;

    RunningSelection(AggregateFunction function, ArgumentValues values) {
        this.values = values;
        direction = function == AggregateFunction.MAX ? 1 : function == AggregateFunction.MIN ? -1 : 0;
    }

    @Override
    void addValue(long valueHigh, long valueLow, int sign) {
        if (mark == EMPTY || (direction != 0 && direction * values.compareValues(valueHigh, valueLow, high, low) > 0)) {
            mark = Vector.PRESENT;
            high = valueHigh;
            low = valueLow;
        }
    }

    @Override
    void addNull() {
        if (mark == EMPTY && direction == 0) {
            mark = Vector.NULL;
        }
    }

    @Override
    public void writeResult(Vector target, int row) {
        target.setWide(row, high, low);
        target.setMark(row, mark == EMPTY ? Vector.NULL : mark);
    }

    @Override
    public void writeState(ByteWriter target, boolean complete) {
        target.writeByte(mark);
        if (mark == Vector.PRESENT) {
            values.writeValue(target, high, low);
        }
    }

    @Override
    public void readState(ByteReader source) {
        mark = EMPTY;
        appendState(source);
    }

    @Override
    public void appendState(ByteReader source) {
        byte laterMark = source.readByte();
        if (laterMark == Vector.PRESENT) {
            Vector later = values.readValue(source);
            addValue(later.getHighWord(0), later.getWords()[0], 1);
        } else if (laterMark == Vector.NULL) {
            addNull();
        }
    }
}
