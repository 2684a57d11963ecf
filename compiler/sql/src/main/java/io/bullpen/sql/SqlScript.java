package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.sql.lexer.Lexer;
import io.bullpen.sql.lexer.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Lexical operations on a script. They respect quotes and comments, and accept invalid SQL. */
public final class SqlScript {
    /** A line with a command for the client, such as {@code \copy}. The groups are its name and its argument. */
    public static final Pattern META_COMMAND = Pattern.compile("(?m)^[\\h\\uFEFF]*\\\\([\\w?]*)\\h*(.*?);?\\h*$");

    private static final int MAX_PARAMETER_NUMBER = 65_535;

    private SqlScript() {}

    /** Returns the statements of {@code script}, without semicolons, surrounding comments and empty statements. */
    public static List<SqlText> splitStatements(String script) {
        return splitStatements(script, 0);
    }

    private static List<SqlText> splitStatements(String script, int offset) {
        List<SqlText> statements = new ArrayList<>();
        Lexer lexer = new Lexer(script, 0);
        Token token = lexer.readToken();
        while (token.kind() != Token.Kind.END) {
            int start = token.start();
            int end = start;
            for (; token.kind() != Token.Kind.END && !token.matches(";"); token = lexer.readToken()) {
                end = token.end();
            }
            if (end > start) {
                statements.add(new SqlText(script.substring(start, end), offset + start));
            }
            token = lexer.readToken();
        }
        return statements;
    }

    /** Returns the statements of {@code script}, and each {@link #META_COMMAND} between them. */
    public static List<SqlText> splitCommands(String script) {
        List<SqlText> commands = new ArrayList<>();
        int start = 0;
        for (Matcher command = META_COMMAND.matcher(script); command.find(); ) {
            String statements = script.substring(start, command.start());
            if (isComplete(statements)) {
                commands.addAll(splitStatements(statements, start));
                commands.add(new SqlText(command.group(), command.start()));
                start = command.end();
            }
        }
        commands.addAll(splitStatements(script.substring(start), start));
        return commands;
    }

    /** Returns the 1-based number of the line that contains {@code index}. */
    public static long findLineNumber(String script, int index) {
        return (script.substring(0, index) + " ").lines().count();
    }

    /** Returns true unless the last statement of {@code script} lacks its semicolon. */
    public static boolean isComplete(String script) {
        Lexer lexer = new Lexer(script, 0);
        boolean complete = true;
        for (Token token = lexer.readToken(); token.kind() != Token.Kind.END; token = lexer.readToken()) {
            complete = token.matches(";");
        }
        return complete;
    }

    public static long countTokens(String script) {
        return streamTokens(script).count();
    }

    /** Returns the highest n of the placeholders {@code $n}, or 0 if there is none. */
    public static int countParameters(String script) {
        return findParameters(script).stream()
                .mapToInt(SqlScript::parseParameterNumber)
                .max()
                .orElse(0);
    }

    /** Replaces each {@code $n} by element n - 1 of {@code literals}, which are SQL text. */
    public static String bindParameters(String script, List<String> literals) {
        return bindParameters(script, parameter -> {
            int number = parseParameterNumber(parameter);
            if (number > literals.size()) {
                throw parameter.createError(
                        SqlState.PROTOCOL_VIOLATION,
                        "parameter $%d has no value; %d values were bound".formatted(number, literals.size()));
            }
            return literals.get(number - 1);
        });
    }

    /** Replaces each placeholder by the SQL text that {@code formatter} returns for it. */
    public static String bindParameters(String script, Function<Token, String> formatter) {
        StringBuilder bound = new StringBuilder();
        int copiedEnd = 0;
        for (Token parameter : findParameters(script)) {
            // The spaces keep "-$1" with a negative value from becoming a comment.
            bound.append(script, copiedEnd, parameter.start())
                    .append(' ')
                    .append(formatter.apply(parameter))
                    .append(' ');
            copiedEnd = parameter.end();
        }
        return bound.append(script, copiedEnd, script.length()).toString();
    }

