package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** The values that a source column accepts, in any format. */
final class ColumnDomain {
    final Column column;
    final TypeKind kind;
    final boolean nullable;
    final int scale;

    /** Every number with so many digits before the point fits the column and a word. It is positive only for exact numeric types. */
    final int safeIntegerDigits;

    /** The inclusive range of an integer, or of an unscaled decimal that fits a word. */
    final long minimum;

    final long maximum;

    ColumnDomain(Column column) {
        this.column = column;
        kind = column.type().kind();
        nullable = column.nullable();

        int precision = column.type().precision();
        scale = column.type().scale();
        safeIntegerDigits = switch (kind) {
            case INT -> 9;
            case BIGINT -> Decimals.MAX_WORD_DIGITS;
            case DECIMAL -> Math.min(precision, Decimals.MAX_WORD_DIGITS) - scale;
            default -> 0;
        };
        if (kind == TypeKind.DECIMAL && precision <= Decimals.MAX_WORD_DIGITS) {
            maximum = Decimals.getPowerOfTen(precision) - 1;
            minimum = -maximum;
        } else {
            maximum = kind == TypeKind.INT ? Integer.MAX_VALUE : Long.MAX_VALUE;
            minimum = ~maximum;
        }
    }

    long checkRange(long value) throws InvalidRecordException {
        if (value < minimum || value > maximum) {
            throw InvalidRecordException.ofRange(
                    BigDecimal.valueOf(value, column.type().scale()), column.type());
        }
        return value;
    }

    /** Stores {@code value}, rounded half up. Checks its magnitude first, because rescaling 1e999999999 takes minutes. */
    static void storeDecimal(BigDecimal value, Vector target, int row) throws InvalidRecordException {
        SqlType type = target.getType();
        long digitCount = value.signum() == 0 ? -1 : (long) value.precision() - value.scale() + type.scale();
        if (digitCount <= type.precision()) {
            BigDecimal rounded = digitCount < 0 ? BigDecimal.ZERO : value.setScale(type.scale(), RoundingMode.HALF_UP);
            if (rounded.precision() <= type.precision()) {
                target.setObject(row, rounded);
                return;
            }
        }
        throw InvalidRecordException.ofRange(value, type);
    }

    /** Returns the word of a finite double. Negative zero becomes zero, so that equal values have equal bits. */
    static long convertDouble(double value) throws InvalidRecordException {
        if (!Double.isFinite(value)) {
            throw InvalidRecordException.ofRange(value, SqlType.DOUBLE);
        }
        return Double.doubleToRawLongBits(value + 0.0);
    }
}
