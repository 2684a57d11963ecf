package io.bullpen.security;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the passwords of SQL and HTTP clients, on any thread. An unknown user fails like a wrong password. */
public final class Authenticator {
    public static final String THROTTLED_MESSAGE =
            "too many logins from this address have failed; try again in a few seconds";

    private static final Logger LOGGER = LoggerFactory.getLogger(Authenticator.class);

    private final LoginThrottle throttle = new LoginThrottle();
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

    /** Returns a condition that is true while {@code user} has the password verifier that it has now. */
    public BooleanSupplier watchPassword(String user) {
        Optional<String> verifier = verifiersByUser.apply(user);
        return () -> verifiersByUser.apply(user).equals(verifier);
    }

    /**
     * Records a login, and blocks until the client may learn whether it has {@code proved} the password. Returns false if
     * the server must answer with {@link #THROTTLED_MESSAGE} instead.
     */
    public boolean admitLogin(String user, String clientAddress, boolean proved) throws InterruptedException {
        Optional<Duration> delay = throttle.recordAttempt(user, clientAddress, !proved, System.nanoTime());
        if (delay.isEmpty()) {
            return false;
        }
        if (!proved) {
            LOGGER.warn(
                    "Password authentication failed for user \"{}\" at {}{}",
                    "%.64s".formatted(user).replaceAll("[\\p{C}\"]", "?"),
                    clientAddress,
                    delay.get().isZero() ? "" : "; its logins are throttled");
        }
        Thread.sleep(delay.get());
        return true;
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
