package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.expression.MagnitudeBounds;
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
    private static final double MAX_RUN_SUM = 0x1p62;

    private final Expression argument;
    private final GroupStore store;
    private final PresenceBit presence;
    private final int offset;

    /** The middle and top words of each group. Those beyond the end of the array are 0. */
    private long[] upperWords = {};

    IntegerSumAccumulator(Expression argument, GroupStore store) {
        this.argument = argument;
        this.store = store;
        presence = store.reservePresenceBit();
        offset = store.reserveWords(0);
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
    public WordUpdate findWordUpdate(InputKind kind) {
        return new WordUpdate(getClass(), "addWord", offset, 1, presence);
    }

    void addWord(long[] state, int index, long word) {
        long previous = state[index];
        state[index] = previous + word;
        if (overflowsLong(previous, word)) {
            reserveUpperWords();
            addToMiddle(index / store.getStride(), Long.signum(word));
        }
    }

    @Override
    public void addValues(Vector[] inputs, int[] groups, int rowCount) {
        Vector values = inputs[0];
        if (!values.isWide()) {
            return;
        }
        reserveUpperWords();
        for (int row = 0; row < rowCount; row++) {
            if (values.getMark(row) == Vector.PRESENT) {
                addWide(groups[row], values.getHighWord(row), values.getWords()[row]);
            }
        }
    }

    @Override
    public void addPartials(Vector[] partials, int[] groups, int rowCount) {
        addValues(partials, groups, rowCount);
        if (partials.length > 1) {
            long[] carries = partials[1].getWords();
            for (int row = 0; row < rowCount; row++) {
                if (carries[row] != 0) {
                    reserveUpperWords();
                    upperWords[2 * groups[row] + 1] += carries[row];
                }
            }
        }
    }

    @Override
    public boolean tryReduceRuns(Vector[] inputs, Runs runs, Vector[] partials) {
        long[] words = inputs[0].getWords();
        if (MagnitudeBounds.computeIntegerBound(words, runs.getRowCount()) * runs.getRowCount() > MAX_RUN_SUM) {
            return false;
        }
        int[] starts = runs.getStarts();
        for (int run = 0; run < runs.getCount(); run++) {
            partials[0].getWords()[run] = sumWords(words, starts[run], starts[run + 1]);
        }
        if (partials.length > 1) {
            partials[1].fillRows(runs.getCount(), 0);
        }
        return true;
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

    /** Writes each group's sum divided by its divisor, rounded half up to the type of {@code target}. */
    void writeQuotients(int[] groups, int rowCount, IntToLongFunction divisors, Vector target) {
        int scale = argument.type().scale();
        for (int row = 0; row < rowCount; row++) {
            int group = groups[row];
            long divisor = divisors.applyAsLong(group);
            long low = store.getWord(group, offset);
            if (divisor == 0 || !store.isPresent(presence, group)) {
                target.setMark(row, Vector.NULL);
            } else {
                Decimals.divideSum(getCarry(group, low), getHighWord(group, low), low, scale, divisor, target, row);
            }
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
    public long getRetainedBytes() {
        return (long) upperWords.length * Long.BYTES;
    }

    /** Adds a carry of 0 too, because a branch on it would be unpredictable. */
    private void addWide(int group, long high, long low) {
        long previous = store.getWord(group, offset);
        store.setWord(group, offset, previous + low);
        addToMiddle(group, high);
        // The value's low word is unsigned, so the sum decreases only if it wraps.
        addToMiddle(group, previous + low < previous ? 1 : 0);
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

    private static long sumWords(long[] words, int start, int end) {
        long sum = 0;
        for (int row = start; row < end; row++) {
            sum += words[row];
        }
        return sum;
    }
}
