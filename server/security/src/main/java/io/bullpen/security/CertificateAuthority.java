package io.bullpen.security;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PublicKey;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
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
import org.bouncycastle.asn1.x9.ECNamedCurveTable;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jcajce.provider.asymmetric.util.EC5Util;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Issues PEM certificates that are valid from {@code notBefore} to {@code notAfter}. The {@code keys} are on {@link #CURVE}. */
record CertificateAuthority(X500Name name, KeyPair keys, Instant notBefore, Instant notAfter) {
    static final String CURVE = "secp256r1";

    private static final X500Name NODE_NAME = new X500Name("CN=Bullpen node");
    private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");
    private static final int SERIAL_NUMBER_BYTES = 16;

    /** Returns the same key pair for the same {@code secret}, which must be a uniformly random number of 256 bits. */
    static KeyPair deriveKeyPair(BigInteger secret) {
        X9ECParameters curve = ECNamedCurveTable.getByName(CURVE);
        BigInteger scalar = secret.mod(curve.getN().subtract(BigInteger.ONE)).add(BigInteger.ONE);
        var point = EC5Util.convertPoint(new FixedPointCombMultiplier().multiply(curve.getG(), scalar));
        ECParameterSpec parameters = EC5Util.convertToSpec(curve);
        try {
            KeyFactory factory = KeyFactory.getInstance("EC");
            return new KeyPair(
                    factory.generatePublic(new ECPublicKeySpec(point, parameters)),
                    factory.generatePrivate(new ECPrivateKeySpec(scalar, parameters)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK does not support the curve " + CURVE, e);
        }
    }

    String issueRootCertificate() throws IOException {
        return issueCertificate(
                name,
                keys.getPublic(),
                Extension.create(Extension.basicConstraints, true, new BasicConstraints(0)),
                Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** Clients can verify the certificate for loopback and {@code hosts}. */
    String issueNodeCertificate(PublicKey nodeKey, List<String> hosts) throws IOException {
        return issueCertificate(
                NODE_NAME,
                nodeKey,
                Extension.create(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature)),
                Extension.create(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                    KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                })),
                Extension.create(Extension.subjectAlternativeName, false, encodeHosts(hosts)));
    }

    private String issueCertificate(X500Name subject, PublicKey subjectKey, Extension... extensions)
            throws IOException {
        try {
            JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                            name,
                            new BigInteger(1, Secrets.generateBytes(SERIAL_NUMBER_BYTES)),
                            Date.from(notBefore),
                            Date.from(notAfter),
                            subject,
                            subjectKey)
                    .addExtension(
                            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
            for (Extension extension : extensions) {
                builder.addExtension(extension);
            }
            return formatPem(
                    "CERTIFICATE",
                    builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                            .getEncoded());
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("the JDK cannot sign with ECDSA", e);
        }
    }

    private static GeneralNames encodeHosts(List<String> hosts) {
        return new GeneralNames(Stream.concat(hosts.stream(), LOOPBACK_HOSTS.stream())
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    static String formatPem(String label, byte[] content) {
        String lines = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN %1$s-----\n%2$s\n-----END %1$s-----\n".formatted(label, lines);
    }
}
