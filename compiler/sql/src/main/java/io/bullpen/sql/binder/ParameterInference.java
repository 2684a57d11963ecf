package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.lexer.CastTarget;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import io.bullpen.sql.lexer.TypeParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Infers the types of parameters by the rule for string literals, which take the type of their context. The statement
 * is bound with a unique string for each parameter, and the coercions report the type that they require of it. As in
 * PostgreSQL, the first such use decides.
 */
public final class ParameterInference {
    private static final ScopedValue<ParameterInference> CURRENT = ScopedValue.newInstance();

    private static final InferredParameter WHOLE_NUMERIC =
            new InferredParameter(InferredParameter.NUMBER.type(), false, "1");

    private final Map<Literal, Integer> numbersByPlaceholder = new HashMap<>();
    private final Map<Integer, InferredParameter> parametersByNumber = new HashMap<>();

    /** The parameters that are cast to a string. Their context can still require a form, such as the name of a unit. */
    private final Set<Integer> textNumbers = new HashSet<>();

    /** The first use of each parameter that states no type. */
    private final Map<Integer, Token> untypedUsesByNumber = new HashMap<>();

    /** The parameters that are cast only after their first use. */
    private final Set<Integer> laterCastNumbers = new HashSet<>();

    /** The parameters that {@link #resolveNumericPlaceholder} has seen. */
    private final Set<Integer> numericNumbers = new HashSet<>();

    /** The parameters of which another use requires a type without fractions. */
    private final Set<Integer> nonFractionalNumbers = new HashSet<>();

    private ParameterInference() {}

    /** Returns an element for each of {@code $1} to {@code $n}. {@code binder} must bind a script without running it. */
    public static List<InferredParameter> inferParameters(String sql, Consumer<String> binder) {
        ParameterInference inference = new ParameterInference();
        int parameterCount = SqlScript.countParameters(sql);
        try {
            inference.scanSyntax(new TokenCursor(sql, 0));
            String boundSql = SqlScript.bindParameters(sql, inference.createLiterals(parameterCount));
            ScopedValue.where(CURRENT, inference).run(() -> binder.accept(boundSql));
        } catch (QueryException _) {
            // The remaining parameters are text. Binding the real values reports the error, at its real position.
        }
        if (!inference.laterCastNumbers.isEmpty()) {
            inference.widenLaterCasts(sql, parameterCount, binder);
        }
        inference.numericNumbers.removeAll(inference.nonFractionalNumbers);
        inference.numericNumbers.forEach(number -> inference.parametersByNumber.put(number, WHOLE_NUMERIC));
        return IntStream.rangeClosed(1, parameterCount)
                .mapToObj(number -> inference.parametersByNumber.getOrDefault(number, InferredParameter.TEXT))
                .toList();
    }

    /** If {@code value} stands for a parameter, records {@code requirement} and returns its sample as a string. */
    static Expression resolvePlaceholder(Expression value, InferredParameter requirement) {
        if (!CURRENT.isBound() || !(value instanceof Literal literal) || requirement.equals(InferredParameter.TEXT)) {
            return value;
        }
        Integer number = CURRENT.get().numbersByPlaceholder.get(literal);
        if (number == null) {
            return value;
        }
        if (!TypeRules.isNumeric(requirement.type()) || requirement.type().isInteger()) {
            CURRENT.get().nonFractionalNumbers.add(number);
        }
        CURRENT.get()
                .parametersByNumber
                .putIfAbsent(
                        number,
                        CURRENT.get().textNumbers.contains(number)
                                ? InferredParameter.ofText(requirement.sample())
                                : requirement);
        return Literals.ofString(requirement.sample());
    }

    /**
     * If {@code value} stands for a parameter, makes it numeric unless another use allows no fraction, and returns its sample. This is
     * for a context of {@code integerType} that takes fractions in PostgreSQL, because a driver would truncate them for an integer parameter.
     */
    static Expression resolveNumericPlaceholder(Expression value, SqlType integerType) {
        Integer number = CURRENT.isBound() && value instanceof Literal literal
                ? CURRENT.get().numbersByPlaceholder.get(literal)
                : null;
        if (number == null || CURRENT.get().textNumbers.contains(number)) {
            return value;
        }
        CURRENT.get().numericNumbers.add(number);
        CURRENT.get().parametersByNumber.putIfAbsent(number, InferredParameter.of(integerType));
        return Literals.ofString(WHOLE_NUMERIC.sample());
    }

    /** Is {@link #resolveNumericPlaceholder} if {@code value} is compared with an {@code operand} of extracted seconds. */
    static Expression resolveSecondsBound(Expression value, Expression operand) {
        return CURRENT.isBound() && containsExtractedSeconds(operand)
                ? resolveNumericPlaceholder(value, SqlType.BIGINT)
                : value;
    }

