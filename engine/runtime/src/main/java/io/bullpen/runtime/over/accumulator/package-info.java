/** Aggregates the frame of one key, one value at a time. These objects serve the cases that have no faster function. */
package io.bullpen.runtime.over.accumulator;