    /** Returns {@code value} as a string literal, which takes the type that its context requires. */
    public static String quoteString(String value) {
        return "'" + value.replace("'", "''") + "'";
    }

    public static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns true if the texts differ only in layout, comments and the case of unquoted words. */
    public static boolean hasSameTokens(String first, String second) {
        Function<Token, List<?>> content = token -> List.of(token.kind(), token.value());
        return streamTokens(first)
                .map(content)
                .toList()
                .equals(streamTokens(second).map(content).toList());
    }

    public static List<Token> findParameters(String script) {
        return streamTokens(script)
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .toList();
    }

    /**
     * Returns the placeholders that stand where the grammar may require a plain literal: a count, an interval, or the value of
     * a setting or option. The type of such a literal cannot affect a result.
     */
    public static Set<Token> findLiteralParameters(String script) {
        List<Token> tokens = streamTokens(script + "\n;").toList();
        Set<Token> placeholders = new HashSet<>();
        // The nesting depths that are within a list of GROUP BY, ORDER BY or DISTINCT ON, where only a plain number is
        // a position.
        Set<Integer> listDepths = new HashSet<>();
        int depth = 0;
        for (int index = 1; index < tokens.size() - 1; index++) {
            Token token = tokens.get(index);
            Token previous = tokens.get(index - 1);
            Token next = tokens.get(index + 1);
            if (token.matches("(")) {
                depth++;
                if (index > 1 && previous.matches("on") && tokens.get(index - 2).matches("distinct")) {
                    listDepths.add(depth);
                }
            } else if (token.matches(")")) {
                listDepths.remove(depth--);
            } else if (token.matches("select")) {
                listDepths.remove(depth);
            } else if (token.matches("by")) {
                listDepths.add(depth);
            } else if (token.kind() == Token.Kind.PARAMETER
                    && (requiresLiteral(previous, next) || isListTerm(tokens, index, depth, listDepths))) {
                placeholders.add(token);
            }
        }
        return placeholders;
    }

    /** Returns true if the token at {@code index}, with any parentheses around it, is a whole term of a list. */
    private static boolean isListTerm(List<Token> tokens, int index, int depth, Set<Integer> listDepths) {
        for (int distance = 1; distance <= index && index + distance < tokens.size(); distance++) {
            Token previous = tokens.get(index - distance);
            Token next = tokens.get(index + distance);
            if (listDepths.contains(depth - distance + 1)) {
                return isWholeTerm(previous, next);
            }
            if (!previous.matches("(") || !next.matches(")")) {
                break;
            }
        }
        return false;
    }

    private static boolean isWholeTerm(Token previous, Token next) {
        return Stream.of("by", ",", "(").anyMatch(previous::matches)
                && (next.kind() != Token.Kind.SYMBOL || Stream.of(",", ")", ";").anyMatch(next::matches));
    }

    private static boolean requiresLiteral(Token previous, Token next) {
        return Stream.of("interval", "limit", "offset", "fetch", "forward", "first", "next", "partition", "to")
                        .anyMatch(previous::matches)
                || Stream.of("preceding", "following").anyMatch(next::matches)
                || (previous.matches("=") && Stream.of(",", ")", ";").anyMatch(next::matches));
    }

    public static int parseParameterNumber(Token parameter) {
        String digits = parameter.value().substring(1);
        int number = digits.length() > 5 ? 0 : Integer.parseInt(digits);
        if (number < 1 || number > MAX_PARAMETER_NUMBER) {
            throw parameter.createError(
                    SqlState.SYNTAX_ERROR, "parameter numbers range from $1 to $" + MAX_PARAMETER_NUMBER);
        }
        return number;
    }

    private static Stream<Token> streamTokens(String script) {
        return Stream.generate(new Lexer(script, 0)::readToken).takeWhile(token -> token.kind() != Token.Kind.END);
    }
}
