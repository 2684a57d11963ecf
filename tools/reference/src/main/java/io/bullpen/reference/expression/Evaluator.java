package io.bullpen.reference.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An expression whose column references are resolved. It has no state, so any thread may call it. */
@FunctionalInterface
public interface Evaluator {
    @Nullable
    Object evaluateRow(@Nullable Object[] row);

    static @Nullable Object[] evaluateAll(List<Evaluator> evaluators, @Nullable Object[] row) {
        @Nullable Object[] values = new Object[evaluators.size()];
        for (int index = 0; index < values.length; index++) {
            values[index] = evaluators.get(index).evaluateRow(row);
        }
        return values;
    }
}
