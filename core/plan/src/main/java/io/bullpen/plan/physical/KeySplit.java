package io.bullpen.plan.physical;

import io.bullpen.data.Stored;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The frequent values of a source column, whose rows are routed by time slice instead of by key. */
public record KeySplit(
        @Stored("column") String column, @Stored("keys") List<SplitKey> keys) {
    /**
     * One frequent value.
     *
     * @param text the value as {@code Literal.text}, or null for NULL
     * @param share its positive fraction of the source rows
     */
    public record SplitKey(
            @Stored("text") @Nullable String text,
            @Stored("share") double share) {}

    /** Returns the fraction of the source rows that are split. */
    public double sumShares() {
        return keys.stream().mapToDouble(SplitKey::share).sum();
    }
}
