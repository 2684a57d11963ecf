package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.functions.Parameter;
import io.bullpen.plan.expression.Expression;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.lexer.Intervals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;

/** The arguments of a call of the upper-case {@code function}. Each getter checks and converts one by 0-based index. */
record Arguments(String function, List<Expression> values) {
    Arguments requireCount(int count) {
        return requireCount(count, count);
    }

    Arguments requireCount(int minimum, int maximum) {
        if (values.size() < minimum || values.size() > maximum) {
            String bound = values.size() < minimum ? "at least " + minimum : "at most " + maximum;
            throw new QueryException(
                    SqlState.UNDEFINED_FUNCTION,
                    "%s has %d arguments; pass %s"
                            .formatted(function, values.size(), minimum == maximum ? minimum : bound));
        }
        return this;
    }

    boolean hasValue(int index) {
        return index < values.size();
    }

    Expression getValue(int index) {
        return Coercions.requireStorable(values.get(index));
    }

    Expression getNumber(int index) {
        return Coercions.requireNumber(values.get(index), describeArgument(index));
    }

    Expression getDouble(int index) {
        return Coercions.requireType(values.get(index), SqlType.DOUBLE, describeArgument(index));
    }

    Expression getInteger(int index) {
        Expression value =
                ParameterInference.resolvePlaceholder(values.get(index), InferredParameter.of(SqlType.BIGINT));
        Expression number = Coercions.requireNumber(value, describeArgument(index));
        if (!number.type().isInteger()) {
            throw Coercions.createMismatchError(describeArgument(index), "INT or BIGINT", number);
        }
        return number;
    }

    Expression getString(int index) {
        return Coercions.requireType(values.get(index), SqlType.VARCHAR, describeArgument(index));
    }

    Expression getTimestamp(int index) {
        return Coercions.requireTimestamp(values.get(index), describeArgument(index));
    }

    /** Converts an argument to {@code type}, unless it is a number of a wider kind than an integer or DECIMAL {@code type}. */
    Expression getConverted(int index, SqlType type) {
        Expression value = Coercions.adaptLiteral(values.get(index), type);
        if (!value.type().isInteger()
                && TypeRules.promoteType(type, value.type()).kind() != type.kind()) {
            throw Coercions.createMismatchError(describeArgument(index), type.toString(), value);
        }
        return Coercions.requireType(value, type, describeArgument(index));
    }

    String getConstant(int index, SqlType type) {
        return Literals.requireConstant(values.get(index), type, describeArgument(index));
    }

    int getIntConstant(int index, int minimum, int maximum) {
        return (int) Literals.requireInteger(values.get(index), describeArgument(index), minimum, maximum);
    }

    BigDecimal getFraction(int index) {
        BigDecimal fraction = new BigDecimal(getConstant(index, SqlType.DOUBLE));
        if (fraction.signum() < 0 || fraction.compareTo(BigDecimal.ONE) > 0) {
            throw createValueError(index, fraction.toString(), "a fraction from 0 to 1");
        }
        return fraction.setScale(Parameter.Fraction.SCALE, RoundingMode.DOWN);
    }

    String getKeyword(int index, List<String> choices) {
        String keyword = getWord(index, choices.getFirst()).toUpperCase(Locale.ROOT);
        if (!choices.contains(keyword)) {
            throw createValueError(index, keyword, "one of " + String.join(", ", choices));
        }
        return keyword;
    }

    long getUnitNanos(int index) {
        String unit = getWord(index, "second");
        Long nanos = Intervals.findUnitNanos(unit);
        if (nanos == null) {
            throw createValueError(index, unit, "a unit from NANOSECOND to WEEK");
        }
        return nanos;
    }

    QueryException createValueError(int index, String actual, String expected) {
        return new QueryException(
                SqlState.INVALID_PARAMETER_VALUE,
                "%s cannot be '%s'; use %s".formatted(describeArgument(index), actual, expected));
    }

    /** Returns a constant string, or {@code sample} for a parameter whose type is being inferred. */
    String getWord(int index, String sample) {
        Expression value = ParameterInference.resolvePlaceholder(values.get(index), InferredParameter.ofText(sample));
        return Literals.requireConstant(value, SqlType.VARCHAR, describeArgument(index));
    }

    private String describeArgument(int index) {
        return "argument " + (index + 1) + " of " + function;
    }
}
