package io.bullpen.security;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;

/** Checks the passwords of SQL and HTTP clients, on any thread. An unknown user fails like a wrong password. */
public final class Authenticator {
    private final Credentials credentials;
    private final Function<String, Optional<String>> verifiersByUser;
    private final ScramVerifier administratorVerifier;

    /** {@code verifiersByUser} returns the current {@link ScramVerifier#formatText} of each user but the built-in one. */
    public Authenticator(Credentials credentials, Function<String, Optional<String>> verifiersByUser)
            throws IOException {
        this.credentials = credentials;
        this.verifiersByUser = verifiersByUser;
        administratorVerifier = ScramVerifier.fromPassword(credentials.readAdministratorPassword());
    }

    public Credentials getCredentials() {
        return credentials;
    }

    public boolean checkPassword(String user, String password) {
        return getVerifier(user).matchesPassword(password);
    }

    public ScramExchange startExchange(String user, String firstMessage) {
        return new ScramExchange(getVerifier(user), firstMessage);
    }

    private ScramVerifier getVerifier(String user) {
        return user.equals(Credentials.ADMINISTRATOR)
                ? administratorVerifier
                : verifiersByUser
                        .apply(user)
                        .map(ScramVerifier::parseText)
                        .orElseGet(() -> administratorVerifier.deriveMock(user));
    }
}
