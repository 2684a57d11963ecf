package io.bullpen.runtime.expression;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.tile.TileColumn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** A comparison of a number with a constant, as one vector comparison of its {@linkplain TileColumn#readOrderedWords ordered words}. */
final class ThresholdTest implements MaskTest {
    private final ScopeColumn operand;
    private final TileColumn forms;
    private final long threshold;
    private final boolean trueAbove;

    /** Creates a test that is TRUE exactly for the words above {@code threshold}, or exactly for the others. */
    private ThresholdTest(ExpressionScope scope, Expression operand, long threshold, boolean trueAbove) {
        this.operand = scope.bindColumn(operand);
        this.threshold = threshold;
        this.trueAbove = trueAbove;
        forms = TileColumn.shareIn(scope, operand);
    }

    /** Returns null if {@code predicate} has another form, or if its constant exceeds a word. */
    static @Nullable ThresholdTest bindPredicate(ExpressionScope scope, Expression predicate) {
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
                ? BigDecimal.valueOf(TileColumn.toOrderedWord(Double.doubleToRawLongBits(value)))
                : new BigDecimal(constant.toString())
                        .movePointRight(operand.type().scale());
        BigInteger lowestAbove = inequality.greater() == inequality.inclusive()
                ? exactWord.setScale(0, RoundingMode.CEILING).toBigInteger()
                : exactWord.setScale(0, RoundingMode.FLOOR).toBigInteger().add(BigInteger.ONE);
        return lowestAbove.abs().bitLength() < Long.SIZE
                ? new ThresholdTest(scope, operand, lowestAbove.longValue() - 1, inequality.greater())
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
        MaskKernels.keepGreater(forms.readOrderedWords(), threshold, trueAbove, mask);
        return true;
    }
}
