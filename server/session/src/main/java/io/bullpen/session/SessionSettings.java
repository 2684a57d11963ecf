package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL settings and functions that drivers use when they connect. None of them changes a result. */
final class SessionSettings {
    private static final String COMPATIBLE_VERSION = "15.0";
    private static final Map<String, String> FIXED_VALUES = Map.of(
            "server_version", COMPATIBLE_VERSION,
            "server_version_num", "150000",
            "server_encoding", "UTF8",
            "client_encoding", "UTF8",
            "DateStyle", "ISO, MDY",
            "IntervalStyle", "postgres",
            "TimeZone", "UTC",
            "integer_datetimes", "on",
            "standard_conforming_strings", "on",
            "transaction_isolation", "read committed");
    private static final Pattern COMPATIBLE_ENCODING = Pattern.compile("(?i)utf-?8|unicode|sql_ascii");
    private static final Pattern FUNCTION_QUERY =
            Pattern.compile("(?i)select\\s+(?:pg_catalog\\.)?(\\w+)\\s*(?:\\(\\s*\\))?");
    private static final int MAX_SETTINGS = 1_000;

    private final String user;
    private final SortedMap<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    SessionSettings(String user) {
        this.user = user;
        values.putAll(FIXED_VALUES);
    }

    Map<String, String> getReportedSettings() {
        return FIXED_VALUES;
    }

    /** Stores {@code value} for {@code SHOW}, or resets the setting if it is null. A fixed setting keeps its value. */
    void setValue(String name, @Nullable String value) {
        if (value == null) {
            values.keySet().removeIf(key -> name.equals("all") || key.equalsIgnoreCase(name));
        } else if (name.equalsIgnoreCase("client_encoding")
                && !COMPATIBLE_ENCODING.matcher(value).matches()) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "client_encoding \"%s\" is not supported; use UTF8".formatted(value));
        } else if (values.size() >= MAX_SETTINGS) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the session has %d settings; run RESET ALL".formatted(MAX_SETTINGS));
        } else {
            values.put(name, value);
        }
        values.putAll(FIXED_VALUES);
    }

    Optional<ResultTable> findView(String subject) {
        if (subject.equals("all")) {
            return Optional.of(new ResultTableBuilder<>(values.entrySet())
                    .addText("name", Map.Entry::getKey)
                    .addText("setting", Map.Entry::getValue)
                    .build());
        }
        String name = switch (subject) {
            case "time zone" -> "TimeZone";
            case "transaction isolation level" -> "transaction_isolation";
            default -> subject;
        };
        return createValueView(name, values.get(name));
    }

    /** Answers a SELECT of one session information function, such as {@code SELECT version()}. */
    Optional<ResultTable> answerDriverQuery(String sql) {
        Matcher query = FUNCTION_QUERY.matcher(sql);
        if (!query.matches()) {
            return Optional.empty();
        }
        String function = query.group(1).toLowerCase(Locale.ROOT);
        String value = switch (function) {
            case "version" -> "PostgreSQL " + COMPATIBLE_VERSION + " (Bullpen)";
            case "current_database", "current_catalog" -> "bullpen";
            case "current_schema" -> "public";
            case "current_user", "session_user" -> user;
            default -> null;
        };
        return createValueView(function, value);
    }

    private static Optional<ResultTable> createValueView(String name, @Nullable String value) {
        return Optional.ofNullable(value).map(text -> ResultTable.ofLines(name, List.of(text)));
    }
}
