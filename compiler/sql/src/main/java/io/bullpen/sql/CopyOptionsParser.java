package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the options of COPY, in parentheses or in PostgreSQL's older form {@code CSV HEADER DELIMITER AS ';'}. */
final class CopyOptionsParser {
    private final TokenCursor cursor;
    private final boolean loadsRows;
    private final Map<String, Token> tokensByOption = new HashMap<>();
    private boolean csv;
    private boolean parquet;
    private boolean header;
    private boolean replace;
    private char quote = '"';
    private @Nullable Character delimiter;
    private @Nullable Character escape;
    private @Nullable String nullText;

    /** {@code loadsRows} is true for COPY FROM, and false for COPY TO. */
    CopyOptionsParser(TokenCursor cursor, boolean loadsRows) {
        this.cursor = cursor;
        this.loadsRows = loadsRows;
    }

    /** Reads the options of COPY TO. */
    Statement readCopyOut(Statement source) {
        CopyOptions options = readOptions();
        if (!parquet) {
            return new Statement.CopyOut(source, options);
        }
        List.of("header", "delimiter", "null").forEach(option -> refuseOption(option, "FORMAT csv or text"));
        if (source instanceof Statement.Subscribe) {
            refuseOption("format", "csv or text for a subscription, because a Parquet file needs an end");
        }
        return new Statement.CopyParquet(source);
    }

    CopyOptions readOptions() {
        cursor.tryConsume("with");
        if (cursor.peekToken().matches("(")) {
            cursor.forEachElement(this::readOption);
        } else {
            while (!cursor.isAtEnd()) {
                readOption();
            }
        }
        if (!csv) {
            refuseOption("quote", "FORMAT csv");
            refuseOption("escape", "FORMAT csv");
            if (Objects.equals(delimiter, '\\')) {
                refuseOption("delimiter", "FORMAT csv if it is a backslash");
            }
        }
        if (!loadsRows) {
            refuseOption("replace", "COPY FROM");
        }
        char separator = Objects.requireNonNullElse(delimiter, csv ? ',' : '\t');
        char escapeCharacter = Objects.requireNonNullElse(escape, quote);
        if (csv && (separator == quote || separator == escapeCharacter)) {
            throw cursor.peekToken()
                    .createError(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "DELIMITER '%c' must differ from QUOTE and ESCAPE".formatted(separator));
        }
        String nullValue = Objects.requireNonNullElse(nullText, csv ? "" : "\\N");
        return new CopyOptions(csv, header, separator, quote, escapeCharacter, nullValue, replace);
    }

    private void refuseOption(String option, String requirement) {
        Token token = tokensByOption.get(option);
        if (token != null) {
            throw token.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "option %s requires %s".formatted(option.toUpperCase(Locale.ROOT), requirement));
        }
    }

    private void readOption() {
        Token name = cursor.readIdentifier("a COPY option");
        String option = name.matches("csv") ? "format" : name.value();
        if (tokensByOption.put(option, name) != null) {
            throw name.createError(
                    SqlState.SYNTAX_ERROR,
                    "option %s is repeated; set it once".formatted(option.toUpperCase(Locale.ROOT)));
        }
        switch (name.value()) {
            case "format" -> {
                String format = loadsRows ? readChoice("csv", "text") : readChoice("csv", "text", "parquet");
                csv = format.equals("csv");
                parquet = format.equals("parquet");
            }
            case "csv" -> csv = true;
            case "header" -> header = readBoolean();
            case "replace" -> replace = readBoolean();
            case "delimiter" -> delimiter = readCharacter();
            case "quote" -> quote = readCharacter();
            case "escape" -> escape = readCharacter();
            case "null" -> nullText = readString();
            case "encoding" -> readChoice("utf8", "utf-8");
            default ->
                throw cursor.createSyntaxError(
                        name, "expected FORMAT, HEADER, DELIMITER, QUOTE, ESCAPE, NULL, ENCODING or REPLACE");
        }
    }

    private String readChoice(String... choices) {
        Token token = cursor.readToken();
        String choice = token.value().toLowerCase(Locale.ROOT);
        if (!List.of(choices).contains(choice)) {
            throw token.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "COPY does not support \"%s\"; use %s".formatted(token.value(), String.join(" or ", choices)));
        }
        return choice;
    }

    /** Reads an optional Boolean value. An option without one is true. */
    private boolean readBoolean() {
        String value = cursor.peekToken().value().toLowerCase(Locale.ROOT);
        boolean isFalse = Set.of("false", "off", "0").contains(value);
        if (isFalse || Set.of("true", "on", "1").contains(value)) {
            cursor.readToken();
        }
        return !isFalse;
    }

    private char readCharacter() {
        Token token = cursor.peekToken();
        String value = readString();
        if (value.length() != 1 || value.equals("\n") || value.equals("\r")) {
            throw token.createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "COPY option cannot be '%s'; use one character other than a line break, or E'\\t' for a tab"
                            .formatted(value));
        }
        return value.charAt(0);
    }

    private String readString() {
        cursor.tryConsume("as");
        return cursor.readToken(Token.Kind.STRING, "a string in single quotes").value();
    }
}
