package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.AggregateFunction;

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
    void addValue(Vector source, int row, int sign) {
        if (mark == EMPTY
                || (direction != 0
                        && direction * VectorRows.compareValues(source, row, values.wrapValue(high, low), 0) > 0)) {
            selectValue(source, row);
        }
    }

    @Override
    void addNull() {
        if (mark == EMPTY && direction == 0) {
            mark = Vector.NULL;
        }
    }

    @Override
    void writeResult(Vector target, int row) {
        target.setWide(row, high, low);
        target.setMark(row, mark == EMPTY ? Vector.NULL : mark);
    }

    @Override
    void writeState(ByteWriter target, boolean complete) {
        target.writeByte(mark);
        if (mark == Vector.PRESENT) {
            values.writeValue(target, high, low);
        }
    }

    @Override
    void readState(ByteReader source) {
        mark = EMPTY;
        appendState(source);
    }

    @Override
    void appendState(ByteReader source) {
        byte laterMark = source.readByte();
        if (laterMark == Vector.PRESENT) {
            // The comparison reuses the vector that readValue returns.
            Vector later = values.createVector(values.type);
            ArgumentValues.copyRow(values.readValue(source), 0, later, 0);
            addValue(later, 0, 1);
        } else if (laterMark == Vector.NULL) {
            addNull();
        }
    }

    private void selectValue(Vector source, int row) {
        mark = Vector.PRESENT;
        high = source.getHighWord(row);
        low = source.getWords()[row];
    }
}
