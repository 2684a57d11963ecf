package io.bullpen.plan.physical;

import io.bullpen.plan.expression.ColumnReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The source rows that an exchange routes by their time within the step. The slices of a key go to increasing task
 * indexes, so concatenating what the tasks produce restores its event order.
 *
 * @param column the column in which {@code keys} are looked up, or null if every row is sliced
 */
public record Slicing(@Nullable ColumnReference column, List<KeySplit.SplitKey> keys) {
    public static final Slicing ALL_ROWS = new Slicing(null, List.of());

    /** The split keys form this many sets, each of which covers all tasks. See journal/hot-keys.md. */
    public static final int LAYER_COUNT = 4;
}
