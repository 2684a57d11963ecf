package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.DoubleSupplier;

/**
 * Translates a tree of calls that can fail only by overflow into a {@link Shape}. Any other subexpression becomes an
 * input column, which the scope computes and shares.
 */
final class Fusion {
    /** These limits keep a loop small enough for the JIT compiler to inline its calls. */
    private static final int MAX_CALL_COUNT = 24;

    private static final int MAX_ARGUMENT_COUNT = 9;
    private static final double EXACT_DOUBLE_LIMIT = 0x1p53;

    private final ExpressionScope scope;
    private final OverflowCheck overflowCheck;
    private final List<Expression> inputs = new ArrayList<>();
    private final LongArrayList parameters = new LongArrayList();
    private boolean strict = true;
    private int callCount;

    /**
     * A translated expression.
     *
     * @param bound yields {@link MagnitudeBounds#UNBOUNDED} if an operation may overflow in the current batch
     * @param strict true if the mark of a result row is the largest mark of its inputs
     */
    record Program(Shape shape, List<Expression> inputs, long[] parameters, DoubleSupplier bound, boolean strict) {}

    private Fusion(ExpressionScope scope, OverflowCheck overflowCheck) {
        this.overflowCheck = overflowCheck;
        this.scope = scope;
    }

    /** Translates a call for which {@link #isFusible} is true. */
    static Program translate(ExpressionScope scope, OverflowCheck overflowCheck, Call call) {
        Fusion fusion = new Fusion(scope, overflowCheck);
        Term root = fusion.translateExpression(call);
        return new Program(root.shape(), fusion.inputs, fusion.parameters.toLongArray(), root.bound(), fusion.strict);
    }

    static boolean isFusible(Call call) {
        List<Expression> arguments = call.arguments();
        if (arguments.size() > MAX_ARGUMENT_COUNT
                || !hasWordType(call)
                || !arguments.stream().allMatch(Fusion::hasWordType)) {
            return false;
        }
        SqlType first = arguments.getFirst().type();
        return switch (call.function()) {
            case ADD, SUBTRACT, NEGATE, ABS, AND, OR, NOT, CASE, IN -> true;
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
            case MULTIPLY -> first.scale() + arguments.getLast().type().scale() <= Decimals.MAX_WORD_DIGITS;
            case DIVIDE, MOD -> call.type().isInteger() && isIntegerLiteral(arguments.getLast(), 1, Long.MAX_VALUE);
            case ROUND -> isExact(first) && isIntegerLiteral(arguments.getLast(), 0, first.scale());
            case CAST -> isExact(first) && (isExact(call.type()) || isDouble(call));
            default -> false;
        };
    }

    private Term translateExpression(Expression expression) {
        if (expression instanceof Call call && isFusible(call) && callCount < MAX_CALL_COUNT) {
            callCount++;
            return translateCall(call);
        }
        if (expression instanceof Literal literal) {
            Vector value = LiteralReader.toVector(List.of(literal));
            if (value.isPlain()) {
                long word = value.getWords()[0];
                double magnitude = Math.abs(isDouble(literal) ? Double.longBitsToDouble(word) : (double) word);
                parameters.add(word);
                return new Term(new Shape.Parameter(parameters.size() - 1), () -> magnitude);
            }
        }
        if (!inputs.contains(expression)) {
            inputs.add(expression);
        }
        return new Term(
                new Shape.Input(inputs.indexOf(expression)), overflowCheck.bindInput(scope.bindColumn(expression)));
    }

    private Term translateCall(Call call) {
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        return switch (call.function()) {
            case ADD -> translateSum(call, WordOperation.ADD, WordOperation.ADD_DOUBLES);
            case SUBTRACT -> translateSum(call, WordOperation.SUBTRACT, WordOperation.SUBTRACT_DOUBLES);
            case NEGATE ->
                translateCall(
                        new Call(ScalarFunction.SUBTRACT, List.of(new Literal("0", first.type()), first), call.type()));
            case MULTIPLY ->
                isDouble(call)
                        ? translateChain(call, WordOperation.MULTIPLY_DOUBLES)
                        : translateChain(call, WordOperation.MULTIPLY)
                                .convertToType(
                                        first.type().scale() + last.type().scale(), call.type());
            case ABS ->
                isDouble(call)
                        ? translateExpression(first).apply(WordOperation.DISTANCE_OF_DOUBLES, Term.ofConstant(0))
                        : translateExpression(first)
                                .apply(WordOperation.DISTANCE, Term.ofConstant(0))
                                .convertToType(first.type().scale(), call.type());
            case DIVIDE -> translateChain(call, WordOperation.DIVIDE).convertToType(0, call.type());
            case MOD -> translateChain(call, WordOperation.REMAINDER).convertToType(0, call.type());
            case EQUAL -> translateComparison(Term::isEqual, first, last);
            case NOT_EQUAL -> translateComparison(Term::isEqual, first, last).invert();
            case LESS -> translateLess(first, last);
            case GREATER -> translateLess(last, first);
            case LESS_OR_EQUAL -> translateLess(last, first).invert();
            case GREATER_OR_EQUAL -> translateLess(first, last).invert();
            case NOT -> translateExpression(first).invert();
            case AND, OR -> {
                strict = false;
                yield translateChain(
                        call, call.function() == ScalarFunction.AND ? WordOperation.AND : WordOperation.OR);
            }
            case CASE -> translateCase(call.arguments());
            case IN -> translateIn(call.arguments());
            case ROUND -> {
                int scale = Integer.parseInt(Kernels.getLiteralText(last));
                yield translateAtScale(first, scale).convertToType(scale, call.type());
            }
            case CAST -> translateCast(first, call.type());
            default -> throw new IllegalArgumentException(call.function() + " is not fusible");
        };
    }

