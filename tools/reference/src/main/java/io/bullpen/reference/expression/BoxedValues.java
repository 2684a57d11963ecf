package io.bullpen.reference.expression;

import io.bullpen.data.EvaluationError;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on values of every type. */
public final class BoxedValues {
    private static final Comparator<@Nullable Object> NULLS_FIRST = Comparator.nullsFirst(BoxedValues::compareValues);

    private BoxedValues() {}

    public static boolean isTrue(@Nullable Object value) {
        return value instanceof Boolean condition && condition;
    }

    /** Returns the error among {@code values} that is declared first, or null if there is none. */
    public static @Nullable EvaluationError findError(@Nullable Object[] values) {
        EvaluationError error = null;
        for (Object value : values) {
            error = mergeError(error, value);
        }
        return error;
    }

    /** Returns {@code value} if it is an error that prevails over {@code error}, and otherwise {@code error}. */
    public static @Nullable EvaluationError mergeError(@Nullable EvaluationError error, @Nullable Object value) {
        return value instanceof EvaluationError other && (error == null || other.compareTo(error) < 0) ? other : error;
    }

    /** Compares two values of one type kind. */
    public static int compareValues(Object left, Object right) {
        return switch (left) {
            case String text -> compareCodePoints(text, (String) right);
            case Long number -> number.compareTo((Long) right);
            case BigDecimal number -> number.compareTo((BigDecimal) right);
            case Double number -> number.compareTo((Double) right);
            default -> ((Boolean) left).compareTo((Boolean) right);
        };
    }

    /** Compares two keys column by column, ascending with NULL first. */
    public static int compareKeys(List<@Nullable Object> left, List<@Nullable Object> right) {
        int order = 0;
        for (int index = 0; order == 0 && index < left.size(); index++) {
            order = NULLS_FIRST.compare(left.get(index), right.get(index));
        }
        return order;
    }

    /** The order of code points is that of UTF-8 bytes. {@link String#compareTo} differs above U+FFFF. */
    private static int compareCodePoints(String left, String right) {
        for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }
}
