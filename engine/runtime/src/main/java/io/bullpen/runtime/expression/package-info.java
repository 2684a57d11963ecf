/**
 * Evaluates expressions over batches. An {@link io.bullpen.runtime.expression.ExpressionScope} gives each call the
 * first of three implementations that applies:
 *
 * <pre>
 * reads one VARCHAR column only  --> DistinctStrings: once per distinct value, then a gather
 * arithmetic, comparison, logic  --> FusedExpression: one generated loop, for batches that cannot overflow
 * any call and any batch         --> Kernel: one function at a time, with NULLs, errors and 128-bit values
 * </pre>
 *
 * Errors are values, so every branch of a CASE, AND or OR may be evaluated for every row.
 */
package io.bullpen.runtime.expression;
