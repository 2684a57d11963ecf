package io.bullpen.runtime.over.block;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import java.lang.ref.WeakReference;
import java.util.function.Function;
import java.util.function.Supplier;

/** The input of an OVER operator, one block at a time. */
public interface BlockInput extends InputBinder {
    /** A block with fewer than one in this many rows of its origin's batch does not cause work on that whole batch. */
    int MAX_ORIGIN_ROWS_PER_ROW = 16;

    /** Returns an input whose blocks are the batches of {@code source}. */
    static BlockInput ofBatches(InputBinder source) {
        return () -> source;
    }

    InputBinder getSource();

    /** Returns the index of the block's first row in the source's batch, or -1 if the block is not part of that batch. */
    default int getFirstSourceRow() {
        return 0;
    }

    /** Returns true if the block of {@code rowCount} rows should be derived from what all filters of its origin share. */
    default boolean sharesOrigin(int rowCount) {
        return getFirstSourceRow() >= 0
                && rowCount * MAX_ORIGIN_ROWS_PER_ROW >= getOrigin().getScope().getRowCount();
    }

    /**
     * Returns a supplier of the object that all consumers of the origin share under {@code key}. It follows plan changes, so
     * {@code factory} can run during a batch, and may bind only expressions that are bound on this input.
     */
    default <T> Supplier<T> shareInOrigin(Object key, Function<BatchScope, T> factory) {
        return new Supplier<>() {
            // A supplier that is rarely called must not retain the graph of an earlier plan.
            private WeakReference<BatchScope> boundScope = new WeakReference<>(null);
            private WeakReference<T> boundObject = new WeakReference<>(null);

            @Override
            public T get() {
                BatchScope scope = getOrigin().getScope();
                T shared = boundObject.get();
                if (shared == null || !boundScope.refersTo(scope)) {
                    shared = scope.share(key, () -> factory.apply(scope));
                    boundScope = new WeakReference<>(scope);
                    boundObject = new WeakReference<>(shared);
                }
                return shared;
            }
        };
    }

    @Override
    default ColumnReader bind(Expression expression) {
        return getSource().bind(expression);
    }

    @Override
    default BufferPool getPool() {
        return getSource().getPool();
    }

    @Override
    default Origin getOrigin() {
        return getSource().getOrigin();
    }
}
