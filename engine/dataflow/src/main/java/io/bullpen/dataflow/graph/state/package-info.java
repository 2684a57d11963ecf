/** The operators whose memory grows with their keys: their budget, the eviction of keys to disk, and state files. */
package io.bullpen.dataflow.graph.state;
