package io.bullpen.cli.common;

/** A failure that the user can correct. Its message is printed without a stack trace. */
public final class CommandException extends RuntimeException {
    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
