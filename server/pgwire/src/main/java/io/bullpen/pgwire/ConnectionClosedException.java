package io.bullpen.pgwire;

/** Ends the thread of a connection whose socket has closed. */
final class ConnectionClosedException extends RuntimeException {
    ConnectionClosedException() {
        super("the client connection is closed");
    }
}
