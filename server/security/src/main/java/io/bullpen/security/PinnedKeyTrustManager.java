package io.bullpen.security;

import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.X509TrustManager;

/** Trusts the peers whose certificate has {@code expectedKey}. The handshake proves that they hold its private key. */
record PinnedKeyTrustManager(PublicKey expectedKey) implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        checkServerTrusted(chain, authenticationType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType) throws CertificateException {
        if (chain.length == 0 || !chain[0].getPublicKey().equals(expectedKey)) {
            throw new CertificateException(
                    "the peer is not a node of this cluster; give all nodes the same credentials");
        }
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
