package io.bullpen.functions;

import static io.bullpen.functions.FunctionDefinition.defineFunction;
import static io.bullpen.functions.Parameter.Value.TIMESTAMP;

import io.bullpen.data.Decimals;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.data.ZoneDatabase;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** Functions of UTC timestamps. */
public final class TimeFunctions {
    private static final long MILLISECOND_NANOS = 1_000_000;
    private static final long SECOND_NANOS = 1000 * MILLISECOND_NANOS;
    private static final long MINUTE_NANOS = 60 * SECOND_NANOS;
    private static final long HOUR_NANOS = 60 * MINUTE_NANOS;
    private static final long DAY_NANOS = 24 * HOUR_NANOS;
    private static final int EPOCH_SECOND_DIGITS = 10;

    public static final List<String> EXTRACT_UNITS =
            List.of("YEAR", "QUARTER", "MONTH", "DAY", "DOY", "ISODOW", "HOUR", "MINUTE", "SECOND", "EPOCH");
    private static final List<String> TRUNCATION_UNITS =
            List.of("YEAR", "QUARTER", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND", "MILLISECOND");

    public static final FunctionDefinition EXTRACT = defineFunction("EXTRACT")
            .withParameters(new Parameter.Keyword(EXTRACT_UNITS), TIMESTAMP)
            .withResultType(SqlType.BIGINT)
            .withoutFailures()
            .buildWithKernel(call -> createExtract(call.getArgument(0).getText()));

    /** Yields the seconds since 1970, with every digit of the timestamp. The unit EPOCH of {@link #EXTRACT} serves stored plans. */
    public static final FunctionDefinition EPOCH_SECONDS = defineFunction()
            .withParameters(TIMESTAMP)
            .withResultType(arguments -> {
                int scale = Math.max(0, arguments.getFirst().type().precision());
                return SqlType.ofDecimal(EPOCH_SECOND_DIGITS + scale, scale);
            })
            .withoutFailures()
            .buildWithKernel(call -> createEpochSeconds(
                    SECOND_NANOS / Decimals.getPowerOfTen(call.type().scale())));

    public static final FunctionDefinition DATE_TRUNC = defineFunction("DATE_TRUNC")
            .withParameters(new Parameter.Keyword(TRUNCATION_UNITS), TIMESTAMP)
            .withResultType(arguments -> arguments.getLast().type())
            .buildWithKernel(call -> createTruncation(call.getArgument(0).getText()));

    /** Takes a unit, a start and an end. Yields the whole units between them, truncated toward zero. */
    public static final FunctionDefinition TIMESTAMP_DIFF = defineFunction("TIMESTAMPDIFF")
            .withParameters(new Parameter.IntervalUnit(), TIMESTAMP, TIMESTAMP)
            .withResultType(SqlType.BIGINT)
            .buildWithKernel(_ -> createDifference());

    /** Takes a count of units since the epoch, and the precision of the result, which is also that of the unit. */
    public static final FunctionDefinition TO_TIMESTAMP_LTZ = defineFunction("TO_TIMESTAMP_LTZ")
            .withParameters(Parameter.Value.INTEGER, new Parameter.IntegerLiteral(0, 9).withDefault("3"))
            .withResultType(arguments -> SqlType.ofTimestamp(arguments.getLast().getInteger()))
            .buildWithKernel(call -> createEpochConversion(call.type().getResolutionNanos()));

    /** Takes a timestamp and then the precision of the resulting TIME. Unlike a cast among timestamps, it is not monotonic. */
    public static final FunctionDefinition TIME_OF_DAY = defineFunction()
            .withParameters(TIMESTAMP, new Parameter.IntegerLiteral(0, SqlType.MAX_TIME_PRECISION))
            .withResultType(arguments -> SqlType.ofTime(arguments.getLast().getInteger()))
            .withoutFailures()
            .buildWithKernel(call -> createTimeOfDay(call.type().getResolutionNanos()));

    /** Takes a timestamp and then a time zone. Yields the wall-clock time of that zone. */
    public static final FunctionDefinition FROM_UTC_TIMESTAMP = defineFunction("FROM_UTC_TIMESTAMP")
            .withParameters(TIMESTAMP, new Parameter.StringLiteral("UTC"))
            .withResultType(arguments ->
                    SqlType.ofTimestamp(Math.max(0, arguments.getFirst().type().precision())))
            .buildWithKernel(call -> new ZoneConversion(
                    ZoneDatabase.getRules(parseZone(call.getArgument(1).getText()))));

    private TimeFunctions() {}

    /** Returns the ID of the zone {@code name}. */
    public static String parseZone(String name) {
        try {
            return ZoneDatabase.normalizeId(name);
        } catch (DateTimeException _) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "time zone '%s' does not exist; use an IANA name in its exact case, such as 'America/New_York'"
                            .formatted(name));
        }
    }

    private static StrictKernel createEpochConversion(long unitNanos) {
        return (arguments, row, result) -> storeProduct(arguments[0].getWords()[row], unitNanos, result, row);
    }

    private static StrictKernel createEpochSeconds(long unitNanos) {
        return (arguments, row, result) -> {
            long unitCount = Math.floorDiv(getNanos(arguments, row), unitNanos);
            result.setWide(row, unitCount >> 63, unitCount);
        };
    }

    private static StrictKernel createExtract(String unit) {
        LongUnaryOperator extractor = switch (unit) {
            case "YEAR" -> nanos -> toDate(nanos).getYear();
            case "QUARTER" -> nanos -> toDate(nanos).get(IsoFields.QUARTER_OF_YEAR);
            case "MONTH" -> nanos -> toDate(nanos).getMonthValue();
            case "DAY" -> nanos -> toDate(nanos).getDayOfMonth();
            case "DOY" -> nanos -> toDate(nanos).getDayOfYear();
            case "ISODOW" -> nanos -> toDate(nanos).get(ChronoField.DAY_OF_WEEK);
            case "HOUR" -> nanos -> Math.floorMod(nanos, DAY_NANOS) / HOUR_NANOS;
            case "MINUTE" -> nanos -> Math.floorMod(nanos, HOUR_NANOS) / MINUTE_NANOS;
            case "SECOND" -> nanos -> Math.floorMod(nanos, MINUTE_NANOS) / SECOND_NANOS;
            case "EPOCH" -> nanos -> Math.floorDiv(nanos, SECOND_NANOS);
            default -> throw new IllegalArgumentException("EXTRACT has no unit " + unit);
        };
        return (arguments, row, result) -> result.getWords()[row] = extractor.applyAsLong(getNanos(arguments, row));
    }

    private static StrictKernel createTruncation(String unit) {
        return switch (unit) {
            case "YEAR" -> createCalendarTruncation(ChronoField.DAY_OF_YEAR);
            case "QUARTER" -> createCalendarTruncation(IsoFields.DAY_OF_QUARTER);
            case "MONTH" -> createCalendarTruncation(ChronoField.DAY_OF_MONTH);
            case "DAY" -> createFixedTruncation(DAY_NANOS);
            case "HOUR" -> createFixedTruncation(HOUR_NANOS);
            case "MINUTE" -> createFixedTruncation(MINUTE_NANOS);
            case "SECOND" -> createFixedTruncation(SECOND_NANOS);
            case "MILLISECOND" -> createFixedTruncation(MILLISECOND_NANOS);
            default -> throw new IllegalArgumentException("DATE_TRUNC has no unit " + unit);
        };
    }

    public static StrictKernel createFixedTruncation(long unitNanos) {
        return (arguments, row, result) ->
                storeProduct(Math.floorDiv(getNanos(arguments, row), unitNanos), unitNanos, result, row);
    }

    private static StrictKernel createTimeOfDay(long resolutionNanos) {
        long dayNanos = SqlType.DATE.getResolutionNanos();
        return (arguments, row, result) -> {
            long nanos = Math.floorMod(arguments[0].getWords()[row], dayNanos);
            result.getWords()[row] = nanos - nanos % resolutionNanos;
        };
    }

    private static StrictKernel createDifference() {
        return (arguments, row, result) -> {
            long start = arguments[1].getWords()[row];
            long end = arguments[2].getWords()[row];
            // The distance between two timestamps always fits an unsigned word.
            long unitCount = Long.divideUnsigned(
                    Math.max(start, end) - Math.min(start, end), arguments[0].getWords()[row]);
            long sign = end < start ? -1 : 1;
            Decimals.multiply(0, unitCount, 0, sign >> 63, sign, 0, result, row);
        };
    }

    private static StrictKernel createCalendarTruncation(TemporalField dayOfUnit) {
        return (arguments, row, result) -> {
            LocalDate firstDay = toDate(getNanos(arguments, row)).with(dayOfUnit, 1);
            storeProduct(firstDay.toEpochDay(), DAY_NANOS, result, row);
        };
    }

    private static void storeProduct(long unitCount, long unitNanos, Vector result, int row) {
        Decimals.storeChecked(Math.multiplyHigh(unitCount, unitNanos), unitCount * unitNanos, result, row);
    }

    private static long getNanos(Vector[] arguments, int row) {
        return arguments[arguments.length - 1].getWords()[row];
    }

    private static LocalDate toDate(long nanos) {
        return LocalDate.ofEpochDay(Math.floorDiv(nanos, DAY_NANOS));
    }

    /** Adds the offset of a zone, which it looks up once for consecutive rows in the same second. */
    private static final class ZoneConversion implements StrictKernel {
        private final ZoneRules rules;
        private long cachedSecond = Long.MIN_VALUE;
        private long offsetNanos;

        ZoneConversion(ZoneRules rules) {
            this.rules = rules;
        }

        @Override
        public void computeRow(Vector[] arguments, int row, Vector result) {
            long nanos = arguments[0].getWords()[row];
            long second = Math.floorDiv(nanos, SECOND_NANOS);
            if (second != cachedSecond) {
                cachedSecond = second;
                offsetNanos = rules.getOffset(Instant.ofEpochSecond(second)).getTotalSeconds() * SECOND_NANOS;
            }
            long sum = nanos + offsetNanos;
            // Operands with equal signs give that sign to the exact sum. No others can overflow.
            Decimals.storeChecked(((nanos ^ offsetNanos) < 0 ? sum : nanos) >> 63, sum, result, row);
        }
    }
}
