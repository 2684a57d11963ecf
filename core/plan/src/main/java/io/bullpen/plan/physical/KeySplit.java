package io.bullpen.plan.physical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The frequent values of a source column, whose rows are routed by time slice instead of by key.
 *
 * @param otherColumns the split applies to the exchanges that route by exactly these and {@code column}
 * @param taskWeights the relative number of sliced rows for each task, or nothing if they are equal
 */
public record KeySplit(
        @Stored("column") String column,
        @Stored("keys") List<SplitKey> keys,
        @Stored(value = "otherColumns", defaultJson = "[]") List<String> otherColumns,
        @Stored(value = "taskWeights", defaultJson = "[]") List<Double> taskWeights) {
    /** Divides all rows by time directly after the scan, so that a reader of heavy partitions only decodes and sends them. */
    public static final KeySplit SOURCE = new KeySplit("$source", List.of());

    public KeySplit(String column, List<SplitKey> keys) {
        this(column, keys, List.of(), List.of());
    }

    /**
     * One frequent value.
     *
     * @param text the value as {@code Literal.text}, or null for NULL
     * @param share its positive fraction of the source rows
     */
    public record SplitKey(
            @Stored("text") @Nullable String text,
            @Stored("share") double share) {}

    public boolean splitsSource() {
        return column.equals(SOURCE.column) && keys.isEmpty();
    }

    public KeySplit withTaskWeights(List<Double> newTaskWeights) {
        return new KeySplit(column, keys, otherColumns, newTaskWeights);
    }

    /** Returns the slicing of an exchange by {@code routing}, if this split applies to it. */
    public Optional<Slicing> findSlicing(Routing routing) {
        Map<String, ColumnReference> keysByName = new HashMap<>();
        for (Expression key : routing.keys()) {
            if (key instanceof ColumnReference reference) {
                keysByName.put(reference.name(), reference);
            }
        }
        ColumnReference sliced = keysByName.remove(column);
        return sliced != null
                        && routing.keys().size() == otherColumns.size() + 1
                        && keysByName.keySet().containsAll(otherColumns)
                ? Optional.of(new Slicing(sliced, keys, taskWeights))
                : Optional.empty();
    }
}
