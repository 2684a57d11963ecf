package io.bullpen.cli.client;

import io.bullpen.cli.common.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.StringJoiner;
import org.postgresql.jdbc.SslMode;
import org.postgresql.ssl.DefaultJavaSSLFactory;
import org.postgresql.util.GT;
import org.postgresql.util.PSQLState;

/** Connects to a coordinator. */
public final class SqlConnections {
    private SqlConnections() {}

    /** Connects to {@code url}, regardless of libpq's environment variables. */
    public static Connection openConnection(String url) {
        return openConnection(url, Map.of());
    }

    /**
     * Opens a connection that uses the simple query protocol, so that a script reaches the server as one message.
     *
     * @param url a libpq URL; its password defaults to {@code PGPASSWORD} in {@code environment}, and then to the password file
     */
    public static Connection openConnection(String url, Map<String, String> environment) {
        SqlUrl target = SqlUrl.parseUrl(url, environment);
        StringJoiner failures = new StringJoiner(" or ");
        for (Iterator<String> addresses = target.addresses().iterator(); ; ) {
            String address = addresses.next();
            try {
                return connectToAddress(address, buildProperties(target));
            } catch (SQLException failure) {
                failures.add("%s (%s)"
                        .formatted(
                                address,
                                Objects.requireNonNullElse(failure.getCause(), failure)
                                        .getMessage()));
                if (!addresses.hasNext()
                        || PSQLState.INVALID_PASSWORD.getState().equals(failure.getSQLState())) {
                    throw new CommandException(
                            "cannot connect to the coordinator at %s; see 'bullpen cluster status'".formatted(failures),
                            failure);
                }
            }
        }
    }

    private static Properties buildProperties(SqlUrl url) {
        Properties properties = new Properties();
        properties.setProperty("preferQueryMode", "simple");
        properties.setProperty("loginTimeout", "20");
        url.parameters().forEach((name, value) -> {
            if (name.equals("passfile")) {
                // The driver has no connection property for this libpq parameter.
                System.setProperty("org.postgresql.pgpassfile", value);
            } else {
                properties.setProperty(SqlUrl.getDriverName(name), value);
            }
        });
        // Timestamps then have one type and one text form, whatever the zone of this machine.
        properties.setProperty("options", (properties.getProperty("options", "") + " -c TimeZone=UTC").strip());
        return properties;
    }

    /** Unlike the driver, libpq verifies the server's certificate in every mode, if a root certificate exists. */
    private static Connection connectToAddress(String address, Properties properties) throws SQLException {
        String url = "jdbc:postgresql://%s/bullpen".formatted(address);
        boolean hasRootCertificate = selectRootCertificate(properties);
        SslMode mode = SslMode.of(properties);
        if (!hasRootCertificate || mode == SslMode.DISABLE || mode.verifyCertificate()) {
            return DriverManager.getConnection(url, properties);
        }
        properties.setProperty("sslmode", "verify-ca");
        try {
            return DriverManager.getConnection(url, properties);
        } catch (SQLException failure) {
            // Its SQLSTATE is also that of a missing password.
            if (mode.requireEncryption()
                    || !GT.tr("The server does not support SSL.").equals(failure.getMessage())) {
                throw failure;
            }
            properties.setProperty("sslmode", "disable");
            return DriverManager.getConnection(url, properties);
        }
    }

    /** Returns true if there is a root certificate with which to verify the server. */
    private static boolean selectRootCertificate(Properties properties) {
        Path defaults = Path.of(System.getenv().getOrDefault("HOME", System.getProperty("user.home")), ".postgresql");
        properties.putIfAbsent("sslrootcert", defaults.resolve("root.crt").toString());
        if (properties.getProperty("sslrootcert").equals("system")) {
            properties.putIfAbsent("sslmode", "verify-full");
            if (!properties.getProperty("sslmode").equals("verify-full")) {
                throw new CommandException("sslrootcert=system trusts every public authority; use sslmode=verify-full");
            }
            properties.setProperty("sslfactory", DefaultJavaSSLFactory.class.getName());
            return true;
        }
        boolean exists = Files.exists(Path.of(properties.getProperty("sslrootcert")));
        if (exists && Files.exists(defaults.resolve("root.crl"))) {
            throw new CommandException("the revocation list %s is not supported; use psql, or set another HOME"
                    .formatted(defaults.resolve("root.crl")));
        }
        return exists;
    }
}
