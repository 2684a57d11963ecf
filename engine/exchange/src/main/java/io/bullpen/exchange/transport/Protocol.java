package io.bullpen.exchange.transport;

/** The constants of the wire format, which the package documentation describes. */
final class Protocol {
    static final int MAGIC = 0x42554C4C;
    static final byte VERSION = 1;
    static final int HANDSHAKE_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;
    static final int PING = -1;

    private Protocol() {}
}
