/** Encodes the results and errors of queries into chunks, once for all queries that share leading columns. */
package io.bullpen.dataflow.graph.output;
