package io.bullpen.functions;

import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.stream.IntStream;

/**
 * Matches UTF-8 text against a LIKE pattern. Only the latest {@code %} is ever retried, so the time is at most the
 * product of the two lengths, where a regular expression could take exponential time.
 */
final class LikePattern {
    private static final int ANY_CHARACTER = 256;
    private static final int ANY_SEQUENCE = 257;
    private static final int END = 258;

    /** Signed bytes and wildcards, followed by {@link #END}. */
    private final int[] tokens;

    /** Compiles {@code pattern}. {@code escape} is empty if there is no escape character. */
    LikePattern(String pattern, String escape) {
        IntStream.Builder builder = IntStream.builder();
        Iterator<String> characters =
                pattern.codePoints().mapToObj(Character::toString).iterator();
        while (characters.hasNext()) {
            String character = characters.next();
            boolean escaped = character.equals(escape);
            if (!escaped && (character.equals("%") || character.equals("_"))) {
                builder.add(character.equals("%") ? ANY_SEQUENCE : ANY_CHARACTER);
            } else {
                String literal = escaped && characters.hasNext() ? characters.next() : character;
                for (byte encoded : literal.getBytes(StandardCharsets.UTF_8)) {
                    builder.add(encoded);
                }
            }
        }
        tokens = builder.add(END).build().toArray();
    }

    boolean matches(byte[] text, int start, int end) {
        int tokenIndex = 0;
        int textIndex = start;
        int retryTokenIndex = -1;
        int retryTextIndex = start;
        while (textIndex < end || tokens[tokenIndex] == ANY_SEQUENCE) {
            int token = tokens[tokenIndex++];
            if (token == ANY_SEQUENCE) {
                retryTokenIndex = tokenIndex;
                retryTextIndex = textIndex;
            } else if (token == ANY_CHARACTER) {
                textIndex = skipCharacter(text, textIndex, end);
            } else if (token == text[textIndex]) {
                textIndex++;
            } else if (retryTokenIndex < 0) {
                return false;
            } else {
                retryTextIndex = skipCharacter(text, retryTextIndex, end);
                tokenIndex = retryTokenIndex;
                textIndex = retryTextIndex;
            }
        }
        return tokens[tokenIndex] == END;
    }

    private static int skipCharacter(byte[] text, int index, int end) {
        int next = index + 1;
        while (next < end && (text[next] & 0xC0) == 0x80) {
            next++;
        }
        return next;
    }
}
