package io.bullpen.runtime;

import io.bullpen.plan.expression.Expression;

/** Resolves expressions over the input of an operator. All binding precedes the first batch. */
@FunctionalInterface
public interface InputBinder {
    /** Returns a reader of {@code expression}. Operators with the same input share the work for equal expressions. */
    ColumnReader bind(Expression expression);

    /** Returns the pool that the operator shares with others. By default there are none. */
    default BufferPool getPool() {
        return new BufferPool();
    }

    /** Every input of an operator has an origin. A binder that only resolves the columns of a scope has none. */
    default Origin getOrigin() {
        throw new UnsupportedOperationException(getClass() + " is not the input of an operator");
    }
}
