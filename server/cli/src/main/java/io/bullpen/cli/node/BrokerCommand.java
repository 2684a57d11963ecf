package io.bullpen.cli.node;

import io.bullpen.broker.Broker;
import io.bullpen.broker.BrokerProperties;
import io.bullpen.broker.BrokerSettings;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cli.common.PropertiesFile;
import io.bullpen.security.BrokerLogin;
import io.bullpen.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the bundled Kafka broker. */
@Command(name = "broker", description = "Run an Apache Kafka broker and KRaft controller in the foreground.")
public final class BrokerCommand implements Callable<Integer> {
    @Mixin
    private NodeLifecycle lifecycle = new NodeLifecycle();

    @Option(names = "--data-dir", paramLabel = "DIRECTORY", description = "The directory of the log.")
    private Path dataDirectory = Path.of(".bullpen", "broker");

    @Option(names = "--id", paramLabel = "N", description = "The Kafka node ID.")
    private int id = 1;

    @Option(names = "--port", paramLabel = "PORT", description = "The port for clients.")
    private int port = 9092;

    @Option(names = "--controller-port", paramLabel = "PORT", description = "The port for the quorum.")
    private int controllerPort = 9093;

    @Option(
            names = "--quorum",
            paramLabel = "ID@HOST:PORT",
            split = ",",
            description = "The controller address of every broker. Default: this one alone.")
    private @Nullable List<String> quorum;

    @Option(
            names = "--sync",
            arity = "1",
            paramLabel = "BOOLEAN",
            description = "Sync each write to disk. Without it, a power loss can lose acknowledged records.")
    private boolean sync = true;

    @Option(
            names = "--broker-config",
            paramLabel = "FILE",
            description = "A file of Kafka broker settings, such as secrets.")
    private @Nullable Path propertiesFile;

    @Option(names = "--property", paramLabel = "NAME=VALUE", description = "A Kafka broker setting. May be repeated.")
    private @Nullable Map<String, String> properties;

    @Option(names = "--insecure", description = "Listen beyond loopback without authentication and TLS.")
    private boolean insecure;

    /** Set by a local cluster. It is not {@code --credentials}, which a configuration that all nodes share would set. */
    @Option(
            names = "--local-credentials",
            paramLabel = "DIRECTORY",
            hidden = true,
            description = "Admit only the holders of these credentials.")
    private @Nullable Path credentialsDirectory;

    BrokerSettings buildSettings() throws IOException {
        String host = lifecycle.getHost();
        List<String> voters = Objects.requireNonNullElse(quorum, List.of(id + "@" + host + ":" + controllerPort));
        Map<String, String> overrides = new TreeMap<>(PropertiesFile.readProperties(propertiesFile));
        overrides.putAll(Objects.requireNonNullElse(properties, Map.of()));
        if (credentialsDirectory != null) {
            overrides.putAll(new BrokerLogin(Credentials.readDirectory(credentialsDirectory)).listBrokerProperties());
        }
        return new BrokerSettings(id, dataDirectory, host, port, controllerPort, voters, sync, overrides);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        BrokerSettings settings = buildSettings();
        if (!insecure) {
            checkListeners(settings);
        }
        lifecycle.prepareProcess(port, controllerPort);
        Broker broker = Broker.start(settings);
        return lifecycle.runUntilSignal("broker %d on %s".formatted(id, settings.getAddress()), broker::close);
    }

    private void checkListeners(BrokerSettings settings) throws IOException {
        String correction = "map every listener to SASL_SSL in listener.security.protocol.map, or pass --insecure";
        if (!settings.isSecured()) {
            lifecycle.checkLoopback(correction);
        }
        // A property can replace the address or the authentication of a listener.
        List<String> openListeners = BrokerProperties.listOpenListeners(settings);
        if (!openListeners.isEmpty()) {
            throw new CommandException(
                    "listener %s is not on a loopback address, so it needs authentication and TLS; %s"
                            .formatted(openListeners.getFirst(), correction));
        }
    }
}
