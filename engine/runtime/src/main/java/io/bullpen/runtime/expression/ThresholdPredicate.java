package io.bullpen.runtime.expression;

import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.tile.TileColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A comparison of a number with a constant, by vector comparisons of words. */
final class ThresholdPredicate implements MaskPredicate {
    /** Narrowing the operand costs about as much as it saves this many comparisons. */
    private static final int MIN_NARROW_COUNT = 4;

    private final ScopeColumn operand;
    private final TileColumn forms;
    /** The number of thresholds of the operand in its scope. */
    private final int[] thresholdCount;

    private final BigInteger threshold;
    private final boolean trueAbove;

    /** Creates a predicate that is TRUE exactly for the words above {@code threshold}, or exactly for the others. */
    private ThresholdPredicate(ExpressionScope scope, Expression operand, BigInteger threshold, boolean trueAbove) {
        this.operand = scope.bindColumn(operand);
        this.threshold = threshold;
        this.trueAbove = trueAbove;
        forms = TileColumn.shareIn(scope, operand);
        thresholdCount = scope.share(List.of(ThresholdPredicate.class, operand), () -> new int[1]);
        thresholdCount[0]++;
    }

    /** Returns null if {@code predicate} has another form, or if its constant exceeds 128 bits. */
    static @Nullable ThresholdPredicate bindPredicate(ExpressionScope scope, Expression predicate) {
        if (!(predicate instanceof Call call)
                || !(call.arguments().getLast() instanceof Literal literal)
                || !(literal.toValue() instanceof Number constant)) {
            return null;
        }
        Inequality inequality = Inequality.find(call.function());
        if (inequality == null) {
            return null;
        }
        Expression operand = call.arguments().getFirst();
        BigDecimal exactWord = constant instanceof Double value
                ? BigDecimal.valueOf(VectorRows.toOrderedWord(Double.doubleToRawLongBits(value)))
                : new BigDecimal(constant.toString())
                        .movePointRight(operand.type().scale());
        BigInteger lowestAbove = inequality.greater() == inequality.inclusive()
                ? exactWord.setScale(0, RoundingMode.CEILING).toBigInteger()
                : exactWord.setScale(0, RoundingMode.FLOOR).toBigInteger().add(BigInteger.ONE);
        BigInteger threshold = lowestAbove.subtract(BigInteger.ONE);
        return threshold.bitLength() < 2 * Long.SIZE
                ? new ThresholdPredicate(scope, operand, threshold, inequality.greater())
                : null;
    }

    @Override
    public boolean tryKeepRows(RowMask mask) {
        if (!operand.requestRows(mask.countRows()) || operand.hasErrors()) {
            return false;
        }
        if (operand.read().hasMarks()) {
            mask.intersectWith(forms.readPresentRows().getWords());
        }
        int[] narrowWords = thresholdCount[0] >= MIN_NARROW_COUNT && threshold.bitLength() < Integer.SIZE
                ? forms.readNarrowWords()
                : null;
        if (narrowWords != null) {
            MaskKernels.keepGreater(narrowWords, threshold.intValue(), trueAbove, mask);
        } else if (operand.read().isWide()) {
            MaskKernels.keepGreaterWide(
                    operand.read(),
                    threshold.shiftRight(Long.SIZE).longValue(),
                    threshold.longValue(),
                    trueAbove,
                    mask);
        } else if (threshold.bitLength() < Long.SIZE) {
            MaskKernels.keepGreater(forms.readOrderedWords(), threshold.longValue(), trueAbove, mask);
        } else if (trueAbove == (threshold.signum() > 0)) {
            mask.clear();
        }
        return true;
    }
}
