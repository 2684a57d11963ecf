package io.bullpen.reference.expression;

import io.bullpen.data.EvaluationError;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** String functions. Indexes and lengths count code points. */
final class TextValues {
    private static final int MAX_JOINED_LENGTH = 2 << 20;

    private TextValues() {}

    /** Translates a LIKE pattern to a regular expression. {@code escape} is empty if there is no escape character. */
    static Predicate<String> compileLike(String pattern, String escape) {
        StringBuilder regex = new StringBuilder();
        Iterator<String> characters =
                pattern.codePoints().mapToObj(Character::toString).iterator();
        while (characters.hasNext()) {
            String character = characters.next();
            if (character.equals(escape)) {
                regex.append(Pattern.quote(characters.hasNext() ? characters.next() : character));
            } else {
                regex.append(
                        switch (character) {
                            case "%" -> ".*";
                            case "_" -> ".";
                            default -> Pattern.quote(character);
                        });
            }
        }
        return Pattern.compile(regex.toString(), Pattern.DOTALL).asMatchPredicate();
    }

    /** Returns the characters with a 1-based index from {@code start} to {@code start + length}, exclusive. */
    static Object extractSubstring(String text, long start, @Nullable Long length) {
        long skippedCount = Math.max(start, 1) - 1;
        if (length == null) {
            return joinCodePoints(text.codePoints().skip(skippedCount));
        }
        if (length < 0) {
            return EvaluationError.INVALID_ARGUMENT;
        }
        long keptCount = start >= 1 ? length : Math.max(start + length, 1) - 1;
        return joinCodePoints(text.codePoints().skip(skippedCount).limit(keptCount));
    }

    static String foldCase(String text) {
        return joinCodePoints(text.codePoints()
                .map(codePoint -> codePoint == 'ı' ? codePoint : Character.toUpperCase(codePoint))
                .map(Character::toLowerCase));
    }

    static String trimLeading(String text, String characters) {
        return joinCodePoints(text.codePoints().dropWhile(codePoint -> characters.indexOf(codePoint) >= 0));
    }

    static String trimTrailing(String text, String characters) {
        return reverseText(trimLeading(reverseText(text), characters));
    }

    static Object joinTexts(List<String> parts, String separator) {
        long length = parts.stream().mapToLong(String::length).sum() + (parts.size() - 1L) * separator.length();
        return length > MAX_JOINED_LENGTH ? EvaluationError.OVERFLOW : String.join(separator, parts);
    }

    static Object replaceText(String text, String target, String replacement) {
        return target.isEmpty() ? text : joinTexts(List.of(text.split(Pattern.quote(target), -1)), replacement);
    }

    static String selectPart(String text, String delimiter, long partIndex) {
        return Pattern.compile(delimiter, Pattern.LITERAL)
                .splitAsStream(text)
                .skip(partIndex - 1)
                .findFirst()
                .orElse("");
    }

    static long findPosition(String target, String text) {
        int index = text.indexOf(target);
        return index < 0 ? 0 : text.codePointCount(0, index) + 1L;
    }

    private static String reverseText(String text) {
        return new StringBuilder(text).reverse().toString();
    }

    private static String joinCodePoints(IntStream codePoints) {
        return codePoints.mapToObj(Character::toString).collect(Collectors.joining());
    }
}
