package io.bullpen.cli.node;

import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.option.KafkaOptions;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.environment.BlobStore;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.environment.Transport;
import io.bullpen.exchange.transport.NettyTransport;
import io.bullpen.exchange.transport.TransportSettings;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.kafka.TableAccess;
import io.bullpen.security.Credentials;
import io.bullpen.storage.BlobStores;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options from which a coordinator or a worker builds its environment. */
final class EngineNodeOptions {
    @Mixin
    private KafkaOptions kafka = new KafkaOptions();

    @Option(
            names = "--id",
            paramLabel = "ID",
            description = "A name that is unique in the cluster. Default: host:port.")
    private @Nullable String id;

    @Option(names = "--port", paramLabel = "PORT", description = "The port for other nodes, or 0 for any free port.")
    private int port;

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            description = "The result of 'bullpen credentials'. Enables TLS and passwords; required beyond loopback.")
    private @Nullable Path credentialsDirectory;

    @Option(
            names = "--table-access",
            paramLabel = "LIST",
            description = "With --credentials, the addresses, files and variables that table options may name.")
    private @Nullable String tableAccess;

    @Option(
            names = "--state-url",
            paramLabel = "URL",
            description =
                    "Store checkpoints in file:///DIRECTORY or s3://BUCKET/PREFIX, the same for all nodes. Default: Kafka.")
    private @Nullable URI stateUrl;

    int getPort() {
        return port;
    }

    Path getDataDirectory() {
        return kafka.getDataDirectory();
    }

    String resolveId(NodeEnvironment environment) {
        return Objects.requireNonNullElse(id, environment.transport().getAddress());
    }

    /** Returns null for an unsecured node, which must be on loopback. */
    @Nullable
    Credentials readCredentials(NodeLifecycle lifecycle) throws IOException {
        if (credentialsDirectory == null) {
            lifecycle.checkLoopback("run 'bullpen credentials DIRECTORY' and pass --credentials DIRECTORY");
            return null;
        }
        return Credentials.readDirectory(credentialsDirectory);
    }

    void checkKafkaAccess(KafkaAccessCheck check) throws IOException, InterruptedException {
        check.checkAccess(kafka.connectLog(), kafka.getNamespace());
    }

    /** Opens resources that last as long as the process. */
    NodeEnvironment openEnvironment(
            String host, @Nullable Credentials credentials, Consumer<KafkaLogService> logConfigurer)
            throws IOException, InterruptedException {
        BlobStore blobs = openBlobStore();
        Transport transport = new NettyTransport(TransportSettings.of(host, port, host, credentials));
        TableAccess access = credentials == null
                ? TableAccess.UNRESTRICTED
                : TableAccess.parseList(Objects.requireNonNullElse(tableAccess, ""));
        KafkaLogService log = kafka.connectLog(access);
        logConfigurer.accept(log);
        return new NodeEnvironment(
                new ThreadScheduler("control"),
                transport,
                log.withRemoteTopics(),
                blobs,
                kafka.getNamespace(),
                NodeLifecycle::exitOnFailure);
    }

    private @Nullable BlobStore openBlobStore() {
        try {
            return stateUrl == null ? null : BlobStores.openStore(stateUrl);
        } catch (IllegalArgumentException failure) {
            throw new CommandException("--state-url is invalid: " + failure.getMessage(), failure);
        }
    }
}
