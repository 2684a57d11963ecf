/**
 * The operators that keep nothing across a cut. Filters and joins compute masks over the batch of their
 * {@link io.bullpen.runtime.Origin}, and a column is copied only when a later operator reads it.
 */
package io.bullpen.runtime.stateless;
