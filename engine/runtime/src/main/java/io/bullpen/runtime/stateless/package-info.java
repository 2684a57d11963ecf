/**
 * The operators that keep nothing across a cut. They pass on row indexes, and copy a column only when a later operator
 * reads it from a batch that has lost rows.
 */
package io.bullpen.runtime.stateless;
