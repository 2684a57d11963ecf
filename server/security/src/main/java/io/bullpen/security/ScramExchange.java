package io.bullpen.security;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The server's side of one SCRAM exchange (RFC 5802), without channel binding. The user name in the first message is
 * ignored, because libpq leaves it empty.
 *
 * <pre>
 * client: n,,n=,r=CLIENT_NONCE
 * server: r=NONCE,s=SALT,i=ITERATIONS     NONCE begins with CLIENT_NONCE
 * client: c=HEADER,r=NONCE,p=PROOF        HEADER is "n,," in Base64
 * server: v=SIGNATURE
 * </pre>
 */
public final class ScramExchange {
    public static final String MECHANISM = "SCRAM-SHA-256";

    private static final Pattern FIRST_MESSAGE =
            Pattern.compile("(?<header>[ny],,)(?<body>n=[^,]*,r=(?<nonce>[!-~&&[^,]]+)(,.*)?)");
    private static final Pattern FINAL_MESSAGE =
            Pattern.compile("(?<body>c=(?<header>[^,]*),r=(?<nonce>[^,]*)(,.*)?),p=(?<proof>[A-Za-z0-9+/]{43}=)");
    private static final int NONCE_BYTES = 18;

    private final ScramVerifier verifier;
    private final String encodedHeader;
    private final String firstBody;
    private final String nonce;

    ScramExchange(ScramVerifier verifier, String firstMessage) {
        Matcher fields = parseMessage(FIRST_MESSAGE, firstMessage);
        this.verifier = verifier;
        encodedHeader =
                Base64.getEncoder().encodeToString(fields.group("header").getBytes(StandardCharsets.UTF_8));
        firstBody = fields.group("body");
        nonce = fields.group("nonce") + Secrets.generateText(NONCE_BYTES);
    }

    public String formatChallenge() {
        return verifier.formatChallenge(nonce);
    }

    /** Returns the server's last message, or nothing if the client has not proved the password. */
    public Optional<String> verifyResponse(String finalMessage) {
        Matcher fields = parseMessage(FINAL_MESSAGE, finalMessage);
        String transcript = String.join(",", firstBody, formatChallenge(), fields.group("body"));
        boolean proved = fields.group("header").equals(encodedHeader)
                && fields.group("nonce").equals(nonce)
                && verifier.matchesProof(Base64.getDecoder().decode(fields.group("proof")), transcript);
        return proved ? Optional.of(verifier.formatSignature(transcript)) : Optional.empty();
    }

    private static Matcher parseMessage(Pattern pattern, String message) {
        Matcher fields = pattern.matcher(message);
        if (!fields.matches()) {
            throw new QueryException(
                    SqlState.PROTOCOL_VIOLATION,
                    "the SCRAM message is malformed; use %s without channel binding".formatted(MECHANISM));
        }
        return fields;
    }
}