    private static boolean containsExtractedSeconds(Expression expression) {
        if (!(expression instanceof Call call)) {
            return false;
        }
        return switch (call.function()) {
            case EPOCH_SECONDS -> true;
            case EXTRACT -> call.arguments().contains(Literals.ofString("SECOND"));
            default ->
                call.type().isInteger()
                        && call.arguments().stream().anyMatch(ParameterInference::containsExtractedSeconds);
        };
    }

    /** Binds {@code sql} again, so that a cast such as {@code $1::date} does not truncate the value of an earlier use. */
    private void widenLaterCasts(String sql, int parameterCount, Consumer<String> binder) {
        ParameterInference firstUses = new ParameterInference();
        List<String> placeholders = firstUses.createLiterals(parameterCount);
        List<String> samples = createLiterals(parameterCount);
        try {
            String boundSql = SqlScript.bindParameters(sql, token -> {
                int number = SqlScript.parseParameterNumber(token);
                boolean isFirstUse = laterCastNumbers.contains(number) && token.equals(untypedUsesByNumber.get(number));
                return (isFirstUse ? placeholders : samples).get(number - 1);
            });
            ScopedValue.where(CURRENT, firstUses).run(() -> binder.accept(boundSql));
        } catch (QueryException _) {
            // The remaining parameters keep the types of their casts.
        }
        for (int number : laterCastNumbers) {
            SqlType firstType = firstUses
                    .parametersByNumber
                    .getOrDefault(number, InferredParameter.TEXT)
                    .type();
            parametersByNumber.computeIfPresent(
                    number,
                    (_, cast) -> cast.zoned() || !TypeRules.areCompatible(firstType, cast.type())
                            ? cast
                            : InferredParameter.of(TypeRules.deriveCommonType(firstType, cast.type())));
        }
    }

    private List<String> createLiterals(int parameterCount) {
        List<String> literals = new ArrayList<>();
        for (int number = 1; number <= parameterCount; number++) {
            // The protocol cannot carry a NUL character in a statement.
            String placeholder = "\0" + number;
            numbersByPlaceholder.put(Literals.ofString(placeholder), number);
            InferredParameter known = parametersByNumber.get(number);
            literals.add(SqlScript.quoteString(known == null ? placeholder : known.sample()));
        }
        return literals;
    }

    private void scanSyntax(TokenCursor cursor) {
        while (!cursor.isAtEnd()) {
            Token token = cursor.readToken();
            if (token.kind() == Token.Kind.PARAMETER) {
                int number = SqlScript.parseParameterNumber(token);
                boolean isCast =
                        cursor.peekToken().matches("::") || cursor.peekToken().matches("as");
                InferredParameter stated = textNumbers.contains(number) ? null : readStatedType(cursor);
                if (InferredParameter.TEXT.equals(stated)
                        && !cursor.peekToken(-2).matches("interval")) {
                    textNumbers.add(number);
                } else if (stated != null) {
                    if (parametersByNumber.putIfAbsent(number, stated) == null
                            && isCast
                            && untypedUsesByNumber.containsKey(number)) {
                        laterCastNumbers.add(number);
                    }
                } else {
                    untypedUsesByNumber.putIfAbsent(number, token);
                }
            }
        }
    }

    /** Recognizes a cast, a row count or a typed literal around the cursor's latest token. */
    private static @Nullable InferredParameter readStatedType(TokenCursor cursor) {
        Token previous = cursor.peekToken(-2);
        if (cursor.tryConsume("::") || (cursor.peekToken(-3).matches("cast") && cursor.tryConsume("as"))) {
            return readCastType(cursor);
        }
        if (Stream.of("limit", "offset", "first", "next").anyMatch(previous::matches)) {
            return InferredParameter.of(SqlType.BIGINT);
        }
        if (previous.matches("interval")) {
            boolean hasUnit = Intervals.findUnitNanos(cursor.peekToken().value()) != null;
            return InferredParameter.ofText(hasUnit ? "1" : "1s");
        }
        return Stream.of("date", "timestamp", "timestamptz", "zone").anyMatch(previous::matches)
                ? InferredParameter.ofText("2000-01-01")
                : null;
    }

    private static InferredParameter readCastType(TokenCursor cursor) {
        SqlType type = switch (TypeParser.readCastTarget(cursor)) {
            case CastTarget.Complete(SqlType target) -> target;
            case CastTarget.BoundedVarchar _ -> SqlType.VARCHAR;
            case CastTarget.UnconstrainedDecimal _ -> InferredParameter.NUMBER.type();
        };
        boolean zoned = cursor.peekToken(-1).matches("timestamptz")
                || cursor.peekToken(-3).matches("with");
        return new InferredParameter(type, zoned, InferredParameter.of(type).sample());
    }
}
