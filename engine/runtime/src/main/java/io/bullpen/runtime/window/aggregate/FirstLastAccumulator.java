package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.tile.TileColumn;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
import io.bullpen.runtime.window.aggregate.WordUpdate.WordFunction;
import java.util.List;

/** FIRST_VALUE or LAST_VALUE of input in any order. The value's time and sequence follow it. */
final class FirstLastAccumulator extends SelectingAccumulator {
    private final int positionOffset;

    private final boolean first;

    FirstLastAccumulator(AggregateFunction function, Expression argument, GroupStore store) {
        super(argument, store, 0);
        first = function == AggregateFunction.FIRST_VALUE;
        long initialWord = first ? Long.MAX_VALUE : Long.MIN_VALUE;
        positionOffset = store.reserveWords(initialWord, initialWord);
    }

    @Override
    public List<ColumnReference> getPartialColumns() {
        return List.of(
                super.getPartialColumns().getFirst(),
                new ColumnReference("#time", PhysicalOperator.TIME.type()),
                new ColumnReference("#sequence", PhysicalOperator.SEQUENCE.type()));
    }

    @Override
    public List<Expression> getInputs() {
        return List.of(argument, PhysicalOperator.TIME, PhysicalOperator.SEQUENCE);
    }

    @Override
    WordUpdate createWordUpdate() {
        return new WordUpdate(
                value.getOffset(),
                presence,
                createSelection(Operand.STATE_0, Operand.INPUT_0),
                createSelection(Operand.STATE_1, Operand.INPUT_1),
                createSelection(Operand.STATE_2, Operand.INPUT_2));
    }

    @Override
    public GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        return runs.listExtremeRows(inputs[1].readOrderedWords(), first);
    }

    long keepEarlier(long selected, long word, long selectedTime, long selectedSequence, long time, long sequence) {
        return isBefore(time, sequence, selectedTime, selectedSequence) ? word : selected;
    }

    long keepLater(long selected, long word, long selectedTime, long selectedSequence, long time, long sequence) {
        return isBefore(selectedTime, selectedSequence, time, sequence) ? word : selected;
    }

    @Override
    boolean selectRow(Vector[] inputs, int row, int group) {
        long time = inputs[1].getWords()[row];
        long sequence = inputs[2].getWords()[row];
        long selectedTime = store.getWord(group, positionOffset);
        long selectedSequence = store.getWord(group, positionOffset + 1);
        boolean replaces = first
                ? isBefore(time, sequence, selectedTime, selectedSequence)
                : isBefore(selectedTime, selectedSequence, time, sequence);
        if (replaces) {
            store.setWord(group, positionOffset, time);
            store.setWord(group, positionOffset + 1, sequence);
        }
        return replaces;
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        super.writePartials(groups, rowCount, partials);
        store.gatherWords(positionOffset, groups, rowCount, partials[1]);
        store.gatherWords(positionOffset + 1, groups, rowCount, partials[2]);
    }

    /** Replaces the position columns of {@code partials}. */
    static void fillPositions(Vector[] partials, int rowCount, Position position) {
        partials[1].fillRows(rowCount, position.timeNanos());
        partials[2].fillRows(rowCount, position.sequence());
    }

    private WordFunction createSelection(Operand state, Operand input) {
        return WordFunction.of(
                getClass(),
                first ? "keepEarlier" : "keepLater",
                state,
                input,
                Operand.STATE_1,
                Operand.STATE_2,
                Operand.INPUT_1,
                Operand.INPUT_2);
    }

    private static boolean isBefore(long leftTime, long leftSequence, long rightTime, long rightSequence) {
        return leftTime < rightTime || (leftTime == rightTime && leftSequence < rightSequence);
    }
}
