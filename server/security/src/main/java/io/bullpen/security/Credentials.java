package io.bullpen.security;

import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;

/**
 * The contents of a credentials directory, which is the same on every host of a cluster. All nodes have one
 * key pair, and trust only that one. Host names are therefore irrelevant between nodes, and another certificate from
 * the same authority does not make its holder a node.
 */
public final class Credentials {
    /** The built-in administrator, whose password is in the directory and not in the catalog. */
    public static final String ADMINISTRATOR = "bullpen";

    static final String AUTHORITY_FILE = "ca.crt";
    static final String CERTIFICATE_FILE = "node.crt";
    static final String KEY_FILE = "node.key";
    static final String PASSWORD_FILE = "admin.pgpass";

    /** What precedes the password, in the format of libpq's password file. */
    static final String PASSWORD_PREFIX = "*:*:*:" + ADMINISTRATOR + ":";

    private final Path directory;
    private final SSLContext tlsContext;
    private final Key signatureKey;

    private Credentials(Path directory, SSLContext tlsContext, PrivateKey nodeKey) {
        signatureKey = new SecretKeySpec(nodeKey.getEncoded(), "HmacSHA256");
        this.directory = directory.toAbsolutePath().normalize();
        this.tlsContext = tlsContext;
    }

    public static Credentials readDirectory(Path directory) throws IOException {
        try {
            Certificate[] chain = readChain(directory.resolve(CERTIFICATE_FILE));
            PrivateKey key =
                    readKey(directory.resolve(KEY_FILE), chain[0].getPublicKey().getAlgorithm());
            checkKeyPair(chain[0].getPublicKey(), key);
            return new Credentials(directory, createTlsContext(chain, key), key);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the credentials in %s are invalid (%s); expected a PEM chain in %s and its PKCS #8 key in %s"
                            .formatted(directory, e.getMessage(), CERTIFICATE_FILE, KEY_FILE),
                    e);
        }
    }

    /** Returns a context that presents the nodes' certificate and trusts no other. */
    public SSLContext getTlsContext() {
        return tlsContext;
    }

    /** Returns an engine that connects to a node. */
    public SSLEngine createClientEngine() {
        SSLEngine engine = tlsContext.createSSLEngine();
        engine.setUseClientMode(true);
        return engine;
    }

    /** Returns an engine that accepts any client, which must then prove a password. */
    public SSLEngine createServerEngine() {
        SSLEngine engine = tlsContext.createSSLEngine();
        engine.setUseClientMode(false);
        return engine;
    }

    /** Returns an engine that accepts only nodes. */
    public SSLEngine createMutualServerEngine() {
        SSLEngine engine = createServerEngine();
        engine.setNeedClientAuth(true);
        return engine;
    }

    /** Returns a message authentication code, which only nodes can compute. */
    public String signText(String text) {
        try {
            Mac mac = Mac.getInstance(signatureKey.getAlgorithm());
            mac.init(signatureKey);
            return HexFormat.of().formatHex(mac.doFinal(text.getBytes(StandardCharsets.UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK cannot compute " + signatureKey.getAlgorithm(), e);
        }
    }

    public boolean verifySignature(String text, String signature) {
        return MessageDigest.isEqual(
                signText(text).getBytes(StandardCharsets.UTF_8), signature.getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the query string with which a libpq URL connects as the administrator. It contains no secret. */
    public String formatUrlParameters() {
        return "sslmode=verify-ca&sslrootcert=%s&passfile=%s"
                .formatted(encodePath(AUTHORITY_FILE), encodePath(PASSWORD_FILE));
    }

    String readFile(String fileName) throws IOException {
        return Files.readString(directory.resolve(fileName));
    }

    String readAdministratorPassword() throws IOException {
        Path file = directory.resolve(PASSWORD_FILE);
        String line = Files.readString(file).strip();
        if (!line.matches(Pattern.quote(PASSWORD_PREFIX) + "[^\\s:\\\\]+")) {
            throw new IllegalArgumentException(
                    "%s is invalid; expected the line %sPASSWORD, without spaces, colons or backslashes in the password"
                            .formatted(file, PASSWORD_PREFIX));
        }
        return line.substring(PASSWORD_PREFIX.length());
    }

    private String encodePath(String fileName) {
        return URLEncoder.encode(directory.resolve(fileName).toString(), StandardCharsets.UTF_8)
                .replace("+", "%20")
                .replace("%2F", "/");
    }

    /** A key store accepts any key for a certificate, and every TLS handshake would then fail. */
    private static void checkKeyPair(PublicKey publicKey, PrivateKey privateKey) throws GeneralSecurityException {
        boolean matches = (publicKey instanceof RSAKey publicRsa && privateKey instanceof RSAKey privateRsa)
                ? publicRsa.getModulus().equals(privateRsa.getModulus())
                : verifiesSignatureOf(publicKey, privateKey);
        if (!matches) {
            throw new InvalidKeyException(
                    "%s is not the key of the first certificate in %s".formatted(KEY_FILE, CERTIFICATE_FILE));
        }
    }

    private static boolean verifiesSignatureOf(PublicKey publicKey, PrivateKey privateKey)
            throws GeneralSecurityException {
        String algorithm = publicKey.getAlgorithm();
        Signature signature = Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : algorithm);
        signature.initSign(privateKey);
        signature.update(publicKey.getEncoded());
        byte[] signed = signature.sign();
        signature.initVerify(publicKey);
        signature.update(publicKey.getEncoded());
        return signature.verify(signed);
    }

    private static SSLContext createTlsContext(Certificate[] chain, PrivateKey key)
            throws IOException, GeneralSecurityException {
        char[] noPassword = {};
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("node", key, noPassword, chain);

        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, noPassword);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(
                keys.getKeyManagers(), new TrustManager[] {new PinnedKeyTrustManager(chain[0].getPublicKey())}, null);
        return context;
    }

    private static Certificate[] readChain(Path file) throws IOException, CertificateException {
        try (InputStream input = Files.newInputStream(file)) {
            Certificate[] chain = CertificateFactory.getInstance("X.509")
                    .generateCertificates(input)
                    .toArray(Certificate[]::new);
            if (chain.length == 0) {
                throw new CertificateException("there is no certificate");
            }
            return chain;
        }
    }

    private static PrivateKey readKey(Path file, String algorithm) throws IOException, GeneralSecurityException {
        byte[] encoded = Base64.getMimeDecoder().decode(Files.readString(file).replaceAll("-----[A-Z ]+-----", ""));
        return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    }
}
