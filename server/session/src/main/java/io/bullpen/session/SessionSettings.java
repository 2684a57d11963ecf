package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.session.system.SessionContext;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.ResultTableBuilder;
import io.bullpen.sql.Statement;
import io.bullpen.sql.ValueText;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The values of a session's {@link Setting}s. */
final class SessionSettings {
    private static final List<Setting> REPORTED_SETTINGS = List.of(
            Setting.APPLICATION_NAME,
            Setting.CLIENT_ENCODING,
            Setting.DATE_STYLE,
            Setting.INTEGER_DATETIMES,
            Setting.INTERVAL_STYLE,
            Setting.SERVER_ENCODING,
            Setting.SERVER_VERSION,
            Setting.SERVER_VERSION_NUM,
            Setting.STANDARD_CONFORMING_STRINGS,
            Setting.TIME_ZONE);

    /** Drivers propose these from the client's locale without being asked, and adopt the values that are reported. */
    private static final List<Setting> NEGOTIATED_SETTINGS = List.of(Setting.CLIENT_ENCODING, Setting.TIME_ZONE);

    private static final Pattern STARTUP_OPTION =
            Pattern.compile("\\s*(?:-c\\s*|--)(?<name>[\\w.-]+)=(?<value>(?:\\\\.|\\S)*+)");

    private final String user;
    private final Map<Setting, String> startupValues = new EnumMap<>(Setting.class);
    private final Map<Setting, String> sessionValues = new EnumMap<>(Setting.class);
    private final Map<Setting, String> localValues = new EnumMap<>(Setting.class);
    private Map<Setting, String> sessionValuesAtBegin = Map.of();
    private Map<String, String> reportedSettings = Map.of();
    private boolean inTransactionBlock;
    private boolean hasProposedLocalZone;

    SessionSettings(String user) {
        this.user = user;
    }

    Map<String, String> getReportedSettings() {
        // Of these settings, only the application's name has more than one value.
        if (!getValue(Setting.APPLICATION_NAME).equals(reportedSettings.get(Setting.APPLICATION_NAME.getSqlName()))) {
            reportedSettings = REPORTED_SETTINGS.stream()
                    .collect(Collectors.toUnmodifiableMap(Setting::getSqlName, this::getValue));
        }
        return reportedSettings;
    }

    boolean hasLocalReads() {
        return "on".equals(startupValues.get(Setting.LOCAL_READS));
    }

    boolean isReadOnly() {
        return Setting.isTrue(getValue(Setting.TRANSACTION_READ_ONLY));
    }

    boolean areNoticesEnabled() {
        return !getValue(Setting.CLIENT_MIN_MESSAGES).matches("(?i)warning|error");
    }

    Duration getStatementTimeout() {
        return Setting.parseTimeout(getValue(Setting.STATEMENT_TIMEOUT)).orElseThrow();
    }

    /** Returns the event time from which changes of reference tables apply, or null for the earliest possible one. */
    @Nullable
    Long findEffectiveNanos() {
        String text = getValue(Setting.EFFECTIVE_TIME);
        return text.isEmpty() ? null : ValueText.parseTimestamp(text);
    }

    boolean isInTransactionBlock() {
        return inTransactionBlock;
    }

    boolean hasLocalTimeZone() {
        return hasProposedLocalZone && !startupValues.containsKey(Setting.TIME_ZONE);
    }

    void beginBlock() {
        if (!inTransactionBlock) {
            sessionValuesAtBegin = Map.copyOf(sessionValues);
            if (isReadOnly()) {
                // A later change of the default must not make this block writable.
                localValues.put(Setting.TRANSACTION_READ_ONLY, getValue(Setting.TRANSACTION_READ_ONLY));
            }
        }
        inTransactionBlock = true;
    }

    /** Undoes the assignments since the last block began. */
    void restoreValues() {
        sessionValues.clear();
        sessionValues.putAll(sessionValuesAtBegin);
    }

    void endBlock() {
        inTransactionBlock = false;
        localValues.clear();
    }

    private void setStartupValue(String name, String value, Consumer<String> notices) {
        Setting setting = Setting.requireSetting(name);
        if (NEGOTIATED_SETTINGS.contains(setting) && !setting.acceptsValue(value)) {
            hasProposedLocalZone |= setting == Setting.TIME_ZONE;
            notices.accept("the session's %s is %s, and not the client's \"%s\""
                    .formatted(setting.getSqlName(), getValue(setting), value));
        } else {
            startupValues.put(setting, setting.normalizeValue(value));
        }
    }

