package io.bullpen.reference.verification;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/** Replaces the end of a long key or value by the SHA-256 digest of the whole, which preserves equality. */
final class Abbreviations {
    static final int MAX_LENGTH = 256;
    private static final int PREFIX_LENGTH = 64;

    private Abbreviations() {}

    static @Nullable String abbreviateKey(@Nullable String key) {
        return key == null || key.length() <= MAX_LENGTH
                ? key
                : key.substring(0, PREFIX_LENGTH) + formatDigest(key.getBytes(StandardCharsets.UTF_8));
    }

    static byte[] abbreviateValue(byte[] value) {
        if (value.length <= MAX_LENGTH) {
            return value;
        }
        byte[] digest = formatDigest(value).getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(PREFIX_LENGTH + digest.length)
                .put(value, 0, PREFIX_LENGTH)
                .put(digest)
                .array();
    }

    private static String formatDigest(byte[] bytes) {
        return "... (SHA-256 " + DigestUtils.sha256Hex(bytes) + ")";
    }
}
