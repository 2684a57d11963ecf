package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.Kernel;
import io.bullpen.functions.MathFunctions;
import io.bullpen.functions.StrictKernel;
import io.bullpen.functions.TimeFunctions;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.chrono.IsoChronology;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Conversions between types. */
final class CastKernels {
    private static final int MIN_YEAR = 1678;
    private static final int MAX_YEAR = 2261;
    private static final int NANOSECOND_DIGITS = 9;
    private static final Set<String> TRUE_TEXTS = Set.of("true", "t", "yes", "y", "1");
    private static final Set<String> FALSE_TEXTS = Set.of("false", "f", "no", "n", "0");

    /** The exponent is limited because it determines the cost of rounding. */
    private static final Pattern NUMBER_SYNTAX =
            Pattern.compile("[-+]?(?=\\.?\\d)\\d*+(\\.\\d*+)?([Ee][-+]?\\d{1,4})?");

    private static final Pattern TIME_CHARACTERS = Pattern.compile("[\\d:.]+");

    private static final DateTimeFormatter TIMESTAMP_SYNTAX = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR, 4)
            .appendPattern("-MM-dd['T'HH:mm[:ss[")
            .appendFraction(ChronoField.NANO_OF_SECOND, 1, NANOSECOND_DIGITS, true)
            .appendPattern("]][XXX]]")
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .parseDefaulting(ChronoField.MINUTE_OF_HOUR, 0)
            .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
            .toFormatter(Locale.ROOT)
            .withChronology(IsoChronology.INSTANCE)
            .withResolverStyle(ResolverStyle.STRICT);

    private CastKernels() {}

    static StrictKernel createCast(SqlType source, SqlType target) {
        if (source.equals(target)) {
            return (arguments, row, result) -> VectorRows.copyRow(arguments[0], row, result, row);
        }
        if (source.kind() == TypeKind.VARCHAR) {
            return (arguments, row, result) ->
                    parseText(VectorRows.getString(arguments[0], row).trim(), result, row);
        }
        boolean fromDouble = source.kind() == TypeKind.DOUBLE;
        return switch (target.kind()) {
            case VARCHAR -> createFormatter(source);
            case BOOLEAN ->
                (arguments, row, result) ->
                        VectorRows.setBoolean(result, row, VectorRows.getSign(arguments[0], row) != 0);
            case TIMESTAMP -> TimeFunctions.createFixedTruncation(target.getResolutionNanos());
            case DOUBLE -> CastKernels::castExactToDouble;
            case DECIMAL -> fromDouble ? CastKernels::castDoubleToDecimal : MathFunctions::rescaleExact;
            case INT, BIGINT, INTERVAL ->
                fromDouble
                        ? CastKernels::truncateDouble
                        : source.scale() > 0
                                ? MathFunctions.createRounding(0, RoundingMode.DOWN)
                                : MathFunctions::rescaleExact;
        };
    }

    static Kernel createTryCast(SqlType source, SqlType target) {
        Kernel cast = createCast(source, target);
        return (arguments, rowCount, result) -> {
            cast.computeBatch(arguments, rowCount, result);
            for (int row = 0; result.hasMarks() && row < rowCount; row++) {
                if (result.getMark(row) != arguments[0].getMark(row)) {
                    result.setMark(row, Vector.NULL);
                }
            }
        };
    }

    private static void castExactToDouble(Vector[] arguments, int row, Vector result) {
        Vector number = arguments[0];
        int scale = number.getType().scale();
        VectorRows.setDouble(result, row, Decimals.toDouble(number.getHighWord(row), number.getWords()[row], scale));
    }

    private static void truncateDouble(Vector[] arguments, int row, Vector result) {
        double value = VectorRows.getDouble(arguments[0], row);
        if (value >= -MagnitudeBounds.WORD_LIMIT && value < MagnitudeBounds.WORD_LIMIT) {
            Decimals.storeChecked((long) value >> 63, (long) value, result, row);
        } else {
            VectorRows.setError(result, row, EvaluationError.OVERFLOW);
        }
    }

    /** Rounds the shortest decimal text of the number, which is the value that a user sees. */
    private static void castDoubleToDecimal(Vector[] arguments, int row, Vector result) {
        double value = VectorRows.getDouble(arguments[0], row);
        double scaled = value * Decimals.toDoublePowerOfTen(result.getType().scale());
        double nearest = Math.rint(scaled);
        // The text and the product differ by a few units in the last place, which matters only near a tie.
        if (Math.abs(scaled - nearest) + Math.abs(scaled) * 0x1p-49 < 0.5) {
            Decimals.storeChecked((long) nearest >> 63, (long) nearest, result, row);
        } else {
            Decimals.store(BigDecimal.valueOf(value), result, row);
        }
    }

    private static StrictKernel createFormatter(SqlType source) {
        Function<Object, String> formatter = switch (source.kind()) {
            case BOOLEAN -> value -> value.toString().toUpperCase(Locale.ROOT);
            case DECIMAL -> value -> ((BigDecimal) value).toPlainString();
            case TIMESTAMP -> {
                String time = "HH:mm:ss"
                        + (source.getFractionDigits() == 0 ? "" : "." + "S".repeat(source.getFractionDigits()));
                DateTimeFormatter format = DateTimeFormatter.ofPattern(
                        source.isDate() ? "uuuu-MM-dd" : source.isTime() ? time : "uuuu-MM-dd " + time, Locale.ROOT);
                yield value ->
                        format.format(Instant.ofEpochSecond(0, (Long) value).atOffset(ZoneOffset.UTC));
            }
            default -> Object::toString;
        };
        return (arguments, row, result) ->
                result.setObject(row, formatter.apply(Objects.requireNonNull(arguments[0].getObject(row))));
    }

    private static void parseText(String text, Vector result, int row) {
        boolean valid = switch (result.getType().kind()) {
            case BOOLEAN -> tryParseBoolean(text.toLowerCase(Locale.ROOT), result, row);
            case TIMESTAMP ->
                result.getType().isTime()
                        ? TIME_CHARACTERS.matcher(text).matches()
                                && tryParseTimestamp("1970-01-01T" + text, result, row)
                        : tryParseTimestamp(text, result, row);
            default -> tryParseNumber(text, result, row);
        };
        if (!valid) {
            VectorRows.setError(result, row, EvaluationError.INVALID_CAST);
        }
    }

    private static boolean tryParseBoolean(String text, Vector result, int row) {
        VectorRows.setBoolean(result, row, TRUE_TEXTS.contains(text));
        return TRUE_TEXTS.contains(text) || FALSE_TEXTS.contains(text);
    }

    private static boolean tryParseNumber(String text, Vector result, int row) {
        if (!NUMBER_SYNTAX.matcher(text).matches()) {
            return false;
        }
        BigDecimal number = new BigDecimal(text);
        TypeKind kind = result.getType().kind();
        boolean hasFraction = kind == TypeKind.DOUBLE || kind == TypeKind.DECIMAL;
        VectorRows.setExact(result, row, hasFraction ? number : number.setScale(0, RoundingMode.DOWN));
        return true;
    }

    private static boolean tryParseTimestamp(String text, Vector result, int row) {
        OffsetDateTime time;
        try {
            time = OffsetDateTime.parse(text.replace(' ', 'T'), TIMESTAMP_SYNTAX)
                    .withOffsetSameInstant(ZoneOffset.UTC);
        } catch (DateTimeParseException _) {
            return false;
        }
        if (time.getYear() < MIN_YEAR || time.getYear() > MAX_YEAR) {
            return false;
        }
        long nanos = Duration.between(Instant.EPOCH, time.toInstant()).toNanos();
        result.getWords()[row] = nanos - Math.floorMod(nanos, result.getType().getResolutionNanos());
        return true;
    }
}
