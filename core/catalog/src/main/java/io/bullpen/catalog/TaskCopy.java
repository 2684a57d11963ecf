package io.bullpen.catalog;

/**
 * One process's run of the task with index {@code task}, as its owner, as a replica or in a standby.
 *
 * @param number that of its generation, or of the {@link Replication.Replica} as which it has started
 */
public record TaskCopy(int number, int task, Generation.TaskSlot slot) {}
