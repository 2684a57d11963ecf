package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.AggregateResults;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.tile.Limbs;
import io.bullpen.runtime.tile.TileColumn;
import io.bullpen.runtime.window.aggregate.WordUpdate.Operand;
import io.bullpen.runtime.window.aggregate.WordUpdate.WordFunction;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Sums integers or unscaled decimals in 192 bits, which no number of rows can overflow. The sum is
 * {@code low + middle * 2^64 + top * 2^128}, in which all three words are signed. Only {@code low} is among the group's
 * words, and the others take memory once some group needs them.
 *
 * <p>The partial is {@code #sum + #carry * 2^128}. Only an argument beyond 64 bits has the second column.
 */
final class IntegerSumAccumulator implements Accumulator {

    private final Expression argument;
    private final GroupStore store;
    private final PresenceBit presence;
    private final int offset;
    private final WordUpdate narrowUpdate;
    private final WordUpdate wideUpdate;

    /** The middle and top words of each group. Those beyond the end of the array are 0. */
    private long[] upperWords = {};

    IntegerSumAccumulator(Expression argument, GroupStore store) {
        this.argument = argument;
        this.store = store;
        presence = store.reservePresenceBit();
        offset = store.reserveWords(0);
        narrowUpdate = new WordUpdate(
                offset,
                presence,
                WordFunction.of(getClass(), "addWord", Operand.STATE_0, Operand.INPUT_0, Operand.GROUP));
        wideUpdate = new WordUpdate(
                offset,
                presence,
                WordFunction.of(
                        getClass(), "addWide", Operand.STATE_0, Operand.INPUT_HIGH, Operand.INPUT_0, Operand.GROUP));
    }

    @Override
    public List<ColumnReference> getPartialColumns() {
        ColumnReference sum = new ColumnReference(
                "#sum",
                SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, argument.type().scale()));
        return StoredValue.canBeWide(argument.type())
                ? List.of(sum, new ColumnReference("#carry", SqlType.BIGINT))
                : List.of(sum);
    }

    @Override
    public List<Expression> getInputs() {
        return List.of(argument);
    }

    @Override
    public void prepareBatch(Vector values) {
        if (values.isWide() || upperWords.length > 0) {
            reserveUpperWords();
        }
    }

    /** After one sum has exceeded a word, others probably will, and the branch of {@link #addWord} is unpredictable. */
    @Override
    public WordUpdate findWordUpdate(InputKind kind) {
        return upperWords.length > 0 ? wideUpdate : narrowUpdate;
    }

    long addWord(long previous, long word, int group) {
        if (overflowsLong(previous, word)) {
            reserveUpperWords();
            addToMiddle(group, Long.signum(word));
        }
        return previous + word;
    }

    long addWide(long previous, long high, long low, int group) {

        long sum = previous + low;

        // The value's low word is unsigned, so this is 1 exactly if sum < previous.
        long carry = ((~previous & low) | ((~previous | low) & sum)) >>> 63;
        long previousMiddle = upperWords[2 * group];
        long middle = previousMiddle + high + carry;
        upperWords[2 * group] = middle;
        if (((previousMiddle ^ middle) & (high ^ middle)) < 0) {
            upperWords[2 * group + 1] += high < 0 ? -1 : 1;
        }
        return sum;
    }

    @Override
    public GroupedRows reduceRuns(TileColumn[] inputs, MaskedRuns runs) {
        Limbs limbs = inputs[0].readLimbs();
        int[] smallWords = limbs.getSmallWords();
        for (int run = 0; run < runs.size(); run++) {
            if (runs.hasRows(run)) {
                int group = runs.getGroup(run);
                long sum = smallWords == null ? runs.sumWords(run, limbs.getWords(0)) : runs.sumInts(run, smallWords);
                long low = addWord(store.getWord(group, offset), sum, group);
                for (int limb = 1; limb < limbs.getCount(); limb++) {
                    low = addShifted(low, runs.sumWords(run, limbs.getWords(limb)), limbs.getExponent(limb), group);
                }
                store.setWord(group, offset, low);
                store.setPresent(presence, group);
            }
        }
        return GroupedRows.NONE;
    }

    /** Is {@link #addWord} for {@code word * 2^exponent}. {@code exponent} is from 1 to 127, and not 64. */
    private long addShifted(long previous, long word, int exponent, int group) {
        reserveUpperWords();
        // Java shifts by the distance modulo 64.
        long lower = word << exponent;
        long upper = word >> -exponent;
        if (exponent < Long.SIZE) {
            return addWide(previous, upper, lower, group);
        }
        addToMiddle(group, lower);
        upperWords[2 * group + 1] += upper + (lower >>> 63);
        return previous;
    }

    @Override
    public void addPartials(Vector[] partials, GroupedRows batch) {
        if (partials.length > 1) {
            long[] carries = partials[1].getWords();
            for (int i = 0; i < batch.size(); i++) {
                if (carries[batch.rows()[i]] != 0) {
                    reserveUpperWords();
                    upperWords[2 * batch.groups()[i] + 1] += carries[batch.rows()[i]];
                }
            }
        }
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        Vector sums = partials[0];
        store.gatherOptionalWords(presence, offset, groups, rowCount, sums);
        if (partials.length > 1) {
            partials[1].fillRows(rowCount, 0);
        }
        for (int row = 0; upperWords.length > 0 && row < rowCount; row++) {
            long low = sums.getWords()[row];
            sums.setWide(row, getHighWord(groups[row], low), low);
            if (partials.length > 1) {
                partials[1].getWords()[row] = getCarry(groups[row], low);
            }
        }
    }

    /** Writes each group's sum. One that fits a word needs no range check in a BIGINT or a wide decimal. */
    void writeSums(int[] groups, int rowCount, Vector target) {
        SqlType type = target.getType();
        if (upperWords.length == 0
                && type.scale() == argument.type().scale()
                && (type.kind() == TypeKind.BIGINT || StoredValue.canBeWide(type))) {
            store.gatherOptionalWords(presence, offset, groups, rowCount, target);
        } else {
            writeQuotients(groups, rowCount, _ -> 1, target);
        }
    }

    /** Writes each group's sum divided by its divisor, rounded half up to the type of {@code target}. */
    void writeQuotients(int[] groups, int rowCount, IntToLongFunction divisors, Vector target) {
        int scale = argument.type().scale();
        for (int row = 0; row < rowCount; row++) {
            int group = groups[row];
            long divisor = store.isPresent(presence, group) ? divisors.applyAsLong(group) : 0;
            long low = store.getWord(group, offset);
            AggregateResults.writeIntegerQuotient(
                    getCarry(group, low), getHighWord(group, low), low, scale, divisor, target, row);
        }
    }

    @Override
    public void removeObjects(int[] groups, int groupCount) {
        for (int i = 0; upperWords.length > 0 && i < groupCount; i++) {
            if (hasUpperWords(groups[i])) {
                upperWords[2 * groups[i]] = 0;
                upperWords[2 * groups[i] + 1] = 0;
            }
        }
    }

    @Override
    public void releaseMemory() {
        upperWords = LongArrays.EMPTY_ARRAY;
    }

    @Override
    public long getRetainedBytes() {
        return (long) upperWords.length * Long.BYTES;
    }

    private void addToMiddle(int group, long addend) {
        int index = 2 * group;
        if (overflowsLong(upperWords[index], addend)) {
            upperWords[index + 1] += Long.signum(addend);
        }
        upperWords[index] += addend;
    }

    private void reserveUpperWords() {
        upperWords = LongArrays.grow(upperWords, 2 * store.getPeakGroupCount());
    }

    private boolean hasUpperWords(int group) {
        return 2 * group + 1 < upperWords.length;
    }

    /** Returns bits 64 to 127 of the whole sum. */
    private long getHighWord(int group, long low) {
        return (hasUpperWords(group) ? upperWords[2 * group] : 0) + (low >> 63);
    }

    /** Returns the multiple of 2^128 by which the whole sum differs from its low 128 bits, read as signed. */
    private long getCarry(int group, long low) {
        if (!hasUpperWords(group)) {
            return 0;
        }
        long top = upperWords[2 * group + 1];
        return getHighWord(group, low) > upperWords[2 * group] ? top - 1 : top;
    }

    private static boolean overflowsLong(long left, long right) {
        long sum = left + right;
        return ((left ^ sum) & (right ^ sum)) < 0;
    }
}
