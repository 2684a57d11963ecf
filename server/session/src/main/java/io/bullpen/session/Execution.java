package io.bullpen.session;

import io.bullpen.data.Column;
import java.util.List;

/**
 * A command that is ready to run once.
 *
 * @param columns empty unless the result is {@link Result.Rows}
 */
public record Execution(List<Column> columns, Action action) {
    /** The effect of a command. */
    @FunctionalInterface
    public interface Action {
        Result execute() throws InterruptedException;
    }

    public static Execution withoutRows(Action action) {
        return new Execution(List.of(), action);
    }
}