    void setStartupParameters(Map<String, String> parameters, Consumer<String> notices) {
        parameters.forEach((name, value) -> {
            if (name.equals("options")) {
                setStartupOptions(value);
            } else {
                setStartupValue(name, value, notices);
            }
        });
    }

    /** Applies the start-up parameter {@code options}, in which a backslash escapes a space. */
    private void setStartupOptions(String options) {
        Matcher option = STARTUP_OPTION.matcher(options);
        for (int start = 0; !options.substring(start).isBlank(); start = option.end()) {
            if (!option.region(start, options.length()).lookingAt()) {
                throw new QueryException(
                        SqlState.SYNTAX_ERROR,
                        "connection option \"%s\" is not supported; use -c name=value"
                                .formatted(options.substring(start).strip()));
            }
            Setting setting = Setting.requireSetting(option.group("name").replace('-', '_'));
            startupValues.put(
                    setting, setting.normalizeValue(option.group("value").replaceAll("\\\\(.)", "$1")));
        }
    }

    /** Applies all {@code assignments}, or none if a value is not supported. */
    void setValues(List<Statement.SetParameter> assignments) {
        checkValues(assignments);
        assignments.forEach(this::setValue);
    }

    void checkValues(List<Statement.SetParameter> assignments) {
        assignments.forEach(this::resolveValue);
    }

    void setValue(Statement.SetParameter assignment) {
        if (assignment.value() == null && assignment.name().equals("all")) {
            sessionValues.clear();
            localValues.keySet().removeIf(setting -> setting != Setting.TRANSACTION_READ_ONLY);
            return;
        }
        Setting setting = Setting.requireSetting(assignment.name());
        String value = resolveValue(assignment);
        if (!assignment.local() && setting != Setting.TRANSACTION_READ_ONLY) {
            localValues.remove(setting);
            sessionValues.put(setting, value);
        } else if (inTransactionBlock) {
            localValues.put(setting, value);
        } else if (!value.equals(getValue(setting))) {
            throw new QueryException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION,
                    "this change of %s applies to a transaction block; run BEGIN first"
                            .formatted(setting.getSqlName()));
        }
    }

    Optional<ResultTable> findView(String subject) {
        if (subject.equals("all")) {
            return Optional.of(new ResultTableBuilder<>(List.of(Setting.values()))
                    .addText("name", Setting::getSqlName)
                    .addText("setting", this::getValue)
                    .build());
        }
        String name = switch (subject) {
            case "time zone" -> "TimeZone";
            case "transaction isolation level" -> "transaction_isolation";
            default -> subject;
        };
        return createValueView(
                name, Setting.findSetting(name).map(this::getValue).orElse(null));
    }

    SessionContext createContext(ReadAccess access) {
        return new SessionContext(
                access.getCatalog(),
                access::canRead,
                user,
                Arrays.stream(Setting.values()).collect(Collectors.toMap(Setting::getSqlName, this::getValue)));
    }

    private String resolveValue(Statement.SetParameter assignment) {
        Setting setting = Setting.requireSetting(assignment.name());
        String value = assignment.value();
        String resolved = value == null ? getResetValue(setting) : setting.normalizeValue(value);
        if (setting == Setting.LOCAL_READS && !resolved.equals(getResetValue(setting))) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "local_reads is fixed for a connection; connect with options=-c local_reads=" + resolved);
        }
        return resolved;
    }

    private String getValue(Setting setting) {
        return localValues.getOrDefault(setting, sessionValues.getOrDefault(setting, getResetValue(setting)));
    }

    private String getResetValue(Setting setting) {
        return startupValues.getOrDefault(
                setting,
                setting == Setting.TRANSACTION_READ_ONLY
                        ? getValue(Setting.DEFAULT_TRANSACTION_READ_ONLY)
                        : setting.getDefaultValue());
    }

    private static Optional<ResultTable> createValueView(String name, @Nullable String value) {
        return Optional.ofNullable(value).map(text -> ResultTable.ofLines(name, List.of(text)));
    }
}
