package io.bullpen.cli;

import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.apache.kafka.common.resource.ResourceType.TRANSACTIONAL_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.cli.local.Polling;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs secured node processes against secured brokers, with only the Kafka permissions that are documented. */
class SecuredClusterTest {
    private static final String FEED_OPTIONS = " --preload --rate 1000 --duration 5s --partitions 2 --symbols 100";
    private static final String SELECT_SQL = " AS SELECT trade_time, symbol FROM trades";

    private final Path directory;
    private final ProcessCluster cluster;

    SecuredClusterTest(@TempDir Path directory) {
        this.directory = directory;
        cluster = new ProcessCluster(directory.resolve("cluster"));
    }

    @ParameterizedTest
    @CsvSource({"coordinator, --credentials", "worker, --credentials", "broker, --insecure"})
    void refusesToListenBeyondLoopbackWithoutSecurity(String role, String correction) {
        CommandResult.runOnCluster(directory, role + " --host 0.0.0.0")
                .assertFailure("not a loopback address", correction);
    }

    /** The port is in use, so the broker cannot start even if it accepts the settings. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "listener.security.protocol.map=PLAINTEXT:SSL,CONTROLLER:SSL\nssl.client.auth=required\nlistener.name.plaintext.ssl.client.auth=none"
            })
    void refusesOpenBrokerListenerInProperties(String properties) throws IOException {
        try (ServerSocket socket = ProcessCluster.bindPort(0)) {
            Path file = Files.writeString(
                    directory.resolve("broker.properties"), """
                    listeners=PLAINTEXT://:%1$d,CONTROLLER://127.0.0.1:0
                    advertised.listeners=PLAINTEXT://127.0.0.1:%1$d
                    inter.broker.listener.name=PLAINTEXT
                    %2$s""".formatted(socket.getLocalPort(), properties));

            CommandResult.runOnCluster(
                            directory, "broker --port %d --broker-config %s".formatted(socket.getLocalPort(), file))
                    .assertFailure("listener PLAINTEXT", "--insecure");
        }
    }

    @Test
    void securesBundledBrokerAndRestrictsTables() throws Exception {
        String start =
                "cluster start --workers 1 --threads 1 --worker-heap 512m --no-sync --base-port %d --credentials %s"
                        .formatted(ProcessCluster.findBasePort(), createCredentials("credentials"));
        try (var softly = new AutoCloseableSoftAssertions()) {
            cluster.runCommand(start);
            String kafka = cluster.readStatus().kafka();
            cluster.runCommand("generate --format json --workload ../../workloads" + FEED_OPTIONS);

            softly.assertThat(CommandResult.runCommand("verify", "--kafka", kafka, "--kafka-timeout", "3s")
                            .errors())
                    .contains("cannot use Kafka");
            Path clientFile = Files.writeString(directory.resolve("client.properties"), "request.timeout.ms=20000");
            softly.assertThat(CommandResult.runOnCluster(cluster.directory(), "verify --kafka-config " + clientFile)
                            .output())
                    .contains("nothing to compare");
            softly.assertThat(PosixFilePermissions.toString(
                            Files.getPosixFilePermissions(cluster.directory().resolve("broker-1"))))
                    .isEqualTo("rwx------");
            softly.assertThat(CommandResult.runOnCluster(cluster.directory(), "sql -c", """
                    CREATE TABLE feed (trade_time TIMESTAMP(6) NOT NULL, WATERMARK FOR trade_time AS trade_time)
                    WITH ('topic' = 'trades', 'format' = 'json', 'properties.bootstrap.servers' = '%s')
                    """.formatted(kafka))
                            .errors())
                    .contains("--table-access");
            softly.assertThat(CommandResult.runOnCluster(
                                    cluster.directory(), "sql -c", """
                    CREATE TABLE described (trade_time TIMESTAMP(6) NOT NULL, WATERMARK FOR trade_time AS trade_time)
                    WITH ('topic' = 'trades', 'format' = 'protobuf', 'protobuf-message' = 'Trade', 'protobuf-descriptor-file' = '%s')
                    """.formatted(directory.resolve("trades.desc")))
                            .errors())
                    .contains("--table-access");
        } finally {
            cluster.killNodes();
        }
    }

    @Test
    void runsMainJobAndRefusesUnauthorizedAccess() throws Exception {
        try (SecuredBroker broker = new SecuredBroker(directory.resolve("home"));
                SecuredBroker feed = new SecuredBroker(directory.resolve("feed"))) {
            try {
                startWithDocumentedPermissions(
                        broker,
                        String.join(
                                ",",
                                feed.getAddress(),
                                directory.resolve("feed").toString(),
                                "UNSET_LOGIN"));
                assertThat(cluster.runCommand(
                                "bench --workload ../../workloads --queries standard.sql --json" + FEED_OPTIONS))
                        .containsPattern("\"equals_reference\" ?: ?true");
                checkUsers();
                checkUnknownNodeIsRefused(broker);
                checkTableOnReadOnlyCluster(feed);
                checkTableAccessOfCheckers(broker, feed);
                checkChosenResultTopic(broker);
            } finally {
                cluster.killNodes();
            }
        }
    }

    private void startWithDocumentedPermissions(SecuredBroker broker, String tableAccess) throws Exception {
        String options =
                " --prefix staging --credentials " + createCredentials("credentials") + broker.formatOptions("engine");
        String start =
                "cluster start --threads 1 --worker-heap 768m --base-port " + ProcessCluster.findBasePort() + options;
        broker.grantOperations(TOPIC, "trades", READ, DESCRIBE_CONFIGS, CREATE, WRITE);
        broker.grantOperations(TOPIC, "staging.", CREATE, DESCRIBE_CONFIGS, READ, WRITE);
        broker.grantOperations(TRANSACTIONAL_ID, "staging.", WRITE);
        CommandResult.runOnCluster(cluster.directory(), start + " --workers 0")
                .assertFailure("[DELETE]", "staging.catalog");

        broker.grantOperations(TOPIC, "staging.", DELETE);
        broker.setRetention("staging.catalog", "86400000");
        CommandResult.runOnCluster(cluster.directory(), start + " --workers 0")
                .assertFailure("retention.ms=-1", "staging.catalog", "--unsafe-topics keep");

        broker.setRetention("staging.catalog", "-1");
        assertThat(cluster.runCommand(start + " --workers 2 --table-access " + tableAccess))
                .contains("https://");
    }

    private void checkUsers() throws Exception {
        cluster.startPsql(
                        "CREATE USER ann PASSWORD 'first'",
                        "CREATE USER bob PASSWORD 'second'",
                        "GRANT SELECT ON trades TO ann, bob")
                .awaitResult()
                .assertSuccess();
        runSqlAs("ann:second", "SHOW QUERIES").assertFailure("password authentication failed");
        runSqlAs("ann:first", "CREATE QUERY ticks" + SELECT_SQL).assertSuccess();
        for (String sql :
                List.of("DROP QUERY ticks", "ALTER QUERY ticks RESUME", "CREATE OR REPLACE QUERY ticks" + SELECT_SQL)) {
            runSqlAs("bob:second", sql).assertFailure("42501", "query \"ticks\" of user \"ann\"");
        }
        CommandResult.runOnCluster(cluster.directory(), "sql -c", "DROP USER ann")
                .assertFailure("owns query \"ticks\"");
        runSqlAs("ann:first", "DROP QUERY ticks").assertSuccess();
    }

    /** The worker has access to Kafka, so it finds the coordinator. */
    private void checkUnknownNodeIsRefused(SecuredBroker broker) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@src/main/resources/jvm/common.options",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                BullpenCommand.class.getName()));
        String arguments =
                "worker --id unknown --threads 1 --exit-with-parent --prefix staging --credentials %s --data-dir %s%s"
                        .formatted(createCredentials("other-credentials"), directory, broker.formatOptions("engine"));
        command.addAll(List.of(arguments.split(" ")));
        Process worker = cluster.startClient(command).process();
        try {
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(2),
                            () -> readLog("coordinator-1").contains("Refusing the connection")))
                    .isTrue();
            assertThat(cluster.runCommand("sql -c", "SHOW WORKERS"))
                    .contains("worker-2")
                    .doesNotContain("unknown");
        } finally {
            worker.destroyForcibly().waitFor();
        }
    }

    /** Both clusters have a topic {@code trades}, but only this one has JSON records. */
    private void checkTableOnReadOnlyCluster(SecuredBroker feed) throws Exception {
        cluster.runCommand(
                "generate --format json --workload ../../workloads" + FEED_OPTIONS + feed.formatOptions("admin"));
        String create =
                formatRemoteTable(feed, "${file:%s:sasl.jaas.config}".formatted(feed.writeClientProperties("engine")));
        CommandResult.runOnCluster(cluster.directory(), "sql -c", formatRemoteTable(feed, "literal"))
                .assertFailure("is a secret");
        CommandResult.runOnCluster(cluster.directory(), "sql -c", formatRemoteTable(feed, "${env:UNSET_LOGIN}"))
                .assertFailure("UNSET_LOGIN", "every node");
        CommandResult.runOnCluster(cluster.directory(), "sql -c", create).assertFailure("authorization failed");

        feed.grantOperations(TOPIC, "trades", READ, DESCRIBE_CONFIGS);
        cluster.runCommand(
                "sql -c", create, "-c", "CREATE QUERY copied WITH ('start' = 'earliest') AS SELECT * FROM feed");
        assertThat(cluster.runCommand("verify --query copied")).contains("equals the reference");
        assertThat(cluster.runCommand("sql -c", "SELECT symbol FROM feed LIMIT 3"))
                .contains("3 rows");
        assertThat(cluster.runCommand("sql -c", "SHOW TABLES; DESCRIBE feed")
                        + readLog("coordinator-1")
                        + readLog("worker-1"))
                .contains(feed.getAddress())
                .doesNotContain(SecuredBroker.PASSWORD);
    }

    private void checkTableAccessOfCheckers(SecuredBroker broker, SecuredBroker feed) throws Exception {
        String options = " --prefix staging" + broker.formatOptions("engine");
        for (String command : List.of("verify --query copied", "reference --query copied", "audit")) {
            CommandResult.runCommand((command + options).split(" ")).assertFailure("may not use the file");
        }
        CommandResult.runCommand("verify --query copied --table-access %s,%s%s"
                        .formatted(feed.getAddress(), directory.resolve("feed"), options)
                        .split(" "))
                .assertSuccess();
    }

    private void checkChosenResultTopic(SecuredBroker broker) throws Exception {
        broker.grantOperations(TOPIC, "chosen", CREATE, DESCRIBE_CONFIGS, READ, WRITE);
        cluster.runCommand(
                "sql -c", "CREATE QUERY chosen WITH ('start' = 'earliest', 'topic' = 'chosen')" + SELECT_SQL);
        assertThat(cluster.runCommand("verify --query chosen")).contains("equals the reference");
    }

    private static String formatRemoteTable(SecuredBroker feed, String login) {
        Map<String, String> properties = new TreeMap<>(feed.listPublicProperties());
        properties.putAll(Map.of("bootstrap.servers", feed.getAddress(), "sasl.jaas.config", login));
        return """
                CREATE TABLE feed (symbol VARCHAR, trade_time TIMESTAMP(6) NOT NULL,
                  WATERMARK FOR trade_time AS trade_time - INTERVAL '0.2' SECOND)
                WITH ('topic' = 'trades', 'format' = 'json', %s)
                """.formatted(properties.entrySet().stream()
                .map(property -> "'properties.%s' = '%s'".formatted(property.getKey(), property.getValue()))
                .collect(Collectors.joining(",\n")));
    }

    private Path createCredentials(String name) {
        CommandResult.runCommand("credentials", directory.resolve(name).toString())
                .assertSuccess();
        return directory.resolve(name);
    }

    private CommandResult runSqlAs(String userAndPassword, String sql) throws IOException {
        return CommandResult.runCommand(
                "sql",
                "--url",
                cluster.readStatus().sql().replace("//bullpen@", "//" + userAndPassword + "@"),
                "-c",
                sql);
    }

    private String readLog(String nodeId) throws IOException {
        return Files.readString(cluster.directory().resolve(nodeId, "node.log"));
    }
}
