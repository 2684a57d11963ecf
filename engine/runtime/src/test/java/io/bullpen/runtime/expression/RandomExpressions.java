package io.bullpen.runtime.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.runtime.state.RandomValues;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws well-typed expressions over {@link #COLUMNS}, with every scalar function. */
final class RandomExpressions {
    private static final SqlType TIMESTAMP = SqlType.ofTimestamp(9);
    private static final List<SqlType> DECIMALS = List.of(
            SqlType.ofDecimal(5, 2),
            SqlType.ofDecimal(18, 4),
            SqlType.ofDecimal(19, 0),
            SqlType.ofDecimal(38, 6),
            SqlType.ofDecimal(38, 25));
    private static final List<SqlType> TYPES = Stream.concat(
                    DECIMALS.stream(),
                    Stream.of(SqlType.BOOLEAN, SqlType.INT, SqlType.BIGINT, SqlType.DOUBLE, SqlType.VARCHAR, TIMESTAMP))
            .toList();
    static final List<ColumnReference> COLUMNS = IntStream.range(0, 2 * TYPES.size())
            .mapToObj(index -> new ColumnReference("c" + index, TYPES.get(index / 2)))
            .toList();
    private static final List<String> CASTABLE_TEXTS = List.of(
            " 12 ",
            "-1.95",
            ".5e3",
            "7.",
            ".",
            "1e400",
            "1e99999",
            "Yes",
            "f",
            "2024-02-29",
            "2023-02-29",
            "1500-01-01",
            "2024-03-01 10:20",
            "2024-03-01T10:20:30.123456789Z",
            "2024-03-01 10:20:30-05:30",
            "2024-03-01 10:20:30.",
            "a%_");

    private final Random random;

    RandomExpressions(Random random) {
        this.random = random;
    }

    SqlType drawType() {
        return choose(TYPES);
    }

    Object drawValue(SqlType type, double extremeProbability) {
        if (type.equals(SqlType.VARCHAR) && random.nextInt(3) == 0) {
            return choose(CASTABLE_TEXTS);
        }
        if (random.nextDouble() < extremeProbability && (type.equals(SqlType.BIGINT) || type.precision() > 18)) {
            long word = random.nextLong() >> random.nextInt(50);
            return type.equals(SqlType.BIGINT) ? (Object) word : BigDecimal.valueOf(word, type.scale());
        }
        Object value = RandomValues.drawValue(random, type, extremeProbability);
        return value.equals(-0.0) ? (Object) 0.0 : value;
    }

    Expression drawExpression(SqlType type, int depth) {
        if (depth == 0 || random.nextInt(6) == 0) {
            return switch (random.nextInt(20)) {
                case 0 -> Literal.of(null, type);
                case 1, 2, 3, 4, 5, 6 -> drawLiteral(type);
                default -> COLUMNS.get(2 * TYPES.indexOf(type) + random.nextInt(2));
            };
        }
        return new CallBuilder(type, depth - 1).drawCall();
    }

    private Literal drawLiteral(SqlType type) {
        return Literal.of(drawValue(type, 0.1), type);
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    private String chooseWord(String words) {
        return choose(List.of(words.split(" ", -1)));
    }

    private Literal chooseText(String words) {
        return Literal.of(chooseWord(words), SqlType.VARCHAR);
    }

    private SqlType drawSameKind(SqlType type) {
        return type.kind() == TypeKind.DECIMAL ? choose(DECIMALS) : type;
    }

    private final class CallBuilder {
        private final SqlType type;
        private final int argumentDepth;

        CallBuilder(SqlType type, int argumentDepth) {
            this.type = type;
            this.argumentDepth = argumentDepth;
        }

        Call drawCall() {
            return switch (random.nextInt(10)) {
                case 0 -> buildCall("CASE", SqlType.BOOLEAN, type, SqlType.BOOLEAN, type, type);
                case 1 -> buildCall("COALESCE LEAST GREATEST", type, type, type);
                case 2, 3 -> {
                    SqlType source = drawType();
                    boolean castable =
                            type.equals(SqlType.VARCHAR) || source.equals(TIMESTAMP) == type.equals(TIMESTAMP);
                    yield buildCall("CAST", castable ? source : SqlType.VARCHAR);
                }
                default ->
                    switch (type.kind()) {
                        case BOOLEAN -> drawCondition();
                        case VARCHAR -> drawString();
                        case TIMESTAMP -> drawTimestamp();
                        default -> drawNumber();
                    };
            };
        }

        private Call drawCondition() {
            SqlType operand = drawType();
            return switch (random.nextInt(10)) {
                case 0, 1 -> buildCall("AND OR", type, type, type);
                case 2 -> buildCall("NOT", type);
                case 3 -> buildCall("IS_NULL", operand);
                case 4 ->
                    buildCall(
                            "IN",
                            Stream.concat(
                                            Stream.of(operand),
                                            Stream.generate(() -> drawLiteral(operand))
                                                    .limit(random.nextInt(1, 16)))
                                    .toArray());
                case 5 ->
                    buildCall(
                            "LIKE",
                            SqlType.VARCHAR,
                            chooseText("% _ a% %1 _%_ %e%_1_ %%0_%0 a!%!_ a! __"),
                            chooseText("!"));
                default ->
                    buildCall(
                            "EQUAL NOT_EQUAL LESS LESS_OR_EQUAL GREATER GREATER_OR_EQUAL",
                            operand,
                            drawSameKind(operand));
            };
        }

        private Call drawString() {
            return switch (random.nextInt(5)) {
                case 0 -> buildCall("UPPER LOWER", type);
                case 1 -> buildCall("CONCAT LTRIM RTRIM", type, type);
                case 2 -> buildCall("REPLACE", type, type, type);
                case 3 -> buildCall("SUBSTRING", type, SqlType.INT);
                default -> buildCall("SUBSTRING", type, SqlType.BIGINT, SqlType.BIGINT);
            };
        }

        private Call drawTimestamp() {
            return switch (random.nextInt(3)) {
                case 0 -> buildCall("ADD SUBTRACT", type, drawLiteral(SqlType.INTERVAL));
                case 1 ->
                    buildCall("CAST", new CallBuilder(SqlType.ofTimestamp(3), argumentDepth).buildCall("CAST", type));
                default ->
                    buildCall("DATE_TRUNC", chooseText("YEAR QUARTER MONTH DAY HOUR MINUTE SECOND MILLISECOND"), type);
            };
        }

        private Call drawNumber() {
            if (type.equals(SqlType.DOUBLE) && random.nextInt(4) == 0) {
                return random.nextBoolean() ? buildCall("SQRT EXP LN LOG10", type) : buildCall("POWER", type, type);
            }
            return switch (random.nextInt(type.equals(SqlType.BIGINT) ? 10 : 6)) {
                case 0 -> buildCall("NEGATE ABS SIGN FLOOR CEIL", type);
                case 1 -> buildCall("ROUND", drawSameKind(type), Literal.of(random.nextLong(-2, 6), SqlType.INT));
                case 6 -> buildCall("CHAR_LENGTH", SqlType.VARCHAR);
                case 7 -> buildCall("POSITION", SqlType.VARCHAR, SqlType.VARCHAR);
                case 8 ->
                    buildCall(
                            "EXTRACT",
                            chooseText("YEAR QUARTER MONTH DAY DOY ISODOW HOUR MINUTE SECOND EPOCH"),
                            TIMESTAMP);
                case 9 ->
                    buildCall(
                            "TIMESTAMP_DIFF",
                            Literal.of(random.nextLong(1, 5), SqlType.INTERVAL),
                            TIMESTAMP,
                            TIMESTAMP);
                default -> buildCall("ADD SUBTRACT MULTIPLY DIVIDE MOD", drawSameKind(type), drawSameKind(type));
            };
        }

        /** Calls one of {@code functionNames}. An argument is an expression, or the type of one to draw. */
        private Call buildCall(String functionNames, Object... arguments) {
            List<Expression> expressions = Arrays.stream(arguments)
                    .map(argument -> argument instanceof SqlType drawn
                            ? drawExpression(drawn, argumentDepth)
                            : (Expression) argument)
                    .toList();
            return new Call(ScalarFunction.valueOf(chooseWord(functionNames)), expressions, type);
        }
    }
}
