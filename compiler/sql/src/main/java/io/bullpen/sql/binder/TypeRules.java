package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.List;

/**
 * Derives result types. A DECIMAL that fits 38 digits has the type of Flink SQL. A wider one gives up integer digits,
 * because an overflow is reported as an error, whereas a lost fractional digit is not.
 */
final class TypeRules {
    private static final int MAX_PRECISION = SqlType.MAX_DECIMAL_PRECISION;
    private static final int MIN_QUOTIENT_SCALE = 6;

    /** A product or quotient keeps this much of its operands' scale, which leaves room for any BIGINT. */
    private static final int RETAINED_SCALE = 18;

    /** Each kind converts implicitly to the later ones. */
    private static final List<TypeKind> NUMERIC_KINDS =
            List.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.DECIMAL, TypeKind.DOUBLE);

    private TypeRules() {}

    static boolean isNumeric(SqlType type) {
        return NUMERIC_KINDS.contains(type.kind());
    }

    static boolean areCompatible(SqlType left, SqlType right) {
        return (left.kind() == right.kind() && left.isTime() == right.isTime())
                || (isNumeric(left) && isNumeric(right));
    }

    /** Returns the type to which an operand of {@code type} is converted beside a compatible {@code other}. */
    static SqlType promoteType(SqlType type, SqlType other) {
        if (type.isDate() && !other.isDate()) {
            return SqlType.ofTimestamp(0);
        }
        if (NUMERIC_KINDS.indexOf(type.kind()) >= NUMERIC_KINDS.indexOf(other.kind())) {
            return type;
        }
        return other.kind() == TypeKind.DECIMAL ? SqlType.ofDecimal(type.kind() == TypeKind.INT ? 10 : 19, 0) : other;
    }

    /** Returns the narrowest type for the values of two compatible types. */
    static SqlType deriveCommonType(SqlType first, SqlType second) {
        SqlType left = promoteType(first, second);
        SqlType right = promoteType(second, first);
        if (left.kind() != TypeKind.DECIMAL) {
            return left.precision() >= right.precision() ? left : right;
        }
        int scale = Math.max(left.scale(), right.scale());
        return fitDecimal(Math.max(countIntegerDigits(left), countIntegerDigits(right)), scale, scale);
    }

    /** Returns true if every value of {@code source} converts implicitly to the compatible {@code target}. */
    static boolean canWiden(SqlType source, SqlType target) {
        return deriveCommonType(source, target).equals(target)
                && countIntegerDigits(promoteType(source, target)) <= countIntegerDigits(target);
    }

    /** Returns the type of an arithmetic {@code function} on operands of one numeric kind. */
    static SqlType deriveArithmeticType(ScalarFunction function, SqlType left, SqlType right) {
        if (left.kind() != TypeKind.DECIMAL) {
            return left;
        }
        int leftDigits = countIntegerDigits(left);
        int rightDigits = countIntegerDigits(right);
        int maxScale = Math.max(left.scale(), right.scale());
        return switch (function) {
            case ADD, SUBTRACT -> fitDecimal(Math.max(leftDigits, rightDigits) + 1, maxScale, maxScale);
            case MULTIPLY ->
                fitDecimal(
                        leftDigits + rightDigits + 1, left.scale() + right.scale(), Math.max(RETAINED_SCALE, maxScale));
            case DIVIDE ->
                fitDecimal(
                        leftDigits + right.scale(),
                        Math.max(MIN_QUOTIENT_SCALE, left.scale() + right.precision() + 1),
                        Math.clamp(left.scale(), MIN_QUOTIENT_SCALE, RETAINED_SCALE));
            case MOD -> fitDecimal(Math.min(leftDigits, rightDigits), maxScale, maxScale);
            default -> throw new IllegalArgumentException(function + " is not an arithmetic function");
        };
    }

    /** Beyond 38 digits, gives up the fractional digits after {@code retainedScale}, and then integer digits. */
    private static SqlType fitDecimal(int integerDigits, int scale, int retainedScale) {
        int fittedScale = Math.min(scale, Math.max(MAX_PRECISION - integerDigits, retainedScale));
        return SqlType.ofDecimal(Math.min(integerDigits + scale, MAX_PRECISION), fittedScale);
    }

    private static int countIntegerDigits(SqlType type) {
        return type.precision() - type.scale();
    }
}
