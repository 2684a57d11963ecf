package io.bullpen.runtime.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.reference.expression.Interpreter;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Estimates;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.state.RandomValues;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random arithmetic with thresholds at and next to its exact value, where intervals that are too narrow decide wrongly. */
class EstimatedComparisonTest {
    private static final List<String> NAMES = List.of("first", "second", "threshold");
    private static final List<ScalarFunction> OPERATORS =
            List.of(ScalarFunction.ADD, ScalarFunction.SUBTRACT, ScalarFunction.MULTIPLY, ScalarFunction.DIVIDE);

    static Stream<SqlType> listTypes() {
        return Stream.of(SqlType.DOUBLE, SqlType.BIGINT, SqlType.ofDecimal(12, 3), SqlType.ofDecimal(38, 6));
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void filtersLikeTheReference(SqlType type) {
        Random random = new Random(1);
        List<ColumnReference> columns =
                NAMES.stream().map(name -> new ColumnReference(name, type)).toList();
        for (int repetition = 0; repetition < 150; repetition++) {
            Expression number = drawArithmetic(random, columns, random.nextInt(1, 5));
            var numberEvaluator = new Interpreter(NAMES).bindExpression(number);
            Object[][] rows = new Object[random.nextInt(1, 700)][];
            for (int row = 0; row < rows.length; row++) {
                Object[] values = {drawNumber(random, type), row % 50 == 0 ? null : drawNumber(random, type), null};
                values[2] = numberEvaluator.evaluateRow(values) instanceof Number exact && random.nextBoolean()
                        ? exact
                        : drawNumber(random, type);
                rows[row] = values;
            }
            for (ScalarFunction function : List.of(ScalarFunction.LESS, ScalarFunction.LESS_OR_EQUAL)) {
                assertSameOutcomes(
                        new Call(function, List.of(number, columns.getLast()), SqlType.BOOLEAN), columns, rows);
            }
        }
    }

    @Test
    void computesNoExactQuotientFarFromAConstant() {
        ColumnReference mean = new ColumnReference("mean", SqlType.DOUBLE);
        var scope = new ExpressionScope(_ -> new ColumnReader() {
            @Override
            public Vector read() {
                throw new AssertionError("the estimates decide both rows");
            }

            @Override
            public boolean canEstimate() {
                return true;
            }

            @Override
            public Estimates readEstimates() {
                return new Estimates(new double[] {0.1, 5}, 1e-9, 0);
            }
        });
        Call quotient = new Call(ScalarFunction.DIVIDE, List.of(Literal.of(1.0, SqlType.DOUBLE), mean), SqlType.DOUBLE);
        RowFilter filter = scope.bindPredicate(
                new Call(ScalarFunction.LESS, List.of(quotient, Literal.of(1.0, SqlType.DOUBLE)), SqlType.BOOLEAN),
                (_, _) -> {});
        var mask = new RowMask();
        mask.selectAll(2);

        scope.acceptBatch(2);
        filter.filterRows(mask);

        assertThat(mask.getWords()[0]).isEqualTo(0b10);
    }

    /** Two filters share the predicate. The first has the even rows, and the second the odd ones. */
    private static void assertSameOutcomes(Call predicate, List<ColumnReference> columns, Object[][] rows) {
        var fixture = new ScopeFixture(columns);
        Map<Integer, Object> outcomes = new HashMap<>();
        List<RowFilter> filters = Stream.generate(() -> fixture.getScope().bindPredicate(predicate, outcomes::put))
                .limit(2)
                .toList();
        fixture.sendBatch(rows);
        for (int index = 0; index < filters.size(); index++) {
            var mask = new RowMask();
            mask.selectAll(rows.length);
            mask.removeRows(
                    LongStream.generate(index == 0 ? () -> 0xAAAA_AAAA_AAAA_AAAAL : () -> 0x5555_5555_5555_5555L)
                            .limit(mask.getWordCount())
                            .toArray());
            filters.get(index).filterRows(mask);
            IntStream.range(0, rows.length).filter(mask::containsRow).forEach(row -> outcomes.put(row, true));
        }
        var evaluator = new Interpreter(NAMES).bindExpression(predicate);
        for (int row = 0; row < rows.length; row++) {
            assertThat(outcomes.getOrDefault(row, false))
                    .as("%s on %s", predicate, Arrays.asList(rows[row]))
                    .isEqualTo(Objects.requireNonNullElse(evaluator.evaluateRow(rows[row]), false));
        }
    }

    private static Expression drawArithmetic(Random random, List<ColumnReference> columns, int depth) {
        SqlType type = columns.getFirst().type();
        if (depth == 0) {
            return random.nextInt(3) == 0 ? Literal.of(drawNumber(random, type), type) : columns.get(random.nextInt(2));
        }
        Expression first = drawArithmetic(random, columns, depth - 1);
        if (random.nextInt(5) == 0) {
            boolean root = type.equals(SqlType.DOUBLE) && random.nextBoolean();
            return new Call(root ? ScalarFunction.SQRT : ScalarFunction.ABS, List.of(first), type);
        }
        Expression second = drawArithmetic(random, columns, random.nextInt(depth));
        return new Call(
                OPERATORS.get(random.nextInt(OPERATORS.size())),
                random.nextBoolean() ? List.of(first, second) : List.of(second, first),
                type);
    }

    private static Object drawNumber(Random random, SqlType type) {
        long word = random.nextLong() >> random.nextInt(64);
        if (random.nextInt(4) == 0) {
            return RandomValues.drawValue(random, type, 0.3);
        }
        return switch (type.kind()) {
            case BIGINT -> word;
            case DOUBLE -> word / 1e9;
            default -> BigDecimal.valueOf(word % Decimals.getPowerOfTen(Math.min(type.precision(), 18)), type.scale());
        };
    }
}
