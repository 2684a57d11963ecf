/**
 * Aggregates whose rows can be removed in any order. Each state is in the page store, and a change costs at most logarithmic time.
 *
 * <pre>
 * RevisedAggregates --> InvertibleState   counts, sums and moments: one record per group
 *                   --> OrderedState      selections, percentiles and distinct counts: a SortedMultisets tree per group
 * </pre>
 */
package io.bullpen.runtime.keyed.revised;
