/** A benchmark of the operators alone, without a log. */
package io.bullpen.benchmark.graph;
