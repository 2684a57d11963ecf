package io.bullpen.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.KeyPair;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bouncycastle.asn1.x500.X500Name;

/**
 * The Kafka settings with which the brokers of a secured local cluster admit only its nodes and commands. The password and
 * the authority of the brokers' certificates are derived from the nodes' key, so they need no file of their own, cannot be
 * guessed, and do not change with a renewal of {@code node.crt}.
 */
public record BrokerLogin(Credentials credentials) {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Bullpen broker authority");

    /** The value that RFC 5280 defines for a certificate that does not expire. */
    private static final Instant NO_EXPIRATION = Instant.parse("9999-12-31T23:59:59Z");

    public Map<String, String> listClientProperties() throws IOException {
        return Map.of(
                "security.protocol", "SASL_SSL",
                "sasl.mechanism", "PLAIN",
                "sasl.jaas.config", formatLogin(""),
                "ssl.truststore.type", "PEM",
                // The authority certifies only the brokers' key, so host names are irrelevant.
                "ssl.truststore.certificates", issueAuthorityCertificate(),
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
        // Kafka cannot parse every type of key that node.key may have.
        KeyPair brokerKeys = deriveKeyPair("key of the bundled broker");
        properties.put(
                "ssl.keystore.key",
                CertificateAuthority.formatPem(
                        "PRIVATE KEY", brokerKeys.getPrivate().getEncoded()));
        properties.put(
                "ssl.keystore.certificate.chain",
                deriveAuthority().issueNodeCertificate(brokerKeys.getPublic(), List.of()));
        return properties;
    }

    /** Returns a PEM certificate that verifies every broker with these credentials, whenever that broker started. */
    public String issueAuthorityCertificate() throws IOException {
        return deriveAuthority().issueRootCertificate();
    }

    private CertificateAuthority deriveAuthority() {
        return new CertificateAuthority(
                AUTHORITY_NAME, deriveKeyPair("authority of the bundled broker"), Instant.EPOCH, NO_EXPIRATION);
    }

    private KeyPair deriveKeyPair(String purpose) {
        return CertificateAuthority.deriveKeyPair(new BigInteger(credentials.signText(purpose), 16));
    }

    private String formatLogin(String otherOptions) {
        return "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"bullpen\" password=\"%s\"%s;"
                .formatted(derivePassword(), otherOptions);
    }

    private String derivePassword() {
        return credentials.signText("password of the bundled broker");
    }
}
