/** Reads the state files of formats 1 to 3, in which operators serialized their keys. Nothing writes them any longer. */
package io.bullpen.dataflow.graph.state.legacy;
