package io.bullpen.session.system;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.WireType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that {@code schema.sql} declares. H2 calls them by reflection, with null for NULL. */
public final class JavaFunctions {
    private static final int MAX_RESULT_LENGTH = 1 << 20;

    private JavaFunctions() {}

    public static @Nullable String formatType(@Nullable Integer oid, @Nullable Integer modifier) {
        return oid == null
                ? null
                : WireType.findType(oid)
                        .map(type -> type.formatName(Objects.requireNonNullElse(modifier, -1)))
                        .orElse("???");
    }

    public static @Nullable Boolean matchesPattern(@Nullable String text, @Nullable String pattern) {
        return (text == null || pattern == null)
                ? null
                : Pattern.compile(pattern).matcher(new InterruptibleText(text)).find();
    }

    /** Returns the last part of a name that may be quoted, and qualified by a schema on the search path. */
    public static @Nullable String parseName(@Nullable String text) {
        List<String> parts = text == null ? List.of() : SystemSchema.listIdentifiers(text);
        boolean isQualified = parts.size() == 2 && parts.getFirst().matches("public|pg_catalog");
        return parts.size() == 1 || isQualified ? parts.getLast() : null;
    }

    public static @Nullable String replaceText(
            @Nullable String text, @Nullable String target, @Nullable String replacement) {
        if (text == null || target == null || replacement == null) {
            return null;
        }
        if (target.isEmpty()) {
            return text;
        }
        requireLength((long) (text.length() / target.length()) * replacement.length());
        return text.replace(target, replacement);
    }

    public static @Nullable String joinElements(String @Nullable [] elements, @Nullable String separator) {
        if (elements == null || separator == null) {
            return null;
        }
        requireLength((long) elements.length * separator.length());
        return Arrays.stream(elements).filter(Objects::nonNull).collect(Collectors.joining(separator));
    }

    private static void requireLength(long length) {
        if (length > MAX_RESULT_LENGTH) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a function's result could have %d characters; the limit is %d"
                            .formatted(length, MAX_RESULT_LENGTH));
        }
    }

    /** Lets an interrupt end a match, which can take exponential time. */
    private record InterruptibleText(String text) implements CharSequence {
        @Override
        public char charAt(int index) {
            if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
