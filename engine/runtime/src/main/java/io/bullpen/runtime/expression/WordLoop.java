package io.bullpen.runtime.expression;

/** The generated code of a {@link Shape}. It has no state, so all threads share one instance. */
interface WordLoop {
    void computeRows(long[][] inputs, long[] parameters, long[] results, int rowCount);
}
