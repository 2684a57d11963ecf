/** Measures Apache Flink on the trade workloads. {@code scripts/compare-flink} builds and starts it. */
package io.bullpen.peers.flink;
