package io.bullpen.exchange.transport;

import java.time.Duration;

/**
 * The configuration of a {@link NettyTransport}.
 *
 * @param port 0 for any free port
 * @param advertisedHost the name or address at which other nodes reach {@code port}
 * @param failureTimeout how long a peer may be silent before its link fails
 * @param maxQueuedBytes the limit on the unsent bytes for one peer, and so on one message. Exceeding it fails the link.
 */
public record TransportSettings(
        String bindHost, int port, String advertisedHost, Duration failureTimeout, int maxQueuedBytes) {
    static final int PINGS_PER_TIMEOUT = 6;

    /** Returns settings with a failure timeout of 3 seconds and a queue limit of 512 MiB. */
    public static TransportSettings of(String bindHost, int port, String advertisedHost) {
        return new TransportSettings(bindHost, port, advertisedHost, Duration.ofSeconds(3), 512 << 20);
    }

    long getPingIntervalNanos() {
        return failureTimeout.toNanos() / PINGS_PER_TIMEOUT;
    }
}
