package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** A part of a generated loop, with the bound of its magnitude in the current batch. */
record Term(Shape shape, DoubleSupplier bound) {
    static Term ofConstant(long word) {
        return new Term(new Shape.Constant(word), () -> (double) word);
    }

    static Term ofPowerOfTen(int exponent) {
        return ofConstant(Decimals.getPowerOfTen(exponent));
    }

    Term apply(WordOperation operation, Term right) {
        return new Term(
                new Shape.Binary(operation, shape, right.shape),
                () -> operation.computeBound(bound.getAsDouble(), right.bound.getAsDouble()));
    }

    Term invert() {
        return apply(WordOperation.XOR, ofConstant(1));
    }

    Term isEqual(Term right) {
        return apply(WordOperation.EQUAL, right);
    }

    /** A division prevents vectorization, so a quotient is compared by multiplying the other side. */
    Term isLess(Term right) {
        Quotient quotient = findQuotient();
        if (quotient != null) {
            // floor(x / d) < y exactly if x < y * d.
            return quotient.dividend().isLess(right.apply(WordOperation.MULTIPLY, ofConstant(quotient.divisor())));
        }
        if (right.findQuotient() != null) {
            return right.isLess(apply(WordOperation.ADD, ofConstant(1))).invert();
        }
        return apply(WordOperation.LESS, right);
    }

    Term isLessDouble(Term right) {
        return apply(WordOperation.LESS_DOUBLE, right);
    }

    Term requireBelow(double limit) {
        return new Term(shape, () -> MagnitudeBounds.requireBelow(bound.getAsDouble(), limit));
    }

    /** Multiplies by 10^{@code digits}, and rounds half up if {@code digits} is negative. */
    Term shiftDigits(int digits) {
        Term power = ofPowerOfTen(Math.abs(digits));
        if (digits < 0) {
            return apply(WordOperation.ADD_ROUNDING_BIAS, power).apply(WordOperation.DIVIDE_ROUNDING_DOWN, power);
        }
        return digits == 0 ? this : apply(WordOperation.MULTIPLY, power);
    }

    /** Converts an unscaled value of {@code scale} to an exact {@code type}. */
    Term convertToType(int scale, SqlType type) {
        return shiftDigits(type.scale() - scale).requireBelow(MagnitudeBounds.getLimit(type));
    }

    private @Nullable Quotient findQuotient() {
        return shape instanceof Shape.Binary(WordOperation operation, Shape dividend, Shape.Constant(long divisor))
                        && operation == WordOperation.DIVIDE_ROUNDING_DOWN
                ? new Quotient(new Term(dividend, () -> bound.getAsDouble() * (double) divisor), divisor)
                : null;
    }

    private record Quotient(Term dividend, long divisor) {}
}
