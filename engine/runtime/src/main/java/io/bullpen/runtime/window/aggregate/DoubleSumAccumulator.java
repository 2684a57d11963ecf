package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateResults;
import io.bullpen.functions.aggregate.AggregateState;
import io.bullpen.functions.aggregate.ExactSum;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.tile.Limbs;
import io.bullpen.runtime.tile.TileColumn;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
import io.bullpen.runtime.window.aggregate.WordUpdate.WordFunction;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * The exact sum of a DOUBLE argument, as {@code high + low + residue}. The first two are doubles in the group's words:
 * the rounded sum, and the sum of its rounding errors. They hold about 106 bits, so few groups ever need the residue,
 * which collects the rounding errors of {@code low} and the values that could make either word overflow.
 */
final class DoubleSumAccumulator implements Accumulator {
    /** No possible number of smaller values makes a word overflow. */
    private static final double MIN_RESIDUE_MAGNITUDE = 0x1p900;

    private final GroupStore store;
    private final PresenceBit presence;
    private final int offset;
    private final StateAccumulator residues;
    private final WordUpdate valueUpdate;
    private final WordUpdate sumUpdate;

    DoubleSumAccumulator(Expression argument, GroupStore store) {
        this.store = store;
        presence = store.reservePresenceBit();
        offset = store.reserveWords(0, 0);
        residues = new StateAccumulator(List.of(argument), _ -> new ExactSum());
        valueUpdate = new WordUpdate(
                offset,
                presence,
                WordFunction.of(getClass(), "addToHigh", Operand.STATE_0, Operand.INPUT_0),
                WordFunction.of(
                        getClass(), "addToLow", Operand.STATE_0, Operand.STATE_1, Operand.INPUT_0, Operand.GROUP));
        sumUpdate = new WordUpdate(
                offset,
                presence,
                WordFunction.of(getClass(), "addSumToHigh", Operand.STATE_0, Operand.INPUT_0, Operand.INPUT_1),
                WordFunction.of(
                        getClass(),
                        "addSumToLow",
                        Operand.STATE_0,
                        Operand.STATE_1,
                        Operand.INPUT_0,
                        Operand.INPUT_1,
                        Operand.GROUP));
    }

    @Override
    public List<ColumnReference> getPartialColumns() {
        return List.of(
                new ColumnReference("#high", SqlType.DOUBLE),
                new ColumnReference("#low", SqlType.DOUBLE),
                residues.getPartialColumns().getFirst());
    }

    @Override
    public List<Expression> getInputs() {
        return residues.getInputs();
    }

    @Override
    public WordUpdate findWordUpdate(InputKind kind) {
        return kind == InputKind.VALUES ? valueUpdate : sumUpdate;
    }

    double addToHigh(double high, double value) {
        return Math.abs(value) < MIN_RESIDUE_MAGNITUDE ? high + value : high;
    }

    double addToLow(double high, double low, double value, int group) {
        if (Math.abs(value) < MIN_RESIDUE_MAGNITUDE) {
            double highError = ExactSum.computeRoundingError(high, value);
            double lowError = ExactSum.computeRoundingError(low, highError);
            if (lowError != 0) {
                addResidue(group, lowError);
            }
            return low + highError;
        }
        addResidue(group, value);
        return low;
    }

    double addSumToHigh(double high, double otherHigh, double otherLow) {
        return addToHigh(addToHigh(high, otherHigh), otherLow);
    }

    double addSumToLow(double high, double low, double otherHigh, double otherLow, int group) {
        return addToLow(addToHigh(high, otherHigh), addToLow(high, low, otherHigh, group), otherLow, group);
    }

    @Override
    public GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        Limbs limbs = inputs[0].readLimbs();
        if (limbs.getCount() == 0) {
            return runs.listRows();
        }
        for (int limb = 0; limb < limbs.getCount(); limb++) {
            double unit = Math.scalb(1.0, limbs.getExponent(limb));
            for (int run = 0; run < runs.size(); run++) {
                if (runs.hasRows(run)) {
                    addValue(runs.getGroup(run), (double) runs.sumWords(run, limbs.getWords(limb)) * unit);
                }
            }
        }
        return GroupedRows.NONE;
    }

    private void addValue(int group, double value) {
        double high = Double.longBitsToDouble(store.getWord(group, offset));
        double low = Double.longBitsToDouble(store.getWord(group, offset + 1));
        store.setWord(group, offset, Double.doubleToRawLongBits(addToHigh(high, value)));
        store.setWord(group, offset + 1, Double.doubleToRawLongBits(addToLow(high, low, value, group)));
        store.setPresent(presence, group);
    }

    @Override
    public void addPartials(Vector[] partials, GroupedRows batch) {
        residues.addPartials(new Vector[] {partials[2]}, batch);
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        store.gatherOptionalWords(presence, offset, groups, rowCount, partials[0]);
        store.gatherWords(offset + 1, groups, rowCount, partials[1]);
        residues.writePartials(groups, rowCount, new Vector[] {partials[2]});
    }

    /** Writes each group's rounded sum divided by its divisor. */
    void writeQuotients(int[] groups, int rowCount, IntToLongFunction divisors, Vector target) {
        for (int row = 0; row < rowCount; row++) {
            long divisor = store.isPresent(presence, groups[row]) ? divisors.applyAsLong(groups[row]) : 0;
            AggregateResults.writeDoubleQuotient(roundSum(groups[row]), divisor, target, row);
        }
    }

    @Override
    public void removeObjects(int[] groups, int groupCount) {
        residues.removeObjects(groups, groupCount);
    }

    @Override
    public void releaseMemory() {
        residues.releaseMemory();
    }

    @Override
    public long getRetainedBytes() {
        return residues.getRetainedBytes();
    }

    private double roundSum(int group) {
        double high = Double.longBitsToDouble(store.getWord(group, offset));
        double low = Double.longBitsToDouble(store.getWord(group, offset + 1));
        AggregateState residue = residues.objects.findObject(group);
        if (residue == null) {
            return high + low;
        }
        ExactSum sum = new ExactSum();
        sum.addState(residue);
        sum.add(high);
        sum.add(low);
        return sum.roundToDouble();
    }

    private void addResidue(int group, double value) {
        ((ExactSum) residues.objects.getOrCreateObject(group)).add(value);
    }
}
