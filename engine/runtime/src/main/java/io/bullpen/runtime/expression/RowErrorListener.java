package io.bullpen.runtime.expression;

import io.bullpen.data.EvaluationError;

/** Is told of each row that an operator removes because of an evaluation error. */
@FunctionalInterface
public interface RowErrorListener {
    /** Reports {@code row} of the operator's current input batch. */
    void onRowError(int row, EvaluationError error);
}
