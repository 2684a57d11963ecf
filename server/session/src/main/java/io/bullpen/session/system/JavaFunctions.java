package io.bullpen.session.system;

import io.bullpen.session.value.WireType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that {@code schema.sql} declares. H2 calls them by reflection, with null for NULL. */
public final class JavaFunctions {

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
                : Pattern.compile(pattern).matcher(text).find();
    }

    /** Returns the last part of a name that may be quoted, and qualified by a schema on the search path. */
    public static @Nullable String parseName(@Nullable String text) {
        List<String> parts = text == null ? List.of() : SystemSchema.listIdentifiers(text);
        boolean isQualified = parts.size() == 2 && parts.getFirst().matches("public|pg_catalog");
        return parts.size() == 1 || isQualified ? parts.getLast() : null;
    }

    public static @Nullable String joinElements(String @Nullable [] elements, @Nullable String separator) {
        if (elements == null || separator == null) {
            return null;
        }
        return Arrays.stream(elements).filter(Objects::nonNull).collect(Collectors.joining(separator));
    }
}
