package io.bullpen.console;

import io.javalin.http.ConflictResponse;
import io.javalin.http.Context;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;

/**
 * Single-use tokens for scripts. A browser sends a request again, even a POST, if a reused connection breaks before the
 * response begins. Only unused tokens are stored, so a restarted or different coordinator refuses the repetition too.
 */
final class ScriptTokens {
    private static final String HEADER = "Bullpen-Script-Token";
    private static final int MAX_TOKEN_COUNT = 10_000;

    private final SequencedSet<String> unusedTokens = new LinkedHashSet<>();

    synchronized String createToken() {
        if (unusedTokens.size() == MAX_TOKEN_COUNT) {
            unusedTokens.removeFirst();
        }
        String token = UUID.randomUUID().toString();
        unusedTokens.add(token);
        return token;
    }

    /** Refuses a request with a used or unknown token. Otherwise the response repeats the token, which marks it as the first. */
    synchronized void consumeToken(Context context) {
        String token = context.header(HEADER);
        if (token == null) {
            return;
        }
        if (!unusedTokens.remove(token)) {
            throw new ConflictResponse("the connection to the coordinator was lost, and the script was not repeated");
        }
        context.header(HEADER, token);
    }
}
