/** Computes the results of OVER calls from their frames, for the keys whose results are read. */
package io.bullpen.runtime.over.function;
