package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.ZoneDatabase;
import io.bullpen.functions.TimeFunctions;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.Window;
import io.bullpen.sql.lexer.Timestamps;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds a call of TUMBLE, HOP, CUMULATE or SESSION. It adds no node, because GROUP BY later applies the window. */
final class WindowTableBinder {
    private static final int MAX_LENGTH_DAYS = 366;
    private static final long MAX_LENGTH_NANOS =
            Duration.ofDays(MAX_LENGTH_DAYS).toNanos();
    private static final int MAX_WINDOWS_PER_ROW = 100_000;
    private static final int MIN_BOUND_PRECISION = 3;
    private static final String TIME_ZONE = "time_zone";
    private static final String GAP_FILL = "gap_fill";

    private final BindingContext context;
    private final SqlCall call;
    private final String function;

    /** The parameter names in order. Those from the offset on are optional. */
    private final List<String> parameters;

    private final Map<String, SqlNode> arguments = new HashMap<>();

    WindowTableBinder(BindingContext context, SqlCall call) {
        this.context = context;
        this.call = call;
        function = SqlNodes.getFunctionName(call);
        parameters = switch (function) {
            case "TUMBLE" -> List.of("data", "timecol", "size", "offset", TIME_ZONE, GAP_FILL);
            case "HOP" -> List.of("data", "timecol", "slide", "size", "offset", TIME_ZONE, GAP_FILL);
            case "CUMULATE" -> List.of("data", "timecol", "step", "size", "offset", TIME_ZONE, GAP_FILL);
            case "SESSION" -> List.of("data", "timecol", "gap");
            default ->
                throw context.createUnsupportedError(
                        call,
                        "table function %s is not supported; use TUMBLE, HOP, CUMULATE, SESSION or LATEST"
                                .formatted(function));
        };
    }

    /** Binds the call. {@code sourceBinder} binds its table argument. */
    Relation bindWindow(Function<SqlNode, Relation> sourceBinder) {
        collectArguments();
        SqlNode table = SqlNodes.unwrapCall(getArgument("data"), SqlKind.SET_SEMANTICS_TABLE);
        Relation source = sourceBinder.apply(SqlNodes.unwrapCall(table, SqlKind.EXPLICIT_TABLE));
        requireGrouped(context, call, source);
        List<Expression> sessionKeys = bindSessionKeys(source);
        // The windows of delayed rows are as much later, and their columns undo that.
        long delayNanos = bindTimeColumn(source);
        Window window =
                sessionKeys == null ? delayWindow(bindIntervals(Window.Kind.valueOf(function)), delayNanos) : bindGap();
        UnaryOperator<Expression> undelay =
                time -> delayNanos == 0 ? time : Arithmetic.applyInterval(ScalarFunction.SUBTRACT, time, delayNanos);
        int timePrecision = sessionKeys == null
                ? 0
                : Objects.requireNonNull(source.eventTime()).type().precision();
        int precision = LongStream.of(window.sizeNanos(), window.slideNanos(), window.offsetNanos())
                .mapToInt(Timestamps::computePrecision)
                .reduce(Math.max(MIN_BOUND_PRECISION, timePrecision), Math::max);
        SqlType type = SqlType.ofTimestamp(precision);
        WindowColumns columns = new WindowColumns(
                window,
                context.createUngroupedBound("window_start", type),
                context.createUngroupedBound("window_end", type),
                false,
                sessionKeys,
                bindFillCount(window),
                TimeBounds.computeLagNanos(source));
        List<NameScope.Field> added = List.of(
                new NameScope.Field("", "window_start", undelay.apply(columns.start())),
                new NameScope.Field("", "window_end", undelay.apply(columns.end())),
                new NameScope.Field("", "window_time", undelay.apply(columns.buildTime())));
        // The columns of a stacked window replace those of the window below it.
        List<NameScope.Field> retained = source.scope().fields().stream()
                .filter(field -> added.stream().noneMatch(other -> other.name().equals(field.name())))
                .toList();
        return new Relation(source.node(), new NameScope(retained).appendFields(added), source.eventTime(), columns);
    }

