package io.bullpen.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerLoginTest {
    @Test
    void trustsARunningBrokerAfterARenewalOfTheCertificate(@TempDir Path directory) throws Exception {
        BrokerLogin login = new BrokerLogin(CredentialsGenerator.createDirectory(directory, List.of()));
        X509Certificate[] brokerChain = {
            parseCertificate(login.listBrokerProperties().get("ssl.keystore.certificate.chain"))
        };
        X509TrustManager earlierTrust = createTrustManager(login.listClientProperties());
        earlierTrust.checkServerTrusted(brokerChain, "UNKNOWN");

        var signer = new JcaContentSignerBuilder("SHA256withECDSA")
                .build(KeyPairGenerator.getInstance("EC").generateKeyPair().getPrivate());
        X509Certificate nodeCertificate = parseCertificate(login.credentials().readFile(Credentials.CERTIFICATE_FILE));
        byte[] renewed =
                new JcaX509v3CertificateBuilder(nodeCertificate).build(signer).getEncoded();
        Files.writeString(
                directory.resolve(Credentials.CERTIFICATE_FILE),
                "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
                        .formatted(Base64.getMimeEncoder().encodeToString(renewed)));

        X509TrustManager trust =
                createTrustManager(new BrokerLogin(Credentials.readDirectory(directory)).listClientProperties());
        assertThatCode(() -> trust.checkServerTrusted(brokerChain, "UNKNOWN"))
                .as("trust in a broker that started before the renewal")
                .doesNotThrowAnyException();
        X509Certificate[] restartedChain = parseBrokerChain(Credentials.readDirectory(directory));
        assertThatCode(() -> earlierTrust.checkServerTrusted(restartedChain, "UNKNOWN"))
                .as("trust of a running client in a broker that started after the renewal")
                .doesNotThrowAnyException();
    }

    @Test
    void refusesABrokerWithAnotherKey(@TempDir Path directory) throws Exception {
        Credentials own = CredentialsGenerator.createDirectory(directory.resolve("own"), List.of());
        X509TrustManager trust = createTrustManager(new BrokerLogin(own).listClientProperties());
        X509Certificate[] otherChain =
                parseBrokerChain(CredentialsGenerator.createDirectory(directory.resolve("other"), List.of()));

        assertThatThrownBy(() -> trust.checkServerTrusted(otherChain, "UNKNOWN"))
                .isInstanceOf(CertificateException.class);
    }

    /** Kafka parses only RSA, DSA and EC keys from PEM. */
    @Test
    void givesBrokersAnEcKeyIfTheNodeKeyIsEd25519(@TempDir Path directory) throws Exception {
        KeyPair nodeKeys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        var authority = new CertificateAuthority(
                new X500Name("CN=Test authority"),
                CertificateAuthority.deriveKeyPair(BigInteger.TEN),
                Instant.EPOCH,
                Instant.EPOCH);
        Files.writeString(
                directory.resolve(Credentials.CERTIFICATE_FILE),
                authority.issueNodeCertificate(nodeKeys.getPublic(), List.of()));
        Files.writeString(
                directory.resolve(Credentials.KEY_FILE),
                CertificateAuthority.formatPem(
                        "PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
        Credentials credentials = Credentials.readDirectory(directory);

        String brokerKey = new BrokerLogin(credentials).listBrokerProperties().get("ssl.keystore.key");
        try (PEMParser parser = new PEMParser(new StringReader(brokerKey))) {
            assertThat(((PrivateKeyInfo) parser.readObject())
                            .getPrivateKeyAlgorithm()
                            .getAlgorithm())
                    .isEqualTo(X9ObjectIdentifiers.id_ecPublicKey);
        }
        assertThat(parseBrokerChain(credentials)[0].getPublicKey().getAlgorithm())
                .isEqualTo("EC");
    }

    private static X509Certificate[] parseBrokerChain(Credentials credentials) throws Exception {
        return new X509Certificate[] {
            parseCertificate(new BrokerLogin(credentials).listBrokerProperties().get("ssl.keystore.certificate.chain"))
        };
    }

    /** Creates the trust manager as a Kafka client does. */
    private static X509TrustManager createTrustManager(Map<String, String> properties) throws Exception {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setCertificateEntry("broker", parseCertificate(properties.get("ssl.truststore.certificates")));
        TrustManagerFactory factory =
                TrustManagerFactory.getInstance(properties.getOrDefault("ssl.trustmanager.algorithm", "PKIX"));
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }

    private static X509Certificate parseCertificate(String pem) throws CertificateException {
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8)));
    }
}
