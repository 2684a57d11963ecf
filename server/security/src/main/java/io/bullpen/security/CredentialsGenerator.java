package io.bullpen.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Creates a credentials directory. The authority's key signs one certificate and is never stored. */
public final class CredentialsGenerator {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Bullpen certificate authority");
    private static final X500Name NODE_NAME = new X500Name("CN=Bullpen node");
    private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
    private static final Duration VALIDITY = Duration.ofDays(730);
    private static final int PASSWORD_BYTES = 24;
    private static final int SERIAL_NUMBER_BYTES = 16;

    private CredentialsGenerator() {}

    /** Writes files that only their owner can read. Clients can verify the certificate for loopback and {@code hosts}. */
    public static Credentials createDirectory(Path directory, List<String> hosts) throws IOException {
        Files.createDirectories(directory);
        try (Stream<Path> files = Files.list(directory)) {
            if (files.findAny().isPresent()) {
                throw new IllegalArgumentException(
                        "%s is not empty; create credentials in a new directory".formatted(directory));
            }
        }
        try {
            writeCertificates(directory, hosts);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("the JDK cannot sign with ECDSA", e);
        }
        writeFile(
                directory.resolve(Credentials.PASSWORD_FILE),
                Credentials.PASSWORD_PREFIX + Secrets.generateText(PASSWORD_BYTES) + "\n");
        return Credentials.readDirectory(directory);
    }

    private static void writeCertificates(Path directory, List<String> hosts)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        KeyPair authorityKeys = generator.generateKeyPair();
        KeyPair nodeKeys = generator.generateKeyPair();

        X509v3CertificateBuilder authority = startCertificate(
                        AUTHORITY_NAME, authorityKeys.getPublic(), authorityKeys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        X509v3CertificateBuilder node = startCertificate(NODE_NAME, nodeKeys.getPublic(), authorityKeys.getPublic())
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                }))
                .addExtension(Extension.subjectAlternativeName, false, encodeHosts(hosts));

        ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
        writePem(
                directory.resolve(Credentials.AUTHORITY_FILE),
                "CERTIFICATE",
                authority.build(signer).getEncoded());
        writePem(
                directory.resolve(Credentials.CERTIFICATE_FILE),
                "CERTIFICATE",
                node.build(signer).getEncoded());
        writePem(
                directory.resolve(Credentials.KEY_FILE),
                "PRIVATE KEY",
                nodeKeys.getPrivate().getEncoded());
    }

    private static X509v3CertificateBuilder startCertificate(
            X500Name subject, PublicKey subjectKey, PublicKey authorityKey)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME,
                        new BigInteger(1, Secrets.generateBytes(SERIAL_NUMBER_BYTES)),
                        Date.from(now.minus(MAX_CLOCK_SKEW)),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(authorityKey));
    }

    private static GeneralNames encodeHosts(List<String> hosts) {
        return new GeneralNames(Stream.concat(hosts.stream(), LOOPBACK_HOSTS.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static void writePem(Path file, String label, byte[] content) throws IOException {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        writeFile(file, "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(label, lines));
    }

    private static void writeFile(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.SYNC);
    }
}
