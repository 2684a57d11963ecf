package io.bullpen.dataflow.graph;

/**
 * The counters of one operator in one task.
 *
 * @param rowCount its output rows since the task last switched plans
 * @param retainedBytes the memory of its state and its buffers
 */
public record OperatorProfile(long rowCount, long retainedBytes) {}
