package io.bullpen.session.rows;

import io.bullpen.sql.CopyOptions;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Decodes the data of {@code COPY} as it arrives, and cuts it into blocks of whole records. Invalid UTF-8 becomes U+0000. */
final class RecordBlocks {
    private static final int MIN_BLOCK_LENGTH = 1 << 16;

    private final CopyOptions options;
    private final CharsetDecoder decoder = StandardCharsets.UTF_8
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .replaceWith("\0");
    private final StringBuilder text = new StringBuilder();

    /** The beginning of a character that the next bytes complete. */
    private ByteBuffer remainder = ByteBuffer.allocate(0);

    private boolean started;
    private int scannedLength;
    private boolean quoted;
    private boolean atFieldStart = true;

    RecordBlocks(CopyOptions options) {
        this.options = options;
    }

    void addBytes(byte[] data, int offset, int length, boolean isLast) {
        ByteBuffer input = ByteBuffer.allocate(remainder.remaining() + length)
                .put(remainder)
                .put(data, offset, length)
                .flip();
        CharBuffer decoded = CharBuffer.allocate(input.remaining());
        decoder.decode(input, decoded, isLast);
        remainder = input;
        text.append(decoded.array(), 0, decoded.position());
        if (!started && !text.isEmpty()) {
            started = true;
            text.delete(0, text.charAt(0) == '\uFEFF' ? 1 : 0);
        }
    }

    int getPendingLength() {
        return text.length();
    }

    /** Returns the first line of the pending text, or null if that may be incomplete. */
    @Nullable
    String findFirstLine(boolean isLast) {
        boolean isComplete = isLast || text.indexOf("\n") >= 0 || text.indexOf("\r") >= 0;
        return isComplete ? text.toString().lines().findFirst().orElse("") : null;
    }

    /** Removes and returns the next block, which is empty if too little is pending. {@code delimiter} separates the fields. */
    String takeBlock(char delimiter, boolean isLast) {
        int end = isLast ? text.length() : text.length() < MIN_BLOCK_LENGTH ? 0 : findLastRecordEnd(delimiter);
        String block = text.substring(0, end);
        text.delete(0, end);
        scannedLength -= end;
        return block;
    }

    /** Leaves the last character for the next call, because its meaning can depend on the following one. */
    private int findLastRecordEnd(char delimiter) {
        int end = 0;
        int index = scannedLength;
        for (; index < text.length() - 1; index++) {
            char current = text.charAt(index);
            char next = text.charAt(index + 1);
            if (isEscape(current, next)) {
                index++;
            } else if (options.csv() && current == options.quote()) {
                quoted = atFieldStart;
                atFieldStart = false;
            } else if (!quoted) {
                boolean endsLine = current == '\n' || current == '\r';
                atFieldStart = endsLine || current == delimiter || (atFieldStart && Character.isWhitespace(current));
                end = current == '\n' || (current == '\r' && next != '\n') ? index + 1 : end;
            }
        }
        scannedLength = index;
        return end;
    }

    private boolean isEscape(char current, char next) {
        if (!options.csv()) {
            return current == '\\';
        }
        return quoted
                && (current == options.escape()
                        ? next == options.quote() || next == current
                        : current == options.quote() && next == current);
    }
}
