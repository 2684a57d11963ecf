/** Joins of two streams. A window join is an interval join of rows with equal times. */
package io.bullpen.runtime.join;
