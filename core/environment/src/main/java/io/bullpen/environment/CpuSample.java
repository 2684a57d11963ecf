package io.bullpen.environment;

/**
 * What a process received from its machine during {@code elapsedMicros}. No figure of its speed depends on the number or
 * the cost of its rows, so skew does not look like slowness.
 *
 * @param stalledMicros the time by which a timer was late, without garbage collections
 * @param busyMicros the time for which the metered thread with the most CPU time had an action, without garbage collections
 * @param cpuMicros the CPU time of that thread
 * @param coreMicros the CPU time of the whole process, divided by its cores
 * @param referenceNanos the CPU time of a computation that is the same in every process
 */
public record CpuSample(
        long elapsedMicros, long stalledMicros, long busyMicros, long cpuMicros, long coreMicros, long referenceNanos) {
    public static final CpuSample EMPTY = new CpuSample(0, 0, 0, 0, 0, 0);

    /** One preemption would dominate a shorter time. */
    private static final int MIN_BUSY_MICROS = 10_000;

    public double computeStalledShare() {
        return computeShare(stalledMicros, elapsedMicros);
    }

    /** Is {@link #computeStalledShare}, except that a timer may have waited for the process's own threads. */
    public double computeStoppedShare() {
        return Math.min(computeStalledShare(), 1 - computeShare(coreMicros, elapsedMicros));
    }

    /** Returns the part of the time in which the busiest thread had an action. */
    public double computeUtilization() {
        return computeShare(busyMicros, elapsedMicros);
    }

    /** Returns the reference computations per millisecond that one thread could have completed. */
    public double computeSpeed() {
        return computeCpuShare() * 1e6 / Math.max(1, referenceNanos);
    }

    /**
     * Returns the part of a core that a thread with work has received. A process that uses its cores is not deprived of them,
     * however long its threads wait for each other.
     */
    public double computeCpuShare() {
        double threadShare = busyMicros < MIN_BUSY_MICROS ? 1 : computeShare(cpuMicros, busyMicros);
        return Math.max(Math.min(1 - computeStalledShare(), threadShare), computeShare(coreMicros, elapsedMicros));
    }

    private static double computeShare(long partMicros, long totalMicros) {
        return Math.clamp((double) partMicros / Math.max(1, totalMicros), 0, 1);
    }
}
