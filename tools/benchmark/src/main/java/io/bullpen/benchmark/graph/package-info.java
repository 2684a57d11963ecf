/** A benchmark of the operators alone, in one thread and without a log. */
package io.bullpen.benchmark.graph;
