package io.bullpen.security;

import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * The Kafka settings with which the brokers of a secured local cluster admit only its nodes and commands. The password is
 * derived from the nodes' key, so it needs no file of its own, and cannot be guessed.
 */
public record BrokerLogin(Credentials credentials) {
    public Map<String, String> listClientProperties() throws IOException {
        return Map.of(
                "security.protocol", "SASL_SSL",
                "sasl.mechanism", "PLAIN",
                "sasl.jaas.config", formatLogin(""),
                "ssl.truststore.type", "PEM",
                // Only the first certificate of the chain is trusted, so its names are irrelevant.
                "ssl.truststore.certificates",
                        credentials.readFile(Credentials.CERTIFICATE_FILE).split("(?<=END CERTIFICATE-----)", 2)[0],
                "ssl.endpoint.identification.algorithm", "");
    }

    public Map<String, String> listBrokerProperties() throws IOException {
        Map<String, String> properties = new TreeMap<>(listClientProperties());
        properties.remove("sasl.jaas.config");
        properties.put("listener.security.protocol.map", "PLAINTEXT:SASL_SSL,CONTROLLER:SASL_SSL");
        properties.put("inter.broker.listener.name", "PLAINTEXT");
        properties.put("sasl.enabled.mechanisms", "PLAIN");
        properties.put("sasl.mechanism.inter.broker.protocol", "PLAIN");
        properties.put("sasl.mechanism.controller.protocol", "PLAIN");
        String login = formatLogin(" user_bullpen=\"%s\"".formatted(derivePassword()));
        properties.put("listener.name.plaintext.plain.sasl.jaas.config", login);
        properties.put("listener.name.controller.plain.sasl.jaas.config", login);
        properties.put("ssl.keystore.type", "PEM");
        properties.put("ssl.keystore.key", credentials.readFile(Credentials.KEY_FILE));
        properties.put("ssl.keystore.certificate.chain", credentials.readFile(Credentials.CERTIFICATE_FILE));
        return properties;
    }

    private String formatLogin(String otherOptions) {
        return "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"bullpen\" password=\"%s\"%s;"
                .formatted(derivePassword(), otherOptions);
    }

    private String derivePassword() {
        return credentials.signText("password of the bundled broker");
    }
}
