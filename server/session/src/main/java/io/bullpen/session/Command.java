package io.bullpen.session;

/**
 * A parsed statement of a {@link SqlSession}. Names are resolved only when it is prepared, so that a statement can
 * use what an earlier one of the same script creates.
 */
@FunctionalInterface
public interface Command {
    /** Determines the result columns, and changes nothing. */
    Execution prepareExecution();
}
