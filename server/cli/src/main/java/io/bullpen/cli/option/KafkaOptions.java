package io.bullpen.cli.option;

import io.bullpen.catalog.Namespace;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.PropertiesFile;
import io.bullpen.cli.local.ClusterAccess;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.kafka.TableAccess;
import io.bullpen.sql.ClientProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects a Kafka cluster, and the topics of one Bullpen cluster in it. */
public final class KafkaOptions {
    @Mixin
    private DataDirectoryOption directory = new DataDirectoryOption();

    @Option(
            names = "--kafka",
            paramLabel = "HOSTS",
            description = "Bootstrap brokers as host:port,... Default: the local cluster's.")
    private @Nullable String bootstrapServers;

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "A file of Kafka client properties, such as those for TLS.")
    private @Nullable Path propertiesFile;

    @Option(
            names = "--kafka-timeout",
            paramLabel = "DURATION",
            defaultValue = "20s",
            description = "How long to wait for the first answer from Kafka.")
    private Duration connectTimeout = Duration.ZERO;

    @Option(
            names = "--prefix",
            paramLabel = "NAME",
            description =
                    "The prefix of Bullpen's topics and transactional IDs. Default: the local cluster's, or bullpen.")
    private @Nullable String prefix;

    public Path getDataDirectory() {
        return directory.getDirectory();
    }

    public Namespace getNamespace() throws IOException {
        return new Namespace(resolveAccess().prefix());
    }

    /** Returns null unless the cluster is a local one with a {@code --state-url}. */
    public @Nullable String findLocalStateUrl() throws IOException {
        return resolveAccess().stateUrl();
    }

    /** Returns a log service that can read every table, including those on other Kafka clusters, within {@code tableAccess}. */
    public LogService connectRoutingLog(TableAccessOption tableAccess) throws IOException, InterruptedException {
        return connectLog(tableAccess.resolveAccess(bootstrapServers == null ? resolveAccess() : null))
                .withRemoteTopics();
    }

    /** Returns a log service whose brokers have answered. */
    public KafkaLogService connectLog() throws IOException, InterruptedException {
        return connectLog(TableAccess.UNRESTRICTED);
    }

    public KafkaLogService connectLog(TableAccess tableAccess) throws IOException, InterruptedException {
        String servers = bootstrapServers != null
                ? bootstrapServers
                : directory.openCluster().requireKafka();
        KafkaLogService log = createLog(servers, readProperties(), tableAccess);
        try {
            awaitAnswer(log);
            return log;
        } catch (ExecutionException | TimeoutException failure) {
            log.close();
            throw createConnectionError(servers, failure);
        }
    }

    /** Repeats the request, because {@code connectTimeout} can exceed the time for which the client retries it. */
    private void awaitAnswer(LogService log)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        String topic = getNamespace().getCatalogPartition().topic();
        long deadlineNanos = System.nanoTime() + connectTimeout.toNanos();
        for (long remainingNanos = connectTimeout.toNanos();
                remainingNanos > 0;
                remainingNanos = deadlineNanos - System.nanoTime()) {
            try {
                var _ = log.describeTopic(topic).get(remainingNanos, TimeUnit.NANOSECONDS);
                return;
            } catch (ExecutionException failure) {
                if (!(failure.getCause() instanceof LogException cause
                        && cause.getReason() == LogException.Reason.UNAVAILABLE)) {
                    throw failure;
                }
            }
        }
        throw new TimeoutException();
    }

    private KafkaLogService createLog(String servers, Map<String, String> properties, TableAccess tableAccess) {
        try {
            return new KafkaLogService(servers, properties, tableAccess);
        } catch (RuntimeException failure) {
            throw createConnectionError(servers, failure);
        }
    }

    private CommandException createConnectionError(String servers, Exception failure) {
        String reason = failure instanceof TimeoutException
                ? "no answer within " + connectTimeout.toSeconds() + " s"
                : Objects.requireNonNullElse(failure.getCause(), failure).getMessage();
        return new CommandException(
                "cannot use Kafka at %s (%s); check the address, --kafka-config, the ACLs and that the brokers run"
                        .formatted(servers, reason),
                failure);
    }

    private Map<String, String> readProperties() throws IOException {
        Path file = resolveAccess().kafkaConfig();
        Map<String, String> properties = PropertiesFile.readProperties(file);
        for (String name : properties.keySet()) {
            ClientProperties.findNameError(name, properties::containsKey).ifPresent(message -> {
                throw new CommandException(file + ": " + message);
            });
        }
        if (bootstrapServers == null && propertiesFile != null) {
            properties.putAll(directory.openCluster().readBrokerLogin());
        }
        return properties;
    }

    private ClusterAccess resolveAccess() throws IOException {
        ClusterAccess base = bootstrapServers != null
                ? ClusterAccess.DEFAULT
                : directory.openCluster().readAccess();
        return base.withOverrides(prefix, propertiesFile, null);
    }
}
