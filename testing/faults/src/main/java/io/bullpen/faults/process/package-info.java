/** Runs a cluster of real processes under load, and injects seeded faults into it. */
package io.bullpen.faults.process;
