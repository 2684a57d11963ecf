package io.bullpen.cli.client;

import io.bullpen.cli.CommandException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Connects to a coordinator. */
public final class SqlConnections {
    private static final Pattern PASSWORD_FILE = Pattern.compile("(?:^|&)passfile=([^&]+)");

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
        Matcher passwordFile = PASSWORD_FILE.matcher(Objects.requireNonNullElse(uri.getQuery(), ""));
        if (passwordFile.find()) {
            // The driver has no connection property for this libpq parameter.
            System.setProperty("org.postgresql.pgpassfile", passwordFile.group(1));
        }
        properties.setProperty("preferQueryMode", "simple");
        properties.setProperty("loginTimeout", "20");
        String address = uri.getRawAuthority().replaceFirst(".*@", "");
        try {
            return DriverManager.getConnection(
                    "jdbc:postgresql://%s/bullpen?%s"
                            .formatted(address, Objects.requireNonNullElse(uri.getRawQuery(), "")),
                    properties);
        } catch (SQLException failure) {
            Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
            throw new CommandException(
                    "cannot connect to the coordinator at %s (%s); see 'bullpen cluster status'"
                            .formatted(address, cause.getMessage()),
                    failure);
        }
    }
}
