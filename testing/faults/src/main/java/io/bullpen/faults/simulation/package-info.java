/** Runs real coordinators and workers in the simulated environment, and compares their output with the reference. */
package io.bullpen.faults.simulation;
