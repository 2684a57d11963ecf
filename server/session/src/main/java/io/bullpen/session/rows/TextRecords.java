package io.bullpen.session.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.CopyOptions;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads PostgreSQL's text format. Commons CSV lacks some of its escapes, and tests for NULL only after unescaping. */
final class TextRecords implements CopyRecords {
    private static final Pattern ESCAPE =
            Pattern.compile("\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})|(?<other>.))", Pattern.DOTALL);

    private final String text;
    private final CopyOptions options;
    private int index;
    private long lineNumber = 1;

    TextRecords(String text, CopyOptions options) {
        this.text = text;
        this.options = options;
    }

    @Override
    public @Nullable List<@Nullable String> readRecord() {
        if (index == text.length()) {
            return null;
        }
        List<String> fields = new ArrayList<>();
        do {
            fields.add(readEscapedField());
        } while (tryConsume(options.delimiter()));
        tryConsume('\r');
        tryConsume('\n');
        lineNumber++;
        return fields.equals(List.of(END_MARKER))
                ? List.of()
                : fields.stream()
                        .<@Nullable String>map(field -> field.equals(options.nullText()) ? null : decodeEscapes(field))
                        .toList();
    }

    @Override
    public long getLineNumber() {
        return lineNumber;
    }

    private String readEscapedField() {
        int start = index;
        for (; index < text.length() && !endsField(text.charAt(index)); index++) {
            if (tryConsume('\\')) {
                if (index == text.length()) {
                    throw new QueryException(
                            SqlState.BAD_COPY_FILE_FORMAT, "the data ends with a backslash; write a backslash as \\\\");
                }
                lineNumber += text.charAt(index) == '\n' ? 1 : 0;
            }
        }
        return text.substring(start, index);
    }

    private boolean endsField(char character) {
        return character == options.delimiter() || character == '\n' || character == '\r';
    }

    private boolean tryConsume(char expected) {
        boolean matches = index < text.length() && text.charAt(index) == expected;
        index += matches ? 1 : 0;
        return matches;
    }

    /** An octal or hexadecimal escape is one byte of UTF-8, so several can form one character. */
    private static String decodeEscapes(String field) {
        if (field.indexOf('\\') < 0) {
            return field;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int copiedLength = 0;
        for (Matcher escape = ESCAPE.matcher(field); escape.find(); copiedLength = escape.end()) {
            bytes.writeBytes(field.substring(copiedLength, escape.start()).getBytes(UTF_8));
            bytes.writeBytes(decodeEscape(escape));
        }
        bytes.writeBytes(field.substring(copiedLength).getBytes(UTF_8));
        String value = bytes.toString(UTF_8);
        if (value.indexOf('\0') >= 0 || !Arrays.equals(value.getBytes(UTF_8), bytes.toByteArray())) {
            throw new QueryException(
                    SqlState.BAD_COPY_FILE_FORMAT,
                    "the escapes in \"%.40s\" are not UTF-8 text; write a backslash as \\\\, or use FORMAT csv"
                            .formatted(field));
        }
        return value;
    }

    private static byte[] decodeEscape(Matcher escape) {
        String character = escape.group("other");
        if (character != null) {
            int controlIndex = "bfnrtv".indexOf(character);
            return controlIndex < 0
                    ? character.getBytes(UTF_8)
                    : new byte[] {(byte) "\b\f\n\r\t\13".charAt(controlIndex)};
        }
        String octal = escape.group("octal");
        return new byte[] {
            (byte) (octal != null ? Integer.parseInt(octal, 8) : Integer.parseInt(escape.group("hex"), 16))
        };
    }
}
