package io.bullpen.sql;

import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Timestamps;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The validated {@code WITH} clause of a query. A null component leaves the choice to the engine.
 *
 * @param startNanos null for {@code 'latest'}, and {@code Long.MIN_VALUE} for {@code 'earliest'}
 * @param retentionMillis the retention of the result topic; -1 for {@code 'unlimited'}
 * @param written the clause as written. In a replacement, an empty value restores the default
 */
public record QueryOptions(
        @Nullable DataFormat format,
        @Nullable Long startNanos,
        @Nullable Strategy strategy,
        @Nullable Integer partitionCount,
        @Nullable Long retentionMillis,
        QueryLimits limits,
        SortedMap<String, String> written) {
    public static final QueryOptions DEFAULT =
            new QueryOptions(null, null, null, null, null, QueryLimits.DEFAULT, Collections.emptySortedMap());

    /** The options that apply to one statement, and are not stored with the query. */
    public static final Set<String> STATEMENT_NAMES = Set.of("state", "admission");

    private static final List<String> NAMES = List.of(
            "topic",
            "format",
            "start",
            "partitioning",
            "partitions",
            "retention",
            "max-state",
            "max-output-rate",
            "state",
            "admission");
    private static final List<String> RESUME_NAMES = List.of("start", "max-state", "max-output-rate");
    private static final Pattern SIZE = Pattern.compile("([1-9]\\d{0,5}) *([KMGT]?B)");
    private static final List<String> SIZE_UNITS = List.of("B", "KB", "MB", "GB", "TB");
    private static final int MAX_PARTITION_COUNT = 4_096;

    /** Formats {@code byteCount} as the value of an option, in the largest unit that divides it. */
    public static String formatSize(long byteCount) {
        int unitIndex = Math.min(Long.numberOfTrailingZeros(byteCount) / 10, SIZE_UNITS.size() - 1);
        return (byteCount >> (10 * unitIndex)) + " " + SIZE_UNITS.get(unitIndex);
    }

    /** Returns the result topic that the user chose, or null. */
    public @Nullable String findTopic() {
        return written.get("topic");
    }

    /** Returns true if a replacement is to begin with empty state. */
    public boolean discardsState() {
        return written.containsKey("state");
    }

    /** Returns true if the query is to be created although it is not expected to fit. */
    public boolean forcesAdmission() {
        return written.containsKey("admission");
    }

    public QueryOptions withWritten(SortedMap<String, String> newWritten) {
        return new QueryOptions(format, startNanos, strategy, partitionCount, retentionMillis, limits, newWritten);
    }

    /** Returns the limits that the clause names, and the others from {@code inherited}. */
    public QueryLimits overrideLimits(QueryLimits inherited) {
        return new QueryLimits(
                (written.containsKey("max-state") ? limits : inherited).maxStateBytes(),
                (written.containsKey("max-output-rate") ? limits : inherited).maxOutputRate());
    }

    static QueryOptions readOptions(TokenCursor cursor) {
        return validateOptions(new OptionList(cursor, NAMES));
    }

    static QueryOptions readResumeOptions(TokenCursor cursor) {
        return validateOptions(new OptionList(cursor, RESUME_NAMES));
    }

    private static QueryOptions validateOptions(OptionList options) {
        Strategy strategy = options.hasValue("partitioning", "auto")
                ? null
                : options.findConstant(
                        "partitioning", Strategy.class, "'auto', 'key', 'two-phase', 'time' or 'single'");
        var _ = options.findValue(
                "state",
                text -> text.equalsIgnoreCase("empty") ? text : null,
                "'empty', or omit the option to keep the state");
        var _ = options.findValue(
                "admission",
                text -> text.equalsIgnoreCase("force") ? text : null,
                "'force', or omit the option to refuse a query that cannot fit");
        var _ = options.findTopic();
        Token partitions = options.findToken("partitions");
        return new QueryOptions(
                options.findFormat(),
                findStartNanos(options),
                strategy,
                partitions == null
                        ? null
                        : TokenCursor.parseInteger(partitions, "'partitions'", 1, MAX_PARTITION_COUNT),
                findRetentionMillis(options),
                new QueryLimits(findStateLimit(options), findOutputLimit(options)),
                options.toMap());
    }

    static @Nullable Long findStateLimit(OptionList options) {
        return findLimit(options, "max-state", QueryOptions::tryParseSize, "a size such as '512 MB'");
    }

    static @Nullable Long findOutputLimit(OptionList options) {
        return findLimit(
                options, "max-output-rate", QueryOptions::tryParseCount, "a positive number of rows per second");
    }

    static @Nullable Long findLimit(
            OptionList options, String name, Function<String, @Nullable Long> parser, String expected) {
        if (options.hasValue(name, "unlimited")) {
            return Long.MAX_VALUE;
        }
        return options.findValue(name, parser, "'unlimited' or " + expected);
    }

    private static @Nullable Long tryParseSize(String text) {
        Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
        return size.matches() ? Long.parseLong(size.group(1)) << (10 * SIZE_UNITS.indexOf(size.group(2))) : null;
    }

    private static @Nullable Long tryParseCount(String text) {
        return text.matches("[1-9]\\d{0,17}") ? Long.valueOf(text) : null;
    }

    private static @Nullable Long findStartNanos(OptionList options) {
        if (options.hasValue("start", "earliest")) {
            return Long.MIN_VALUE;
        }
        String expected = "'latest', 'earliest' or a timestamp such as '2027-01-08 14:30:00'";
        return options.hasValue("start", "latest")
                ? null
                : options.findValue("start", Timestamps::tryParseTimestamp, expected);
    }

    private static @Nullable Long findRetentionMillis(OptionList options) {
        return options.findValue(
                "retention", QueryOptions::tryParseRetentionMillis, "'unlimited' or a positive duration such as '7 d'");
    }

    /** Returns the value of the option {@code 'retention'}, which is -1 for {@code 'unlimited'}. */
    public static @Nullable Long tryParseRetentionMillis(String text) {
        if (text.equalsIgnoreCase("unlimited")) {
            return -1L;
        }
        Long nanos = Intervals.tryParsePositiveDuration(text);
        return nanos == null ? null : Math.ceilDiv(nanos, 1_000_000L);
    }
}
