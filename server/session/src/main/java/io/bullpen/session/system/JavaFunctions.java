package io.bullpen.session.system;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.session.value.WireType;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.lexer.ReservedWords;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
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

    public static String @Nullable [] splitText(@Nullable String text, @Nullable String separator) {
        return (text == null || separator == null) ? null : text.split(Pattern.quote(separator), -1);
    }

    public static String @Nullable [] parseIdentifiers(@Nullable String text) {
        return text == null ? null : SystemSchema.listIdentifiers(text).toArray(String[]::new);
    }

    /** Adds quotes only where a statement needs them. */
    public static @Nullable String quoteIdentifier(@Nullable String name) {
        return (name == null || (name.matches("[a-z_][a-z0-9_]*") && !ReservedWords.contains(name)))
                ? name
                : SqlScript.quoteIdentifier(name);
    }

    /** Replaces {@code %s} by the next of {@code arguments}, {@code %I} by that as an identifier, and {@code %%} by a percent sign. */
    public static @Nullable String formatText(@Nullable String template, @Nullable String... arguments) {
        Iterator<@Nullable String> remaining = Arrays.asList(arguments).iterator();
        return template == null
                ? null
                : Pattern.compile("%.?").matcher(template).replaceAll(specifier -> {
                    if (specifier.group().equals("%%")) {
                        return "%";
                    }
                    if (!specifier.group().matches("%[sI]") || !remaining.hasNext()) {
                        throw new QueryException(
                                SqlState.INVALID_PARAMETER_VALUE,
                                "format '%s' needs one argument for each %%s or %%I, and can have no other specifier"
                                        .formatted(template));
                    }
                    String argument =
                            specifier.group().equals("%I") ? quoteIdentifier(remaining.next()) : remaining.next();
                    return Matcher.quoteReplacement(Objects.requireNonNullElse(argument, ""));
                });
    }

    /** Returns true if the last of {@code arguments} lists a privilege that reading needs. */
    public static boolean allowsOnlyReading(@Nullable String... arguments) {
        return arguments.length > 0
                && String.valueOf(arguments[arguments.length - 1])
                        .matches("(?i)(.*,)? *(select|usage|connect) *(,.*)?");
    }
}
