package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;

/** A selection among rows that never leave. */
class RunningSelection extends RowSelector {
    private static final byte EMPTY = -1;

    private byte mark = EMPTY;
    private long high;
    private long low;
    private long keyHigh;
    private long keyLow;

    /** Selects the first row even if its value is NULL. */
    static final class FirstRow extends RunningSelection {
        FirstRow(StateContext context) {
            super(context, FIRST);
        }

        @Override
        public void addNullRow() {
            if (super.mark == EMPTY) {
                super.mark = Vector.NULL;
            }
        }
    }

    RunningSelection(StateContext context, int direction) {
        super(context, direction);
    }

    @Override
    public void addRow(ArgumentRow row) {
        if (mark == EMPTY || supersedesRow(row, high, low, keyHigh, keyLow)) {
            mark = Vector.PRESENT;
            high = row.high;
            low = row.low;
            keyHigh = row.secondHigh;
            keyLow = row.secondLow;
        }
    }

    @Override
    void writeValue(Vector target, int row) {
        target.setWide(row, high, low);
        target.setMark(row, mark == EMPTY ? Vector.NULL : mark);
    }

    @Override
    public void writeTo(ByteWriter target) {
        target.writeByte(mark);
        if (mark == Vector.PRESENT) {
            values.writeValue(target, high, low);
            if (keys != null) {
                keys.writeValue(target, keyHigh, keyLow);
            }
        }
    }

    @Override
    public void addFrom(ByteReader source) {
        byte otherMark = source.readByte();
        if (otherMark == Vector.PRESENT) {
            Vector value = values.readValue(source);
            Vector key = keys == null ? value : keys.readValue(source);
            ArgumentRow row = new ArgumentRow();
            row.setFirst(value.getHighWord(0), value.getWords()[0]);
            row.setSecond(key.getHighWord(0), key.getWords()[0]);
            addRow(row);
        } else if (otherMark == Vector.NULL) {
            addNullRow();
        }
    }
}