    /** Refuses a {@code relation} with a window table function that no GROUP BY has applied. */
    static void requireGrouped(BindingContext context, SqlNode node, Relation relation) {
        WindowColumns window = relation.window();
        if (window != null && !window.grouped()) {
            throw context.createUnsupportedError(
                    node,
                    "the rows of %s must be aggregated; add GROUP BY window_start, window_end"
                            .formatted(
                                    window.isSession()
                                            ? "SESSION"
                                            : window.window().kind()));
        }
    }

    /** Returns the nanoseconds of an {@code interval} that measures a window or a frame. */
    static long requireLength(Expression interval, String description, long minimumNanos) {
        long nanos = Literals.requireIntervalNanos(interval, description);
        if (nanos < minimumNanos || nanos > MAX_LENGTH_NANOS) {
            throw new QueryException(
                    nanos < minimumNanos ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "%s is %s; use a positive interval of at most %d days"
                            .formatted(description, Duration.ofNanos(nanos), MAX_LENGTH_DAYS));
        }
        return nanos;
    }

    private void collectArguments() {
        if (call.operandCount() > parameters.size()) {
            throw createSignatureError();
        }
        for (int index = 0; index < call.operandCount(); index++) {
            SqlNode operand = call.operand(index);
            boolean isNamed = operand.getKind() == SqlKind.ARGUMENT_ASSIGNMENT;
            String name = isNamed
                    ? ((SqlCall) operand).operand(1).toString().toLowerCase(Locale.ROOT)
                    : derivePositionalName(index);
            if (!parameters.contains(name)
                    || arguments.put(name, SqlNodes.unwrapCall(operand, SqlKind.ARGUMENT_ASSIGNMENT)) != null) {
                throw createSignatureError();
            }
        }
    }

    /** A string in the position of the offset is the time zone. */
    private String derivePositionalName(int index) {
        return parameters.get(index).equals("offset") && call.operand(index) instanceof SqlCharStringLiteral
                ? TIME_ZONE
                : parameters.get(index);
    }

    private Window delayWindow(Window window, long delayNanos) {
        if (delayNanos != 0 && window.timeZone() != null) {
            throw context.createUnsupportedError(
                    call,
                    "windows in a time zone need the event time of the join, which is %s later; select that sum and use it"
                            .formatted(Duration.ofNanos(delayNanos)));
        }
        long periodNanos = window.kind() == Window.Kind.CUMULATE ? window.sizeNanos() : window.slideNanos();
        return new Window(
                window.kind(),
                window.sizeNanos(),
                window.slideNanos(),
                (window.offsetNanos() + delayNanos) % periodNanos,
                window.timeZone());
    }

    /** Returns how long joins have held the rows after the time that DESCRIPTOR names. */
    private long bindTimeColumn(Relation source) {
        if (!(getArgument("timecol") instanceof SqlCall descriptor
                && SqlNodes.getFunctionName(descriptor).equals("DESCRIPTOR")
                && descriptor.operandCount() == 1)) {
            throw createSignatureError();
        }
        SqlNode column = descriptor.operand(0);
        Long delayNanos = source.findDelayNanos(new ExpressionBinder(context, source.scope()).bindExpression(column));
        if (delayNanos == null) {
            throw context.createUnsupportedError(
                    column, "DESCRIPTOR must name the event time; " + source.describeEventTime());
        }
        return delayNanos;
    }

    private @Nullable List<Expression> bindSessionKeys(Relation source) {
        SqlNode data = getArgument("data");
        boolean session = function.equals("SESSION");
        if (!(data instanceof SqlCall table && table.getKind() == SqlKind.SET_SEMANTICS_TABLE)) {
            return session ? List.of() : null;
        }
        if (!session || !table.<SqlNodeList>operand(2).isEmpty()) {
            throw createSignatureError();
        }
        return new ExpressionBinder(context, source.scope()).bindExpressions(table.<SqlNodeList>operand(1));
    }

