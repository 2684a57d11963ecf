package io.bullpen.exchange.transport;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.Transport;

/**
 * Keeps the messages of one sender in order across its connections. If message 1 is still buffered in a connection that
 * the sender gave up, and message 2 arrives first on the next one, then 1 is dropped. The sender was told of the loss.
 */
final class InboundLink {
    private final Transport.Listener listener;
    private long latestConnectionNumber;

    InboundLink(Transport.Listener listener) {
        this.listener = listener;
    }

    synchronized void deliverMessage(long connectionNumber, ByteSlice message) {
        if (connectionNumber >= latestConnectionNumber) {
            latestConnectionNumber = connectionNumber;
            listener.onMessage(message);
        }
    }
}
