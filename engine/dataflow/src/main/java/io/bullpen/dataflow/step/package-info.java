/** Divides event order into steps, and runs each step through the stages of all tasks. */
package io.bullpen.dataflow.step;
