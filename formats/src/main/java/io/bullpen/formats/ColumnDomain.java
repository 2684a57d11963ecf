package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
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
        } else if (kind == TypeKind.DECIMAL && precision <= Digits.MAX_EXPONENT) {
            maximum = Digits.getPowerOfTen(precision) - 1;
            minimum = -maximum;
        } else {
            maximum = kind == TypeKind.INT ? Integer.MAX_VALUE : Long.MAX_VALUE;
            minimum = ~maximum;
        }
    }

    /** Returns the distance between adjacent values of a TIMESTAMP type, or 1 for another type. */
    static long getResolutionNanos(SqlType type) {
        return type.kind() == TypeKind.TIMESTAMP ? Digits.getPowerOfTen(9 - type.precision()) : 1;
    }

    long checkRange(long value) throws InvalidRecordException {
        if (value < minimum || value > maximum) {
            throw InvalidRecordException.ofRange(
                    BigDecimal.valueOf(value, column.type().scale()), column.type());
        }
        return value;
    }

    /** Stores an integer or an unscaled decimal that may exceed a word. */
    void storeUnscaled(BigInteger value, Vector target, int row) throws InvalidRecordException {
        BigDecimal scaled = new BigDecimal(value, column.type().scale());
        if (value.bitLength() < Long.SIZE) {
            checkRange(value.longValue());
        } else if (scaled.precision() > column.type().precision()) {
            throw InvalidRecordException.ofRange(scaled, column.type());
        }
        target.setObject(row, scaled);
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
