package io.bullpen.runtime.join;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A numeric expression as {@code constant} plus a multiple of each <em>operand</em>. Only arithmetic that neither rounds nor
 * fails is expanded, so the form has exactly the value of the expression, and is NULL exactly if an operand is.
 */
record LinearForm(Map<Expression, BigDecimal> factorsByOperand, BigDecimal constant) {
    /** Expands {@code expression}. A sum for which {@code isOneSided} is true stays one operand, unless a term is constant. */
    static LinearForm parse(Expression expression, Predicate<Expression> isOneSided) {
        if (expression instanceof Literal literal && literal.toValue() instanceof Number number) {
            return new LinearForm(
                    Map.of(), number instanceof Double real ? new BigDecimal(real) : new BigDecimal(number.toString()));
        }
        if (expression instanceof Call call && Expressions.isExactArithmetic(call)) {
            List<LinearForm> terms = call.arguments().stream()
                    .map(argument -> parse(argument, isOneSided))
                    .toList();
            LinearForm first = terms.getFirst();
            LinearForm last = terms.getLast();
            boolean hasConstant = first.isConstant() || last.isConstant();
            if (call.function() == ScalarFunction.CAST) {
                return first;
            } else if (call.function() == ScalarFunction.NEGATE) {
                return first.negate();
            } else if (call.function() == ScalarFunction.MULTIPLY) {
                if (hasConstant) {
                    return first.isConstant() ? last.multiply(first.constant) : first.multiply(last.constant);
                }
            } else if (hasConstant || !isOneSided.test(call)) {
                return first.add(call.function() == ScalarFunction.ADD ? last : last.negate());
            }
        }
        return new LinearForm(Map.of(expression, BigDecimal.ONE), BigDecimal.ZERO);
    }

    LinearForm add(LinearForm other) {
        Map<Expression, BigDecimal> factors = new LinkedHashMap<>(factorsByOperand);
        other.factorsByOperand.forEach((operand, factor) -> factors.merge(operand, factor, BigDecimal::add));
        return new LinearForm(factors, constant.add(other.constant));
    }

    LinearForm negate() {
        return multiply(BigDecimal.ONE.negate());
    }

    LinearForm multiply(BigDecimal multiplier) {
        Map<Expression, BigDecimal> factors = new LinkedHashMap<>(factorsByOperand);
        factors.replaceAll((_, factor) -> factor.multiply(multiplier));
        return new LinearForm(factors, constant.multiply(multiplier));
    }

    private boolean isConstant() {
        return factorsByOperand.isEmpty();
    }
}
