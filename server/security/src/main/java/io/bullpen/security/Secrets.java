package io.bullpen.security;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Unpredictable values. */
final class Secrets {
    private static final SecureRandom RANDOM = new SecureRandom();

    private Secrets() {}

    static byte[] generateBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    static String generateText(int byteCount) {
        return HexFormat.of().formatHex(generateBytes(byteCount));
    }
}