    private Window bindGap() {
        long gapNanos = bindLength("gap", 1);
        return new Window(Window.Kind.TUMBLE, gapNanos, gapNanos, 0);
    }

    private Window bindIntervals(Window.Kind kind) {
        long sizeNanos = bindLength("size", 1);
        long slideNanos = bindLength(parameters.get(2), 1);
        long offsetNanos = arguments.containsKey("offset") ? bindLength("offset", -MAX_LENGTH_NANOS) : 0;
        if (sizeNanos % slideNanos != 0) {
            throw context.createError(
                    getArgument("size"),
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the size of %s is %s; use a multiple of the %s %s, which is the argument before it"
                            .formatted(
                                    kind,
                                    Duration.ofNanos(sizeNanos),
                                    parameters.get(2),
                                    Duration.ofNanos(slideNanos)));
        }
        if (sizeNanos / slideNanos > MAX_WINDOWS_PER_ROW) {
            throw context.createError(
                    call,
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a row lies in up to %d windows, and the limit is %d; use a larger %s"
                            .formatted(sizeNanos / slideNanos, MAX_WINDOWS_PER_ROW, parameters.get(2)));
        }
        long periodNanos = kind == Window.Kind.CUMULATE ? sizeNanos : slideNanos;
        return new Window(kind, sizeNanos, slideNanos, Math.floorMod(offsetNanos, periodNanos), bindTimeZone());
    }

    private int bindFillCount(Window window) {
        if (!arguments.containsKey(GAP_FILL)) {
            return 0;
        }
        long count = bindLength(GAP_FILL, 1) / window.slideNanos();
        if (count < 1 || count > MAX_WINDOWS_PER_ROW) {
            throw context.createError(
                    getArgument(GAP_FILL),
                    SqlState.INVALID_PARAMETER_VALUE,
                    "GAP_FILL covers %d windows; use an interval of 1 to %d times the %s"
                            .formatted(count, MAX_WINDOWS_PER_ROW, parameters.get(2)));
        }
        return (int) count;
    }

    private @Nullable String bindTimeZone() {
        SqlNode argument = arguments.get(TIME_ZONE);
        if (argument == null) {
            return null;
        }
        if (!(argument instanceof SqlCharStringLiteral literal)) {
            throw createSignatureError();
        }
        String name = new Arguments(TIME_ZONE, List.of(Literals.ofString(literal.getValueAs(String.class))))
                .getWord(0, "UTC");
        return context.locateErrors(argument, () -> ZoneDatabase.qualifyId(TimeFunctions.parseZone(name)));
    }

    private long bindLength(String parameter, long minimumNanos) {
        return new ExpressionBinder(context, NameScope.EMPTY)
                .bindExpression(
                        getArgument(parameter),
                        interval -> requireLength(interval, "the " + parameter + " of " + function, minimumNanos));
    }

    private SqlNode getArgument(String parameter) {
        SqlNode argument = arguments.get(parameter);
        if (argument == null) {
            throw createSignatureError();
        }
        return argument;
    }

    private QueryException createSignatureError() {
        String signature = function.equals("SESSION")
                ? "TABLE t [PARTITION BY (keys)], DESCRIPTOR(time_column), gap"
                : "TABLE t, DESCRIPTOR(time_column), %s [, offset] [, 'time zone'] [, GAP_FILL => interval]"
                        .formatted(String.join(", ", parameters.subList(2, parameters.indexOf("offset"))));
        return context.createError(
                call,
                SqlState.UNDEFINED_FUNCTION,
                "the arguments of %1$s are invalid; write %1$s(%2$s)".formatted(function, signature));
    }
}
