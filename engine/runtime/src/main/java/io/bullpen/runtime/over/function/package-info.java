/** Computes the results of calls from the rows of a tile and the state of their group. */
package io.bullpen.runtime.over.function;
