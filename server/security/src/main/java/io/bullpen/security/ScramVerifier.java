package io.bullpen.security;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Pattern;

/** What a server stores to check a SCRAM-SHA-256 password (RFC 7677). It is not sufficient to log in. */
public final class ScramVerifier {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int ITERATION_COUNT = 4_096;
    private static final int SALT_BYTES = 16;
    private static final int KEY_BYTES = 32;

    /** The coordinator computes the iterations for each HTTP request. */
    private static final int MAX_ITERATION_COUNT = 100_000;

    private static final Pattern TEXT_FORMAT =
            Pattern.compile("SCRAM-SHA-256\\$[0-9]{1,9}:(%1$s{4}){2,32}(%1$s{2}==|%1$s{3}=)?\\$%1$s{43}=:%1$s{43}="
                    .formatted("[A-Za-z0-9+/]"));

    private final int iterationCount;
    private final byte[] salt;
    private final byte[] storedKey;
    private final byte[] serverKey;

    private ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
        this.iterationCount = iterationCount;
        this.salt = salt;
        this.storedKey = storedKey;
        this.serverKey = serverKey;
    }

    /** Returns a verifier with a new salt. */
    public static ScramVerifier fromPassword(String password) {
        try {
            return deriveKeys(password, Secrets.generateBytes(SALT_BYTES), ITERATION_COUNT);
        } catch (IllegalArgumentException _) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the password is empty after Unicode normalization; choose another");
        }
    }

    /**
     * Returns the text to store for a {@code PASSWORD} clause. As in PostgreSQL, {@code value} is a password, or a verifier
     * that the client has computed. No two calls return the same text, so it identifies one change of a password.
     */
    public static String encodePassword(String value) {
        if (!value.startsWith(MECHANISM.getName() + "$") && !value.matches("md5[0-9a-f]{32}")) {
            return fromPassword(value).formatText();
        }
        int iterationCount = TEXT_FORMAT.matcher(value).matches() ? parseText(value).iterationCount : 0;
        if (iterationCount < ITERATION_COUNT || iterationCount > MAX_ITERATION_COUNT) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the hashed password is not a %s verifier with %d to %d iterations; pass one, or the password itself"
                            .formatted(MECHANISM.getName(), ITERATION_COUNT, MAX_ITERATION_COUNT));
        }
        return value + "$" + Secrets.generateText(SALT_BYTES);
    }

    /** Ignores the fields that follow the server key. */
    static ScramVerifier parseText(String text) {
        String[] fields = text.split("[$:]", -1);
        Base64.Decoder decoder = Base64.getDecoder();
        return new ScramVerifier(
                Integer.parseInt(fields[1]),
                decoder.decode(fields[2]),
                decoder.decode(fields[3]),
                decoder.decode(fields[4]));
    }

    /** Returns the format of RFC 5803. */
    public String formatText() {
        return "%s$%d:%s$%s:%s"
                .formatted(
                        MECHANISM.getName(),
                        iterationCount,
                        encodeBase64(salt),
                        encodeBase64(storedKey),
                        encodeBase64(serverKey));
    }

    /** Returns a verifier that no password matches. Like that of a real user, its salt is the same in each attempt. */
    ScramVerifier deriveMock(String user) {
        byte[] mockSalt =
                Arrays.copyOf(ScramFunctions.serverSignature(MECHANISM, serverKey, "salt " + user), SALT_BYTES);
        return new ScramVerifier(
                iterationCount, mockSalt, Secrets.generateBytes(KEY_BYTES), Secrets.generateBytes(KEY_BYTES));
    }

    boolean matchesPassword(String password) {
        try {
            return MessageDigest.isEqual(storedKey, deriveKeys(password, salt, iterationCount).storedKey);
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    boolean matchesProof(byte[] proof, String transcript) {
        return proof.length == KEY_BYTES && ScramFunctions.verifyClientProof(MECHANISM, proof, storedKey, transcript);
    }

    String formatChallenge(String nonce) {
        return "r=" + nonce + ",s=" + encodeBase64(salt) + ",i=" + iterationCount;
    }

    String formatSignature(String transcript) {
        return "v=" + encodeBase64(ScramFunctions.serverSignature(MECHANISM, serverKey, transcript));
    }

    private static ScramVerifier deriveKeys(String password, byte[] salt, int iterationCount) {
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, iterationCount);
        return new ScramVerifier(
                iterationCount,
                salt,
                ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword)),
                ScramFunctions.serverKey(MECHANISM, saltedPassword));
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
