package io.bullpen.lifecycle.feed;

/** A record that describes no change of its table. */
final class InvalidChangeException extends Exception {
    private static final long serialVersionUID = 1;

    InvalidChangeException(String message) {
        super(message, null, false, false);
    }
}
