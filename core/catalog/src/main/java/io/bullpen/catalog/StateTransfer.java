package io.bullpen.catalog;

import io.bullpen.data.Stored;
import org.jspecify.annotations.Nullable;

/**
 * How a version of a query takes state from its predecessor, and leaves it to its successor.
 *
 * @param entryNanos the cut at which it takes over the state of the rows since its start, or {@code Long.MIN_VALUE}
 * @param source the files that it loads there, or null if that state is in the operators of its dataflow
 * @param savedAtEnd true if the tasks write a {@link SavedState} when they pass its end
 * @param resetNanos the start of the last version up to this one that discarded the query's state, or else
 *     {@code Long.MIN_VALUE}; null if the release that recorded this version did not store it
 * @param switchNanos for a rebuild that could not merge, the time at which it is to take the output; otherwise null
 * @param copiedAtEnd true if the tasks save its state by copying it from the state files at its end, without restoring it
 */
public record StateTransfer(
        @Stored("entryNanos") long entryNanos,
        @Stored("source") @Nullable SavedState source,
        @Stored("savedAtEnd") boolean savedAtEnd,

        @Stored(value = "resetNanos", defaultJson = "null") @Nullable
        Long resetNanos,

        @Stored(value = "switchNanos", defaultJson = "null") @Nullable
        Long switchNanos,

        @Stored(value = "copiedAtEnd", defaultJson = "false")
        boolean copiedAtEnd) {
    public static final StateTransfer NONE =
            new StateTransfer(Long.MIN_VALUE, null, false, Long.MIN_VALUE, null, false);

    static final String NONE_JSON = "{\"entryNanos\":" + Long.MIN_VALUE + ",\"source\":null,\"savedAtEnd\":false}";

    public StateTransfer withEntry(long newEntryNanos, @Nullable SavedState newSource) {
        return new StateTransfer(newEntryNanos, newSource, savedAtEnd, resetNanos, switchNanos, copiedAtEnd);
    }

    public StateTransfer withReset(long newResetNanos) {
        return new StateTransfer(entryNanos, source, savedAtEnd, newResetNanos, switchNanos, copiedAtEnd);
    }

    public StateTransfer withSwitch(long newSwitchNanos) {
        return new StateTransfer(entryNanos, source, savedAtEnd, resetNanos, newSwitchNanos, copiedAtEnd);
    }

    StateTransfer withSavedAtEnd(boolean newSavedAtEnd, boolean newCopiedAtEnd) {
        return new StateTransfer(entryNanos, source, newSavedAtEnd, resetNanos, switchNanos, newCopiedAtEnd);
    }
}
