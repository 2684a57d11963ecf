package io.bullpen.exchange.transport;

import io.bullpen.security.Credentials;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link NettyTransport}.
 *
 * @param port 0 for any free port
 * @param advertisedHost the name or address at which other nodes reach {@code port}
 * @param failureTimeout how long a peer may be silent before its link fails
 * @param maxQueuedBytes the limit on the unsent bytes for one peer, and so on one message. Exceeding it fails the link.
 * @param credentials those for mutual TLS, or null for plain text
 */
public record TransportSettings(
        String bindHost,
        int port,
        String advertisedHost,
        Duration failureTimeout,
        int maxQueuedBytes,
        @Nullable Credentials credentials) {
    static final int PINGS_PER_TIMEOUT = 6;

    /** Returns settings with a failure timeout of 3 seconds and a queue limit of 512 MiB. */
    public static TransportSettings of(
            String bindHost, int port, String advertisedHost, @Nullable Credentials credentials) {
        return new TransportSettings(bindHost, port, advertisedHost, Duration.ofSeconds(3), 512 << 20, credentials);
    }

    long getPingIntervalNanos() {
        return failureTimeout.toNanos() / PINGS_PER_TIMEOUT;
    }
}
