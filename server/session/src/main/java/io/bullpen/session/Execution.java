package io.bullpen.session;

import io.bullpen.data.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

        /** Is {@link #execute} for a few rows that are available without blocking. Otherwise it returns null, and has no effect. */
        default @Nullable List<List<@Nullable Object>> tryReadRows() {
            return null;
        }
    }

    public static Execution withoutRows(Action action) {
        return new Execution(List.of(), action);
    }
}
