package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Sums integers or unscaled decimals in 192 bits, which no number of rows can overflow. A group's word is a signed
 * 64-bit sum. Multiples of 2^64 go to a 128-bit <em>upper part</em>, which exists only once it is needed.
 *
 * <p>The partial is {@code #sum + #carry * 2^128}. Only an argument beyond 64 bits has the second column.
 */
final class IntegerSumAccumulator implements Accumulator {
    private static final int UPPER_PART_BYTES = 32;

    private final Expression argument;
    private final GroupStore store;
    private final PresenceBit presence;
private final int offset;
    private final GroupObjects<UpperPart> upperParts = new GroupObjects<>(UpperPart::new, _ -> UPPER_PART_BYTES);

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
        long sum = state[index] + word;
        if (((state[index] ^ sum) & (word ^ sum)) < 0) {
            upperParts.getOrCreateObject(index / store.getStride()).add(Long.signum(word));
        }
        state[index] = sum;
        
    }



    @Override
    public void addValues(Vector[] inputs, int[] groups, int rowCount) {
        if (inputs[0].isWide()) {
            addHighWords(inputs[0], groups, rowCount);
        }
    }

    @Override
    public void addPartials(Vector[] partials, int[] groups, int rowCount) {
        addValues(partials, groups, rowCount);
        if (partials.length > 1) {
            long[] carries = partials[1].getWords();
            for (int row = 0; row < rowCount; row++) {
                if (carries[row] != 0) {
                    upperParts.getOrCreateObject(groups[row]).high += carries[row];
                }
            }
        }
    }

    @Override
    public void writePartials(int[] groups, int rowCount, Vector[] partials) {
        long[] sums = partials[0].getWords();
        for (int row = 0; row < rowCount; row++) {
            long low = getLowWord(groups[row]);
            UpperPart upper = upperParts.findObject(groups[row]);
            if (upper != null) {
                partials[0].setWide(row, upper.getHighWord(low), low);
            } else if (store.isPresent(presence, groups[row])) {
                sums[row] = low;
            } else {
                partials[0].setMark(row, Vector.NULL);
            }
            if (partials.length > 1) {
                partials[1].getWords()[row] = upper == null ? 0 : upper.getCarry(low);
            }
        }
    }

    /** Writes each group's sum divided by its divisor, rounded half up to the type of {@code target}. */
    void writeQuotients(int[] groups, int rowCount, IntToLongFunction divisors, Vector target) {
        int scale = argument.type().scale();
        for (int row = 0; row < rowCount; row++) {
            long divisor = divisors.applyAsLong(groups[row]);
            UpperPart upper = upperParts.findObject(groups[row]);
            long low = getLowWord(groups[row]);
            long high = upper == null ? low >> 63 : upper.getHighWord(low);
            if (divisor == 0 || !store.isPresent(presence, groups[row])) {
                target.setMark(row, Vector.NULL);
            } else {
                Decimals.divideSum(upper == null ? 0 : upper.getCarry(low), high, low, scale, divisor, target, row);
            }
        }
    }

    @Override
    public void removeObjects(int[] groups, int groupCount) {
        upperParts.removeObjects(groups, groupCount);
    }

    @Override
    public long getRetainedBytes() {
        return upperParts.getRetainedBytes();
    }

    private long getLowWord(int group) {
        return store.getWords()[group * store.getStride() + offset];
    }



    private void addHighWords(Vector values, int[] groups, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            long signExtension = values.getWords()[row] >> 63;
            if (values.getMark(row) == Vector.PRESENT && values.getHighWord(row) != signExtension) {
                UpperPart upper = upperParts.getOrCreateObject(groups[row]);
                upper.add(values.getHighWord(row));
                upper.add(-signExtension);
            }
        }
    }

    /** The number {@code high * 2^64 + low}, in which both words are signed. */
    private static final class UpperPart {
        private long low;
        private long high;

        void add(long addend) {
            long sum = low + addend;
            if (((low ^ sum) & (addend ^ sum)) < 0) {
                high += Long.signum(addend);
            }
            low = sum;
        }

        /** Returns bits 64 to 127 of the whole sum. */
        long getHighWord(long lowWord) {
            return low + (lowWord >> 63);
        }

        /** Returns the multiple of 2^128 by which the whole sum differs from its low 128 bits, read as signed. */
        long getCarry(long lowWord) {
            return getHighWord(lowWord) > low ? high - 1 : high;
        }
    }
}