    private Term translateChain(Call call, WordOperation operation) {
        return call.arguments().stream()
                .map(this::translateExpression)
                .reduce((left, right) -> left.apply(operation, right))
                .orElseThrow();
    }

    private Term translateAtScale(Expression expression, int scale) {
        return translateExpression(expression)
                .shiftDigits(scale - expression.type().scale());
    }

    private Term translateSum(Call call, WordOperation exactOperation, WordOperation doubleOperation) {
        if (isDouble(call)) {
            return translateChain(call, doubleOperation);
        }
        Expression left = call.arguments().getFirst();
        Expression right = call.arguments().getLast();
        int scale = getCommonScale(left, right);
        return translateAtScale(left, scale)
                .apply(exactOperation, translateAtScale(right, scale))
                .convertToType(scale, call.type());
    }

    private Term translateLess(Expression left, Expression right) {
        return translateComparison(isDouble(left) ? Term::isLessDouble : Term::isLess, left, right);
    }

    private Term translateComparison(BinaryOperator<Term> comparison, Expression left, Expression right) {
        int scale = getCommonScale(left, right);
        return comparison.apply(translateComparand(left, scale), translateComparand(right, scale));
    }

    /** A comparison accepts any word, so the bound of a column that is compared directly is never computed. */
    private Term translateComparand(Expression expression, int scale) {
        Term term = translateAtScale(expression, scale);
        // A narrowing cast has the shape of its argument, but its bound detects the overflow.
        boolean direct = term.shape().equals(new Shape.Input(inputs.indexOf(expression)));
        return direct ? new Term(term.shape(), () -> Double.MAX_VALUE) : term;
    }

    private Term translateCase(List<Expression> arguments) {
        if (arguments.size() == 1) {
            return translateExpression(arguments.getFirst());
        }
        strict = false;
        Term taken = translateExpression(arguments.get(1))
                .apply(WordOperation.KEEP_IF, translateExpression(arguments.getFirst()));
        Term otherwise = translateCase(arguments.subList(2, arguments.size()))
                .apply(
                        WordOperation.KEEP_IF,
                        translateExpression(arguments.getFirst()).invert());
        return taken.apply(WordOperation.OR, otherwise);
    }

    private Term translateIn(List<Expression> arguments) {
        Term found = Term.ofConstant(0);
        for (Expression member : arguments.subList(1, arguments.size())) {
            found = found.apply(WordOperation.OR, translateComparison(Term::isEqual, arguments.getFirst(), member));
        }
        return found;
    }

    private Term translateCast(Expression argument, SqlType type) {
        Term value = translateExpression(argument);
        int scale = argument.type().scale();
        return switch (type.kind()) {
            case DECIMAL -> value.convertToType(scale, type);
            case DOUBLE ->
                (scale == 0 ? value : value.requireBelow(EXACT_DOUBLE_LIMIT))
                        .apply(WordOperation.CONVERT_TO_DOUBLE, Term.ofPowerOfTen(scale));
            default ->
                value.apply(WordOperation.DIVIDE, Term.ofPowerOfTen(scale)).convertToType(0, type);
        };
    }

    private static int getCommonScale(Expression left, Expression right) {
        return Math.max(left.type().scale(), right.type().scale());
    }

    private static boolean hasWordType(Expression expression) {
        return expression.type().kind() != TypeKind.VARCHAR && expression.type().scale() <= Decimals.MAX_WORD_DIGITS;
    }

    private static boolean isDouble(Expression expression) {
        return expression.type().kind() == TypeKind.DOUBLE;
    }

    private static boolean isExact(SqlType type) {
        return type.isInteger() || type.kind() == TypeKind.DECIMAL;
    }

    private static boolean isIntegerLiteral(Expression expression, long min, long max) {
        return expression instanceof Literal literal
                && literal.toValue() instanceof Long value
                && min <= value
                && value <= max;
    }
}
