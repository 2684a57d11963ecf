package io.bullpen.runtime.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.reference.expression.Evaluator;
import io.bullpen.reference.expression.Interpreter;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.RowMask;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionScopeTest {
    private static final List<ColumnReference> COLUMNS = RandomExpressions.COLUMNS;
    private static final Interpreter REFERENCE =
            new Interpreter(COLUMNS.stream().map(ColumnReference::name).toList());

    private final ScopeFixture fixture = new ScopeFixture(COLUMNS);
    private final ExpressionScope scope = fixture.getScope();

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("seedCount", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void evaluatesLikeTheReference(int seed) {
        assertEvaluation(seed, /* applies= */ false);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void evaluatesAnApplicationLikeItsExpansion(int seed) {
        assertEvaluation(seed, /* applies= */ true);
    }

    /** Makes a parameter of each operand that is no literal. */
    private static Expression toApplication(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression;
        }
        List<Expression> arguments = new ArrayList<>();
        List<Expression> operands = new ArrayList<>();
        for (Expression operand : call.arguments()) {
            if (operand instanceof Literal) {
                operands.add(operand);
            } else {
                arguments.add(toApplication(operand));
                operands.add(Lambda.createParameter(arguments.size(), operand.type()));
            }
        }
        arguments.addFirst(new Lambda(new Call(call.function(), operands, call.type())));
        Call application = new Call(ScalarFunction.APPLY, arguments, call.type());
        assertThat(Expressions.canFail(application)).isEqualTo(Expressions.canFail(call));
        return application;
    }

    private void assertEvaluation(int seed, boolean applies) {
        Random random = new Random(seed);
        RandomExpressions generator = new RandomExpressions(random);
        List<Expression> expressions = Stream.generate(() -> generator.drawExpression(
                        random.nextInt(4) == 0 ? SqlType.BOOLEAN : generator.drawType(), random.nextInt(1, 4)))
                .limit(200)
                .toList();
        List<ColumnReader> readers = expressions.stream()
                .map(expression -> applies ? toApplication(expression) : expression)
                .map(scope::bind)
                .toList();
        var evaluators = REFERENCE.bindExpressions(expressions);
        for (int batch = 0; batch < 60; batch++) {
            Object[][] rows = sendRandomBatch(random, generator);
            for (int i = 0; i < readers.size(); i += random.nextInt(1, 3)) {
                int sampledRow = random.nextInt(rows.length);
                Vector sample = new Vector(expressions.get(i).type());
                readers.get(i).gatherRows(new int[] {sampledRow}, 1, sample);
                assertThat(sample.getObject(0))
                        .as("%s", expressions.get(i))
                        .isEqualTo(evaluators.get(i).evaluateRow(rows[sampledRow]));
                Vector actual = readers.get(i).read();
                for (int row = 0; row < rows.length; row++) {
                    assertThat(actual.getObject(row))
                            .as("%s on %s", expressions.get(i), Arrays.asList(rows[row]))
                            .isEqualTo(evaluators.get(i).evaluateRow(rows[row]));
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void selectsTrueRowsAndReportsErrors(int seed) {
        Random random = new Random(seed);
        RandomExpressions generator = new RandomExpressions(random);
        Supplier<Expression> conditions = () -> generator.drawExpression(SqlType.BOOLEAN, 1 + seed % 2);
        Set<ColumnReference> stringColumn = Set.of(findColumn(SqlType.VARCHAR));
        Stream<Expression> thresholds = COLUMNS.stream()
                .flatMap(column -> Stream.generate(() -> drawThreshold(random, generator, column))
                        .limit(12));
        List<Expression> predicates = Stream.concat(
                        Stream.concat(Stream.generate(conditions).limit(20), thresholds),
                        Stream.generate(conditions)
                                .filter(condition ->
                                        Expressions.collectColumns(condition).equals(stringColumn))
                                .limit(70))
                .toList();
        Map<Integer, Object> outcomes = new HashMap<>();
        List<RowFilter> selectors = predicates.stream()
                .map(predicate -> scope.bindPredicate(predicate, outcomes::put))
                .toList();
        var evaluators = REFERENCE.bindExpressions(predicates);
        for (int batch = 0; batch < 30; batch++) {
            Object[][] rows = sendRandomBatch(random, generator);
            if (batch % 6 == 0) {
                rows = Arrays.stream(rows)
                        .limit(10)
                        .flatMap(row -> Collections.nCopies(random.nextInt(1, 80), row).stream())
                        .toArray(Object[][]::new);
                fixture.sendBatch(rows);
            }
            for (int i = 0; i < selectors.size(); i++) {
                outcomes.clear();
                RowMask mask = new RowMask();
                mask.selectAll(rows.length);
                selectors.get(i).filterRows(mask);
                int[] selectedRows = new int[Vector.BATCH_CAPACITY];
                mask.listRows(selectedRows);
                Arrays.stream(selectedRows, 0, mask.countRows()).forEach(row -> outcomes.put(row, true));
                for (int row = 0; row < rows.length; row++) {
                    assertThat(outcomes.getOrDefault(row, false))
                            .as("%s", predicates.get(i))
                            .isEqualTo(
                                    Objects.requireNonNullElse(evaluators.get(i).evaluateRow(rows[row]), false));
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LESS", "LESS_OR_EQUAL", "GREATER", "GREATER_OR_EQUAL", "EQUAL"})
    void comparesWithARoundedProductAtEveryTie(ScalarFunction comparison) {
        SqlType type = SqlType.ofDecimal(38, 0);
        ColumnReference left = new ColumnReference("left", type);
        ColumnReference right = new ColumnReference("right", type);
        Call product =
                new Call(ScalarFunction.MULTIPLY, List.of(right, new Literal("0.1", SqlType.ofDecimal(1, 1))), type);
        Call predicate = new Call(comparison, List.of(left, product), SqlType.BOOLEAN);
        ScopeFixture numbers = new ScopeFixture(List.of(left, right));
        ColumnReader reader = numbers.getScope().bind(predicate);
        var evaluator = new Interpreter(List.of("left", "right")).bindExpression(predicate);
        for (int leftValue = -3; leftValue <= 3; leftValue++) {
            for (int rightValue = -30; rightValue <= 30; rightValue++) {
                Object[] row = {BigDecimal.valueOf(leftValue), BigDecimal.valueOf(rightValue)};
                numbers.sendBatch(row);
                assertThat(reader.read().getObject(0)).as("%s, %s", row).isEqualTo(evaluator.evaluateRow(row));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LESS", "LESS_OR_EQUAL", "GREATER", "GREATER_OR_EQUAL"})
    void decidesAQuotientExactlyNearItsThreshold(ScalarFunction comparison) {
        Random random = new Random(1);
        SqlType type = SqlType.ofDecimal(38, 6);
        List<ColumnReference> columns = Stream.of("dividend", "divisor", "threshold")
                .map(name -> new ColumnReference(name, type))
                .toList();
        Call quotient = new Call(ScalarFunction.DIVIDE, List.of(columns.get(0), columns.get(1)), type);
        Call predicate = new Call(comparison, List.of(quotient, columns.get(2)), SqlType.BOOLEAN);
        ScopeFixture numbers = new ScopeFixture(columns);
        ColumnReader reader = numbers.getScope().bind(predicate);
        var evaluator = new Interpreter(List.of("dividend", "divisor", "threshold")).bindExpression(predicate);
        Object[][] rows = new Object[5000][];
        for (int row = 0; row < rows.length; row++) {
            BigDecimal dividend = new BigDecimal(new BigInteger(random.nextInt(100), random), 6);
            BigDecimal divisor = BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), 6);
            BigDecimal exact = divisor.signum() == 0 ? dividend : dividend.divide(divisor, RoundingMode.HALF_UP);
            rows[row] = new Object[] {
                dividend, divisor, row % 50 == 0 ? null : exact.add(BigDecimal.valueOf(random.nextInt(-3, 4), 6))
            };
        }

        numbers.sendBatch(rows);

        for (int row = 0; row < rows.length; row++) {
            assertThat(reader.read().getObject(row))
                    .as("%s / %s, %s", rows[row])
                    .isEqualTo(evaluator.evaluateRow(rows[row]));
        }
    }

    @Test
    void decidesListsOfStringsWhileTheDictionaryGrowsAndIsReplaced() {
        Random random = new Random(1);
        ColumnReference column = new ColumnReference("name", SqlType.VARCHAR);
        List<Expression> predicates = IntStream.range(0, 70)
                .<Expression>mapToObj(index -> new Call(
                        index % 2 == 0 ? ScalarFunction.IN : ScalarFunction.EQUAL,
                        Stream.<Expression>concat(
                                        Stream.of(column),
                                        random.ints(index % 2 == 0 ? 5 : 1, 0, 900)
                                                .mapToObj(number -> Literal.of("n" + number, SqlType.VARCHAR)))
                                .toList(),
                        SqlType.BOOLEAN))
                .toList();
        ScopeFixture names = new ScopeFixture(List.of(column));
        Map<Integer, Object> errors = new HashMap<>();
        List<RowFilter> filters = predicates.stream()
                .map(predicate -> names.getScope().bindPredicate(predicate, errors::put))
                .toList();
        var evaluators = new Interpreter(List.of("name")).bindExpressions(predicates);

        for (int valueCount : new int[] {30, 60, 700, 20, 40, 700, 20}) {
            if (valueCount == 40) {
                names.replaceDictionaries();
            }
            Object[][] rows = random.ints(valueCount, 0, 900)
                    .mapToObj(number -> new Object[] {random.nextInt(8) == 0 ? null : "n" + number})
                    .flatMap(row -> Collections.nCopies(random.nextInt(30) == 0 ? 150 : 1, row).stream())
                    .toArray(Object[][]::new);
            names.sendBatch(rows);
            for (int i = 0; i < filters.size(); i++) {
                RowMask mask = new RowMask();
                mask.selectAll(rows.length);
                filters.get(i).filterRows(mask);
                for (int row = 0; row < rows.length; row++) {
                    assertThat(mask.containsRow(row))
                            .isEqualTo(Boolean.TRUE.equals(evaluators.get(i).evaluateRow(rows[row])));
                }
            }
        }
        assertThat(errors).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            longs = {Long.MIN_VALUE, -20, Integer.MAX_VALUE - 50, Integer.MAX_VALUE - 20, 1L << 40, Long.MAX_VALUE - 39
            })
    void decidesManyListsAndCloseThresholdsTogether(long lowestValue) {
        Random random = new Random(lowestValue);
        ColumnReference column = new ColumnReference("number", SqlType.BIGINT);
        List<ScalarFunction> functions =
                List.of(ScalarFunction.IN, ScalarFunction.EQUAL, ScalarFunction.LESS, ScalarFunction.GREATER);
        List<Expression> predicates = IntStream.range(0, 160)
                .mapToObj(index -> functions.get(index % functions.size()))
                .<Expression>map(function -> {
                    Stream<Expression> constants = random.longs(function == ScalarFunction.IN ? 12 : 1, 0, 35)
                            .mapToObj(offset -> Literal.of(lowestValue + offset, SqlType.BIGINT));
                    return new Call(
                            function,
                            Stream.concat(Stream.of(column), constants).toList(),
                            SqlType.BOOLEAN);
                })
                .toList();
        ScopeFixture numbers = new ScopeFixture(List.of(column));
        Map<Integer, Object> errors = new HashMap<>();
        List<RowFilter> filters = predicates.stream()
                .map(predicate -> numbers.getScope().bindPredicate(predicate, errors::put))
                .toList();
        var evaluators = new Interpreter(List.of("number")).bindExpressions(predicates);
        for (int runLength : new int[] {1, 150}) {
            Object[][] rows = random.longs(3000 / runLength, -5, 45)
                    .mapToObj(offset -> new Object[] {random.nextInt(8) == 0 ? null : lowestValue + offset})
                    .flatMap(row -> Collections.nCopies(runLength, row).stream())
                    .toArray(Object[][]::new);
            numbers.sendBatch(rows);
            assertSameSelections(predicates, filters, evaluators, rows);
        }
        assertThat(errors).isEmpty();
    }

    /** The dictionary outgrows the 64 codes of a word, and is then replaced. */
    @Test
    void decidesStringPredicatesAsTheirDictionaryGrows() {
        Random random = new Random(1);
        ColumnReference column = new ColumnReference("text", SqlType.VARCHAR);
        List<Expression> predicates = new ArrayList<>();
        for (int index = 0; index < 70; index++) {
            var less = new Call(
                    ScalarFunction.LESS, List.of(column, Literal.of("v" + index, SqlType.VARCHAR)), SqlType.BOOLEAN);
            var isNull = new Call(ScalarFunction.IS_NULL, List.of(column), SqlType.BOOLEAN);
            predicates.add(index % 2 == 0 ? less : new Call(ScalarFunction.OR, List.of(isNull, less), SqlType.BOOLEAN));
        }
        ScopeFixture strings = new ScopeFixture(List.of(column));
        List<RowFilter> filters = predicates.stream()
                .map(predicate -> strings.getScope().bindPredicate(predicate, (_, _) -> {}))
                .toList();
        var evaluators = new Interpreter(List.of("text")).bindExpressions(predicates);
        for (int batch = 0; batch < 90; batch++) {
            if (batch % 45 == 0) {
                strings.replaceDictionaries();
            }
            int nullPercent = batch % 4 == 3 ? 30 : 0;
            Object[][] rows = random.ints(random.nextInt(1, 40), 0, 1 + batch % 45 * 3)
                    .mapToObj(value -> new Object[] {random.nextInt(100) < nullPercent ? null : "v" + value})
                    .flatMap(row -> Collections.nCopies(random.nextInt(8) == 0 ? 150 : 1, row).stream())
                    .toArray(Object[][]::new);
            strings.sendBatch(rows);
            assertSameSelections(predicates, filters, evaluators, rows);
        }
    }

    @Test
    void decidesAStringPredicateThatIsBoundAfterABatch() {
        ColumnReference column = new ColumnReference("text", SqlType.VARCHAR);
        ScopeFixture strings = new ScopeFixture(List.of(column));
        Object[][] rows = {{"a"}, {"b"}};
        for (String text : List.of("a", "b")) {
            List<Expression> predicates = List.of(new Call(
                    ScalarFunction.EQUAL, List.of(column, Literal.of(text, SqlType.VARCHAR)), SqlType.BOOLEAN));
            RowFilter filter = strings.getScope().bindPredicate(predicates.getFirst(), (_, _) -> {});
            strings.sendBatch(rows);
            assertSameSelections(
                    predicates, List.of(filter), new Interpreter(List.of("text")).bindExpressions(predicates), rows);
        }
    }

    @Test
    void readsAColumnLazilyAndOncePerBatch() {
        ColumnReader first = scope.bind(buildThreshold(findColumn(SqlType.BIGINT), 1));
        ColumnReader second = scope.bind(buildThreshold(findColumn(SqlType.BIGINT), 2));
        fixture.sendBatch(new Object[1][COLUMNS.size()]);
        assertThat(fixture.getColumnReadCount()).isZero();
        first.read();
        second.read();
        assertThat(fixture.getColumnReadCount()).isOne();
        assertThat(scope.bind(buildThreshold(findColumn(SqlType.BIGINT), 1))).isSameAs(first);
    }

    @Test
    void sharesGeneratedCodeAmongColumnsAndLiterals() {
        Shape first = Fusion.translate(scope, new OverflowCheck(), buildThreshold(findColumn(SqlType.BIGINT), 100))
                .shape();
        Shape second = Fusion.translate(scope, new OverflowCheck(), buildThreshold(findColumn(SqlType.INT), 7))
                .shape();
        assertThat(LoopGenerator.getLoop(first)).isSameAs(LoopGenerator.getLoop(second));
    }

    @Test
    void boundsTheDictionaryOfComputedStrings() {
        ColumnReference text = new ColumnReference("text", SqlType.VARCHAR);
        ScopeFixture strings = new ScopeFixture(List.of(text));
        String suffix = "x".repeat(1 << 20);
        ColumnReader reader = strings.getScope()
                .bind(new Call(
                        ScalarFunction.CONCAT, List.of(text, Literal.of(suffix, SqlType.VARCHAR)), SqlType.VARCHAR));
        for (int batch = 0; batch < 80; batch++) {
            String prefix = Integer.toString(batch % 50);
            strings.sendBatch(new Object[] {prefix});
            assertThat(reader.read().getObject(0)).isEqualTo(prefix + suffix);
            assertThat(reader.read().getDictionary().size()).isLessThanOrEqualTo(33);
        }
    }

    private Object[][] sendRandomBatch(Random random, RandomExpressions generator) {
        double extremeProbability = random.nextBoolean() ? 0 : 0.2;
        double nullProbability = random.nextInt(3) == 0 ? 0.15 : 0;
        double errorProbability = random.nextInt(8) == 0 ? 0.1 : 0;
        Object[][] rows = new Object[random.nextInt(1, random.nextBoolean() ? 3 : 20)][COLUMNS.size()];
        for (Object[] row : rows) {
            for (int column = 0; column < row.length; column++) {
                if (random.nextDouble() < errorProbability) {
                    row[column] = EvaluationError.values()[random.nextInt(EvaluationError.values().length)];
                } else if (random.nextDouble() >= nullProbability) {
                    row[column] = generator.drawValue(COLUMNS.get(column).type(), extremeProbability);
                }
            }
        }
        if (random.nextInt(4) == 0) {
            fixture.replaceDictionaries();
        }
        fixture.sendBatch(rows);
        return rows;
    }

    private static ColumnReference findColumn(SqlType type) {
        return COLUMNS.stream()
                .filter(column -> column.type().equals(type))
                .findFirst()
                .orElseThrow();
    }

    private static Call buildThreshold(ColumnReference column, long threshold) {
        return new Call(ScalarFunction.GREATER, List.of(column, Literal.of(threshold, column.type())), SqlType.BOOLEAN);
    }

    private static Call drawThreshold(Random random, RandomExpressions generator, ColumnReference column) {
        List<ScalarFunction> inequalities = Arrays.stream(ScalarFunction.values())
                .filter(function -> Inequality.find(function) != null)
                .toList();
        SqlType type = Stream.generate(generator::drawType)
                .filter(drawn -> drawn.kind() == column.type().kind())
                .findFirst()
                .orElseThrow();
        return new Call(
                inequalities.get(random.nextInt(inequalities.size())),
                List.of(column, Literal.of(generator.drawValue(type, 0.2), type)),
                SqlType.BOOLEAN);
    }

    private static void assertSameSelections(
            List<Expression> predicates, List<RowFilter> filters, List<Evaluator> evaluators, Object[][] rows) {
        for (int i = 0; i < filters.size(); i++) {
            RowMask mask = new RowMask();
            mask.selectAll(rows.length);
            filters.get(i).filterRows(mask);
            var evaluator = evaluators.get(i);
            assertThat(IntStream.range(0, rows.length).filter(mask::containsRow).toArray())
                    .as("%s", predicates.get(i))
                    .isEqualTo(IntStream.range(0, rows.length)
                            .filter(row -> Boolean.TRUE.equals(evaluator.evaluateRow(rows[row])))
                            .toArray());
        }
    }
}
