package io.bullpen.plan.expression;

import io.bullpen.usercode.JavaCode;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes expressions as SQL-like text. */
record ExpressionFormatter(Function<ColumnReference, String> columnLabels) {
    private static final int COMPARISON_PRECEDENCE = 3;

    private record Infix(String symbol, int precedence) {}

    String formatExpression(Expression expression) {
        return switch (expression) {
            case ColumnReference column -> columnLabels.apply(column);
            case Literal literal -> formatLiteral(literal);
            case Call call -> formatCall(call);
            case Lambda lambda -> new ExpressionFormatter(ColumnReference::name).formatExpression(lambda.body());
        };
    }

    private static String formatLiteral(Literal literal) {
        String text = literal.text();
        if (text == null) {
            return "NULL";
        }
        return switch (literal.type().kind()) {
            case BOOLEAN -> text.toUpperCase(Locale.ROOT);
            case INT, BIGINT, DOUBLE -> text;
            case DECIMAL -> new BigDecimal(text).toPlainString();
            case VARCHAR -> "'" + text.replace("'", "''") + "'";
            case TIMESTAMP -> {
                Instant time = Instant.EPOCH.plusNanos(Long.parseLong(text));
                if (literal.type().isTime()) {
                    yield "TIME '" + LocalTime.ofInstant(time, ZoneOffset.UTC) + "'";
                }
                yield literal.type().isDate()
                        ? "DATE '" + LocalDate.ofInstant(time, ZoneOffset.UTC) + "'"
                        : "TIMESTAMP '" + time + "'";
            }
            case INTERVAL -> "INTERVAL '" + Duration.ofNanos(Long.parseLong(text)) + "'";
        };
    }

    private String formatCall(Call call) {
        Infix infix = findInfix(call.function());
        List<String> operands = call.arguments().stream()
                .map(argument -> formatOperand(argument, infix == null ? 0 : infix.precedence()))
                .toList();
        return switch (call.function()) {
            case CAST, TRY_CAST -> call.function() + "(" + operands.getFirst() + " AS " + call.type() + ")";
            case IS_NULL -> operands.getFirst() + " IS NULL";
            case IN -> operands.getFirst() + " IN (" + String.join(", ", operands.subList(1, operands.size())) + ")";
            case JAVA_CALL ->
                JavaCode.getRoutine(Long.parseLong(operands.getFirst())).name() + "("
                        + String.join(", ", operands.subList(1, operands.size())) + ")";
            case CASE -> formatCase(operands);
            default ->
                infix == null
                        ? call.function() + "(" + String.join(", ", operands) + ")"
                        : String.join(" " + infix.symbol() + " ", operands);
        };
    }

    private String formatOperand(Expression operand, int parentPrecedence) {
        Infix infix = operand instanceof Call call ? findInfix(call.function()) : null;
        String text = formatExpression(operand);
        return infix != null && infix.precedence() <= parentPrecedence ? "(" + text + ")" : text;
    }

    private static String formatCase(List<String> operands) {
        StringBuilder text = new StringBuilder("CASE");
        for (int i = 0; i + 1 < operands.size(); i += 2) {
            text.append(" WHEN ").append(operands.get(i)).append(" THEN ").append(operands.get(i + 1));
        }
        return text + " ELSE " + operands.getLast() + " END";
    }

    private static @Nullable Infix findInfix(ScalarFunction function) {
        return switch (function) {
            case OR -> new Infix("OR", 1);
            case AND -> new Infix("AND", 2);
            case EQUAL -> new Infix("=", COMPARISON_PRECEDENCE);
            case NOT_EQUAL -> new Infix("<>", COMPARISON_PRECEDENCE);
            case LESS -> new Infix("<", COMPARISON_PRECEDENCE);
            case LESS_OR_EQUAL -> new Infix("<=", COMPARISON_PRECEDENCE);
            case GREATER -> new Infix(">", COMPARISON_PRECEDENCE);
            case GREATER_OR_EQUAL -> new Infix(">=", COMPARISON_PRECEDENCE);
            case IN, IS_NULL -> new Infix(function.name(), COMPARISON_PRECEDENCE);
            case ADD -> new Infix("+", 4);
            case SUBTRACT -> new Infix("-", 4);
            case MULTIPLY -> new Infix("*", 5);
            case DIVIDE -> new Infix("/", 5);
            default -> null;
        };
    }
}
