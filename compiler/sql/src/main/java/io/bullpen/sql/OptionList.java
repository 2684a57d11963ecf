package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@code WITH ('name' = 'value', ...)} clause of a table or a query. */
final class OptionList {
    private static final Pattern TOPIC_NAME = Pattern.compile("(?!\\.{1,2}$)[a-zA-Z0-9._-]{1,249}");

    private final SortedMap<String, Token> values = new TreeMap<>();

    /** Reads the clause if it is next, and refuses options outside {@code knownNames}, which may end in {@code .*}. */
    OptionList(TokenCursor cursor, List<String> knownNames) {
        if (cursor.peekToken(1).matches("(") && cursor.tryConsume("with")) {
            cursor.forEachElement(() -> readOption(cursor, knownNames));
        }
    }

    private OptionList() {}

    /** Reads {@code SET ('name' = 'value', ...)}, which must be next. */
    static OptionList readSetClause(TokenCursor cursor, List<String> knownNames) {
        OptionList options = new OptionList();
        cursor.expectTokens("set");
        cursor.forEachElement(() -> options.readOption(cursor, knownNames));
        return options;
    }

    static String readName(TokenCursor cursor, List<String> knownNames) {
        Token key = cursor.readToken(Token.Kind.STRING, "an option name in single quotes");
        String name = key.value().toLowerCase(Locale.ROOT);
        if (name.contains("*") || !knownNames.contains(name.replaceFirst("\\.[a-z0-9._-]+\\z", ".*"))) {
            throw key.createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "option '%s' is unknown; the options are '%s'".formatted(name, String.join("', '", knownNames)));
        }
        return name;
    }

    private void readOption(TokenCursor cursor, List<String> knownNames) {
        Token key = cursor.peekToken();
        String name = readName(cursor, knownNames);
        cursor.expectTokens("=");
        Token value = cursor.peekToken().kind() == Token.Kind.NUMBER
                ? cursor.readToken()
                : cursor.readToken(Token.Kind.STRING, "an option value in single quotes");
        if (values.put(name, value) != null) {
            throw key.createError(SqlState.SYNTAX_ERROR, "option '%s' is repeated; set it once".formatted(name));
        }
    }

    @Nullable
    Token findToken(String name) {
        return values.get(name);
    }

    /** Returns true if the option {@code name} is {@code keyword}, in any case. */
    boolean hasValue(String name, String keyword) {
        Token token = values.get(name);
        return token != null && token.value().equalsIgnoreCase(keyword);
    }

    /**
     * Returns the parsed option {@code name}, or null if it is absent.
     *
     * @param parser returns null for an invalid value
     * @param expected describes the valid values
     */
    <T> @Nullable T findValue(String name, Function<String, @Nullable T> parser, String expected) {
        Token token = values.get(name);
        if (token == null) {
            return null;
        }
        T value = parser.apply(token.value());
        if (value == null) {
            throw token.createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "option '%s' cannot be '%s'; use %s".formatted(name, token.value(), expected));
        }
        return value;
    }

    /** Returns the constant that the option names, with a hyphen for each underscore. */
    <E extends Enum<E>> @Nullable E findConstant(String name, Class<E> type, String expected) {
        return findValue(
                name,
                text -> Arrays.stream(type.getEnumConstants())
                        .filter(constant -> constant.name().replace('_', '-').equalsIgnoreCase(text))
                        .findFirst()
                        .orElse(null),
                expected);
    }

    @Nullable
    String findTopic() {
        return findValue(
                "topic", text -> TOPIC_NAME.matcher(text).matches() ? text : null, "the name of one Kafka topic");
    }

    @Nullable
    DataFormat findFormat() {
        return findConstant(
                "format",
                DataFormat.class,
                Arrays.stream(DataFormat.values())
                        .map(DataFormat::getSqlName)
                        .collect(Collectors.joining("', '", "one of '", "'")));
    }

    SortedMap<String, String> toMap() {
        SortedMap<String, String> written = new TreeMap<>();
        values.forEach((name, token) -> written.put(name, token.value()));
        return Collections.unmodifiableSortedMap(written);
    }
}
