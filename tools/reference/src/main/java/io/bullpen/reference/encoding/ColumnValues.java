package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.reference.expression.ExactNumbers;
import io.bullpen.reference.expression.TimeValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The checks on input values that both formats share. An {@link IOException} rejects the record. */
final class ColumnValues {
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private ColumnValues() {}

    static Object convertNumber(BigDecimal number, Column column) throws IOException {
        // The magnitude is checked first, because rescaling a number such as 1e999999999 takes minutes.
        long integerDigitCount = number.signum() == 0 ? Long.MIN_VALUE : (long) number.precision() - number.scale();
        checkValue(integerDigitCount <= SqlType.MAX_DECIMAL_PRECISION, column);
        BigDecimal bounded = integerDigitCount < -SqlType.MAX_DECIMAL_PRECISION ? BigDecimal.ZERO : number;
        Object value = ExactNumbers.fitToType(bounded, column.type());
        checkValue(
                value instanceof BigDecimal
                        || (value instanceof Long integer && number.compareTo(BigDecimal.valueOf(integer)) == 0),
                column);
        return value;
    }

    static Object convertDouble(double number, Column column) throws IOException {
        checkValue(Double.isFinite(number), column);
        return ExactNumbers.checkDouble(number);
    }

    /** Returns the nanoseconds of {@code epoch}, or null if it is out of range. */
    static @Nullable Long convertEpoch(long epoch, long unitNanos) {
        long unitsPerSecond = NANOS_PER_SECOND / unitNanos;
        long seconds = Math.clamp(
                Math.floorDiv(epoch, unitsPerSecond), Instant.MIN.getEpochSecond(), Instant.MAX.getEpochSecond());
        return TimeValues.convertInput(
                Instant.ofEpochSecond(seconds, Math.floorMod(epoch, unitsPerSecond) * unitNanos));
    }

    static Object convertTimestamp(@Nullable Long nanos, Column column) throws IOException {
        if (nanos == null) {
            throw createFailure(column);
        }
        return TimeValues.truncateToPrecision(nanos, column.type().precision());
    }

    static String decodeUtf8(byte[] bytes) throws IOException {
        String text = new String(bytes, StandardCharsets.UTF_8);
        // The constructor replaces malformed input. The strict decoder is slower, and tells that from a real U+FFFD.
        return text.indexOf('\uFFFD') < 0
                ? text
                : StandardCharsets.UTF_8
                        .newDecoder()
                        .decode(ByteBuffer.wrap(bytes))
                        .toString();
    }

    static void checkValue(boolean valid, Column column) throws IOException {
        if (!valid) {
            throw createFailure(column);
        }
    }

    private static IOException createFailure(Column column) {
        return new IOException("column \"%s\" has no valid %s value".formatted(column.name(), column.type()));
    }
}
