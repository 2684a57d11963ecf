package io.bullpen.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;

/** Creates a credentials directory. The authority's key signs one certificate and is never stored. */
public final class CredentialsGenerator {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Bullpen certificate authority");
    private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);
    private static final Duration VALIDITY = Duration.ofDays(730);
    private static final int PASSWORD_BYTES = 24;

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
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK cannot sign with ECDSA", e);
        }
        writeFile(
                directory.resolve(Credentials.PASSWORD_FILE),
                Credentials.PASSWORD_PREFIX + Secrets.generateText(PASSWORD_BYTES) + "\n");
        return Credentials.readDirectory(directory);
    }

    private static void writeCertificates(Path directory, List<String> hosts)
            throws IOException, GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec(CertificateAuthority.CURVE));
        Instant now = Instant.now();
        CertificateAuthority authority = new CertificateAuthority(
                AUTHORITY_NAME, generator.generateKeyPair(), now.minus(MAX_CLOCK_SKEW), now.plus(VALIDITY));
        KeyPair nodeKeys = generator.generateKeyPair();

        writeFile(directory.resolve(Credentials.AUTHORITY_FILE), authority.issueRootCertificate());
        writeFile(
                directory.resolve(Credentials.CERTIFICATE_FILE),
                authority.issueNodeCertificate(nodeKeys.getPublic(), hosts));
        writeFile(
                directory.resolve(Credentials.KEY_FILE),
                CertificateAuthority.formatPem(
                        "PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
    }

    private static void writeFile(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.SYNC);
    }
}
