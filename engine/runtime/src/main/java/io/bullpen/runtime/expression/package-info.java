/**
 * Evaluates expressions over batches. An {@link io.bullpen.runtime.expression.ExpressionScope} gives each call the
 * first of five implementations that applies:
 *
 * <pre>
 * reads one VARCHAR column only  --> DistinctStrings: once per distinct value, then a gather
 * CASE or COALESCE of numbers    --> BranchReader: a mask and a blend per branch
 * arithmetic, comparison, logic  --> FusedExpression: one generated loop, for batches that cannot overflow
 * inequality of numbers          --> EstimatedComparison: intervals, and exact values only near the threshold
 * any call and any batch         --> Kernel: one function at a time, with NULLs, errors and 128-bit values
 * </pre>
 *
 * Errors are values, so every branch of a CASE, AND or OR may be evaluated for every row.
 *
 * <p>Filters yield masks over a batch, in {@code FilteredRows}. A {@code MaskPredicate} writes one without a BOOLEAN
 * column: a {@code ThresholdPredicate} by a vector comparison, and a {@code PredicateGroup} by one lookup for all its predicates.
 * A call whose consumers need few rows is computed for those alone, by a {@code SubsetEvaluator}.
 */
package io.bullpen.runtime.expression;
