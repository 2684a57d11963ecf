/** The rows that pass from one node of a graph to the next, and what is known about their columns. */
package io.bullpen.dataflow.graph.edge;
