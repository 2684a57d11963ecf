/** Immutable byte sequences of any length that wait in memory or on disk: evicted keys, encoded output, and parts of state files. */
package io.bullpen.dataflow.memory;
