package io.bullpen.session.system;

import io.bullpen.data.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The templates of {@code functions.properties}. */
final class SqlFunctions {
    private static final Properties TEMPLATES = loadTemplates();
    private static final Pattern ARGUMENT = Pattern.compile("\\$([1-9*])");

    /** Nested calls of a template that repeats its argument grow exponentially. */
    private static final int MAX_REPEATED_LENGTH = 512;

    private SqlFunctions() {}

    static boolean hasTemplate(String key) {
        return TEMPLATES.containsKey(key);
    }

    /** Applies to {@code arguments} the template whose key is {@code prefix} followed by {@code name}. */
    static String expandTemplate(String prefix, SyntaxNode name, List<String> arguments) {
        String template = TEMPLATES.getProperty(prefix + name.token().value());
        String argumentList = String.join(", ", arguments);
        if (template == null
                || (argumentList.length() > MAX_REPEATED_LENGTH
                        && template.indexOf("$1") < template.lastIndexOf("$1"))) {
            throw name.createUnsupportedError();
        }
        return ARGUMENT.matcher(template).replaceAll(match -> {
            if (match.group(1).equals("*")) {
                return Matcher.quoteReplacement(argumentList);
            }
            int number = Integer.parseInt(match.group(1));
            if (number > arguments.size()) {
                throw name.token()
                        .createError(
                                SqlState.UNDEFINED_FUNCTION,
                                "%s has %d arguments; pass at least %d"
                                        .formatted(name.token().value(), arguments.size(), number));
            }
            return Matcher.quoteReplacement(arguments.get(number - 1));
        });
    }

    private static Properties loadTemplates() {
        try (InputStream input = SqlFunctions.class.getResourceAsStream("functions.properties")) {
            Properties templates = new Properties();
            templates.load(input);
            return templates;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
