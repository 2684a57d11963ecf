/** Measures Apache Flink on the bundled workloads. {@code scripts/compare-flink} builds and starts it. */
package io.bullpen.peers.flink;
