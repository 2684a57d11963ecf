package io.bullpen.cluster.worker;

import io.bullpen.environment.Scheduler;
/**
 * How a worker warms plans on synthetic rows.
 *
 * @param thread runs no task
 * @param limitMillis the longest time for one plan; 0 disables the warm-up
 */
public record WarmUpSettings(Scheduler thread, long limitMillis) {}
