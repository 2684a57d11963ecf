package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.broker.Broker;
import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionScanner;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuthenticationTest {
    private static final String LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";

    @Test
    void readsAndWritesWithSaslAndRefusesWrongPassword(@TempDir Path directory) {
        BrokerSettings settings =
                requirePassword(BrokerSettings.forLoopback(directory, 1).getFirst());
        try (var _ = Broker.start(settings);
                var log = openService(settings, "right");
                var refusedLog = openService(settings, "wrong")) {
            LogPartition partition = new LogPartition("secured", 0);
            log.createTopic("secured", 1, Map.of()).join();
            log.openWriter("secured")
                    .join()
                    .commit(List.of(TestRecord.encodeValues(partition, List.of("a"))))
                    .join();
            List<String> values = new ArrayList<>();
            PartitionScanner.scanAll(
                            log,
                            Runnable::run,
                            partition,
                            cursor -> values.add(cursor.getValue().decodeUtf8()))
                    .join();
            assertThat(values).containsExactly("a");
            BrokerCluster.assertFails(
                    refusedLog.openWriter("secured"), LogException.Reason.REFUSED, "Authentication failed");
        }
    }

    private static BrokerSettings requirePassword(BrokerSettings base) {
        Map<String, String> properties = Map.of(
                "listener.security.protocol.map", "PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT",
                "inter.broker.listener.name", "PLAINTEXT",
                "sasl.enabled.mechanisms", "PLAIN",
                "sasl.mechanism.inter.broker.protocol", "PLAIN",
                "listener.name.plaintext.plain.sasl.jaas.config",
                        LOGIN_MODULE + "username=test password=right user_test=right;");
        return base.withProperties(properties);
    }

    private static KafkaLogService openService(BrokerSettings settings, String password) {
        return new KafkaLogService(
                settings.getAddress(),
                Map.of(
                        "security.protocol",
                        "SASL_PLAINTEXT",
                        "sasl.mechanism",
                        "PLAIN",
                        "sasl.jaas.config",
                        LOGIN_MODULE + "username=test password=" + password + ";"));
    }
}
