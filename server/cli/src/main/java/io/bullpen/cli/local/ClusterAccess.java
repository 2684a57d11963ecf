package io.bullpen.cli.local;

import io.bullpen.catalog.Namespace;
import io.bullpen.cli.common.PropertiesFile;
import io.bullpen.console.HealthReport;
import io.bullpen.security.BrokerLogin;
import io.bullpen.security.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes of a local cluster, and the commands that use it, need to connect. The paths are absolute.
 *
 * @param kafkaConfig a file of Kafka client properties
 * @param tableAccess the value of the nodes' {@code --table-access}
 * @param stateUrl the value of the nodes' {@code --state-url}
 */
public record ClusterAccess(
        String prefix,
        @Nullable Path kafkaConfig,
        @Nullable Path credentialsDirectory,
        @Nullable String tableAccess,
        @Nullable String stateUrl) {
    public static final ClusterAccess DEFAULT = new ClusterAccess(Namespace.DEFAULT.prefix(), null, null, null, null);

    public ClusterAccess {
        kafkaConfig = kafkaConfig == null ? null : kafkaConfig.toAbsolutePath().normalize();
        credentialsDirectory = credentialsDirectory == null
                ? null
                : credentialsDirectory.toAbsolutePath().normalize();
    }

    /** Replaces the components for which the argument is not null. */
    public ClusterAccess withOverrides(
            @Nullable String newPrefix, @Nullable Path newKafkaConfig, @Nullable Path newCredentialsDirectory) {
        return new ClusterAccess(
                newPrefix != null ? newPrefix : prefix,
                newKafkaConfig != null ? newKafkaConfig : kafkaConfig,
                newCredentialsDirectory != null ? newCredentialsDirectory : credentialsDirectory,
                tableAccess,
                stateUrl);
    }

    /** Returns the options of a coordinator or a worker, by name. */
    Map<String, Object> listNodeOptions() {
        Map<String, Object> options = new TreeMap<>(Map.of("prefix", prefix));
        if (kafkaConfig != null) {
            options.put("kafka-config", kafkaConfig);
        }
        if (credentialsDirectory != null) {
            options.put("credentials", credentialsDirectory);
        }
        if (tableAccess != null) {
            options.put("table-access", tableAccess);
        }
        if (stateUrl != null) {
            options.put("state-url", stateUrl);
        }
        return options;
    }

    /** Returns the properties of {@code kafkaConfig}, with the login for secured bundled brokers. */
    Map<String, String> listBrokerLoginProperties() throws IOException {
        Map<String, String> properties = PropertiesFile.readProperties(kafkaConfig);
        properties.putAll(deriveBrokerLogin());
        return properties;
    }

    Map<String, String> deriveBrokerLogin() throws IOException {
        return new BrokerLogin(Objects.requireNonNull(readCredentials())).listClientProperties();
    }

    String issueBrokerAuthorityCertificate() throws IOException {
        return new BrokerLogin(Objects.requireNonNull(readCredentials())).issueAuthorityCertificate();
    }

    String formatSqlUrl(LocalNode coordinator) {
        Credentials credentials = readCredentials();
        return "postgresql://%s@%s:%d/bullpen%s"
                .formatted(
                        Credentials.ADMINISTRATOR,
                        LocalNode.HOST,
                        coordinator.getClientPort(),
                        credentials == null ? "" : "?" + credentials.formatUrlParameters());
    }

    String formatHttpUrl(LocalNode coordinator) {
        return (credentialsDirectory == null ? "http://" : "https://") + LocalNode.HOST + ":"
                + coordinator.getHttpPort();
    }

    Optional<HealthReport> tryFetchHealth(LocalNode coordinator) {
        return HealthReport.tryFetch(formatHttpUrl(coordinator), readCredentials());
    }

    private @Nullable Credentials readCredentials() {
        try {
            return credentialsDirectory == null ? null : Credentials.readDirectory(credentialsDirectory);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
