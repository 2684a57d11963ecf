/** Tracks the workers, and starts a new generation of a dataflow when they change or a task fails. */
package io.bullpen.cluster.membership;
