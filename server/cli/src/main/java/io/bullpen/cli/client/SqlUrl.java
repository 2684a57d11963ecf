package io.bullpen.cli.client;

import io.bullpen.cli.common.CommandException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.PGProperty;

/**
 * A libpq URL, completed from libpq's environment variables. No error message quotes a part that may belong to the password.
 *
 * @param addresses each {@code host:port}, in the order in which they are tried
 * @param parameters by their libpq names, including {@code user} and {@code password}
 */
record SqlUrl(List<String> addresses, Map<String, String> parameters) {
    private static final Pattern URL_FORMAT = Pattern.compile(
            "postgres(ql)?://((?<user>[^:/?]*)(:(?<password>[^/?]*))?@)?(?<addresses>[^/?@]*)(/[^?@]*)?(\\?(?<query>.*))?");
    private static final Pattern ADDRESS_FORMAT =
            Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+])(?<port>:[0-9]{1,5})?");
    private static final String DEFAULT_PORT = "5432";

    /** Includes those that the driver lacks, so that a restriction is refused and not ignored. */
    private static final List<String> PARAMETERS_WITH_VARIABLES = List.of("""
            user password passfile service channel_binding require_auth gssencmode sslmode sslrootcert sslcrl sslcrldir
            sslnegotiation ssl_min_protocol_version connect_timeout""".split("\\s+", -1));

    static SqlUrl parseUrl(String url, Map<String, String> environment) {
        Matcher parts = matchFormat(URL_FORMAT, url);
        Map<String, String> parameters = new HashMap<>(Map.of("user", "bullpen"));
        if ("1".equals(environment.get("PGREQUIRESSL"))) {
            parameters.put("sslmode", "require");
        }
        for (String name : PARAMETERS_WITH_VARIABLES) {
            String value = environment.getOrDefault(formatVariable(name), "");
            if (!value.isEmpty()) {
                checkSupported(name, "variable " + formatVariable(name));
                parameters.put(name, value);
            }
        }
        for (String name : List.of("user", "password")) {
            if (!Objects.requireNonNullElse(parts.group(name), "").isEmpty()) {
                parameters.put(name, decodeText(parts.group(name)));
            }
        }
        parameters.putAll(parseQuery(Objects.requireNonNullElse(parts.group("query"), "")));
        String addresses =
                parts.group("addresses").isEmpty() ? environment.getOrDefault("PGHOST", "") : parts.group("addresses");
        return new SqlUrl(
                Arrays.stream(addresses.split(",", -1))
                        .map(address -> addPort(address, environment.getOrDefault("PGPORT", DEFAULT_PORT)))
                        .toList(),
                parameters);
    }

    @Override
    public String toString() {
        return String.join(",", addresses);
    }

    private static Map<String, String> parseQuery(String query) {
        // The rest of a password with an unencoded "&" or "?" looks like the name of a parameter.
        boolean mayContainPassword = query.contains("password") || query.contains("@");
        Map<String, String> parameters = new HashMap<>();
        for (String parameter : query.split("&", -1)) {
            if (parameter.equals("ssl=true")) {
                // The driver's meaning, which is stricter than libpq's.
                parameters.putIfAbsent("sslmode", "verify-full");
            } else if (!parameter.isEmpty()) {
                String[] fields = parameter.split("=", 2);
                String name = decodeText(fields[0]);
                checkSupported(
                        name,
                        (mayContainPassword ? "a parameter" : "parameter \"%s\"".formatted(name)) + " of the SQL URL");
                parameters.put(name, fields.length > 1 ? decodeText(fields[1]) : "");
            }
        }
        return parameters;
    }

    /** The driver itself would ignore a name that it does not know, and a {@code service} that is not in its own URL. */
    private static void checkSupported(String name, String description) {
        if (PGProperty.forName(getDriverName(name)) == null ? !name.equals("passfile") : name.equals("service")) {
            throw new CommandException(description + " is not supported; correct or remove it");
        }
    }

    static String getDriverName(String parameter) {
        return switch (parameter) {
            case "application_name" -> "ApplicationName";
            case "channel_binding" -> "channelBinding";
            case "connect_timeout" -> "loginTimeout";
            case "gssencmode" -> "gssEncMode";
            case "require_auth" -> "requireAuth";
            default -> parameter;
        };
    }

    private static String addPort(String address, String defaultPort) {
        return matchFormat(ADDRESS_FORMAT, address).group("port") != null
                ? address
                : matchFormat(ADDRESS_FORMAT, address + ":" + defaultPort).group();
    }

    private static String formatVariable(String parameter) {
        return parameter.equals("connect_timeout")
                ? "PGCONNECT_TIMEOUT"
                : "PG" + parameter.replace("_", "").toUpperCase(Locale.ROOT);
    }

    private static String decodeText(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), StandardCharsets.UTF_8);
        } catch (IllegalArgumentException _) {
            throw createFormatError();
        }
    }

    private static Matcher matchFormat(Pattern format, String text) {
        Matcher matcher = format.matcher(text);
        if (!matcher.matches()) {
            throw createFormatError();
        }
        return matcher;
    }

    private static CommandException createFormatError() {
        return new CommandException(
                "the SQL URL is invalid; use the form postgresql://user@host:port/bullpen, and percent-encode % / ? in a password");
    }
}
