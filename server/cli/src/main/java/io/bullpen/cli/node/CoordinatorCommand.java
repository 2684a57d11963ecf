package io.bullpen.cli.node;

import io.bullpen.catalog.UserEntry;
import io.bullpen.cli.common.CommandException;
import io.bullpen.cluster.coordinator.Coordinator;
import io.bullpen.cluster.protocol.NodeEnvironment;
import io.bullpen.console.ConsoleBackend;
import io.bullpen.console.ConsoleServer;
import io.bullpen.environment.ThreadScheduler;
import io.bullpen.lifecycle.supervision.LifecycleSupervisor;
import io.bullpen.pgwire.PgServer;
import io.bullpen.security.Authenticator;
import io.bullpen.security.Credentials;
import io.bullpen.session.SqlEngine;
import io.bullpen.sql.binder.QueryTranslator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a coordinator with its SQL and HTTP servers. */
@Command(name = "coordinator", description = "Run a coordinator in the foreground.")
public final class CoordinatorCommand implements Callable<Integer> {
    @Mixin
    private NodeLifecycle lifecycle = new NodeLifecycle();

    @Mixin
    private EngineNodeOptions node = new EngineNodeOptions();

    @Mixin
    private KafkaAccessCheck accessCheck = new KafkaAccessCheck();

    @Option(names = "--sql-port", paramLabel = "PORT", description = "The port for PostgreSQL clients.")
    private int sqlPort = 7400;

    @Option(names = "--http-port", paramLabel = "PORT", description = "The port for HTTP.")
    private int httpPort = 7401;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (sqlPort == 0) {
            throw new CommandException("--sql-port is 0; choose a fixed port, because standbys forward clients to it");
        }
        String host = lifecycle.getHost();
        Credentials credentials = node.readCredentials(lifecycle);
        lifecycle.prepareProcess(sqlPort, httpPort, node.getPort());
        node.checkKafkaAccess(accessCheck);
        NodeEnvironment environment = node.openEnvironment(host, credentials, accessCheck::configureTopicCreation);
        String id = node.resolveId(environment);
        Coordinator coordinator = new Coordinator(
                id,
                host + ":" + sqlPort,
                environment,
                new LifecycleSupervisor(environment),
                new ThreadScheduler("planning"));
        SqlEngine engine = new SqlEngine(
                coordinator, environment.log(), environment.namespace(), InstantSource.system(), credentials != null);
        Authenticator authenticator = credentials == null
                ? null
                : new Authenticator(
                        credentials,
                        user -> coordinator.getCatalog().findUser(user).map(UserEntry::verifier));
        PgServer sqlServer = PgServer.start(new InetSocketAddress(host, sqlPort), engine, authenticator);
        ConsoleServer console = new ConsoleServer(
                new InetSocketAddress(host, httpPort),
                new ConsoleBackend(
                        coordinator, engine, environment.log(), environment.namespace(), InstantSource.system()),
                authenticator);
        coordinator.start();
        engine.startIndexes();
        Thread.ofPlatform().name("parser-loader").daemon().start(QueryTranslator::loadParser);
        return lifecycle.runUntilSignal("coordinator %s with SQL on %s:%d".formatted(id, host, sqlPort), () -> {
            sqlServer.close();
            engine.stopIndexes();
            coordinator.close();
            console.close();
        });
    }
}
