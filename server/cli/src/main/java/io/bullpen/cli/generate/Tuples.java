package io.bullpen.cli.generate;

import io.bullpen.cli.common.CommandException;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Parses option values that consist of colon-separated fields. */
final class Tuples {
    private Tuples() {}

    /**
     * Parses each of {@code values}, or returns {@code defaults} if the option is absent.
     *
     * @param syntax the names of the fields, such as {@code NAME:WEIGHT}
     */
    static <T> List<T> parseTuples(
            @Nullable List<String> values, String syntax, List<T> defaults, Function<String[], T> parser) {
        return values == null
                ? defaults
                : values.stream()
                        .map(value -> parseTuple(value, syntax, parser))
                        .toList();
    }

    private static <T> T parseTuple(String value, String syntax, Function<String[], T> parser) {
        String[] fields = value.split(":", -1);
        String message = "'%s' is invalid; use %s".formatted(value, syntax);
        if (fields.length != syntax.split(":", -1).length) {
            throw new CommandException(message);
        }
        try {
            return parser.apply(fields);
        } catch (NumberFormatException failure) {
            throw new CommandException(message, failure);
        }
    }
}
