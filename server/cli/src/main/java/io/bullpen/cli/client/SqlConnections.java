package io.bullpen.cli.client;

import io.bullpen.cli.common.CommandException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.PGProperty;

/** Connects to a coordinator. */
public final class SqlConnections {
    /** The driver's names of the libpq parameters that it spells differently. */
    private static final Map<String, String> DRIVER_NAMES = Map.of(
            "application_name",
            "ApplicationName",
            "channel_binding",
            "channelBinding",
            "connect_timeout",
            "loginTimeout",
            "gssencmode",
            "gssEncMode");

    private SqlConnections() {}

    /**
     * Opens a connection that uses the simple query protocol, so that a script reaches the server as one message.
     *
     * @param url a libpq URL; its password defaults to {@code PGPASSWORD}, and then to the password file
     */
    public static Connection openConnection(String url) {
        URI uri = URI.create(url);
        if (uri.getHost() == null || !("postgresql".equals(uri.getScheme()) || "postgres".equals(uri.getScheme()))) {
            throw new CommandException("the SQL URL is invalid; use the form postgresql://user@host:port/bullpen");
        }
        String[] credentials =
                Objects.requireNonNullElse(uri.getUserInfo(), "bullpen").split(":", 2);
        Properties properties = new Properties();
        properties.setProperty("user", credentials[0]);
        String password = credentials.length > 1 ? credentials[1] : System.getenv("PGPASSWORD");
        if (password != null) {
            properties.setProperty("password", password);
        }

        properties.setProperty("preferQueryMode", "simple");
        properties.setProperty("loginTimeout", "20");
        for (String parameter :
                Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
            if (!parameter.isEmpty()) {
                applyParameter(parameter, properties);
            }
        }
        String address = uri.getRawAuthority().replaceFirst(".*@", "");
        try {
            return DriverManager.getConnection("jdbc:postgresql://%s/bullpen".formatted(address), properties);
        } catch (SQLException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            throw new CommandException(
                    "cannot connect to the coordinator at %s (%s); see 'bullpen cluster status'"
                            .formatted(address, cause.getMessage()),
                    failure);
        }
    }

    /** Applies {@code name=value} from a URL. The driver itself would ignore a name that it does not know. */
    private static void applyParameter(String parameter, Properties properties) {
        String[] parts = URLDecoder.decode(parameter, StandardCharsets.UTF_8).split("=", 2);
        String name = DRIVER_NAMES.getOrDefault(parts[0], parts[0]);
        String value = parts.length > 1 ? parts[1] : "";
        if (name.equals("passfile")) {
            // The driver has no connection property for this libpq parameter.
            System.setProperty("org.postgresql.pgpassfile", value);
        } else if (PGProperty.forName(name) != null) {
            properties.setProperty(name, value);
        } else {
            throw new CommandException(
                    "parameter \"%s\" of the SQL URL is not supported; correct or remove it".formatted(parts[0]));
        }
    }
}
