package io.bullpen.cli;

import io.bullpen.broker.Broker;
import io.bullpen.broker.BrokerSettings;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.security.CredentialsGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** A broker in this JVM with TLS, SASL and ACLs. It has the superuser {@code admin}, and the user {@code engine}. */
final class SecuredBroker implements AutoCloseable {
    static final String PASSWORD = "kafka-secret";

    private final BrokerSettings settings;
    private final Path credentialsDirectory;
    private final Broker broker;

    SecuredBroker(Path directory) throws IOException {
        credentialsDirectory = directory.resolve("credentials");
        CredentialsGenerator.createDirectory(credentialsDirectory, List.of());
        BrokerSettings base = BrokerSettings.forLoopback(directory, 1).getFirst();
        Map<String, String> properties = new HashMap<>(base.properties());
        properties.put("listener.security.protocol.map", "PLAINTEXT:SASL_SSL,CONTROLLER:SASL_SSL");
        properties.put("inter.broker.listener.name", "PLAINTEXT");
        properties.put("sasl.enabled.mechanisms", "PLAIN");
        properties.put("sasl.mechanism.inter.broker.protocol", "PLAIN");
        properties.put("sasl.mechanism.controller.protocol", "PLAIN");
        String login = formatLogin("admin").replace(";", " user_admin=\"%s\" user_engine=\"%<s\";".formatted(PASSWORD));
        properties.put("listener.name.plaintext.plain.sasl.jaas.config", login);
        properties.put("listener.name.controller.plain.sasl.jaas.config", login);
        properties.put("ssl.keystore.type", "PEM");
        properties.put("ssl.keystore.key", Files.readString(credentialsDirectory.resolve("node.key")));
        properties.put("ssl.keystore.certificate.chain", Files.readString(credentialsDirectory.resolve("node.crt")));
        properties.put("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
        properties.put("super.users", "User:admin");
        properties.putAll(listPublicProperties());
        settings = base.withProperties(properties);
        broker = Broker.start(settings);
    }

    String getAddress() {
        return settings.getAddress();
    }

    /** Returns the client properties other than the login. */
    Map<String, String> listPublicProperties() {
        return Map.of(
                "security.protocol",
                "SASL_SSL",
                "sasl.mechanism",
                "PLAIN",
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                credentialsDirectory.resolve("ca.crt").toString());
    }

    Path writeClientProperties(String user) throws IOException {
        Path file = credentialsDirectory.resolve(user + ".properties");
        try (OutputStream output = Files.newOutputStream(file)) {
            buildClientProperties(user).store(output, null);
        }
        return file;
    }

    String formatOptions(String user) throws IOException {
        return " --kafka %s --kafka-config %s".formatted(getAddress(), writeClientProperties(user));
    }

    /** Returns once {@code engine} may perform {@code operations} on the resources that begin with {@code prefix}. */
    void grantOperations(ResourceType type, String prefix, AclOperation... operations)
            throws ExecutionException, InterruptedException {
        var resource = new ResourcePattern(type, prefix, PatternType.PREFIXED);
        List<AclBinding> bindings = Arrays.stream(operations)
                .map(operation -> new AclBinding(
                        resource, new AccessControlEntry("User:engine", "*", operation, AclPermissionType.ALLOW)))
                .toList();
        try (Admin admin = Admin.create(buildClientProperties("admin"))) {
            admin.createAcls(bindings).all().get();
            while (!admin.describeAcls(AclBindingFilter.ANY).values().get().containsAll(bindings)) {
                Thread.sleep(10);
            }
        }
    }

    /** Returns once {@code topic} has the given {@code retention.ms}. */
    void setRetention(String topic, String retentionMillis) {
        Map<String, String> properties = new HashMap<>(listPublicProperties());
        properties.put("sasl.jaas.config", formatLogin("admin"));
        try (var log = new KafkaLogService(getAddress(), properties)) {
            log.configureTopics(topic::equals, Map.of("retention.ms", retentionMillis))
                    .join();
        }
    }

    @Override
    public void close() {
        broker.close();
    }

    private Properties buildClientProperties(String user) {
        Properties properties = new Properties();
        properties.putAll(listPublicProperties());
        properties.setProperty("bootstrap.servers", getAddress());
        properties.setProperty("sasl.jaas.config", formatLogin(user));
        return properties;
    }

    private static String formatLogin(String user) {
        return "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";"
                .formatted(user, PASSWORD);
    }
}
