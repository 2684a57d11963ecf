package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;

/** The values that a source column accepts, in any format. */
final class ColumnDomain {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final long FIRST_SECOND =
            Instant.parse("1678-01-01T00:00:00Z").getEpochSecond();
    private static final long END_SECOND = Instant.parse("2262-01-01T00:00:00Z").getEpochSecond();

    final Column column;
    final TypeKind kind;
    final boolean nullable;

    /** The inclusive range of an integer, an unscaled decimal that fits a word, or an epoch. */
    private final long minimum;

    private final long maximum;
    private final long epochUnitNanos;
    private final long resolutionNanos;

    /** Creates the domain of {@code column}, whose integer timestamps count units of {@code epochUnitNanos}. */
    ColumnDomain(Column column, long epochUnitNanos) {
        this.column = column;
        this.epochUnitNanos = epochUnitNanos;
        kind = column.type().kind();
        nullable = column.nullable();
        resolutionNanos = getResolutionNanos(column.type());
        int precision = column.type().precision();
        if (kind == TypeKind.TIMESTAMP) {
            minimum = Math.ceilDiv(FIRST_SECOND * NANOS_PER_SECOND, epochUnitNanos);
            maximum = (END_SECOND * NANOS_PER_SECOND - 1) / epochUnitNanos;
        } else if (kind == TypeKind.DECIMAL && precision <= Decimals.MAX_WORD_DIGITS) {
            maximum = Decimals.getPowerOfTen(precision) - 1;
            minimum = -maximum;
        } else {
            maximum = kind == TypeKind.INT ? Integer.MAX_VALUE : Long.MAX_VALUE;
            minimum = ~maximum;
        }
    }

    /** Returns the distance between adjacent values of a TIMESTAMP type, or 1 for another type. */
    static long getResolutionNanos(SqlType type) {
        return type.kind() == TypeKind.TIMESTAMP ? Decimals.getPowerOfTen(9 - type.precision()) : 1;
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

    long convertEpoch(long epoch) throws InvalidRecordException {
        long nanos = checkRange(epoch) * epochUnitNanos;
        return resolutionNanos > epochUnitNanos ? nanos - Math.floorMod(nanos, resolutionNanos) : nanos;
    }

    long convertInstant(long epochSecond, int nanoOfSecond) throws InvalidRecordException {
        if (epochSecond < FIRST_SECOND || epochSecond >= END_SECOND) {
            throw new InvalidRecordException(Instant.ofEpochSecond(epochSecond) + " is outside the years 1678 to 2261");
        }
        return epochSecond * NANOS_PER_SECOND + nanoOfSecond - nanoOfSecond % (int) resolutionNanos;
    }
}
