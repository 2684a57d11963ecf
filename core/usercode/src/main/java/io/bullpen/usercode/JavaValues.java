package io.bullpen.usercode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/** Converts between the boxed values of vectors and those that a Java function takes and returns. */
final class JavaValues {
    private static final int NANOS_DIGIT_COUNT = 9;

    private JavaValues() {}

    static Class<?> getJavaClass(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> boolean.class;
            case INT -> int.class;
            case BIGINT -> long.class;
            case DOUBLE -> double.class;
            case DECIMAL -> BigDecimal.class;
            case VARCHAR -> String.class;
            case TIMESTAMP -> type.isDate() ? LocalDate.class : type.isTime() ? LocalTime.class : Instant.class;
            case INTERVAL -> Duration.class;
        };
    }

    static Object toJava(Object value, SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, BIGINT, DOUBLE, VARCHAR -> value;
            case INT -> Math.toIntExact((Long) value);
            case DECIMAL -> ((BigDecimal) value).setScale(type.scale(), RoundingMode.UNNECESSARY);
            case TIMESTAMP -> {
                Instant time = Instant.EPOCH.plusNanos((Long) value);
                yield type.isDate()
                        ? LocalDate.ofInstant(time, ZoneOffset.UTC)
                        : type.isTime() ? LocalTime.ofInstant(time, ZoneOffset.UTC) : time;
            }
            case INTERVAL -> Duration.ofNanos((Long) value);
        };
    }

    /** Returns a value of {@code type}, or an {@link EvaluationError} if {@code result} has none. */
    static Object toSql(@Nullable Object result, SqlType type) {
        try {
            return switch (result) {
                case null -> EvaluationError.INVALID_ARGUMENT;
                case Integer number -> number.longValue();
                case Double number when number.isNaN() -> EvaluationError.INVALID_ARGUMENT;
                case Double number -> number.isInfinite() ? EvaluationError.OVERFLOW : (Object) (number + 0.0);
                case BigDecimal number -> fitDecimal(number, type);
                // This replaces unpaired surrogates, which a vector cannot hold.
                case String text -> new String(text.getBytes(UTF_8), UTF_8);
                case LocalDate date -> Duration.ofDays(date.toEpochDay()).toNanos();
                case LocalTime time -> time.toNanoOfDay() - time.toNanoOfDay() % type.getResolutionNanos();
                case Instant time -> {
                    long nanos = Duration.between(Instant.EPOCH, time).toNanos();
                    yield Math.subtractExact(
                            nanos, Math.floorMod(nanos, Math.powExact(10L, NANOS_DIGIT_COUNT - type.precision())));
                }
                case Duration duration -> duration.toNanos();
                default -> result;
            };
        } catch (ArithmeticException _) {
            return EvaluationError.OVERFLOW;
        }
    }

    /** Compares magnitudes first, because rounding a number with an extreme exponent takes minutes. */
    private static Object fitDecimal(BigDecimal number, SqlType type) {
        long digitCount = (long) number.precision() - number.scale();
        if (number.signum() == 0 || digitCount < -type.scale()) {
            return BigDecimal.ZERO.setScale(type.scale(), RoundingMode.UNNECESSARY);
        }
        BigDecimal rounded = digitCount > type.precision() ? null : number.setScale(type.scale(), RoundingMode.HALF_UP);
        return rounded == null || rounded.precision() > type.precision() ? EvaluationError.OVERFLOW : rounded;
    }
}
