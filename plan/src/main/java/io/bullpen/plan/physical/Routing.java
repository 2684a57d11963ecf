package io.bullpen.plan.physical;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.SourcePartitioning;
import java.util.List;

/** A function from a row to a key group, and so to a task. */
public sealed interface Routing {
    /** Returns the expressions on which the key group depends. */
    List<Expression> keys();

    /** Routes by the hash of {@code keys}. */
    record ByHash(List<Expression> keys) implements Routing {}

    /** Routes to the reader of the source partition that holds {@code key}. */
    record BySourcePartition(Expression key, SourcePartitioning partitioning) implements Routing {
        @Override
        public List<Expression> keys() {
            return List.of(key);
        }
    }

    /** Routes every row to {@code keyGroup}. */
    record ToSingle(int keyGroup) implements Routing {
        @Override
        public List<Expression> keys() {
            return List.of();
        }
    }
}
