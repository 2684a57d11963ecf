/** Decides which operators of a shard share a work item. The decision affects no result, no state and no message. */
package io.bullpen.dataflow.graph.fragment;
