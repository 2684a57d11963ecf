/**
 * The library of aggregate functions. Each has one {@link io.bullpen.functions.aggregate.AggregateDefinition}, whose state
 * serves frames and windows alike:
 *
 * <pre>
 *                  addRow   removeRow   addState   writeTo, addFrom
 * bounded frame      x          x
 * unbounded frame    x                             checkpoints, slices of a hot key
 * window             x                     x       checkpoints, partial aggregates
 * </pre>
 *
 * For counts, sums and selections of one value, the runtime also has faster forms that keep words instead of objects.
 */
package io.bullpen.functions.aggregate;
