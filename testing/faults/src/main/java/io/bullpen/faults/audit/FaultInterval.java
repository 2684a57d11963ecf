package io.bullpen.faults.audit;

/**
 * One fault, from its injection until the repaired cluster has caught up.
 *
 * @param generationCount the generations that the main dataflow started in that time
 */
public record FaultInterval(
        String kind, long startMillis, long repairMillis, long endMillis, int generationCount, boolean overload) {}
