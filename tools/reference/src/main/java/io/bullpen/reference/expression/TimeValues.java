package io.bullpen.reference.expression;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.ZoneDatabase;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions of timestamps, which count nanoseconds since the Unix epoch in UTC. */
public final class TimeValues {
    private static final Instant MIN_INPUT = Instant.parse("1678-01-01T00:00:00Z");
    private static final Instant INPUT_LIMIT = Instant.parse("2262-01-01T00:00:00Z");
    private static final Pattern TIMESTAMP = Pattern.compile(
            "(?<date>\\d{4}-\\d\\d-\\d\\d)([T ](?<time>\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,9})?)?)(?<zone>Z|[+-]\\d\\d:\\d\\d)?)?");
    private static final List<DateTimeFormatter> FORMATTERS_BY_PRECISION = IntStream.rangeClosed(0, 9)
            .mapToObj(precision -> precision == 0 ? "" : "." + "S".repeat(precision))
            .map(fraction -> DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss" + fraction, Locale.ROOT))
            .toList();

    private TimeValues() {}

    public static Instant toInstant(long nanos) {
        return Instant.EPOCH.plusNanos(nanos);
    }

    /** Returns null unless {@code instant} is in the years 1678 to 2261. */
    public static @Nullable Long convertInput(Instant instant) {
        return instant.isBefore(MIN_INPUT) || !instant.isBefore(INPUT_LIMIT)
                ? null
                : ChronoUnit.NANOS.between(Instant.EPOCH, instant);
    }

    /** Parses an ISO-8601 or SQL timestamp. Returns null if it is malformed or out of range. */
    public static @Nullable Long parseTimestamp(String text) {
        Matcher parts = TIMESTAMP.matcher(text);
        if (!parts.matches()) {
            return null;
        }
        String time = Objects.requireNonNullElse(parts.group("time"), "00:00");
        String zone = Objects.requireNonNullElse(parts.group("zone"), "Z");
        try {
            return convertInput(OffsetDateTime.parse(parts.group("date") + "T" + time + zone)
                    .toInstant());
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Parses {@code HH:mm[:ss[.fraction]]} to the nanoseconds since midnight. Returns null if it is malformed. */
    public static @Nullable Long parseTime(String text) {
        return text.matches("[0-9:.]+") ? parseTimestamp("1970-01-01T" + text) : null;
    }

    /** Is {@link #formatTimestamp(long, int)} for a value of {@code type}. A TIME has no date. */
    public static String formatTimestamp(long nanos, SqlType type) {
        return type.isTime()
                ? formatTimestamp(nanos, type.getFractionDigits()).replaceFirst(".*T", "")
                : formatTimestamp(nanos, type.precision());
    }

    /** Rounds down to a value of {@code type}, or returns an overflow error. A TIME keeps only the time of day. */
    public static Object truncateToType(long nanos, SqlType type) {
        return type.isTime()
                ? truncateToPrecision(toDateTime(nanos).toLocalTime().toNanoOfDay(), type.getFractionDigits())
                : truncateToPrecision(nanos, type.precision());
    }

    /** Returns ISO-8601 text without a zone, with exactly {@code precision} fractional digits. A DATE has no time. */
    public static String formatTimestamp(long nanos, int precision) {
        return toDateTime(nanos)
                .format(
                        precision == SqlType.DATE.precision()
                                ? DateTimeFormatter.ISO_LOCAL_DATE
                                : FORMATTERS_BY_PRECISION.get(precision));
    }

    /** Rounds down to {@code precision} fractional digits, or returns an overflow error. */
    public static Object truncateToPrecision(long nanos, int precision) {
        if (precision == SqlType.DATE.precision()) {
            return truncateToUnit("DAY", nanos);
        }
        long truncated = nanos - Math.floorMod(nanos, Math.powExact(10L, 9 - precision));
        return truncated <= nanos ? (Object) truncated : EvaluationError.OVERFLOW;
    }

    static long extractField(String unit, long nanos) {
        LocalDateTime time = toDateTime(nanos);
        return switch (unit) {
            case "YEAR" -> time.getYear();
            case "QUARTER" -> time.get(IsoFields.QUARTER_OF_YEAR);
            case "MONTH" -> time.getMonthValue();
            case "DAY" -> time.getDayOfMonth();
            case "DOY" -> time.getDayOfYear();
            case "ISODOW" -> time.getDayOfWeek().getValue();
            case "HOUR" -> time.getHour();
            case "MINUTE" -> time.getMinute();
            case "SECOND" -> time.getSecond();
            case "EPOCH" -> time.toEpochSecond(ZoneOffset.UTC);
            default -> throw new IllegalArgumentException("unknown EXTRACT unit " + unit);
        };
    }

    static Object truncateToUnit(String unit, long nanos) {
        LocalDateTime time = toDateTime(nanos);
        LocalDateTime day = time.truncatedTo(ChronoUnit.DAYS);
        LocalDateTime truncated = switch (unit) {
            case "YEAR" -> day.withDayOfYear(1);
            case "QUARTER" -> day.with(IsoFields.DAY_OF_QUARTER, 1);
            case "MONTH" -> day.withDayOfMonth(1);
            case "DAY" -> day;
            case "HOUR" -> time.truncatedTo(ChronoUnit.HOURS);
            case "MINUTE" -> time.truncatedTo(ChronoUnit.MINUTES);
            case "SECOND" -> time.truncatedTo(ChronoUnit.SECONDS);
            case "MILLISECOND" -> time.truncatedTo(ChronoUnit.MILLIS);
            default -> throw new IllegalArgumentException("unknown DATE_TRUNC unit " + unit);
        };
        BigDecimal millis =
                BigDecimal.valueOf(truncated.toInstant(ZoneOffset.UTC).toEpochMilli());
        return ExactNumbers.fitToType(millis.movePointRight(6), SqlType.BIGINT);
    }

    static Object convertToZone(long nanos, String zone) {
        Instant local = LocalDateTime.ofInstant(
                        toInstant(nanos), ZoneDatabase.getRules(zone).getOffset(toInstant(nanos)))
                .toInstant(ZoneOffset.UTC);
        try {
            return Math.addExact(nanos, ChronoUnit.NANOS.between(toInstant(nanos), local));
        } catch (ArithmeticException _) {
            return EvaluationError.OVERFLOW;
        }
    }

    private static LocalDateTime toDateTime(long nanos) {
        return LocalDateTime.ofInstant(toInstant(nanos), ZoneOffset.UTC);
    }
}
