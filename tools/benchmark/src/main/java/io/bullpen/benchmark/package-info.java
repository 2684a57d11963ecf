/**
 * Runs a workload on a cluster as a user would, measures it from outside, and verifies its output.
 *
 * <pre>
 * Generator --> source topic --> cluster --> result topics --> ResultConsumer --.
 *                                   '-- SHOW ..., CPU times --> Sampler --------+--> Report
 * </pre>
 */
package io.bullpen.benchmark;
