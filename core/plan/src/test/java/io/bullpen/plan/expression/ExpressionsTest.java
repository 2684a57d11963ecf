package io.bullpen.plan.expression;

import static io.bullpen.plan.expression.ScalarFunction.ADD;
import static io.bullpen.plan.expression.ScalarFunction.AND;
import static io.bullpen.plan.expression.ScalarFunction.CAST;
import static io.bullpen.plan.expression.ScalarFunction.DIVIDE;
import static io.bullpen.plan.expression.ScalarFunction.IS_NULL;
import static io.bullpen.plan.expression.ScalarFunction.MOD;
import static io.bullpen.plan.expression.ScalarFunction.MULTIPLY;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExpressionsTest {
    private static final ColumnReference PRICE = new ColumnReference("price", SqlType.ofDecimal(18, 4));
    private static final ColumnReference QUANTITY = new ColumnReference("quantity", SqlType.BIGINT);
    private static final Expression NOTIONAL =
            createCall(MULTIPLY, SqlType.ofDecimal(38, 4), PRICE, createCall(CAST, SqlType.ofDecimal(19, 0), QUANTITY));

    @Test
    void productFailsOnlyIfItCanExceedItsType() {
        assertThat(Expressions.canFail(NOTIONAL)).isFalse();
        assertThat(Expressions.canFail(createCall(MULTIPLY, SqlType.ofDecimal(38, 6), NOTIONAL, PRICE)))
                .isTrue();
        assertThat(Expressions.canFail(createCall(MULTIPLY, SqlType.BIGINT, QUANTITY, QUANTITY)))
                .isTrue();
    }

    @Test
    void castFailsIfRoundingCanCarry() {
        assertThat(Expressions.canFail(createCall(CAST, SqlType.ofDecimal(16, 2), PRICE)))
                .isTrue();
        assertThat(Expressions.canFail(createCall(CAST, SqlType.ofDecimal(17, 2), PRICE)))
                .isFalse();
    }

    @Test
    void divisionFailsUnlessDivisorIsSafeConstant() {
        assertThat(canFailWithDivisor(DIVIDE, 2)).isFalse();
        assertThat(canFailWithDivisor(DIVIDE, 0)).isTrue();
        assertThat(canFailWithDivisor(DIVIDE, -1)).isTrue();
        assertThat(canFailWithDivisor(MOD, -1)).isFalse();
        assertThat(canFailWithDivisor(MOD, 0)).isTrue();
    }

    @Test
    void errorInColumnPropagates() {
        assertThat(Expressions.canFail(NOTIONAL, Set.of(QUANTITY))).isTrue();
    }

    @Test
    void substitutesOnce() {
        Expression doubled = createCall(ADD, SqlType.BIGINT, QUANTITY, QUANTITY);
        Expression squared = createCall(MULTIPLY, SqlType.BIGINT, QUANTITY, QUANTITY);
        assertThat(Expressions.formatExpression(Expressions.substitute(squared, Map.of(QUANTITY, doubled))))
                .isEqualTo("(quantity + quantity) * (quantity + quantity)");
    }

    @Test
    void splitsNestedConjunctions() {
        Expression first = createCall(IS_NULL, SqlType.BOOLEAN, QUANTITY);
        Expression second = createCall(IS_NULL, SqlType.BOOLEAN, NOTIONAL);
        Expression predicate = createCall(AND, SqlType.BOOLEAN, first, createCall(AND, SqlType.BOOLEAN, second, first));
        assertThat(Expressions.splitConjuncts(predicate)).containsExactly(first, second, first);
        assertThat(Expressions.collectColumns(predicate)).containsExactly(QUANTITY, PRICE);
    }

    private static boolean canFailWithDivisor(ScalarFunction function, long divisor) {
        return Expressions.canFail(createCall(function, SqlType.BIGINT, QUANTITY, Literal.of(divisor, SqlType.BIGINT)));
    }

    private static Call createCall(ScalarFunction function, SqlType type, Expression... arguments) {
        return new Call(function, List.of(arguments), type);
    }
}
