/** Runs a plan on synthetic rows, so that its code is compiled before the first records arrive. */
package io.bullpen.dataflow.warmup;
