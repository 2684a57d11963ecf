package io.bullpen.runtime.over.function;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.StateContext;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.over.block.KeyRuns;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.frame.Frames;
import io.bullpen.runtime.over.history.ArgumentValues;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.KeyRecords;
import java.util.List;
import java.util.function.Supplier;

/**
 * MIN or MAX of an unbounded frame, in one field of the key's record. The field holds the greatest <em>rank</em> so far, which
 * is 0 for NULL. The stored form is that of the function's {@link AggregateState}.
 */
final class RunningExtreme extends FrameFunction implements CumulativeState {
    private final KeyRecords records;
    private final int field;

    /** Has all bits set for MIN, which negates the numbers. */
    private final long negationMask;

    private final Supplier<AggregateState> stateFactory;
    private final AggregateDefinition.ResultFunction<AggregateState> resultFunction;
    private final Supplier<ValueArray> rankBuffer;
    private final Supplier<ValueArray> extremeBuffer;
    private final Supplier<Vector> resultBuffer;

    RunningExtreme(AggregateFunction function, ArgumentValues argument) {
        records = argument.getKeys().getRecords();
        field = records.allocateField();
        negationMask = function == AggregateFunction.MIN ? -1 : 0;
        StateContext context = new StateContext(List.of(argument.createDomain()), 0, /* bounded= */ false);
        stateFactory = () -> function.getDefinition().stateFactory().apply(context);
        resultFunction = function.getDefinition().resultFactory().apply(0);
        rankBuffer = argument.getKeys().getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        extremeBuffer = argument.getKeys().getBorrower().bindBuffer(ValueArray.class, ValueArray::new);
        resultBuffer = argument.bindVector(argument.getType());
    }

    /** Returns true if the words of {@code type} are in the order of its values, and none is that of NULL. */
    static boolean supportsCall(AggregateFunction function, SqlType type) {
        return (function == AggregateFunction.MIN || function == AggregateFunction.MAX)
                && (type.kind() == TypeKind.INT
                        || type.kind() == TypeKind.BOOLEAN
                        || (type.kind() == TypeKind.DECIMAL && type.precision() <= Decimals.MAX_WORD_DIGITS));
    }

    @Override
    public void writeState(ByteWriter target, KeyChanges changes) {
        ArgumentRow row = new ArgumentRow();
        for (int keyId : changes.keyIds()) {
            AggregateState state = stateFactory.get();
            long word = negateIfMin(records.getField(keyId, field) ^ Long.MIN_VALUE);
            if (word != ValueArray.NULL_WORD) {
                row.setFirst(word >> 63, word);
                state.addRow(row);
            }
            state.writeTo(target);
        }
    }

    @Override
    public void readState(ByteReader source, KeyChanges changes) {
        appendState(source, changes);
    }

    @Override
    public void appendState(ByteReader source, KeyChanges changes) {
        Vector value = resultBuffer.get();
        for (int i = 0; i < changes.size(); i++) {
            AggregateState state = stateFactory.get();
            state.addFrom(source);
            value.reset(1);
            resultFunction.writeResult(state, value, 0);
            if (changes.isSelected(i) && value.getMark(0) == Vector.PRESENT) {
                int keyId = changes.keyIds()[i];
                records.setField(keyId, field, raiseRank(records.getField(keyId, field), value.getWords()[0]));
            }
        }
    }

    @Override
    ColumnReader computeResults(Frames frames) {
        KeyRuns runs = frames.getRuns();
        int rowCount = runs.getRowCount();
        rankBuffer.get().reset(runs.getCount(), false);
        extremeBuffer.get().reset(rowCount, false);
        long[] ranks = rankBuffer.get().getWords();
        long[] extremes = extremeBuffer.get().getWords();
        long[] words = frames.getValues().getWords();
        int[] runsByRow = runs.getRunsByRow();
        records.gatherField(runs.getKeyIds(), runs.getCount(), field, ranks);
        for (int row = 0; row < rowCount; row++) {
            long rank = raiseRank(ranks[runsByRow[row]], words[row]);
            ranks[runsByRow[row]] = rank;
            extremes[row] = negateIfMin(rank ^ Long.MIN_VALUE);
        }
        records.scatterField(ranks, runs.getKeyIds(), runs.getCount(), field);
        Vector results = resultBuffer.get();
        extremeBuffer.get().decodeValues(rowCount, results);
        return () -> results;
    }

    @Override
    void removeKey(int keyId) {
        records.setField(keyId, field, 0);
    }

    @Override
    void releaseFields() {
        records.releaseField(field);
    }

    private long raiseRank(long rank, long word) {
        return Math.max(rank ^ Long.MIN_VALUE, negateIfMin(word)) ^ Long.MIN_VALUE;
    }

    /** The word of NULL is its own negation. */
    private long negateIfMin(long word) {
        return (word ^ negationMask) - negationMask;
    }
}
