/** Commits the output of whole steps, together with its position. */
package io.bullpen.dataflow.sink;
