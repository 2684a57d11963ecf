package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.ValueText;
import io.bullpen.sql.lexer.Intervals;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The PostgreSQL settings of a session. Each accepts only the values with which a session behaves as requested. */
enum Setting {
    APPLICATION_NAME("application_name", "", matchPattern("(?s).{0,1000}"), "at most 1,000 characters"),
    CLIENT_ENCODING("client_encoding", "UTF8", "'?(utf-?8|unicode|sql_ascii)'?"),
    CLIENT_MIN_MESSAGES(
            "client_min_messages",
            "notice",
            matchPattern("debug[1-5]?|log|info|notice|warning|error"),
            "notice, warning or error"),
    /** The field order applies only to ambiguous dates, which are refused. */
    DATE_STYLE("DateStyle", "ISO, MDY", "iso(, *(mdy|dmy|ymd))?"),
    DEFAULT_TRANSACTION_ISOLATION("default_transaction_isolation", "read committed", "read (un)?committed"),
    DEFAULT_TRANSACTION_READ_ONLY("default_transaction_read_only", "off", Setting::isBoolean, "on or off"),
    EFFECTIVE_TIME(
            "effective_time", "", Setting::isTimestamp, "a timestamp such as '2027-01-11 09:30:00-05', or '' for none"),
    /** Every positive value selects the shortest text that identifies a DOUBLE. */
    EXTRA_FLOAT_DIGITS("extra_float_digits", "1", "[123]"),
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("idle_in_transaction_session_timeout", "0", "0"),
    INTEGER_DATETIMES("integer_datetimes", "on", Setting::isTrue, "on"),
    INTERVAL_STYLE("IntervalStyle", "postgres", "postgres"),
    /** Has an effect only at start-up. */
    LOCAL_READS("local_reads", "off", Setting::isBoolean, "on or off"),
    LOCK_TIMEOUT("lock_timeout", "0", "0"),
    SEARCH_PATH("search_path", "public", "(.*, *)?\"?public\"?( *,.*)?"),
    SERVER_ENCODING("server_encoding", "UTF8", "utf8"),
    SERVER_VERSION("server_version", "15.0", "15\\.0"),
    SERVER_VERSION_NUM("server_version_num", "150000", "150000"),
    STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", Setting::isTrue, "on"),
    STATEMENT_TIMEOUT(
            "statement_timeout",
            "0",
            text -> parseTimeout(text).isPresent(),
            "milliseconds, a duration such as '30s', or 0 for none"),
    TIME_ZONE(
            "TimeZone",
            "UTC",
            matchPattern("(etc/)?(utc|uct|gmt|universal|zulu)([+-]?0)?|z|local|[+-]?00?(:00)?"),
            "UTC, and write an offset in a timestamp of another zone, as in '2027-01-08 09:30:00-05'"),
    TRANSACTION_ISOLATION("transaction_isolation", "read committed", "read (un)?committed"),
    TRANSACTION_READ_ONLY("transaction_read_only", "off", Setting::isBoolean, "on or off");

    private final String sqlName;
    private final String defaultValue;

    @SuppressWarnings("ImmutableEnumChecker") // The predicates have no state.
    private final Predicate<String> validator;

    private final String expectedValues;

    /** Defines a setting with one behavior, whose spellings match {@code pattern}. */
    Setting(String sqlName, String value, String pattern) {
        this(sqlName, value, matchPattern(pattern), "'" + value + "'");
    }

    Setting(String sqlName, String defaultValue, Predicate<String> validator, String expectedValues) {
        this.sqlName = sqlName;
        this.defaultValue = defaultValue;
        this.validator = validator;
        this.expectedValues = expectedValues;
    }

    static Optional<Setting> findSetting(String name) {
        return Arrays.stream(values())
                .filter(setting -> setting.sqlName.equalsIgnoreCase(name))
                .findFirst();
    }

    static Setting requireSetting(String name) {
        return findSetting(name)
                .orElseThrow(() -> new QueryException(
                        SqlState.UNDEFINED_OBJECT,
                        "setting \"%s\" is not supported; SHOW ALL lists the settings".formatted(name)));
    }

    static boolean isTrue(String text) {
        return text.matches("(?i)on|true|yes|1");
    }

    /** Parses a duration, which is in milliseconds if it has no unit. */
    static Optional<Duration> parseTimeout(String text) {
        return Optional.ofNullable(Intervals.tryParseDuration(text.matches("[0-9]+") ? text + "ms" : text))
                .map(Duration::ofNanos)
                .filter(timeout -> !timeout.isNegative());
    }

    String getSqlName() {
        return sqlName;
    }

    String getDefaultValue() {
        return defaultValue;
    }

    boolean acceptsValue(String value) {
        return validator.test(value);
    }

    /** Returns {@code value} as {@code SHOW} prints it, or throws if it is not supported. */
    String normalizeValue(String value) {
        if (!acceptsValue(value)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "%s \"%.100s\" is not supported; use %s".formatted(sqlName, value, expectedValues));
        }
        return switch (this) {
            case APPLICATION_NAME,
                    CLIENT_MIN_MESSAGES,
                    EFFECTIVE_TIME,
                    EXTRA_FLOAT_DIGITS,
                    SEARCH_PATH,
                    STATEMENT_TIMEOUT -> value;
            case LOCAL_READS, DEFAULT_TRANSACTION_READ_ONLY, TRANSACTION_READ_ONLY -> isTrue(value) ? "on" : "off";
            default -> defaultValue;
        };
    }

    private static boolean isTimestamp(String text) {
        try {
            return text.isEmpty() || ValueText.parseTimestamp(text) > Long.MIN_VALUE;
        } catch (QueryException _) {
            return false;
        }
    }

    private static boolean isBoolean(String text) {
        return isTrue(text) || text.matches("(?i)off|false|no|0");
    }

    private static Predicate<String> matchPattern(String pattern) {
        return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).asMatchPredicate();
    }
}
