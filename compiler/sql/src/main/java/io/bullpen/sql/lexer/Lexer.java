package io.bullpen.sql.lexer;

import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits SQL text into tokens. It accepts any text, so that a script can be split before it is validated. */
public final class Lexer {
    private static final List<String> SYMBOL_PAIRS = List.of("::", "<=", ">=", "<>", "!=", "||", "=>");
    private static final Pattern NUMERIC_ESCAPE = Pattern.compile("[0-7]{1,3}|x\\p{XDigit}{1,2}|u\\p{XDigit}{4}");

    /** PostgreSQL reads these as bytes of UTF-8 or as long code points, or refuses them. */
    private static final Pattern UNSUPPORTED_ESCAPE =
            Pattern.compile("[2-7][0-7]{2}|x[89a-fA-F]\\p{XDigit}|u(?!\\p{XDigit}{4})|U");

    private final String text;
    private final int offset;
    private int index;

    /** Creates a lexer for {@code text}, which starts at index {@code offset} of its script. */
    public Lexer(String text, int offset) {
        this.text = text;
        this.offset = offset;
    }

    /** Returns the next token, or an END token if none remains. */
    public Token readToken() {
        while (index < text.length()) {
            int start = index;
            if (Character.isWhitespace(peekChar(0)) || peekChar(0) == '\uFEFF' || peekChar(0) == '\u00A0') {
                index++;
            } else if (text.startsWith("--", index)) {
                skipWhile(character -> character != '\n' && character != '\r');
            } else if (!text.startsWith("/*", index)) {
                return readVisibleToken();
            } else if (!skipBlockComment()) {
                return createToken(Token.Kind.UNTERMINATED, "/*", start);
            }
        }
        return createToken(Token.Kind.END, "", index);
    }

    private Token readVisibleToken() {
        int start = index;
        char first = peekChar(0);
        if (first == '\'' || first == '"' || first == '`') {
            return readQuoted(start);
        }
        if (Character.toLowerCase(first) == 'e' && peekChar(1) == '\'') {
            index++;
            return readQuoted(start);
        }
        if (Character.isLetter(first) || first == '_') {
            skipWhile(character -> Character.isLetterOrDigit(character) || character == '_' || character == '$');
            return createToken(Token.Kind.WORD, text.substring(start, index).toLowerCase(Locale.ROOT), start);
        }
        Token.Kind kind = Token.Kind.SYMBOL;
        if (isDigit(first) || (first == '.' && isDigit(peekChar(1)))) {
            kind = Token.Kind.NUMBER;
            skipNumber();
        } else if (first == '$' && isDigit(peekChar(1))) {
            kind = Token.Kind.PARAMETER;
            index++;
            skipWhile(Lexer::isDigit);
        } else {
            boolean isPair = SYMBOL_PAIRS.stream().anyMatch(pair -> text.startsWith(pair, start));
            index += isPair ? 2 : Character.charCount(text.codePointAt(index));
        }
        return createToken(kind, text.substring(start, index), start);
    }

    /** Reads from an opening quote. If the prefix E precedes it at {@code start}, backslashes escape. */
    private Token readQuoted(int start) {
        boolean hasEscapes = start < index;
        char quote = text.charAt(index++);
        Token.Kind kind = quote == '\'' ? Token.Kind.STRING : Token.Kind.QUOTED_IDENTIFIER;
        StringBuilder content = new StringBuilder();
        while (index < text.length()) {
            char character = text.charAt(index++);
            if (character == quote) {
                if (peekChar(0) != quote) {
                    return createToken(kind, content.toString(), start);
                }
                index++;
            }
            boolean startsEscape = hasEscapes && character == '\\' && index < text.length();
            if (startsEscape
                    && UNSUPPORTED_ESCAPE
                            .matcher(text)
                            .region(index, text.length())
                            .lookingAt()) {
                kind = Token.Kind.INVALID_ESCAPE;
            }
            content.append(startsEscape ? readEscape() : character);
        }
        return createToken(Token.Kind.UNTERMINATED, String.valueOf(quote), start);
    }

    private char readEscape() {
        Matcher number = NUMERIC_ESCAPE.matcher(text).region(index, text.length());
        if (number.lookingAt()) {
            index = number.end();
            String digits = number.group();
            return (char)
                    (isDigit(digits.charAt(0))
                            ? Integer.parseInt(digits, 8)
                            : Integer.parseInt(digits.substring(1), 16));
        }
        char character = text.charAt(index++);
        int controlIndex = "bfnrt".indexOf(character);
        return controlIndex < 0 ? character : "\b\f\n\r\t".charAt(controlIndex);
    }

    private void skipNumber() {
        skipWhile(Lexer::isDigit);
        if (peekChar(0) == '.') {
            index++;
            skipWhile(Lexer::isDigit);
        }
        int exponentStart = peekChar(1) == '+' || peekChar(1) == '-' ? 2 : 1;
        if (Character.toLowerCase(peekChar(0)) == 'e' && isDigit(peekChar(exponentStart))) {
            index += exponentStart;
            skipWhile(Lexer::isDigit);
        }
    }

    /** Returns false if the comment does not end. */
    private boolean skipBlockComment() {
        int end = text.indexOf("*/", index + 2);
        index = end < 0 ? text.length() : end + 2;
        return end >= 0;
    }

    private void skipWhile(IntPredicate condition) {
        while (index < text.length() && condition.test(text.charAt(index))) {
            index++;
        }
    }

    private char peekChar(int distance) {
        return index + distance < text.length() ? text.charAt(index + distance) : '\0';
    }

    private Token createToken(Token.Kind kind, String value, int start) {
        return new Token(kind, value, offset + start, offset + index);
    }

    private static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }
}
