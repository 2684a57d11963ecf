package io.bullpen.exchange.transport;

import io.bullpen.security.Credentials;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a {@link NettyTransport}.
 *
 * @param port 0 for any free port
 * @param advertisedHost the name or address at which other nodes reach {@code port}
 * @param failureTimeout how long a peer may be silent before its link fails, on a node with up to 32 links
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

    private static final double LINKS_AT_FULL_PING_RATE = 32;
    private static final double MAX_PING_SLOWDOWN = 10;

    /** Returns settings with a failure timeout of 3 seconds and a queue limit of 512 MiB. */
    public static TransportSettings of(
            String bindHost, int port, String advertisedHost, @Nullable Credentials credentials) {
        return new TransportSettings(bindHost, port, advertisedHost, Duration.ofSeconds(3), 512 << 20, credentials);
    }

    /** Returns the least time between two answers on a connection. Every second ping, at least, gets one. */
    long getPongIntervalNanos() {
        return getPingIntervalNanos() * 3 / 2;
    }

    private long getPingIntervalNanos() {
        return failureTimeout.toNanos() / PINGS_PER_TIMEOUT;
    }

    /**
     * Lengthens the interval, and with it the timeout, in proportion to the nodes of a grid with this many links per
     * node. The chance that some node stalls for a few seconds grows likewise, and one failed link restarts all tasks.
     */
    long computePingIntervalNanos(int linkCount) {
        double slowdown = Math.pow(linkCount / LINKS_AT_FULL_PING_RATE, 2);
        return (long) (getPingIntervalNanos() * Math.clamp(slowdown, 1, MAX_PING_SLOWDOWN));
    }
}
