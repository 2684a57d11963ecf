package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;

/** An aggregate with one object per group. Its partial is that object's bytes, as an entry of a string dictionary. */
abstract class ObjectAccumulator<T> implements Accumulator {
    final GroupObjects<T> objects;

    private final List<Expression> inputs;

    @FunctionalInterface
    interface PartialConsumer {
        void acceptPartial(int group, ByteSlice partial);
    }

    ObjectAccumulator(List<Expression> inputs, GroupObjects<T> objects) {
        this.inputs = inputs;
        this.objects = objects;
    }

    boolean hasState(int group) {
        return objects.findObject(group) != null;
    }

    abstract void serializeState(int group, ByteWriter target);

    @Override
    public final List<ColumnReference> getPartialColumns() {
        return List.of(new ColumnReference("#state", SqlType.VARCHAR));
    }

    @Override
    public final List<Expression> getInputs() {
        return inputs;
    }

    /** Passes the group and the bytes of each present row of {@code batch} to {@code consumer}. */
    static void forEachPartial(Vector states, GroupedRows batch, PartialConsumer consumer) {
        StringDictionary dictionary = states.getDictionary();
        for (int i = 0; i < batch.size(); i++) {
            int row = batch.rows()[i];
            if (states.getMark(row) == Vector.PRESENT) {
                int code = (int) states.getWords()[row];
                ByteSlice bytes =
                        new ByteSlice(dictionary.getBytes(), dictionary.getOffset(code), dictionary.getLength(code));
                consumer.acceptPartial(batch.groups()[i], bytes);
            }
        }
    }

    @Override
    public final void writePartials(int[] groups, int rowCount, Vector[] partials) {
        ByteWriter buffer = new ByteWriter();
        for (int row = 0; row < rowCount; row++) {
            if (!hasState(groups[row])) {
                partials[0].setMark(row, Vector.NULL);
            } else {
                buffer.setLength(0);
                serializeState(groups[row], buffer);
                partials[0].getWords()[row] =
                        partials[0].getDictionary().intern(buffer.getArray(), 0, buffer.getLength());
            }
        }
    }

    @Override
    public void removeObjects(int[] groups, int groupCount) {
        objects.removeObjects(groups, groupCount);
    }

    @Override
    public void releaseMemory() {
        objects.clear();
    }

    @Override
    public long getRetainedBytes() {
        return objects.getRetainedBytes();
    }
}
