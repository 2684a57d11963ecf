package io.bullpen.formats.json;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.formats.InvalidRecordException;
import io.bullpen.formats.NumberParser;
import io.bullpen.formats.TextKernels;
import io.bullpen.formats.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/** Reads the tokens of one record as RFC 8259 defines them. A token is valid until the next one is read. */
final class JsonScanner {
    private static final int MAX_DEPTH = 1000;
    private static final int MAX_NAME_LENGTH = 50_000;
    private static final int MAX_EXCERPT_BYTES = 12;
    private static final int END_OF_RECORD = -1;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    /** The kinds of JSON value. */
    enum Token {
        STRING,
        NUMBER,
        TRUE,
        FALSE,
        NULL,
        OBJECT,
        ARRAY
    }

    final NumberParser number = new NumberParser();
    private final ByteWriter unescaped = new ByteWriter();
    private final Token[] containers = new Token[MAX_DEPTH];
    private byte[] source = {};
    private int recordStart;
    private int index;
    private int end;
    private boolean escaped;
    private int textStart;
    private int textEnd;

    void openRecord(byte[] bytes, int offset, int length) {
        openValue(bytes, offset, offset + length);
        if (length >= BYTE_ORDER_MARK.length
                && bytes[offset] < 0
                && Arrays.equals(
                        bytes, offset, offset + BYTE_ORDER_MARK.length, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
            index += BYTE_ORDER_MARK.length;
        }
    }

    /** Continues at {@code start} in a record that ends at {@code newEnd}. The positions in error messages are then relative. */
    void openValue(byte[] bytes, int start, int newEnd) {
        source = bytes;
        recordStart = start;
        index = start;
        end = newEnd;
    }

    void closeRecord() throws InvalidRecordException {
        if (peekToken() != END_OF_RECORD) {
            throw createSyntaxError("the end of the record");
        }
    }

    int getIndex() {
        return index;
    }

    void setIndex(int newIndex) {
        index = newIndex;
    }

    /** Returns the array that holds the current number, or the current string without its escapes. */
    byte[] getTextBytes() {
        return escaped ? unescaped.getArray() : source;
    }

    int getTextStart() {
        return textStart;
    }

    int getTextEnd() {
        return textEnd;
    }

    byte[] getSource() {
        return source;
    }

    int getEnd() {
        return end;
    }

    /** Reads up to the next value of an object and makes its name the current text. Returns false at the object's end. */
    boolean readMemberName(boolean firstMember) throws InvalidRecordException {
        if (!openElement(firstMember, '{', '}')) {
            return false;
        }
        expectCharacter('"');
        readString();
        int length = textEnd - textStart;
        if (length > MAX_NAME_LENGTH
                && new ByteSlice(getTextBytes(), textStart, length).decodeUtf8().length() > MAX_NAME_LENGTH) {
            throw createSyntaxError("a name of at most " + MAX_NAME_LENGTH + " characters");
        }
        expectCharacter(':');
        peekToken();
        return true;
    }

    /** Reads a value inside {@code depth} containers. Validates and skips the contents of an object or array. */
    Token readValue(int depth) throws InvalidRecordException {
        Token token = readToken();
        if (isContainer(token)) {
            skipContainer(token, MAX_DEPTH - depth);
        }
        return token;
    }

    /** Reads up to the next value of an array. Returns false at the array's end. */
    boolean findElement(boolean firstElement) throws InvalidRecordException {
        return openElement(firstElement, '[', ']');
    }

    private static boolean isContainer(Token token) {
        return token == Token.OBJECT || token == Token.ARRAY;
    }

    /** Reads a scalar, or stops at the first character of an object or array. */
    private Token readToken() throws InvalidRecordException {
        int first = peekToken();
        if (first == '"') {
            index++;
            readString();
            return Token.STRING;
        }
        if (first > '9') {
            return switch (first) {
                case 't' -> readLiteral("true", Token.TRUE);
                case 'f' -> readLiteral("false", Token.FALSE);
                case 'n' -> readLiteral("null", Token.NULL);
                case '{' -> Token.OBJECT;
                case '[' -> Token.ARRAY;
                default -> throw createSyntaxError("a value");
            };
        }
        int numberEnd = number.parsePrefix(source, index, end);
        if (numberEnd < 0) {
            throw createSyntaxError("a value");
        }
        index = numberEnd;
        escaped = false;
        return Token.NUMBER;
    }

    private Token readLiteral(String literal, Token token) throws InvalidRecordException {
        for (int i = 0; i < literal.length(); i++, index++) {
            if (peekByte() != literal.charAt(i)) {
                throw createSyntaxError(literal);
            }
        }
        return token;
    }

    /** Uses an explicit stack, because recursion to the depth limit can overflow the thread's. */
    private void skipContainer(Token outermost, int maxDepth) throws InvalidRecordException {
        containers[0] = outermost;
        boolean first = true;
        int top = 0;
        while (top >= 0) {
            if (containers[top] == Token.OBJECT ? readMemberName(first) : findElement(first)) {
                Token token = readToken();
                first = isContainer(token);
                if (first) {
                    if (++top == maxDepth) {
                        throw createSyntaxError("at most " + MAX_DEPTH + " levels of nesting");
                    }
                    containers[top] = token;
                }
            } else {
                top--;
                first = false;
            }
        }
    }

    private boolean openElement(boolean firstElement, char opening, char closing) throws InvalidRecordException {
        if (firstElement) {
            expectCharacter(opening);
        }
        if (peekToken() == closing) {
            index++;
            return false;
        }
        if (!firstElement) {
            expectCharacter(',');
        }
        return true;
    }

    private void readString() throws InvalidRecordException {
        textStart = index;
        escaped = skipLiteralText() == '\\';
        textEnd = index;
        if (escaped) {
            readEscapedText();
        }
        index++;
    }

    /** Advances to the next quote or backslash, and returns it. */
    private int skipLiteralText() throws InvalidRecordException {
        while (true) {
            index = skipAsciiText(source, index, end);
            int next = peekByte();
            if (next == '"' || next == '\\') {
                return next;
            }
            if (next < ' ') {
                throw createSyntaxError("a closing quote or an escape");
            }
            index = next < 0x80 ? index + 1 : Utf8.skipSequence(source, index, end);
        }
    }

    /** Returns the index of the first quote, backslash, control character or non-ASCII byte, or else {@code end}. */
    static int skipAsciiText(byte[] source, int start, int end) {
        for (int index = start; ; index += Long.BYTES) {
            // The zeros that extend the last word are control characters.
            long word = end - index >= Long.BYTES
                    ? ByteReader.getLong(source, index)
                    : ByteReader.getPartialLong(source, index, end - index);
            long stops = TextKernels.findSpecialBytes(word);
            if (stops != 0) {
                return index + (Long.numberOfTrailingZeros(stops) >>> 3);
            }
        }
    }

    private void readEscapedText() throws InvalidRecordException {
        unescaped.setLength(0);
        unescaped.writeBytes(source, textStart, index - textStart);
        int stop;
        do {
            Utf8.appendCodePoint(unescaped, readEscapedCodePoint());
            int literalStart = index;
            stop = skipLiteralText();
            unescaped.writeBytes(source, literalStart, index - literalStart);
        } while (stop == '\\');
        textStart = 0;
        textEnd = unescaped.getLength();
    }

    private int readEscapedCodePoint() throws InvalidRecordException {
        char first = readEscape();
        if (Character.isHighSurrogate(first) && peekByte() == '\\') {
            int secondStart = index;
            char second = readEscape();
            if (Character.isLowSurrogate(second)) {
                return Character.toCodePoint(first, second);
            }
            index = secondStart;
        }
        return first;
    }

    private char readEscape() throws InvalidRecordException {
        index++;
        int simpleIndex = "\"\\/bfnrt".indexOf(peekByte());
        if (simpleIndex < 0 && peekByte() != 'u') {
            throw createSyntaxError("an escape");
        }
        index++;
        if (simpleIndex >= 0) {
            return "\"\\/\b\f\n\r\t".charAt(simpleIndex);
        }
        int value = 0;
        for (int i = 0; i < 4; i++, index++) {
            if (!HexFormat.isHexDigit(peekByte())) {
                throw createSyntaxError("a hexadecimal digit");
            }
            value = (value << 4) | HexFormat.fromHexDigit(peekByte());
        }
        return (char) value;
    }

    private void expectCharacter(char expected) throws InvalidRecordException {
        if (peekToken() != expected) {
            throw createSyntaxError("'" + expected + "'");
        }
        index++;
    }

    /** Skips whitespace and returns the next byte. */
    int peekToken() {
        int next = peekByte();
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
            index++;
            next = peekByte();
        }
        return next;
    }

    private int peekByte() {
        return index < end ? source[index] & 0xFF : END_OF_RECORD;
    }

    private InvalidRecordException createSyntaxError(String expected) {
        String actual =
                index < end ? Utf8.quoteExcerpt(source, index, Math.min(end, index + MAX_EXCERPT_BYTES)) : "the end";
        return new InvalidRecordException(
                "invalid JSON at byte %d: expected %s, found %s".formatted(index - recordStart, expected, actual));
    }
}
